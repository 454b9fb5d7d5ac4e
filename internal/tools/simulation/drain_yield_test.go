package simulation

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// measurePeakRate returns the most bytes per second that cluster a sent in any 20 ms before ctx ended.
func (d *deployment) measurePeakRate(ctx context.Context) (peakRate float64) {
	const interval = 20 * time.Millisecond
	countSentBytes := func() (byteCount int64) {
		for _, m := range d.listMachines(topology.ClusterA) {
			byteCount += m.process.sentBytes.Load()
		}
		return byteCount
	}
	for ctx.Err() == nil {
		before := countSentBytes()
		time.Sleep(interval)
		peakRate = max(peakRate, float64(countSentBytes()-before)/interval.Seconds())
	}
	return peakRate
}

// The backlog is too short for the governor to raise its rate much. Computation takes no virtual time, so an unpaced drain is far faster.
func TestDrainYieldsOnlyToUsers(t *testing.T) {
	t.Parallel()
	const objectCount, maxYieldingRate = 40, 250e6
	for name, request := range map[string]*s3client.Request{
		"no users": nil,
		"writes":   {Method: http.MethodPut, Key: "small"},
		"reads":    {Method: http.MethodGet, Key: "small"},
		"listings": {Method: http.MethodGet},
	} {
		t.Run(name, func(t *testing.T) {
			runBucketTest(t, func(f bucketFixture) {
				f.putResource("small", "", "body")
				time.Sleep(time.Second)
				heal := f.cutRoutes(isBetweenClusters)
				for index := range objectCount {
					f.putResource(fmt.Sprint(index), "", string(make([]byte, object.ChunkSize/2)))
				}
				for _, m := range f.listMachines(topology.ClusterA) {
					m.stop(100)
				}
				heal()
				require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))

				ctx, cancel := context.WithCancel(f.t.Context())
				var tasks sync.WaitGroup
				defer tasks.Wait()
				defer cancel()
				tasks.Go(func() {
					for ; request != nil && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
						f.requireStatus(topology.ClusterB, *request, http.StatusOK, name)
					}
				})
				time.Sleep(2 * time.Second)
				for _, m := range f.listMachines(topology.ClusterA) {
					m.start()
				}
				var peakRate float64
				tasks.Go(func() { peakRate = f.measurePeakRate(ctx) })
				time.Sleep(4 * time.Second)
				cancel()
				require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
				if tasks.Wait(); (peakRate < maxYieldingRate) != (request != nil) || peakRate < maxYieldingRate/20 {
					t.Errorf("the drain reached %.3g bytes per second, expected less than %.3g exactly while there are users", peakRate, maxYieldingRate)
				}
			})
		})
	}
}
