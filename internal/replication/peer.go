package replication

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/replication/linkshare"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	heartbeatTimeout  = 15 * time.Second
	// requestTimeout allows for a busy receiver and for a slow link. The
	// router notices a failed peer much sooner.
	requestTimeout = 2 * time.Minute
)

// request is a message to the leader of the same shard in the other cluster.
type request struct {
	batch     *offerBatch // Nil unless the offer pipeline sends the request.
	method    transport.Method
	payload   [][]byte
	shipped   object.Version
	readEpoch object.Epoch   // See header.ReadEpoch.
	lane      transport.Lane // Zero selects the connection of the offer pipeline.
	// transfer, if not nil, holds the request's credits of the link. callPeer closes it.
	transfer       *scheduler.Transfer
	forwarder      *linkshare.Permit // In place of transfer, it sends the request through another node.
	hasPlaceholder bool              // See header.HasPlaceholder.
}

// callPeer sends r in the class of ctx, and returns the reply.
func (w *worker) callPeer(ctx context.Context, r request) (reply []byte, err error) {
	sent := w.identity
	sent.Shipped, sent.Class, sent.UsesPacks = r.shipped, scheduler.GetClass(ctx), w.shouldPeerPack(&r)
	sent.ReadEpoch, sent.HasPlaceholder = r.readEpoch, r.hasPlaceholder
	lane, sentAt := cmp.Or(r.lane, transport.LaneReplication), time.Now()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	address := shardrpc.Address{Cluster: w.cluster.GetPeer(), Shard: w.ID}
	switch parts := append([][]byte{codec.Encode(&sent)}, r.payload...); {
	case r.forwarder != nil:
		reply, err = r.forwarder.Forward(ctx, address, r.method, parts...)
	case r.transfer != nil:
		reply, err = w.options.Router.CallPaced(ctx, address, lane, r.method, r.transfer, parts...)
		r.transfer.Close()
	default:
		reply, err = w.options.Router.Call(ctx, address, lane, r.method, parts...)
	}
	if err != nil {
		if ctx.Err() == nil && (errors.Is(err, shardrpc.ErrUnavailable) || errors.Is(err, shardrpc.ErrOutcomeUnknown)) {
			w.setPeerDown(true) // A heartbeat finds the next leader at less cost than a batch.
		}
		return nil, err
	}
	w.progress.recordPeerReply(time.Since(sentAt))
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
	return reply[:length], w.AdvanceEpoch(ctx, object.Epoch(binary.BigEndian.Uint32(reply[length:])))
}

// encodeMerge completes merge, whose offers have been read, and returns its encoding followed by bodies.
func (w *worker) encodeMerge(merge *shard.Merge, bodies ...[]byte) []byte {
	merge.Time = w.options.Server.ReadClock().Time
	// Read after the records, the epoch and the revision cover all of them.
	merge.Epoch, merge.Revision = w.Shard.GetEpoch(), w.Shard.GetRevision()
	merge.SenderIncarnation, merge.BacklogStarts = uint64(w.identity.SenderIncarnation), w.Shard.ListBacklogStarts()
	merge.TracksKnownChanges = w.tracksKnownChanges()
	if merge.HasUnits = w.hasUnits(); !merge.HasUnits {
		merge.Units = nil
	}
	if merge.StoresCeilings = w.hasCeilings(); !merge.StoresCeilings {
		for index := range merge.Units {
			merge.Units[index].OmittedCurrent = nil
		}
	}
	return shard.EncodeCommand(merge, bodies...)
}

// hasCeilings reports whether every node runs release.VersionSettledKeys.
func (s *Service) hasCeilings() bool {
	return s.options.GetConfiguration().ClusterVersion >= release.VersionSettledKeys
}

// tracksKnownChanges reports whether every node runs release.VersionRecoveryRules.
func (s *Service) tracksKnownChanges() bool {
	return s.options.GetConfiguration().ClusterVersion >= release.VersionRecoveryRules
}

// encodeOffers returns the payload of methodOffer.
func (w *worker) encodeOffers(merge *shard.Merge, bodies [][]byte) ([][]byte, error) {
	if err := w.Shard.AttachWrittenOffCeilings(merge); err != nil {
		return nil, err
	}
	command := w.encodeMerge(merge)
	if w.hasCeilings() {
		command = compressCommand(command)
	}
	return append([][]byte{command}, bodies...), nil
}

// sendOffers makes r offer records to the peer, and returns the outcome of each. r.payload may hold the result of encodeOffers.
func (w *worker) sendOffers(ctx context.Context, r request, merge *shard.Merge, bodies [][]byte) ([]shard.Outcome, error) {
	if r.method = methodOffer; r.payload == nil {
		var err error
		if r.payload, err = w.encodeOffers(merge, bodies); err != nil {
			return nil, err
		}
	}
	reply, err := w.callPeer(ctx, r)
	if err != nil {
		return nil, err
	}
	if len(reply) != len(merge.Offers) {
		return nil, fmt.Errorf("peer answered %d of %d offers", len(reply), len(merge.Offers))
	}
	outcomes := decodeOutcomes(reply)
	w.counters.offersSent.Add(uint64(len(outcomes)))
	for _, body := range bodies {
		w.counters.bodyBytesSent.Add(uint64(len(body)))
	}
	return outcomes, nil
}

// getShippedVersion returns the shard's shipped version for this worker's peer. It is zero until a restored
// or forced shard is reconciled, so that the peer settles no key edit after it has copied the versions.
func (w *worker) getShippedVersion() (object.Version, error) {
	status, err := w.Shard.GetStatus()
	isReconciled := w.isReconciled() && w.Shard.IsReconciled(w.options.GetConfiguration().Clusters[w.cluster].ForcedIncarnation)
	if err != nil || status.PeerIncarnation != uint64(w.identity.ReceiverIncarnation) || !isReconciled {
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
	_, err = w.callPeer(ctx, request{method: methodOffer, shipped: shipped, payload: [][]byte{shard.EncodeCommand(&shard.Merge{})}})
	w.setPeerDown(err != nil)
	return err
}

func (w *worker) setPeerDown(isDown bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isPeerDown && !isDown {
		w.backlogEnd = object.Version{}
	}
	w.isPeerDown = isDown
}

// waitForPeer returns once the last heartbeat has succeeded. While the peer is
// down, the pipelines therefore read nothing from the disk.
func (w *worker) waitForPeer(ctx context.Context) error {
	if err := w.waitUntilReconciled(ctx); err != nil {
		return err
	}
	if err := wait.AcquireSlot(ctx, w.peerProbe); err != nil {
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
