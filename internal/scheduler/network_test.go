package scheduler

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// simulatedCluster is a set of nodes with users, in virtual time. Each direction of an interface is a queue.
type simulatedCluster struct {
	bytesPerSecond float64
	roundTrip      time.Duration
	// jitter is the sigma of a log-normal factor on roundTrip. At 0.7, the p99 is five times the median.
	jitter float64
	// slowdown divides the rate at which node 0 receives.
	slowdown int
}

// runDrain makes every node send to all others. It returns the interfaces' utilization and the sorted queue delays.
func (c simulatedCluster) runDrain(t *testing.T, duration time.Duration) (utilization float64, delays []time.Duration) {
	const nodeCount = 5
	var mutex sync.Mutex
	var sendIdleAt, receiveIdleAt [nodeCount]time.Time
	start, random := time.Now(), rand.New(rand.NewPCG(1, 0))
	transmissionTime := time.Duration(minWindow / c.bytesPerSecond * float64(time.Second))
	passQueue := func(idleAt *time.Time, transmissionTime time.Duration) time.Duration {
		mutex.Lock()
		delay := max(time.Until(*idleAt), 0)
		*idleAt = time.Now().Add(delay + transmissionTime)
		mutex.Unlock()
		time.Sleep(delay + transmissionTime)
		return delay
	}
	transferPiece := func(from, to int) {
		receiveTime := transmissionTime
		if to == 0 {
			receiveTime *= time.Duration(c.slowdown)
		}
		delay := passQueue(&sendIdleAt[from], transmissionTime) + passQueue(&receiveIdleAt[to], receiveTime)
		mutex.Lock()
		factor := math.Exp(c.jitter * random.NormFloat64())
		delays = append(delays, delay)
		mutex.Unlock()
		time.Sleep(time.Duration(factor * float64(c.roundTrip)))
	}
	var goroutines sync.WaitGroup
	for from := range nodeCount {
		s := New()
		for offset := 1; offset < nodeCount; offset++ {
			to := (from + offset) % nodeCount
			goroutines.Go(func() {
				for time.Since(start) < duration {
					s.ObserveUserRequest()
					credit, _ := s.GetPeer(topology.NewNodeID(topology.ClusterA, to)).Acquire(WithClass(t.Context(), ClassDrain), minWindow)
					goroutines.Go(func() {
						transferPiece(from, to)
						credit.Release(nil)
					})
				}
			})
		}
	}
	goroutines.Wait()
	slices.Sort(delays)
	return float64(len(delays)) * float64(transmissionTime) / float64(nodeCount*duration), delays
}

func TestDrainUsesTheNetworkWithShortQueuesDespiteJitter(t *testing.T) {
	for _, cluster := range []simulatedCluster{
		{100e6, 3 * time.Millisecond, 0, 1},
		{100e6, 3 * time.Millisecond, 0.7, 1},
		{100e6, 10 * time.Millisecond, 0.7, 1},
		{240e6, 5 * time.Millisecond, 0.7, 1},
	} {
		t.Run(fmt.Sprint(cluster), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				utilization, delays := cluster.runDrain(t, 5*time.Second)
				if p99, limit := delays[len(delays)*99/100], cluster.roundTrip+5*SliceDuration; utilization < 0.35 || p99 > limit {
					t.Errorf("utilization is %.2f and the p99 of the queue delay is %v, expected at least 0.35 and at most %v", utilization, p99, limit)
				}
			})
		})
	}
}

// Each sender sees the queue of the others, and must not take it for the path's own delay.
func TestQueueAtASlowReceiverStaysShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 40 * time.Millisecond // Three pieces from each sender.
		_, delays := simulatedCluster{100e6, 3 * time.Millisecond, 0.7, 5}.runDrain(t, 15*time.Second)
		if longest := delays[len(delays)-1]; longest > limit {
			t.Errorf("a piece waited %v, expected at most %v", longest, limit)
		}
	})
}
