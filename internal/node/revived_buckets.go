package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
)

// startRevivedBucketDeletion makes the primary's control voters repeat the bucket deletions that a forced failover had missed.
func (n *Node) startRevivedBucketDeletion() error {
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	n.stopLater(task.Wait)
	n.stopLater(cancel)
	task.Go(func() {
		for wait.Sleep(ctx, time.Second) == nil {
			configuration, self := n.control.GetConfiguration(), n.options.ID
			if configuration.GetPrimary() != self.GetSite() || !slices.Contains(configuration.Voters, self) {
				continue
			}
			for _, bucket := range configuration.ListRevivedBuckets(false) {
				if configuration.IsBucketUndrained(bucket.GetReference()) {
					continue
				}
				if err := n.deleteRevivedBucket(ctx, configuration, bucket); err != nil {
					n.options.Logger.Warn("revived bucket not deleted yet", "bucket", bucket.Name, "error", err)
				}
			}
		}
	})
	return nil
}

func (n *Node) deleteRevivedBucket(ctx context.Context, configuration *control.Configuration, revived *control.Bucket) error {
	bucket, err := n.gateway.ResolveBucket(ctx, revived.Name)
	if err == nil && bucket.ID == revived.ID {
		err = n.gateway.DeleteUnusedBucket(ctx, bucket) // An open upload may be later than the original deletion.
	}
	switch {
	case errors.Is(err, gateway.ErrNoSuchBucket): // Another voter has deleted it.
		return nil
	case errors.Is(err, gateway.ErrBucketNotEmpty) && configuration.HasUndrainedEpoch():
		return nil // The objects may be stale ones, which a stalled complete copy has yet to delete.
	case errors.Is(err, gateway.ErrBucketNotEmpty):
		_, err = n.control.Submit(ctx, control.KeepRevivedBucket{ID: revived.ID, Epoch: configuration.Epoch})
	}
	return err
}
