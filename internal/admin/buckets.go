package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// bucketNames is the output of methodListBuckets. It is too large to be part of every report.
type bucketNames map[object.BucketID]string

// getName returns "#ID" for a bucket that no longer exists.
func (b bucketNames) getName(id object.BucketID) string {
	if name, found := b[id]; found {
		return name
	}
	return fmt.Sprintf("#%d", id)
}

func (b bucketNames) findID(name string) (object.BucketID, error) {
	if id, isDeleted := gateway.ParseDeletedBucket(name); isDeleted {
		return id, nil
	}
	for id, candidate := range b {
		if candidate == name {
			return id, nil
		}
	}
	return 0, fmt.Errorf("bucket %q does not exist", name)
}

// methodListStrictBuckets is methodListBuckets for the strict buckets alone. It needs release.VersionSettledKeys.
const methodListStrictBuckets transport.Method = 520

func (c *Client) fetchBucketNames(ctx context.Context, taken *snapshot) (bucketNames, error) {
	return c.fetchBuckets(ctx, taken, methodListBuckets)
}

// fetchStrictBuckets returns the sorted names of the strict buckets.
func (c *Client) fetchStrictBuckets(ctx context.Context, taken *snapshot) ([]string, error) {
	if taken.deployment.ClusterVersion < release.VersionSettledKeys {
		return nil, nil
	}
	names, err := c.fetchBuckets(ctx, taken, methodListStrictBuckets)
	return slices.Sorted(maps.Values(names)), err
}

// fetchBuckets asks the first node whose configuration is as new as that of taken.
func (c *Client) fetchBuckets(ctx context.Context, taken *snapshot, method transport.Method) (names bucketNames, err error) {
	ctx, cancel := context.WithTimeout(ctx, shardCallTimeout)
	defer cancel()
	err = errors.New("no node is reachable")
	for node, received := range taken.responses {
		if received.err != nil {
			continue
		}
		if names, err = transport.CallJSON[bucketNames](ctx, c.transport, node, transport.LaneBulk, method, taken.deployment.Revision); err == nil {
			return names, nil
		}
	}
	return nil, fmt.Errorf("list the buckets: %w", err)
}

func (s *Server) listBuckets(_ context.Context, _ topology.NodeID, oldest revision) (bucketNames, error) {
	return s.selectBuckets(oldest, func(*control.Bucket) bool { return true })
}

func (s *Server) listStrictBuckets(_ context.Context, _ topology.NodeID, oldest revision) (bucketNames, error) {
	return s.selectBuckets(oldest, func(bucket *control.Bucket) bool { return bucket.IsStrict })
}

func (s *Server) selectBuckets(oldest revision, isSelected func(*control.Bucket) bool) (bucketNames, error) {
	configuration := s.options.Control.GetConfiguration()
	if oldest.isAfter(getRevision(configuration)) {
		return nil, fmt.Errorf("the node has revision %d, expected at least %d", configuration.Revision, oldest.Revision)
	}
	names := bucketNames{}
	for bucket := range configuration.IterateBuckets() {
		if isSelected(bucket) {
			names[bucket.ID] = bucket.Name
		}
	}
	return names, nil
}
