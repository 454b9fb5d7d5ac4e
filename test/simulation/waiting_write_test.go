package simulation

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestWriteThatWaitsForBothClustersIsAnsweredWithinItsEpoch(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		const a, b = topology.ClusterA, topology.ClusterB
		for _, m := range f.listMachines(b) { // The standby answers heartbeats, and refuses the body.
			m.setAvailableBytes(reserveBytes / 2)
		}
		time.Sleep(2 * time.Second)
		var writer sync.WaitGroup
		var answeredAt time.Time
		writer.Go(func() {
			request := makeRequest(http.MethodPut, "key", "", strings.Repeat("x", 2*object.ChunkSize), durabilityHeader, "both-clusters")
			f.requireResponseHeaders(a, request, http.StatusOK, replicationStatusHeader, "PENDING", "x-epochstore-epoch", "1")
			answeredAt = time.Now()
		})
		time.Sleep(time.Second)
		failoverAt := time.Now()
		require.Value(f.operator.Failover(f.t.Context(), b))
		f.requireAnswers(b, http.StatusNoContent, makeRequest(http.MethodDelete, "other", "", ""))
		servedAt := time.Now()
		if writer.Wait(); answeredAt.Before(failoverAt) || answeredAt.After(servedAt) {
			t.Errorf("epoch 1 acknowledged the write %v after the failover began, expected before epoch 2 served after %v", answeredAt.Sub(failoverAt), servedAt.Sub(failoverAt))
		}
	})
}
