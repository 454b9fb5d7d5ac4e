// Package fairshare divides a limited resource among users.
package fairshare

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

// RefusalPeriod is how long after a timeout the user's further requests wait only in a queue that moves quickly.
const RefusalPeriod = 5 * time.Second

// Options configures a Semaphore.
type Options struct {
	Limit int64
	// Reserve is granted beyond the limit to light users, at most a quarter to each. They need not wait for another user's slow requests.
	Reserve int64
	// MaxWaiterCount bounds the queue. Beyond it, the user with the most waiters loses its newest.
	MaxWaiterCount int
}

// Semaphore is a weighted semaphore that serves the waiting user who holds least. Users who want more than they get
// therefore hold equal parts, and a request costs its weight times its duration. A single user gets the whole limit, in FIFO order.
// It has state only for users who hold or await a Grant. It is safe for concurrent use.
type Semaphore struct {
	options Options
	demand  atomic.Int64 // The cost of all grants and waiters.

	mutex                  sync.Mutex
	limit                  int64
	usedLimit, usedReserve int64
	accounts               map[object.UserID]*account
	spareAccount           *account   // Saves an allocation for each request of a sequential client.
	waitingAccounts        []*account // Least recently served first.
	waiterCount            int
}

type account struct {
	user     object.UserID
	heldCost int64
	waiters  list.List // Of *waiter, oldest first.

	timedOutAt time.Time
	isStalled  bool // Nothing was granted since timedOutAt.
}

type waiter struct {
	cost     int64
	queuedAt time.Time
	element  *list.Element // Nil once the waiter has left the queue.
	result   chan Grant    // Receives the zero Grant for a refusal.
}

// Grant is an acquired part of a Semaphore. The zero Grant holds nothing.
type Grant struct {
	semaphore  *Semaphore
	account    *account
	cost       int64
	isReserved bool
}

// NewSemaphore returns a Semaphore of which nothing is held.
func NewSemaphore(options Options) *Semaphore {
	return &Semaphore{options: options, limit: options.Limit, accounts: map[object.UserID]*account{}}
}

// TryAcquire is Acquire without a wait.
func (s *Semaphore) TryAcquire(user object.UserID, cost int64) (_ Grant, isGranted bool) {
	return s.Acquire(context.Background(), user, cost, 0)
}

// Acquire waits up to timeout for cost units. A cost above the limit is granted once nothing else is held.
func (s *Semaphore) Acquire(ctx context.Context, user object.UserID, cost int64, timeout time.Duration) (_ Grant, isGranted bool) {
	if cost == 0 {
		return Grant{}, true
	}
	s.mutex.Lock()
	owner := s.openAccountLocked(user)
	if grant := s.grantAtOnceLocked(owner, cost); grant.IsHeld() || timeout == 0 || owner.isRefusing(timeout) || !s.freeQueueSlotLocked(owner) {
		s.closeIdleAccountLocked(owner)
		s.mutex.Unlock()
		return grant, grant.IsHeld()
	}
	queued := &waiter{cost: cost, queuedAt: time.Now(), result: make(chan Grant, 1)}
	if queued.element = owner.waiters.PushBack(queued); owner.waiters.Len() == 1 {
		s.waitingAccounts = append(s.waitingAccounts, owner)
	}
	s.waiterCount++
	s.demand.Add(cost)
	s.serveWaitersLocked()
	s.mutex.Unlock()

	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case grant := <-queued.result:
		return grant, grant.IsHeld()
	case <-ctx.Done():
	case <-timer.C:
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queued.element != nil {
		if ctx.Err() == nil {
			owner.timedOutAt, owner.isStalled = time.Now(), true
		}
		s.finishWaiterLocked(owner, queued, Grant{})
		s.serveWaitersLocked()
	}
	grant := <-queued.result
	return grant, grant.IsHeld()
}

// IsRefusing reports whether Acquire with timeout would refuse user rather than wait.
func (s *Semaphore) IsRefusing(user object.UserID, timeout time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	owner := s.accounts[user]
	return owner != nil && owner.waiters.Len() > 0 && owner.isRefusing(timeout)
}

// IsLightUser reports whether user awaits nothing, and holds less than half of what the average user holds and awaits.
func (s *Semaphore) IsLightUser(user object.UserID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	owner := s.accounts[user]
	return owner == nil || s.isLightLocked(owner)
}

// GetDemand returns the cost of all grants and waiters.
func (s *Semaphore) GetDemand() int64 { return s.demand.Load() }

// CountWaiters returns the length of the queue.
func (s *Semaphore) CountWaiters() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.waiterCount
}

// SetLimit replaces Options.Limit. It revokes no grant.
func (s *Semaphore) SetLimit(limit int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.limit = limit
	s.serveWaitersLocked()
}

// IsHeld reports whether g is not the zero Grant.
func (g Grant) IsHeld() bool { return g.semaphore != nil }

// IsReserved reports whether g was granted beyond the limit.
func (g Grant) IsReserved() bool { return g.isReserved }

// Release returns what g holds, and sets g to the zero Grant.
func (g *Grant) Release() {
	s := g.semaphore
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.chargeLocked(g.account, -g.cost, g.isReserved)
	s.closeIdleAccountLocked(g.account)
	s.serveWaitersLocked()
	*g = Grant{}
}

func (a *account) getOldestWaiter() *waiter { return a.waiters.Front().Value.(*waiter) }

// isRefusing keeps the queue of a user whose requests have begun to time out short, so that further refusals come at once.
func (a *account) isRefusing(timeout time.Duration) bool {
	if a.timedOutAt.IsZero() || time.Since(a.timedOutAt) >= RefusalPeriod {
		return false
	}
	return a.isStalled || (a.waiters.Len() > 0 && time.Since(a.getOldestWaiter().queuedAt) > timeout/4)
}

func (s *Semaphore) isLightLocked(owner *account) bool {
	return owner.waiters.Len() == 0 && 2*owner.heldCost*int64(len(s.accounts)) < s.demand.Load()
}

func (s *Semaphore) fitsLocked(cost int64) bool {
	return s.usedLimit+cost <= s.limit || s.usedLimit == 0
}

func (s *Semaphore) grantAtOnceLocked(owner *account, cost int64) Grant {
	switch reserve := s.options.Reserve; {
	case s.waiterCount == 0 && s.fitsLocked(cost):
		return s.chargeLocked(owner, cost, false)
	case s.isLightLocked(owner) && owner.heldCost+cost <= reserve/4 && s.usedReserve+cost <= reserve:
		return s.chargeLocked(owner, cost, true)
	}
	return Grant{}
}

func (s *Semaphore) chargeLocked(owner *account, cost int64, isReserved bool) Grant {
	if owner.heldCost += cost; isReserved {
		s.usedReserve += cost
	} else {
		s.usedLimit += cost
	}
	owner.isStalled = owner.isStalled && cost < 0
	s.demand.Add(cost)
	return Grant{semaphore: s, account: owner, cost: cost, isReserved: isReserved}
}

// freeQueueSlotLocked reports whether owner may add a waiter. It may refuse the waiter of another user for that.
func (s *Semaphore) freeQueueSlotLocked(owner *account) bool {
	if s.waiterCount < s.options.MaxWaiterCount {
		return true
	}
	longest := owner
	for _, candidate := range s.waitingAccounts {
		if candidate.waiters.Len() > longest.waiters.Len() {
			longest = candidate
		}
	}
	if longest.waiters.Len() <= owner.waiters.Len()+1 {
		return false
	}
	s.finishWaiterLocked(longest, longest.waiters.Back().Value.(*waiter), Grant{})
	return true
}

func (s *Semaphore) serveWaitersLocked() {
	for s.waiterCount > 0 {
		nextIndex := 0
		for index, candidate := range s.waitingAccounts {
			if candidate.heldCost < s.waitingAccounts[nextIndex].heldCost {
				nextIndex = index
			}
		}
		next := s.waitingAccounts[nextIndex]
		oldest := next.getOldestWaiter()
		if !s.fitsLocked(oldest.cost) {
			return
		}
		s.waitingAccounts = append(slices.Delete(s.waitingAccounts, nextIndex, nextIndex+1), next)
		s.finishWaiterLocked(next, oldest, s.chargeLocked(next, oldest.cost, false))
	}
}

func (s *Semaphore) finishWaiterLocked(owner *account, finished *waiter, result Grant) {
	owner.waiters.Remove(finished.element)
	finished.element = nil
	s.waiterCount--
	s.demand.Add(-finished.cost)
	if owner.waiters.Len() == 0 {
		s.waitingAccounts = slices.DeleteFunc(s.waitingAccounts, func(candidate *account) bool { return candidate == owner })
		s.closeIdleAccountLocked(owner)
	}
	finished.result <- result
}

func (s *Semaphore) openAccountLocked(user object.UserID) *account {
	owner := s.accounts[user]
	if owner == nil {
		if owner, s.spareAccount = s.spareAccount, nil; owner == nil {
			owner = new(account)
		}
		*owner = account{user: user}
		s.accounts[user] = owner
	}
	return owner
}

func (s *Semaphore) closeIdleAccountLocked(owner *account) {
	if owner.heldCost == 0 && owner.waiters.Len() == 0 {
		delete(s.accounts, owner.user)
		s.spareAccount = owner
	}
}
