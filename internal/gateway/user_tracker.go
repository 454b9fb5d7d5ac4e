package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

// Both are one-way messages between the gateways of a cluster.
const (
	methodQueryOtherUsers  transport.Method = 830 // The payload is a user's ID.
	methodReportOtherUsers transport.Method = 831 // Sent only by a gateway that has served another user within userIdleTimeout.
)

const (
	userIdleTimeout   = 10 * time.Second
	userQueryInterval = time.Second
)

// userTracker knows whether the cluster has several active users. A busy gateway
// asks the others, because its user can fill the queues of shards that theirs need too.
type userTracker struct {
	transport *transport.Transport // Nil if there are no other gateways.
	control   Control
	origin    time.Time

	// These are durations since origin.
	sharedUntil, nextQueryAt atomic.Int64

	mutex sync.Mutex
	// latest is the user of the last request, and previous the last other one.
	latest, previous activeUser
}

type activeUser struct {
	id     object.UserID
	idleAt time.Duration // Since userTracker.origin.
}

func newUserTracker(peers *transport.Transport, control Control) *userTracker {
	t := &userTracker{transport: peers, control: control, origin: time.Now()}
	if peers != nil {
		peers.Handle(methodQueryOtherUsers, t.answerQuery)
		peers.Handle(methodReportOtherUsers, func(*transport.Request) { t.markShared(time.Since(t.origin)) })
	}
	return t
}

func (t *userTracker) isShared() bool { return int64(time.Since(t.origin)) < t.sharedUntil.Load() }

func (t *userTracker) markShared(now time.Duration) {
	t.sharedUntil.Store(int64(now + userIdleTimeout))
}

func (t *userTracker) recordUser(user object.UserID) {
	now := time.Since(t.origin)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if user != t.latest.id {
		if t.previous = t.latest; now < t.previous.idleAt {
			t.markShared(now)
		}
	}
	t.latest = activeUser{user, now + userIdleTimeout}
}

// queryPeers asks the other gateways for users other than user, at most once in userQueryInterval. It does not block.
func (t *userTracker) queryPeers(user object.UserID) {
	now, dueAt := time.Since(t.origin), t.nextQueryAt.Load()
	if t.transport == nil || int64(now) < dueAt || !t.nextQueryAt.CompareAndSwap(dueAt, int64(now+userQueryInterval)) {
		return
	}
	configuration, self := t.control.GetConfiguration(), t.transport.GetSelf()
	if configuration.ClusterVersion < release.VersionSettledKeys {
		return
	}
	for _, peer := range configuration.ListNodeIDs(self.GetSite()) {
		if peer != self {
			t.transport.Send(peer, transport.LaneRequest, methodQueryOtherUsers, []byte(user))
		}
	}
}

func (t *userTracker) answerQuery(query *transport.Request) {
	t.mutex.Lock()
	other := t.latest
	if other.id == object.UserID(query.Payload) {
		other = t.previous
	}
	t.mutex.Unlock()
	if now := time.Since(t.origin); now < other.idleAt {
		t.markShared(now)
		t.transport.Send(query.From, transport.LaneRequest, methodReportOtherUsers)
	}
}
