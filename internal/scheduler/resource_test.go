package scheduler

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// simulatedLink is a first-in, first-out bottleneck in virtual time.
type simulatedLink struct {
	bytesPerSecond float64
	roundTrip      time.Duration
	afterSend      func() // May be nil.
}

// saturate sends operations through resource for a minute. It returns the rate, and the longest queue delay of the second half.
func (l simulatedLink) saturate(ctx context.Context, resource *Resource, byteCount int64) (bytesPerSecond float64, maxDelay time.Duration) {
	var operations sync.WaitGroup
	defer operations.Wait()
	start, idleAt, sentBytes := time.Now(), time.Now(), int64(0)
	for ; time.Since(start) < time.Minute; sentBytes += byteCount {
		credit, _ := resource.Acquire(ctx, byteCount)
		delay := max(time.Until(idleAt), 0)
		if time.Since(start) > time.Minute/2 {
			maxDelay = max(maxDelay, delay)
		}
		idleAt = time.Now().Add(delay + time.Duration(float64(byteCount)/l.bytesPerSecond*float64(time.Second)))
		operations.Add(1)
		time.AfterFunc(time.Until(idleAt)+l.roundTrip, func() {
			credit.Release(nil)
			operations.Done()
		})
		if l.afterSend != nil {
			l.afterSend()
		}
	}
	return float64(sentBytes) / idleAt.Sub(start).Seconds(), maxDelay
}

func TestCreditsFillALinkWithAShortQueue(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond} {
		for _, rate := range []float64{2e6, 10e6, 50e6} {
			for _, byteCount := range []int64{64 << 10, 1 << 20} {
				t.Run(fmt.Sprint(roundTrip, rate, byteCount), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						link := simulatedLink{bytesPerSecond: rate, roundTrip: roundTrip}
						achieved, delay := link.saturate(WithClass(t.Context(), ClassDrain), New().NewResource(), byteCount)
						if achieved < 0.95*rate {
							t.Errorf("the link carried %.0f bytes a second, expected at least 95%% of %.0f", achieved, rate)
						}
						// Two operations can be ahead of one, besides the smallest window.
						transmissionTime := time.Duration(float64(2*byteCount+minWindow) / rate * float64(time.Second))
						if limit := roundTrip + transmissionTime; delay > limit {
							t.Errorf("an operation waited %v in the link's queue, expected at most %v", delay, limit)
						}
					})
				})
			}
		}
	}
}

func TestTransfersToPeersYieldOnlyWhileTheNodeHasUsers(t *testing.T) {
	const linkRate, roundTrip = 200e6, 4 * time.Millisecond
	for name, test := range map[string]struct {
		class                Class
		hasUsers, isYielding bool
	}{
		"no users": {ClassDrain, false, false},
		"ingest":   {ClassIngest, true, false},
		"drain":    {ClassDrain, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, link := New(), simulatedLink{bytesPerSecond: linkRate, roundTrip: roundTrip}
				if test.hasUsers {
					link.afterSend = s.ObserveUserRequest
				}
				rate, delay := link.saturate(WithClass(t.Context(), test.class), s.GetPeer(topology.NewNodeID(topology.ClusterA, 1)), minWindow)
				if rate < 0.95*linkRate || (delay < 5*SliceDuration/2) != test.isYielding {
					t.Errorf("the peer received %.0f bytes a second with a queue of %v, expected %.0f, and a queue of about one slice: %t", rate, delay, linkRate, test.isYielding)
				}
			})
		})
	}
}

func TestFullResourceAdmitsUsersAndThenTheHighestClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resource := New().NewResource()
		acquireCredit := func(class Class) (Credit, error) {
			ctx, cancel := context.WithTimeout(WithClass(t.Context(), class), time.Minute)
			defer cancel()
			return resource.Acquire(ctx, maxWindow)
		}
		first, _ := acquireCredit(ClassDrain)
		_, _ = acquireCredit(ClassDrain)
		var results [ClassCount]error
		var waiters sync.WaitGroup
		for _, class := range []Class{ClassMaintenance, ClassUrgent, ClassUser} {
			waiters.Go(func() { _, results[class] = acquireCredit(class) })
			synctest.Wait()
		}
		first.Cancel()
		waiters.Wait()
		if results[ClassUser] != nil || results[ClassUrgent] != nil || !errors.Is(results[ClassMaintenance], context.DeadlineExceeded) {
			t.Errorf("the results by class are %v, expected a timeout for maintenance only", results)
		}
	})
}
