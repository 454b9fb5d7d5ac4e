package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	ruleBucketDeletion history.Rule = "DeleteBucket loses no write (P1)"

	racedKey           = "raced"
	bucketRaceInterval = 250 * time.Millisecond
	maxRaceOffset      = 40 * time.Millisecond
	// recentBucketCount reaches back past a failover, to uploads that are still unshipped.
	recentBucketCount = 4
)

// raceBucketDeletions creates buckets until ctx ends, and races an upload into
// each against its deletion. Nothing deletes the object, so a bucket that
// acknowledged the upload must survive.
func (l *load) raceBucketDeletions(ctx context.Context, random *rand.Rand) {
	site := topology.ClusterA
	drawClient := func() *s3client.Client { return l.clients[site][random.IntN(len(l.clients[site]))] }
	for index := 0; wait.Sleep(ctx, bucketRaceInterval) == nil; index++ {
		bucket := fmt.Sprint("raced-", index)
		if sendRequest(drawClient(), http.MethodPut, bucket, "") != nil {
			site = site.GetPeer()
			continue
		}
		var deletions sync.WaitGroup
		for _, deleted := range append([]string{bucket}, l.racedBuckets[max(0, len(l.racedBuckets)-recentBucketCount):]...) {
			client := drawClient()
			deletions.Go(func() { _ = sendRequest(client, http.MethodDelete, deleted, "") })
		}
		time.Sleep(time.Duration(random.Int64N(1 + random.Int64N(int64(maxRaceOffset)))))
		if sendRequest(drawClient(), http.MethodPut, bucket, racedKey) == nil {
			l.racedBuckets = append(l.racedBuckets, bucket)
		}
		deletions.Wait()
	}
}

// checkRacedBuckets checks that both clusters hold every upload of raceBucketDeletions.
func (l *load) checkRacedBuckets(ctx context.Context, report *history.Report) error {
	for _, site := range topology.Clusters {
		for _, bucket := range l.racedBuckets {
			var response s3client.Response
			err := l.retryOnEveryNode(ctx, site, func(client *s3client.Client) error {
				err := client.Do(&s3client.Request{Method: http.MethodGet, Bucket: bucket, Key: racedKey}, &response)
				if err != nil || response.Header.StatusCode() == http.StatusNotFound {
					return err
				}
				return response.CheckStatus()
			})
			if err != nil {
				return fmt.Errorf("read bucket %s on cluster %s: %w", bucket, site, err)
			}
			if err := response.CheckStatus(); err != nil {
				addViolation(report, ruleBucketDeletion, "cluster %s lacks the acknowledged upload to bucket %s: %v", site, bucket, err)
			}
		}
	}
	return nil
}

// sendRequest sends a request without a body, and returns nil if it succeeded.
func sendRequest(client *s3client.Client, method, bucket, key string) error {
	var response s3client.Response
	if err := client.Do(&s3client.Request{Method: method, Bucket: bucket, Key: key}, &response); err != nil {
		return err
	}
	return response.CheckStatus()
}
