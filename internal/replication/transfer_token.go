package replication

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// Partial copies of large objects can use up the peer's space so that none completes. So once the peer has refused a chunk, the
// shard's large objects need the cluster's one transfer token. The others stop renewing their partial copies, which the peer then
// drops. The token is soft state on the leader of tokenShard: a second holder can delay a transfer, and changes no data.

const (
	tokenShard = 0
	// tokenPollInterval separates the requests of a holder or waiter. It loses its position after tokenRequestTimeout without one.
	tokenPollInterval   = 500 * time.Millisecond
	tokenRequestTimeout = 5 * time.Second
	// tokenRequiredPeriod is how long after the cluster's last refused chunk a transfer still needs the token.
	tokenRequiredPeriod = 30 * time.Second
	// tokenLockTimeout bounds the wait behind another transfer of the shard, so that a superseded object is offered again.
	tokenLockTimeout = 5 * time.Second
	// refusedChunkDelay separates the attempts of the token's holder.
	refusedChunkDelay = time.Second
	// maxTokenStallTime lets the peer drop the other partial copies and reclaim their space.
	maxTokenStallTime = 90 * time.Second
	// oversizedObjectBackoff follows errObjectDoesNotFit, so that the peer drops that partial copy too.
	oversizedObjectBackoff = 30 * time.Second
)

var (
	errTokenBusy        = errors.New("the peer's disks are full, and another large object ships first")
	errObjectDoesNotFit = errors.New("the peer's disks have no room for the object")
)

// tokenState is the reply to methodRequestToken.
type tokenState uint8

const (
	tokenNotRequired tokenState = iota
	tokenGranted
	tokenQueued
)

// tokenQueue grants the token in the order of the requests. It is safe for concurrent use.
type tokenQueue struct {
	mutex     sync.Mutex
	waiters   []tokenWaiter // The first is the holder.
	refusedAt time.Time
}

type tokenWaiter struct {
	id          uint64
	requestedAt time.Time
}

func (q *tokenQueue) applyRequest(request tokenRequest, now time.Time) tokenState {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if request.HasRefusal {
		q.refusedAt = now
	}
	q.waiters = slices.DeleteFunc(q.waiters, func(waiter tokenWaiter) bool {
		return now.Sub(waiter.requestedAt) > tokenRequestTimeout || (request.IsRelease && waiter.id == request.ID)
	})
	if request.IsRelease {
		return tokenNotRequired
	}
	index := slices.IndexFunc(q.waiters, func(waiter tokenWaiter) bool { return waiter.id == request.ID })
	if index < 0 {
		index, q.waiters = len(q.waiters), append(q.waiters, tokenWaiter{id: request.ID})
	}
	switch q.waiters[index].requestedAt = now; {
	case now.Sub(q.refusedAt) > tokenRequiredPeriod:
		return tokenNotRequired
	case index == 0:
		return tokenGranted
	}
	return tokenQueued
}

// serveTokenRequest serves methodRequestToken.
func (s *Service) serveTokenRequest(request shardrpc.Request) {
	var decoded tokenRequest
	if _, err := decoded.UnmarshalMsg(request.Payload); err != nil {
		request.ReplyError(fmt.Errorf("decode the request for the transfer token: %w", err))
	} else if w := s.runner.GetOrStartWorker(request.ID); w == nil {
		request.ReplyError(multiraft.ErrNotLeader)
	} else {
		request.Reply([]byte{byte(w.tokenQueue.applyRequest(decoded, time.Now()))})
	}
}

// tokenClient is a shard's side of the token.
type tokenClient struct {
	lock       chan struct{} // Held by the shard's one transfer that holds or awaits the token.
	isRequired atomic.Bool
	hasRefusal atomic.Bool // A chunk was refused after the last request.
}

func (c *tokenClient) recordRefusal() {
	c.hasRefusal.Store(true)
	c.isRequired.Store(true)
}

// requestToken returns tokenGranted if tokenShard does not answer, so that its failure stops no other shard.
func (w *worker) requestToken(ctx context.Context, request tokenRequest) tokenState {
	ctx, cancel := context.WithTimeout(ctx, tokenRequestTimeout)
	defer cancel()
	request.HasRefusal = w.token.hasRefusal.Swap(false)
	reply, err := w.options.Router.Call(ctx, shardrpc.Address{Cluster: w.cluster, Shard: tokenShard}, transport.LaneReplication, methodRequestToken, codec.Encode(&request))
	if err != nil || len(reply) == 0 {
		return tokenGranted
	}
	return tokenState(reply[0])
}

// acquireToken waits until the content of record may ship. release is nil if that needs no token.
func (w *worker) acquireToken(ctx context.Context, s *shipment, record *object.Record) (release func(), err error) {
	if !w.token.isRequired.Load() {
		return nil, nil
	}
	select {
	case w.token.lock <- struct{}{}:
	case <-time.After(tokenLockTimeout):
		return nil, errTokenBusy
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	request := tokenRequest{ID: rand.Uint64()}
	renewalContext, stopRenewal := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	leaveQueue := func() {
		stopRenewal()
		renewal.Wait()
		w.requestToken(ctx, tokenRequest{ID: request.ID, IsRelease: true})
		<-w.token.lock
	}
	state := w.requestToken(ctx, request)
	for ; state == tokenQueued; state = w.requestToken(ctx, request) {
		if err = wait.Sleep(ctx, tokenPollInterval); err == nil && w.isSuperseded(s, record) {
			err = errContentObsolete
		}
		if err != nil {
			break
		}
	}
	if state != tokenGranted {
		if state == tokenNotRequired {
			w.token.isRequired.Store(false)
		}
		leaveQueue()
		return nil, err
	}
	renewal.Go(func() {
		for wait.Sleep(renewalContext, tokenPollInterval) == nil {
			w.requestToken(renewalContext, request)
		}
	})
	return leaveQueue, nil
}

// shipChunkedContent runs shipChunks. With the token, it repeats refused chunks for as long as the peer finds room for some.
func (w *worker) shipChunkedContent(ctx context.Context, s *shipment, record *object.Record) error {
	if record.Content.Size <= object.ChunkSize || w.options.GetConfiguration().ClusterVersion < release.VersionRecoveryRules {
		_, err := w.shipChunks(ctx, s, record)
		return err
	}
	releaseToken, err := w.acquireToken(ctx, s, record)
	if err != nil {
		return err
	}
	if s.lacksToken = releaseToken == nil; !s.lacksToken {
		defer releaseToken()
	}
	for lowestMissingCount, progressAt := -1, time.Now(); ; {
		missingCount, err := w.shipChunks(ctx, s, record)
		if !isRefusal(err) {
			return err
		}
		if w.token.recordRefusal(); s.lacksToken {
			return err
		}
		if lowestMissingCount < 0 || missingCount < lowestMissingCount {
			lowestMissingCount, progressAt = missingCount, time.Now()
		}
		if time.Since(progressAt) > maxTokenStallTime {
			return fmt.Errorf("%w: %d of its chunks are missing: %w", errObjectDoesNotFit, missingCount, err)
		}
		if err := wait.Sleep(ctx, refusedChunkDelay); err != nil {
			return err
		}
	}
}
