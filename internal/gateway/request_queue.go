package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/scheduler/fairshare"
)

const (
	// The unit of cost is one small read or write. A listing asks every node.
	smallRequestCost, minListingCost = 1, 4
	bytesPerCost, rowsPerCost        = 16 << 10, 128
	listingAccountSuffix             = "/listings"

	// maxWaitingRequests and the requests in flight leave connections for other users.
	maxWaitingRequests = 4096
	maxDelayedRefusals = 4096
	refusalDelay       = time.Second
	requestReserve     = 512
	queueTimeout       = 3 * time.Second
	// saturatedQueueTimeout replaces queueTimeout for the cluster's only user after a refusal, for fairshare.RefusalPeriod or until the overload ends.
	// Its queue then absorbs no burst and orders no users, so it would only add to the maxQueueDelay at the shards.
	saturatedQueueTimeout = 80 * time.Millisecond
	// requestSlotsPerThread is how many requests of a busy node start in one pass over the run queue.
	requestSlotsPerThread = 16
)

func computeListingCost(rowCount int) int64 { return minListingCost + int64(rowCount/rowsPerCost) }

// requestQueue admits a node's requests to the shards. Its limit has three levels:
//
//   - maxPendingCost, unless the node is overloaded. No request waits.
//   - overloadDetector.sustainedLimit, under the overload of the cluster's only user.
//   - The latencyWindow, under overload while the cluster has several users. The excess then waits here, in a queue for each user.
type requestQueue struct {
	slots    *fairshare.Semaphore
	users    *userTracker
	now      func() time.Time // The wall clock.
	throttle scheduler.Throttle

	pendingCount, pendingCost    atomic.Int64 // Of admitted requests.
	completedCost                atomic.Int64
	throttledCount, delayedCount atomic.Int64
	isOverloaded, isExceeded     atomic.Bool // Of overload.
	// The last refusal of a listing and of any other request in this overload, or nil.
	listingRefusedAt, requestRefusedAt atomic.Pointer[time.Time]

	mutex    sync.Mutex
	overload overloadDetector
	window   latencyWindow
	limit    int64
}

// admittedRequest is the result of beginRequest.
type admittedRequest struct {
	grant      fairshare.Grant
	cost       int64
	admittedAt time.Time // Zero unless the latency is a sample for the latencyWindow.
}

func newRequestQueue(users *userTracker, now func() time.Time) *requestQueue {
	return &requestQueue{
		slots: fairshare.NewSemaphore(fairshare.Options{Limit: maxPendingCost, Reserve: requestReserve, MaxWaiterCount: maxWaitingRequests}),
		users: users, now: now, throttle: scheduler.NewThrottle(requestSlotsPerThread), limit: maxPendingCost,
	}
}

// YieldIfBusy makes a request of a busy node wait for the processor here, where it counts toward
// the demand, and not in the run queue or a socket, where it would not. Call it before any other work.
// This wait has no timeout, so the excess of an overloaded node goes on to beginRequest instead.
func (g *Gateway) YieldIfBusy() {
	if q := g.admission.requests; q.pendingCost.Load()+q.throttledCount.Load() >= minSustainedCost && !q.isOverloaded.Load() {
		q.throttledCount.Add(1)
		defer q.throttledCount.Add(-1)
		q.throttle.YieldProcessorUnless(&q.isOverloaded)
	}
}

// DelayRefusal precedes the answer to ErrOverloaded. While several users share the cluster, it keeps
// a client that repeats its request at once from spending the node's processors on refusals.
func (g *Gateway) DelayRefusal(ctx context.Context) {
	q := g.admission.requests
	if !q.isContended() {
		return
	}
	defer q.delayedCount.Add(-1)
	if q.delayedCount.Add(1) <= maxDelayedRefusals {
		_ = wait.Sleep(ctx, refusalDelay) // A shutdown only shortens the delay.
	}
}

// computeWriteCost returns zero for a large body unless the latencyWindow applies. The budget for
// uploads bounds those, and a few that await a slow or unavailable shard must not count as overload.
func (q *requestQueue) computeWriteCost(inlineSize int) int64 {
	if inlineSize > object.MaxSmallBodySize && !q.isContended() {
		return 0
	}
	return smallRequestCost + int64(inlineSize/bytesPerCost)
}

// beginRequest waits for the turn of user. If it reports true, the caller calls endRequest.
// A user's listings have their own account, so that its reads and writes neither wait behind them nor are refused with them.
func (q *requestQueue) beginRequest(ctx context.Context, user object.UserID, cost int64, isListing bool) (request admittedRequest, isAdmitted bool) {
	q.users.recordUser(user)
	if q.isOverloaded.Load() || q.isExceeded.Load() || q.getDemand() >= minSustainedCost || (cost == 0 && q.pendingCount.Load() >= minUploadCount) {
		q.users.queryPeers(user)
		q.updateLimit(time.Time{})
	}
	account, refusedAt := user, &q.requestRefusedAt
	if isListing {
		account, refusedAt = user+listingAccountSuffix, &q.listingRefusedAt
	}
	if request.grant, isAdmitted = q.slots.Acquire(ctx, account, cost, q.selectTimeout(refusedAt.Load())); !isAdmitted {
		if ctx.Err() == nil {
			refusedAt.Store(new(time.Now()))
		}
		return request, false
	}
	if request.cost = cost; q.isOverloaded.Load() && !request.grant.IsReserved() {
		request.admittedAt = time.Now()
	}
	q.pendingCount.Add(1)
	q.pendingCost.Add(cost)
	return request, true
}

func (q *requestQueue) selectTimeout(refusedAt *time.Time) time.Duration {
	if refusedAt != nil && time.Since(*refusedAt) < fairshare.RefusalPeriod && !q.users.isShared() {
		return saturatedQueueTimeout
	}
	return queueTimeout
}

func (q *requestQueue) endRequest(request admittedRequest) {
	q.pendingCount.Add(-1)
	q.pendingCost.Add(-request.cost)
	q.completedCost.Add(max(request.cost, smallRequestCost))
	if q.isOverloaded.Load() || q.isExceeded.Load() {
		q.updateLimit(request.admittedAt)
	}
	request.grant.Release()
}

// recordLeaderRefusal reports whether the cluster has several users. A leader's refusal then counts as overload.
func (q *requestQueue) recordLeaderRefusal(user object.UserID) (isShared bool) {
	if q.users.queryPeers(user); !q.users.isShared() {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.overload.isOverloaded, q.overload.lastExcessAt = true, time.Now()
	q.isOverloaded.Store(true)
	return true
}

// isContended reports whether the latencyWindow applies.
func (q *requestQueue) isContended() bool { return q.isOverloaded.Load() && q.users.isShared() }

func (q *requestQueue) getDemand() int64 { return q.slots.GetDemand() + q.throttledCount.Load() }

// updateLimit first records a request that was admitted at admittedAt and has just ended, unless that is zero.
func (q *requestQueue) updateLimit(admittedAt time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now, limit, isShared := time.Now(), int64(maxPendingCost), q.users.isShared()
	q.overload.observeDemand(now, q.getDemand(), q.completedCost.Load(), q.slots.CountWaiters() > 0 || q.delayedCount.Load() > 0, isShared)
	q.isExceeded.Store(q.overload.isExceeded)
	if q.isOverloaded.Store(q.overload.isOverloaded); q.overload.isOverloaded {
		limit = q.overload.sustainedLimit
	} else {
		q.listingRefusedAt.Store(nil)
		q.requestRefusedAt.Store(nil)
	}
	if q.overload.isOverloaded && isShared {
		if !admittedAt.IsZero() {
			q.window.recordRequest(admittedAt, now)
		}
		limit = q.window.updateLimit(now, q.now(), q.pendingCost.Load(), q.completedCost.Load(), limit)
	} else {
		q.window = latencyWindow{}
	}
	if limit != q.limit {
		q.limit = limit
		q.slots.SetLimit(limit)
	}
}

// isRefusingUploads reports whether beginRequest would refuse a large body of user.
func (q *requestQueue) isRefusingUploads(user object.UserID) bool {
	return q.isContended() && q.slots.IsRefusing(user, queueTimeout)
}
