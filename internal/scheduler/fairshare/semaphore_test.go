package fairshare

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

func TestUsersShareCostTimesDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSemaphore(Options{Limit: 120, MaxWaiterCount: 2000})
		loads := map[object.UserID]struct {
			clientCount int
			cost        int64
			duration    time.Duration
		}{"many": {1000, 1, time.Millisecond}, "large": {50, 10, 3 * time.Millisecond}, "slow": {100, 1, 20 * time.Millisecond}}
		var clients sync.WaitGroup
		usage, start := map[object.UserID]*atomic.Int64{"many": {}, "large": {}, "slow": {}}, time.Now()
		for user, load := range loads {
			for range load.clientCount {
				clients.Go(func() {
					for time.Since(start) < time.Second {
						grant, _ := s.Acquire(t.Context(), user, load.cost, time.Minute)
						time.Sleep(load.duration)
						usage[user].Add(load.cost * load.duration.Milliseconds())
						grant.Release()
					}
				})
			}
		}
		clients.Wait()
		for user, used := range usage {
			if meanCost := used.Load() / 1000; meanCost < 30 || meanCost > 50 {
				t.Errorf("user %s held %d units on average, expected about 40", user, meanCost)
			}
		}
	})
}

func TestLightUserNeedNotWaitForAStalledUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSemaphore(Options{Limit: 100, Reserve: 8, MaxWaiterCount: 4})
		s.TryAcquire("heavy", 100)
		if _, isGranted := s.TryAcquire("heavy", 1); isGranted {
			t.Error("the only user got the reserve")
		}
		var refusalCount atomic.Int64
		for range 4 {
			go func() {
				if _, isGranted := s.Acquire(t.Context(), "heavy", 1, time.Minute); !isGranted {
					refusalCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		for index := range 3 {
			if _, isGranted := s.TryAcquire("light", 1); isGranted != (index < 2) {
				t.Errorf("request %d of the light user has isGranted=%t, expected a quarter of the reserve of 8", index, isGranted)
			}
		}
		go s.Acquire(t.Context(), "light", 1, time.Minute)
		if synctest.Wait(); refusalCount.Load() != 1 || s.CountWaiters() != 4 {
			t.Errorf("the heavy user lost %d waiters and %d remain, expected 1 and 4", refusalCount.Load(), s.CountWaiters())
		}
	})
}

func TestUserWaitsAgainAfterAnImmediateGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSemaphore(Options{Limit: 2, MaxWaiterCount: 1})
		s.TryAcquire("archive", 1)
		held, _ := s.TryAcquire("archive", 1)
		if _, isGranted := s.Acquire(t.Context(), "archive", 1, time.Second); isGranted {
			t.Fatal("a request beyond the limit was granted, expected a timeout")
		}
		held.Release()
		held, _ = s.TryAcquire("archive", 1)
		time.AfterFunc(time.Millisecond, held.Release)
		if _, isGranted := s.Acquire(t.Context(), "archive", 1, time.Second); !isGranted {
			t.Error("the request was refused, expected a grant after 1ms")
		}
	})
}

func TestTimeoutsAndCancellationsLeaveNoState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, reserve = 20, 16
		s := NewSemaphore(Options{Limit: limit, Reserve: reserve, MaxWaiterCount: 30})
		var clients sync.WaitGroup
		var heldCost atomic.Int64
		drawDuration := func() time.Duration { return time.Duration(rand.IntN(10)) * time.Millisecond }
		for range 100 {
			clients.Go(func() {
				for range 100 {
					ctx, cancel := context.WithTimeout(t.Context(), drawDuration())
					cost := rand.Int64N(5)
					if grant, isGranted := s.Acquire(ctx, object.UserID(fmt.Sprint(rand.IntN(8))), cost, drawDuration()); isGranted {
						if total := heldCost.Add(cost); total > limit+reserve {
							t.Errorf("%d units are held, expected at most %d", total, limit+reserve)
						}
						time.Sleep(drawDuration())
						heldCost.Add(-cost)
						grant.Release()
					}
					cancel()
					time.Sleep(drawDuration())
				}
			})
		}
		if clients.Wait(); s.GetDemand() != 0 || len(s.accounts) != 0 || len(s.waitingAccounts) != 0 || s.waiterCount != 0 {
			t.Errorf("a demand of %d, %d accounts and %d waiters remain, expected none", s.GetDemand(), len(s.accounts), s.waiterCount)
		}
	})
}
