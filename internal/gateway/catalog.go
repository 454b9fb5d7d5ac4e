package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// A node with a stale configuration detects a bucket's deletion only through the
// catalog revision of the shards that it reads. DeleteBucket raises that revision
// in both clusters, unless the standby is unreachable. In that case the standby's
// own nodes raise it before any answer of theirs reveals the deletion.

// RefreshCatalog returns a linearizable configuration. No node of the serving
// cluster can still serve a bucket that is missing from it.
func (g *Gateway) RefreshCatalog(ctx context.Context) (*control.Configuration, error) {
	configuration, err := g.control.Refresh(ctx)
	if err != nil {
		return nil, newUnavailableError(err)
	}
	return configuration, g.fenceDeletions(ctx, configuration, nil)
}

// ConfirmBucket validates bucket for an answer that reads no shard. Unlike
// RefreshCatalog, it works without the control group if bucket is current.
func (g *Gateway) ConfirmBucket(ctx context.Context, bucket Bucket) error {
	// Any key serves. HeadObject would ask the source of an open import for it.
	if _, err := g.readRecord(ctx, bucket, bucket.makeVersionKey(bucket.Name, object.CurrentVersionID), 0); !errors.Is(err, ErrStrictUnsettled) {
		return err
	}
	return nil
}

// fenceDeletions logs in the serving clusters each unfenced deletion that an
// answer about bucket, which is nil for a missing one, could reveal.
func (g *Gateway) fenceDeletions(ctx context.Context, configuration *control.Configuration, bucket *control.Bucket) error {
	for _, cluster := range topology.Clusters {
		isServing := cluster == g.site || (configuration.Forwarding && cluster == configuration.GetPrimary())
		if !isServing {
			continue
		}
		unfenced := configuration.Clusters[cluster].UnfencedDeletions
		if !unfenced.MayPrecede(bucket) || g.fencedRevisions[cluster].Load() >= unfenced.Last {
			continue
		}
		_, err, _ := g.deletionFences.Do(fmt.Sprint(cluster, unfenced.Last), func() (any, error) {
			// No bucket has the ID zero, so this fence only raises the revision.
			if _, err := g.fenceBucket(ctx, cluster, 0, unfenced.Last); err != nil {
				return nil, err
			}
			g.fencedRevisions[cluster].Store(unfenced.Last)
			// If this fails, another node repeats the fence.
			_ = g.control.RecordDeletionFence(ctx, cluster, unfenced.Last)
			return nil, nil
		})
		if err != nil {
			return newUnavailableError(fmt.Errorf("log catalog revision %d in cluster %s: %w", unfenced.Last, cluster, err))
		}
	}
	return nil
}
