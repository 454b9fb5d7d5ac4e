package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// RuleMirror is the rule that Mirror.Check tests.
const RuleMirror history.Rule = "a consumer of the change feed ends with the store's state"

const (
	maxMirrorDelay           = 200 * time.Millisecond
	mirrorConvergenceTimeout = 10 * time.Second
	// requestsPerClusterChange is the mean number of requests that a Mirror sends to one cluster.
	requestsPerClusterChange = 12
)

var errInventoryNeeded = errors.New("the consumer needs an inventory")

// Mirror is a consumer that rebuilds the state of a bucket from its change feed. It changes
// between the clusters at random, whatever their roles, and reads pages of random sizes.
type Mirror struct {
	driver *Driver
	cursor string // Empty before the inventory.
	state  mirrorState
	// InventoryCount is the number of inventories that the consumer has completed.
	InventoryCount int
}

// mirrorState holds the latest event of each version, and that of each key's current version.
type mirrorState struct {
	versions, current map[mirrorKey]feed.Event
}

type mirrorKey struct{ name, versionID string }

func newMirrorState() mirrorState {
	return mirrorState{versions: map[mirrorKey]feed.Event{}, current: map[mirrorKey]feed.Event{}}
}

func (s mirrorState) applyEvent(event feed.Event) {
	if event.Kind == feed.EventPurge {
		isPurged := func(key mirrorKey, stored feed.Event) bool {
			return strings.HasPrefix(key.name, event.Key) && *stored.Shard == *event.Shard && stored.Sequencer < event.Sequencer
		}
		maps.DeleteFunc(s.versions, isPurged)
		maps.DeleteFunc(s.current, isPurged)
		return
	}
	store := func(target map[mirrorKey]feed.Event, key mirrorKey) {
		if target[key] = event; event.Kind == feed.EventDelete {
			delete(target, key)
		}
	}
	store(s.versions, mirrorKey{event.Key, strings.TrimPrefix(event.VersionID, "null")})
	if event.IsLatest {
		store(s.current, mirrorKey{name: event.Key})
	}
}

// NewMirror returns a consumer of options.Bucket, which must have a feed.
func NewMirror(options Options) (*Mirror, error) {
	driver, err := NewDriver(options)
	return &Mirror{driver: driver}, err
}

// Run consumes events until ctx ends.
func (m *Mirror) Run(ctx context.Context, seed uint64) {
	defer m.driver.CloseIdleConnections()
	random := rand.New(rand.NewPCG(seed, 0))
	for cluster := topology.ClusterA; ctx.Err() == nil; time.Sleep(time.Duration(random.Int64N(int64(maxMirrorDelay)))) {
		clients := m.driver.clients[cluster]
		_, err := m.readPage(clients[random.IntN(len(clients))], 8<<random.IntN(8), random.IntN(2))
		if err != nil || (m.InventoryCount > 0 && random.IntN(requestsPerClusterChange) == 0) {
			cluster = cluster.GetPeer()
		}
	}
}

// readPage applies the next events, and reports whether they were the last.
func (m *Mirror) readPage(client *s3client.Client, maxCount, waitSeconds int) (isLast bool, err error) {
	query := url.Values{"changes": {""}, "cursor": {m.cursor}, "max-events": {fmt.Sprint(maxCount)}, "wait": {fmt.Sprint(waitSeconds)}}
	if m.cursor == "" {
		m.state, query["start"] = newMirrorState(), []string{"inventory"}
	}
	var response s3client.Response
	if err := client.Do(&s3client.Request{Method: http.MethodGet, Bucket: m.driver.options.Bucket, Query: query.Encode()}, &response); err != nil {
		return false, err
	}
	if response.Header.StatusCode() == http.StatusGone {
		m.cursor = ""
	}
	if err := response.CheckStatus(); err != nil {
		return false, err
	}
	var page feed.Response
	if err := json.Unmarshal(response.Body, &page); err != nil {
		return false, err
	}
	for _, event := range page.Events {
		switch {
		case event.Kind == feed.EventReconcile:
			m.cursor = ""
			return false, fmt.Errorf("%w: %s", errInventoryNeeded, event.Reason)
		case event.Kind == feed.EventInventoryEnd:
			m.InventoryCount++
		case event.Shard != nil:
			m.state.applyEvent(event)
		}
	}
	m.cursor = page.Cursor
	return !page.IsTruncated, nil
}

func (m *Mirror) readToEnd(ctx context.Context, cluster topology.Site) error {
	defer m.driver.CloseIdleConnections()
	for clients, node := m.driver.clients[cluster], 0; ; {
		isLast, err := m.readPage(clients[node%len(clients)], 1000, 0)
		if isLast {
			return nil
		}
		if err != nil {
			if node++; wait.Sleep(ctx, maxMirrorDelay) != nil {
				return fmt.Errorf("read the changes of bucket %s on cluster %s: %w", m.driver.options.Bucket, cluster, err)
			}
		}
	}
}

// Check reads the remaining events on each cluster in turn, and compares the result with that cluster's
// inventory. Run must have returned, and both backlogs must be empty.
func (m *Mirror) Check(ctx context.Context) (report history.Report, err error) {
	clusters := topology.Clusters
	if cursor, err := feed.ParseCursor(m.cursor); err == nil && cursor.Shards[0].Cluster == clusters[1] {
		slices.Reverse(clusters[:]) // The other cluster's repetitions could hide a gap.
	}
	for _, cluster := range clusters {
		differences, err := m.findDifferences(ctx, cluster)
		if err != nil {
			return report, err
		}
		for _, detail := range differences {
			detail = fmt.Sprintf("bucket %s on cluster %s: %s", m.driver.options.Bucket, cluster, detail)
			report.Add(history.Report{ViolationCount: 1, Violations: []history.Violation{{Rule: RuleMirror, Detail: detail}}})
		}
	}
	return report, nil
}

// findDifferences waits for the changes of lifecycle rules, which continue without clients. It stays on one cluster, so no event repeats.
func (m *Mirror) findDifferences(ctx context.Context, cluster topology.Site) ([]string, error) {
	fresh := &Mirror{driver: m.driver}
	for deadline := time.Now().Add(mirrorConvergenceTimeout); ; time.Sleep(maxMirrorDelay) {
		if err := errors.Join(m.readToEnd(ctx, cluster), fresh.readToEnd(ctx, cluster)); err != nil {
			return nil, err
		}
		differences := slices.Concat(compareEvents(m.state.versions, fresh.state.versions), compareEvents(m.state.current, fresh.state.current))
		if len(differences) == 0 || time.Now().After(deadline) {
			return differences, nil
		}
	}
}

func compareEvents(mirrored, stored map[mirrorKey]feed.Event) (differences []string) {
	keys := maps.Clone(mirrored)
	maps.Copy(keys, stored)
	for key := range keys {
		if actual, expected := describeState(mirrored[key]), describeState(stored[key]); actual != expected {
			differences = append(differences, fmt.Sprintf("the mirror has %s for %q, expected %s", actual, key, expected))
		}
	}
	slices.Sort(differences)
	return differences
}

func describeState(event feed.Event) string {
	if event.Kind == "" {
		return "nothing"
	}
	return fmt.Sprintf("{sequencer %s, delete marker %v, ETag %s, versions %s, tags %v, grants %v}", event.Sequencer, event.IsDeleteMarker, event.ETag, event.Versions, event.Tags, event.Grants)
}
