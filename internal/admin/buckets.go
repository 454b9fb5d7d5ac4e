package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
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

// fetchBucketNames asks the first node whose configuration is as new as that of taken.
func (c *Client) fetchBucketNames(ctx context.Context, taken *snapshot) (names bucketNames, err error) {
	ctx, cancel := context.WithTimeout(ctx, shardCallTimeout)
	defer cancel()
	err = errors.New("no node is reachable")
	for node, received := range taken.responses {
		if received.err != nil {
			continue
		}
		if names, err = transport.CallJSON[bucketNames](ctx, c.transport, node, transport.LaneBulk, methodListBuckets, taken.deployment.Revision); err == nil {
			return names, nil
		}
	}
	return nil, fmt.Errorf("list the buckets: %w", err)
}

func (s *Server) listBuckets(_ context.Context, _ topology.NodeID, oldest revision) (bucketNames, error) {
	configuration := s.options.Control.GetConfiguration()
	if oldest.isAfter(getRevision(configuration)) {
		return nil, fmt.Errorf("the node has revision %d, expected at least %d", configuration.Revision, oldest.Revision)
	}
	names := bucketNames{}
	for bucket := range configuration.IterateBuckets() {
		names[bucket.ID] = bucket.Name
	}
	return names, nil
}
