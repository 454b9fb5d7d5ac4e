package packstore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestReplicasBuildTheirFragments(t *testing.T) {
	const cellSize = 3*maxBuiltSize + 1000
	data := newData(3 * cellSize)
	for name, test := range map[string]struct {
		nodeCount int
		bodyBytes int64
		// alterRange runs after a replica has built the range at offset, and returns the builder's result.
		alterRange    func(ctx context.Context, offset int64, target []byte) bool
		expectedCode  code
		expectedBytes uint64
	}{
		"intact":       {5, 3*cellSize - 100, nil, code{3, 2}, 2 * cellSize},
		"three copies": {3, 3*cellSize - 100, nil, replicationCode, 2 * ((3*cellSize - 100) / disk.PieceSize * disk.PieceSize)},
		"short prefix": {5, disk.PieceSize + 1, nil, code{3, 2}, disk.PieceSize},
		"missing body": {5, 3 * cellSize, func(_ context.Context, offset int64, _ []byte) bool { return offset != maxBuiltSize }, code{3, 2}, 2*cellSize - maxBuiltSize},
		"wrong bytes": {5, 3 * cellSize, func(_ context.Context, offset int64, target []byte) bool {
			if offset == cellSize {
				target[7] ^= 1
			}
			return true
		}, code{3, 2}, 2*cellSize - maxBuiltSize},
		"blocked replica and a spare": {6, 3 * cellSize, func(ctx context.Context, offset int64, _ []byte) bool {
			if offset == 0 {
				<-ctx.Done()
			}
			return true
		}, code{3, 2}, cellSize},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, test.nodeCount, min(test.nodeCount, 5))
				replicas := Replicas{BodyBytes: test.bodyBytes, DescribeRange: func(int64, int64) []byte { return nil }}
				for _, n := range []*testNode{c.nodes[len(c.nodes)-1], c.nodes[1]} {
					replicas.Nodes = append(replicas.Nodes, n.id)
					n.HandleSharedWrites(func(ctx context.Context, _ topology.ShardID, _ []byte, offset int64, target []byte) bool {
						copy(target, data[offset:])
						return test.alterRange == nil || test.alterRange(ctx, offset, target)
					})
				}
				writer, start := c.nodes[2%(len(c.nodes)-1)], time.Now()
				layout, err := writer.WriteShared(scheduler.WithClass(t.Context(), scheduler.ClassIngest), c.reserveID(), data, replicas)
				require.NoError(t, err)
				c.requireCode(&layout, test.expectedCode, 0)
				if sharedBytes := writer.GetStatistics().SharedBytes; sharedBytes != test.expectedBytes || time.Since(start) >= streamTimeout {
					t.Errorf("replicas built %d bytes in %v, expected %d within %v", sharedBytes, time.Since(start), test.expectedBytes, streamTimeout)
				}
				for _, n := range c.nodes {
					n.losePower()
					c.startNode(n)
				}
				waitForReports()
				c.requireRange(writer, &layout, 0, data)
				if count := writer.GetStatistics().DecodedReads; count > 0 {
					t.Errorf("%d ranges had to be decoded after a loss of power, expected 0", count)
				}
			})
		})
	}
}
