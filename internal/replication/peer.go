package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

const (
	heartbeatInterval       = 500 * time.Millisecond
	roundTripSampleInterval = 100 * time.Millisecond
	heartbeatTimeout        = 15 * time.Second
	// requestTimeout allows for the receiver's pacing and for a slow link. The
	// router notices a failed peer much sooner.
	requestTimeout = 2 * time.Minute
)

// callPeer sends a request to the leader of the same shard in the other cluster.
func (w *worker) callPeer(ctx context.Context, lane transport.Lane, method transport.Method, shipped object.Version, payload ...[]byte) ([]byte, error) {
	identity := w.identity
	identity.Shipped = shipped
	encoded, err := identity.MarshalMsg(nil)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	address := shardrpc.Address{Cluster: w.cluster.GetPeer(), Shard: w.ID}
	reply, err := w.options.Router.Call(ctx, address, lane, method, append([][]byte{encoded}, payload...)...)
	if err != nil {
		return nil, err
	}
	return w.logPeerEpoch(ctx, reply)
}

// logPeerEpoch logs the epoch that ends reply, and returns the rest. A shard that has not logged
// the end of its own epoch would take a drain for steady replication, and keep no drain log.
func (w *worker) logPeerEpoch(ctx context.Context, reply []byte) ([]byte, error) {
	const epochSize = 4
	length := len(reply) - epochSize
	if length < 0 {
		return nil, fmt.Errorf("the peer's reply of %d bytes has no epoch", len(reply))
	}
	if epoch := object.Epoch(binary.BigEndian.Uint32(reply[length:])); epoch > w.Shard.GetEpoch() {
		return reply[:length], w.Commit(ctx, &shard.AdvanceEpoch{Epoch: epoch})
	}
	return reply[:length], nil
}

// sendOffers offers records to the peer and returns the outcome of each.
func (w *worker) sendOffers(ctx context.Context, lane transport.Lane, merge *shard.Merge, bodies [][]byte) ([]shard.Outcome, error) {
	// Read after the records, the epoch and the revision cover all of them.
	merge.Epoch, merge.Revision = w.Shard.GetEpoch(), w.Shard.GetRevision()
	merge.SenderIncarnation = uint64(w.identity.SenderIncarnation)
	reply, err := w.callPeer(ctx, lane, methodOffer, object.Version{}, append([][]byte{shard.EncodeCommand(merge)}, bodies...)...)
	if err != nil {
		return nil, err
	}
	if len(reply) != len(merge.Offers) {
		return nil, fmt.Errorf("peer answered %d of %d offers", len(reply), len(merge.Offers))
	}
	outcomes := make([]shard.Outcome, len(reply))
	for index, outcome := range reply {
		outcomes[index] = shard.Outcome(outcome)
	}
	w.counters.offersSent.Add(uint64(len(outcomes)))
	for _, body := range bodies {
		w.counters.bodyBytesSent.Add(uint64(len(body)))
	}
	return outcomes, nil
}

// getShippedVersion returns the shard's shipped version for this worker's peer.
func (w *worker) getShippedVersion() (object.Version, error) {
	status, err := w.Shard.GetStatus()
	if err != nil || status.PeerIncarnation != uint64(w.identity.ReceiverIncarnation) {
		return object.Version{}, err
	}
	return status.Shipped, nil
}

func (w *worker) sendHeartbeat(ctx context.Context) error {
	shipped, err := w.getShippedVersion()
	if err != nil {
		return err
	}
	// The heartbeat queues behind offers, so on a full link it is slow without being lost.
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	start := time.Now()
	if _, err = w.callPeer(ctx, transport.LaneReplication, methodOffer, shipped, shard.EncodeCommand(&shard.Merge{})); err == nil {
		w.linkWindow.ObserveProbe(time.Since(start))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isPeerDown = err != nil
	return err
}

// sendHeartbeats sends one heartbeat, and more for as long as the link window
// needs their round trips.
func (w *worker) sendHeartbeats(ctx context.Context) error {
	for w.Shard.GetDeferredCount() > 0 {
		if err := errors.Join(w.sendHeartbeat(ctx), wait.Sleep(ctx, roundTripSampleInterval)); err != nil {
			return err
		}
	}
	return w.sendHeartbeat(ctx)
}

// waitForPeer returns once the last heartbeat has succeeded. While the peer is
// down, the lanes therefore read nothing from the disk.
func (w *worker) waitForPeer(ctx context.Context) error {
	if err := acquire(ctx, w.peerProbe); err != nil {
		return err
	}
	defer func() { <-w.peerProbe }()
	w.mutex.Lock()
	isPeerDown := w.isPeerDown
	w.mutex.Unlock()
	for isPeerDown && w.sendHeartbeat(ctx) != nil {
		if err := wait.Sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
	return nil
}
