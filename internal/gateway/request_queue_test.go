package gateway

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// clusterModel is a gateway in front of one FIFO queue, which serves serviceRate units of cost a second.
type clusterModel struct {
	t           *testing.T
	admission   *admission
	serviceRate int64
	roundTrip   atomic.Int64 // The latency beside the queue, in nanoseconds.

	mutex  sync.Mutex
	idleAt time.Time
}

// modelLoad is an open-loop load of rate requests a second.
type modelLoad struct {
	user       object.UserID
	rate, cost int64
	// One in stalledInterval requests goes to an unavailable shard, and times out.
	stalledInterval int64
	isListing       bool
}

type modelResult struct {
	refusalCount int
	latencies    []time.Duration // Of the admitted requests, sorted.
	goodput      int64           // The cost a second that ended before the load did.

	maxRefusalLatency time.Duration
}

func (r modelResult) getP99() time.Duration { return r.latencies[len(r.latencies)*99/100] }

func runModel(t *testing.T, serviceRate int64, test func(*clusterModel)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := &clusterModel{t: t, admission: newAdmission(newRequestQueue(newUserTracker(nil, nil), time.Now)), serviceRate: serviceRate}
		m.roundTrip.Store(int64(10 * time.Millisecond))
		test(m)
	})
}

func (m *clusterModel) occupyQueue(duration time.Duration) (remaining time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	remaining = max(time.Until(m.idleAt), 0) + duration
	m.idleAt = time.Now().Add(remaining)
	return remaining
}

func (m *clusterModel) serveRequest(cost int64) error {
	return wait.Sleep(m.t.Context(), m.occupyQueue(time.Duration(cost*int64(time.Second)/m.serviceRate))+time.Duration(m.roundTrip.Load()))
}

// runLoad measures the latencies and the goodput after warmUp, and the refusals throughout.
func (m *clusterModel) runLoad(load modelLoad, warmUp, duration time.Duration) (result modelResult) {
	var requests sync.WaitGroup
	var mutex sync.Mutex
	start := time.Now()
	for index := int64(1); time.Since(start) < duration; index++ {
		time.Sleep(time.Second / time.Duration(load.rate))
		requests.Go(func() {
			sentAt := time.Now()
			err := m.admission.runRequest(m.t.Context(), Bucket{User: load.user, isListing: load.isListing}, load.cost, func(Bucket) error {
				if load.stalledInterval != 0 && index%load.stalledInterval == 0 {
					time.Sleep(sendTimeout)
				}
				return m.serveRequest(load.cost)
			})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				if result.refusalCount++; sentAt.Sub(start) > warmUp {
					result.maxRefusalLatency = max(result.maxRefusalLatency, time.Since(sentAt))
				}
			} else if sentAt.Sub(start) > warmUp {
				result.latencies = append(result.latencies, time.Since(sentAt))
			}
			if elapsed := time.Since(start); err == nil && elapsed > warmUp && elapsed <= duration {
				result.goodput += load.cost
			}
		})
	}
	requests.Wait()
	slices.Sort(result.latencies)
	result.goodput /= int64((duration - warmUp) / time.Second)
	return result
}

// runBesideLightUser runs heavy for 20 s, of which it measures the last 12.
func (m *clusterModel) runBesideLightUser(heavy modelLoad) (heavyResult, lightResult modelResult) {
	var loads sync.WaitGroup
	loads.Go(func() { heavyResult = m.runLoad(heavy, 8*time.Second, 20*time.Second) })
	loads.Go(func() {
		lightResult = m.runLoad(modelLoad{user: "light", rate: 20, cost: 1}, 8*time.Second, 20*time.Second)
	})
	loads.Wait()
	return heavyResult, lightResult
}

func TestOverloadFallsOnTheHeavyUser(t *testing.T) {
	const serviceRate = 2000
	for name, cost := range map[string]int64{"small writes": smallRequestCost, "listings": computeListingCost(1000)} {
		t.Run(name, func(t *testing.T) {
			runModel(t, serviceRate, func(m *clusterModel) {
				heavy, light := m.runBesideLightUser(modelLoad{user: "heavy", rate: serviceRate * 5 / 2 / cost, cost: cost})
				if heavy.goodput < serviceRate*85/100 || heavy.refusalCount == 0 {
					m.t.Errorf("the heavy user has a goodput of %d and %d refusals, expected 85%% of %d and some refusals", heavy.goodput, heavy.refusalCount, serviceRate)
				}
				if maxP99 := 120 * time.Millisecond; light.refusalCount > 0 || light.getP99() > maxP99 {
					m.t.Errorf("the light user has %d refusals and a p99 of %v, expected none and at most %v", light.refusalCount, light.getP99(), maxP99)
				}
			})
		})
	}
}

func TestWindowFollowsALatencyThatHasAnotherCause(t *testing.T) {
	const serviceRate = 2000
	runModel(t, serviceRate, func(m *clusterModel) {
		time.AfterFunc(3*time.Second, func() { m.roundTrip.Store(int64(100 * time.Millisecond)) })
		if heavy, _ := m.runBesideLightUser(modelLoad{user: "heavy", rate: 2 * serviceRate, cost: 1}); heavy.goodput < serviceRate*85/100 {
			m.t.Errorf("the goodput is %d at ten times the former latency, expected 85%% of %d", heavy.goodput, serviceRate)
		}
	})
}

func TestUnavailableShardDoesNotFillTheWindow(t *testing.T) {
	const serviceRate = 2000
	runModel(t, serviceRate, func(m *clusterModel) {
		if heavy, _ := m.runBesideLightUser(modelLoad{user: "heavy", rate: 2 * serviceRate, cost: 1, stalledInterval: 50}); heavy.goodput < serviceRate*85/100 {
			m.t.Errorf("the goodput is %d while 2%% of the requests time out, expected 85%% of %d", heavy.goodput, serviceRate)
		}
	})
}

func TestOnlySustainedOverloadIsRefused(t *testing.T) {
	const serviceRate = 6000
	runModel(t, serviceRate, func(m *clusterModel) {
		time.AfterFunc(10*time.Second, func() {
			if pendingCount := m.admission.requests.pendingCount.Load(); pendingCount > maxSustainedCost {
				m.t.Errorf("overload left %d pending requests, expected at most %d", pendingCount, maxSustainedCost)
			}
		})
		overload := m.runLoad(modelLoad{user: "archive", rate: 7000, cost: 1}, 8*time.Second, 10*time.Second)
		if overload.refusalCount == 0 || overload.goodput < serviceRate*99/100 {
			m.t.Errorf("overload had %d refusals and a goodput of %d, expected some and %d", overload.refusalCount, overload.goodput, serviceRate)
		}
		time.Sleep(time.Second)
		for range 3 { // 3,000 writes and 1,000 reads a second, with repeated stalls.
			m.occupyQueue(time.Second)
			if peak := m.runLoad(modelLoad{user: "archive", rate: 4000, cost: 1}, 0, 4*time.Second); peak.refusalCount != 0 {
				m.t.Fatalf("%d requests were refused after a stall of 1 s, expected none", peak.refusalCount)
			}
		}
	})
}

func TestClosedLoopClientsAreNotRefused(t *testing.T) {
	runModel(t, 3000, func(m *clusterModel) {
		var clients sync.WaitGroup
		var refusalCount atomic.Int64
		start := time.Now()
		for range maxSustainedCost {
			clients.Go(func() {
				for time.Since(start) < 10*time.Second {
					if m.admission.runRequest(m.t.Context(), Bucket{User: "archive"}, smallRequestCost, func(Bucket) error { return m.serveRequest(smallRequestCost) }) != nil {
						refusalCount.Add(1)
						return
					}
				}
			})
		}
		if clients.Wait(); refusalCount.Load() > 0 {
			m.t.Errorf("%d of %d closed-loop clients were refused, expected none", refusalCount.Load(), maxSustainedCost)
		}
	})
}

func TestExcessListingsAreRefusedWithoutOtherRequests(t *testing.T) {
	const listingRate = 1000
	cost := computeListingCost(1000)
	runModel(t, listingRate*cost, func(m *clusterModel) {
		var loads sync.WaitGroup
		loads.Go(func() {
			if listings := m.runLoad(modelLoad{user: "archive", rate: 2 * listingRate, cost: cost, isListing: true}, 0, 10*time.Second); listings.refusalCount == 0 {
				m.t.Error("no listing was refused at twice the capacity")
			}
		})
		loads.Go(func() {
			writes := m.runLoad(modelLoad{user: "archive", rate: 500, cost: smallRequestCost}, 0, 10*time.Second)
			if writes.refusalCount > 0 || writes.getP99() > maxQueueDelay {
				m.t.Errorf("the same user's writes have %d refusals and a p99 of %v, expected none and at most %v", writes.refusalCount, writes.getP99(), maxQueueDelay)
			}
		})
		time.Sleep(time.Second)
		if refusalCount := m.admission.refusalCount.Load(); refusalCount > 0 {
			m.t.Errorf("%d requests were refused within 1 s, expected none", refusalCount)
		}
		time.Sleep(3 * time.Second)
		for range 100 {
			if time.Sleep(50 * time.Millisecond); m.occupyQueue(0) > 250*time.Millisecond {
				m.t.Errorf("the queue at the shards takes %v, expected at most 250ms", m.occupyQueue(0))
			}
		}
		loads.Wait()
	})
}

// A third of the shards have no leader for 3 s, at an eighth of the capacity.
func TestElectionDoesNotDelayOtherShardsAmongSeveralUsers(t *testing.T) {
	runModel(t, 8000, func(m *clusterModel) {
		var requests sync.WaitGroup
		var delayedCount atomic.Int64
		users, start := []object.UserID{"first", "second"}, time.Now()
		for index := 0; time.Since(start) < 8*time.Second; index++ {
			time.Sleep(time.Millisecond)
			requests.Go(func() {
				sentAt := time.Now()
				err := m.admission.runRequest(m.t.Context(), Bucket{User: users[index%len(users)]}, smallRequestCost, func(Bucket) error {
					if time.Since(sentAt) > 0 {
						delayedCount.Add(1)
					}
					if elapsed := time.Since(start); index%3 == 0 && elapsed > 2*time.Second {
						time.Sleep(5*time.Second - elapsed)
					}
					return m.serveRequest(smallRequestCost)
				})
				if err != nil {
					delayedCount.Add(1)
				}
			})
		}
		if requests.Wait(); delayedCount.Load() > 0 {
			m.t.Errorf("%d requests waited at the gateway or were refused, expected none", delayedCount.Load())
		}
	})
}

func TestSlowDisksAreNoOverloadAmongSeveralUsers(t *testing.T) {
	runModel(t, 8000, func(m *clusterModel) {
		const roundTrip = 500 * time.Millisecond
		m.roundTrip.Store(int64(roundTrip))
		var loads sync.WaitGroup
		for _, user := range []object.UserID{"first", "second"} {
			loads.Go(func() {
				if result := m.runLoad(modelLoad{user: user, rate: 500, cost: 1}, 0, 12*time.Second); result.refusalCount > 0 || result.getP99() > roundTrip*11/10 {
					m.t.Errorf("user %s has %d refusals and a p99 of %v, expected none and about %v", user, result.refusalCount, result.getP99(), roundTrip)
				}
			})
		}
		loads.Wait()
	})
}

// The few requests that end as a stall begins yield a low rate, which must not make the stall an overload.
func TestStallOfAllShardsRefusesNoRequest(t *testing.T) {
	runModel(t, 8000, func(m *clusterModel) {
		const stallDuration = 5500 * time.Millisecond
		var loads sync.WaitGroup
		time.AfterFunc(2*time.Second, func() {
			m.occupyQueue(stallDuration)
			for range 3 {
				_ = m.admission.runRequest(m.t.Context(), Bucket{User: "first"}, smallRequestCost, func(Bucket) error { return wait.Sleep(m.t.Context(), 350*time.Millisecond) })
			}
		})
		for _, user := range []object.UserID{"first", "second"} {
			loads.Go(func() {
				if result := m.runLoad(modelLoad{user: user, rate: 350, cost: 1}, 0, 10*time.Second); result.refusalCount > 0 {
					m.t.Errorf("user %s has %d refusals in a stall of %v, expected none", user, result.refusalCount, stallDuration)
				}
			})
		}
		loads.Wait()
	})
}

// The queue for the processors has no timeout, so it must not hold the excess.
func TestOverloadedNodeDoesNotQueueForTheProcessors(t *testing.T) {
	runModel(t, 1000, func(m *clusterModel) {
		m.admission.requests.throttle = make(scheduler.Throttle) // It has no slot, so it would block forever.
		time.AfterFunc(3*time.Second, (&Gateway{admission: m.admission}).YieldIfBusy)
		m.runLoad(modelLoad{user: "archive", rate: 2000, cost: 1}, 0, 4*time.Second)
		if throttledCount := m.admission.requests.throttledCount.Load(); throttledCount != 0 {
			m.t.Errorf("%d requests await the processors, expected none", throttledCount)
			<-m.admission.requests.throttle
			m.admission.requests.throttle <- struct{}{}
		}
	})
}

func TestQueueOfSlowNodeIsBoundedInTime(t *testing.T) {
	runModel(t, 1000, func(m *clusterModel) {
		time.AfterFunc(10*time.Second, func() {
			if delay := m.occupyQueue(0); delay > maxQueueDelay*11/10 {
				m.t.Errorf("the queue at the shards takes %v, expected about %v", delay, maxQueueDelay)
			}
		})
		if result := m.runLoad(modelLoad{user: "archive", rate: 2000, cost: 1}, 0, 11*time.Second); result.getP99() > queueTimeout+2*maxQueueDelay {
			m.t.Errorf("the p99 is %v, expected at most %v", result.getP99(), queueTimeout+2*maxQueueDelay)
		}
	})
}

// The load outlasts several of fairshare.RefusalPeriod.
func TestSustainedOverloadOfTheOnlyUserIsRefusedQuickly(t *testing.T) {
	const serviceRate = 1000
	for _, rate := range []int64{2 * serviceRate, 5 * serviceRate} {
		t.Run(fmt.Sprint("rate=", rate), func(t *testing.T) {
			runModel(t, serviceRate, func(m *clusterModel) {
				result := m.runLoad(modelLoad{user: "archive", rate: rate, cost: 1}, 9*time.Second, 25*time.Second)
				if latency := slices.Max(result.latencies); latency > maxQueueDelay*11/10 || result.goodput < serviceRate*99/100 {
					m.t.Errorf("the maximum latency is %v and the goodput %d, expected about %v and %d", latency, result.goodput, maxQueueDelay, serviceRate)
				}
				if result.maxRefusalLatency > maxQueueDelay/10 {
					m.t.Errorf("a refusal took %v, expected at most %v", result.maxRefusalLatency, maxQueueDelay/10)
				}
			})
		})
	}
}

func TestReadWithinAWriteTakesNoSecondTurn(t *testing.T) {
	runModel(t, 1000, func(m *clusterModel) {
		err := m.admission.runRequest(m.t.Context(), Bucket{}, maxPendingCost, func(bucket Bucket) error {
			return m.admission.runRequest(m.t.Context(), bucket, smallRequestCost, func(Bucket) error { return nil })
		})
		if err != nil {
			m.t.Errorf("the nested request returned %v, expected nil", err)
		}
	})
}

func TestLeaderRefusalIsRepeatedOnlyAmongSeveralUsers(t *testing.T) {
	runModel(t, 1000, func(m *clusterModel) {
		sendOnceRefused := func(user object.UserID) error {
			refusal := shardrpc.ErrOverloaded
			return m.admission.runRequest(m.t.Context(), Bucket{User: user}, smallRequestCost, func(Bucket) (err error) {
				err, refusal = refusal, nil
				return err
			})
		}
		if err := sendOnceRefused("first"); !errors.Is(err, shardrpc.ErrOverloaded) {
			m.t.Errorf("the only user got %v, expected the leader's refusal", err)
		}
		if err := sendOnceRefused("second"); err != nil || !m.admission.requests.isContended() {
			m.t.Errorf("the second user got %v, expected nil and an overloaded gateway", err)
		}
	})
}
