package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/tools/latency"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

const feedRetryDelay = 100 * time.Millisecond

// FeedDelays has the times from the events of the foreground load and of the drain to their arrival at a consumer.
// That of a write includes its commit. The figures assume that the coordinator's clock agrees with the nodes'.
type FeedDelays struct {
	Writes  latency.Summary `json:"writes"`
	Drained latency.Summary `json:"drained,omitzero"`
}

// feedConsumers follow the bucket's feed on the primary, each in one partition. Each decodes a reply while it fetches the next.
type feedConsumers struct {
	running sync.WaitGroup

	mutex           sync.Mutex
	measuredFrom    time.Time // Zero until the foreground load starts.
	writes, drained latency.Histogram
}

func (d *Deployment) enableFeed(ctx context.Context, bucket string) error {
	if _, err := d.operator.ChangeBucket(ctx, bucket, operator.BucketChange{HasFeed: new(true)}); err != nil {
		return err
	}
	return d.admin.StartFeed(ctx, bucket)
}

// startFeedConsumers runs count consumers until ctx ends.
func (r *run) startFeedConsumers(ctx context.Context, bucket string, count int) error {
	target := NewTarget(r.deployment.file, r.deployment.operatorTLS)
	for index := range min(count, r.deployment.file.ShardCount) {
		clients := map[topology.Site]*s3client.Client{}
		for cluster, endpoints := range target.Endpoints {
			var err error
			if clients[cluster], err = s3client.New(endpoints[index%len(endpoints)], target.Client); err != nil {
				return err
			}
		}
		query := url.Values{"changes": {""}, "max-events": {"10000"}, "wait": {"1"}, "start": {"now"}, "partition": {feed.Partition{Index: index, Count: count}.String()}}
		pages := make(chan []byte)
		r.consumers.running.Go(func() {
			for page := range pages {
				r.consumers.recordDelays(page)
			}
		})
		r.consumers.running.Go(func() {
			defer close(pages)
			for cluster := r.primary; ctx.Err() == nil; {
				page, err := fetchFeedPage(clients[cluster], bucket, query)
				if err != nil {
					cluster = cluster.GetPeer()
					_ = wait.Sleep(ctx, feedRetryDelay)
					continue
				}
				pages <- page
			}
		})
	}
	return nil
}

// fetchFeedPage returns the next reply and advances query, unless the node is no primary. It decodes only the cursor.
func fetchFeedPage(client *s3client.Client, bucket string, query url.Values) ([]byte, error) {
	var response s3client.Response
	if err := client.Do(&s3client.Request{Method: http.MethodGet, Bucket: bucket, Query: query.Encode()}, &response); err != nil {
		return nil, err
	}
	if role := string(response.Header.Peek("X-Epochstore-Role")); role != "primary" || response.CheckStatus() != nil {
		return nil, fmt.Errorf("a node in role %s answered with status %d", role, response.Header.StatusCode())
	}
	rest, startsWithCursor := bytes.CutPrefix(response.Body, []byte(`{"cursor":`))
	if !startsWithCursor {
		return nil, errors.New("the reply does not start with a cursor")
	}
	var cursor string
	if err := json.NewDecoder(bytes.NewReader(rest)).Decode(&cursor); err != nil {
		return nil, err
	}
	query.Del("start")
	query.Del("partition")
	query.Set("cursor", cursor)
	return response.Body, nil
}

// recordDelays decodes a reply, and records the delay of each event until then.
func (c *feedConsumers) recordDelays(body []byte) {
	var page struct {
		Events []struct {
			Origin string
			Time   time.Time
		}
	}
	if json.Unmarshal(body, &page) != nil {
		return // The summary then counts fewer events.
	}
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, event := range page.Events {
		switch {
		case c.measuredFrom.IsZero() || event.Time.Before(c.measuredFrom):
		case event.Origin == "client":
			c.writes.Record(now.Sub(event.Time))
		case event.Origin == "drain":
			c.drained.Record(now.Sub(event.Time))
		}
	}
}

func (c *feedConsumers) startMeasuring(from time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.measuredFrom = from
}

func (c *feedConsumers) summarizeDelays() FeedDelays {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return FeedDelays{Writes: c.writes.Summarize(), Drained: c.drained.Summarize()}
}

func (t *table) addFeedDelays(delays FeedDelays) {
	if delays.Writes.Count > 0 {
		t.addRow("Events of writes arrive after", "%v", delays.Writes)
	}
	if delays.Drained.Count > 0 {
		t.addRow("Events of the drain arrive after", "%v", delays.Drained)
	}
}
