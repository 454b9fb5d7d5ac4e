package sender

import (
	"context"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/admission/wait"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/replication/builder"
	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// packRetryDelay is how long bodies go through the peer's log after too few of its pack disks were available.
	packRetryDelay = 10 * time.Second
	// releaseTimeout bounds the attempts to release a pack. The peer does so itself after packwriter.HoldTimeout.
	releaseTimeout = time.Minute
)

// usesPacks reports whether bodies bypass the peer's log.
func (w *Worker) usesPacks() bool {
	retryAt := w.packRetryAt.Load()
	return w.HasUnits() && w.HasLargeBacklog() && (retryAt == nil || time.Until(*retryAt) <= 0)
}

// packTransfer is the sender's side of the protocol for one pack.
type packTransfer struct {
	worker     *Worker
	onAssigned func(isQueued bool) // See builder.Service.BuildPack.
	numbers    []uint64            // The reservation of each attempt.
}

func (t *packTransfer) reservePack(ctx context.Context) (reservation peer.Reservation, _ error) {
	reply, err := t.worker.CallPeer(ctx, peer.Request{Method: peer.MethodReservePack})
	if err == nil {
		_, err = reservation.UnmarshalMsg(reply)
	}
	if err == nil {
		t.numbers = append(t.numbers, reservation.Number)
	}
	return reservation, err
}

// shipPack makes the pack of job durable and open at the peer. The cluster without users encodes it. After
// a failure it tries once more through a relay, because only the peer's own nodes can tell which disks work.
func (t *packTransfer) shipPack(ctx context.Context, job builder.Job) (builder.Result, error) {
	w := t.worker
	job.MustRelay = w.Options.GetConfiguration().GetPrimary() == w.Cluster
	result, err := t.attemptPack(ctx, &job)
	if err != nil && !errors.Is(err, packstore.ErrUnavailable) {
		job.MustRelay = true
		if job.Reservation, err = t.reservePack(ctx); err == nil {
			result, err = t.attemptPack(ctx, &job)
		}
	}
	if errors.Is(err, packstore.ErrUnavailable) {
		w.packRetryAt.Store(new(time.Now().Add(packRetryDelay)))
	}
	return result, err
}

func (t *packTransfer) attemptPack(ctx context.Context, job *builder.Job) (builder.Result, error) {
	w := t.worker
	result, err := w.builder.BuildPack(ctx, job, t.onAssigned)
	if err != nil || result.Pack == nil {
		return result, err
	}
	w.Counters.BodyBytesSent.Add(uint64(result.Pack.Manifest.Offset))
	if result.IsRelayed {
		return result, w.sendPackCommand(ctx, result.Pack)
	}
	return result, w.sendPackCommand(ctx, &shard.CommitUncheckedPack{Pack: *result.Pack})
}

func (w *Worker) sendPackCommand(ctx context.Context, command shard.Command) error {
	_, err := w.CallPeer(ctx, peer.Request{Method: peer.MethodPackCommand, Payload: [][]byte{shard.EncodeCommand(command)}})
	return err
}

// releaseReservations closes the pack and aborts its failed attempts. It outlasts the worker's term.
func (t *packTransfer) releaseReservations() {
	ctx, cancel := context.WithTimeout(admission.WithClass(t.worker.Context, admission.ClassIngest), releaseTimeout)
	defer cancel()
	for len(t.numbers) > 0 && t.worker.sendPackCommand(ctx, &shard.ReleasePacks{Numbers: t.numbers}) != nil {
		if wait.Sleep(ctx, peer.HeartbeatInterval) != nil {
			return
		}
	}
}
