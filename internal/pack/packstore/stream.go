package packstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// streamTimeout ends a stream that makes no progress.
	streamTimeout = 30 * time.Second
	// maxStreamDuration bounds the whole transfer of a fragment at the floor of the lowest class.
	maxStreamDuration = 10 * time.Minute
	// maxBufferedBytes bounds the received pieces that wait for a node's disks.
	maxBufferedBytes = 256 << 20
)

var (
	errStreamEnded   = errors.New("the fragment stream has ended")
	errStreamTimeout = fmt.Errorf("the fragment stream made no progress for %v", streamTimeout)
	errBufferFull    = fmt.Errorf("more than %d bytes of fragments wait for the disks", maxBufferedBytes)
)

// sendFragment writes cell to target and returns the disk on which it is durable.
// The pieces follow the request without waiting for an answer. The disk's progress extends streamTimeout until mayAbandon returns true.
func (s *Store) sendFragment(ctx context.Context, target candidate, id pack.FragmentID, cell []byte, damagedOffsets []int64, shared *sharedCell, mayAbandon func() bool, beginFragment FragmentAdmitter) (topology.DiskID, error) {
	admitPiece, endPieces, err := beginFragment(ctx, target.node)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	write := writeRequest{
		Stream: rand.Uint64(), Class: scheduler.GetClass(ctx), Fragment: id,
		Size: int64(len(cell)), Disk: target.disk, MayUseReserve: target.mayUseReserve, KeepsHeadroom: target.keepsHeadroom, DamagedOffsets: damagedOffsets,
	}
	lane, replies := selectLane(write.Class, len(cell)), make(chan []byte, 1)
	s.options.Transport.CallAsync(target.node, lane, methodWrite, maxStreamDuration, func(reply []byte, err error) {
		if err != nil {
			s.peers.observeFailure(target.node, err)
			cancel(err)
		} else {
			replies <- reply
		}
	}, codec.Encode(&write))

	for offset := 0; offset < len(cell) && ctx.Err() == nil; offset += disk.PieceSize {
		if offset > 0 && offset%streamWindowBytes < disk.PieceSize {
			if err := s.waitForWindow(ctx, target.node, &write, mayAbandon); err != nil {
				cancel(err)
				break
			}
		}
		if isBuilt, err := shared.buildPiece(ctx, &write, offset); err != nil {
			cancel(err)
			break
		} else if isBuilt {
			continue
		}
		piece := cell[offset:min(offset+disk.PieceSize, len(cell))]
		release, err := admitPiece(ctx, len(piece))
		if err != nil {
			break
		}
		s.options.Transport.CallAsync(target.node, lane, methodAppend, streamTimeout, func(_ []byte, err error) {
			if release(err); err != nil {
				cancel(err)
			}
		}, codec.Encode(&pieceHeader{Stream: write.Stream, Offset: int64(offset)}), piece)
	}
	endPieces()
	for timeout := streamTimeout; ctx.Err() == nil; {
		select {
		case reply := <-replies:
			var report diskReport
			_, err := report.UnmarshalMsg(reply)
			return report.ID, err
		case <-time.After(timeout):
			if timeout = s.fetchProgress(ctx, target.node, &write, mayAbandon).RemainingTimeout; timeout <= 0 && len(replies) == 0 {
				cancel(errStreamTimeout)
			}
		case <-ctx.Done():
		}
	}
	s.options.Transport.Send(target.node, lane, methodAbort, codec.Encode(&pieceHeader{Stream: write.Stream}))
	return 0, context.Cause(ctx)
}

// acquireCredit waits until the network admits byteCount bytes to or from node. The node's own disks need no network.
func (s *Store) acquireCredit(ctx context.Context, node topology.NodeID, byteCount int) (scheduler.Credit, error) {
	if node == s.options.Transport.GetSelf() {
		return scheduler.Credit{}, nil
	}
	return s.options.Scheduler.GetPeer(node).Acquire(ctx, int64(byteCount))
}

// incomingTable holds the streams that the node is receiving. Pieces are acknowledged on
// receipt and queued, so that a slow disk holds no credit of the path to its node.
type incomingTable struct {
	mutex         sync.Mutex
	streams       map[uint64]*incomingStream
	bufferedBytes int
}

type incomingStream struct {
	cancel     context.CancelCauseFunc
	hasPiece   chan struct{}
	pieces     []receivedPiece
	nextOffset int64
	progressAt time.Time          // When the stream began, or the disk last took a piece.
	taken      *transport.Request // Holds the piece that the disk is writing.
	// takenReceivedAt is when that piece arrived. It is zero while the disk waits for the next.
	takenReceivedAt time.Time
}

type receivedPiece struct {
	data       []byte
	request    *transport.Request // Holds data. It is nil for a piece that this node has built.
	receivedAt time.Time          // Set by addPiece.
}

func (s *Store) handleWrite(request *transport.Request) {
	var write writeRequest
	if _, err := write.UnmarshalMsg(request.Payload); err != nil {
		request.ReplyError(err)
		return
	}
	if write.Class == scheduler.ClassDrain && transport.AreInOppositeClusters(request.From, s.options.Transport.GetSelf()) {
		s.options.Scheduler.ObserveDrain()
	}
	ctx, cancel := context.WithCancelCause(s.newContext(write.Class))
	stream := &incomingStream{cancel: cancel, hasPiece: make(chan struct{}, 1), progressAt: time.Now()}
	s.incoming.mutex.Lock()
	s.incoming.streams[write.Stream] = stream
	s.incoming.mutex.Unlock()
	s.serveRequest(request, func() error {
		endStream := func() { s.incoming.endStream(write.Stream, errStreamEnded) }
		defer endStream()
		defer context.AfterFunc(request.GetContext(), endStream)()
		d, release, err := s.options.Disks.Allocate(disk.Allocation{Size: uint64(write.Size), Disk: write.Disk, MayUseReserve: write.MayUseReserve, KeepsHeadroom: write.KeepsHeadroom})
		if err != nil {
			return translateDiskError(err)
		}
		defer release()
		id := d.GetID()
		receivePiece := func() ([]byte, error) { return s.incoming.receivePiece(ctx, stream) }
		if err := d.Write(ctx, write.Fragment, write.Size, receivePiece, write.DamagedOffsets...); err != nil {
			return translateDiskError(err)
		}
		request.Reply(codec.Encode(&diskReport{ID: id}))
		return nil
	})
}

func translateDiskError(err error) error {
	if errors.Is(err, disk.ErrFull) || errors.Is(err, syscall.ENOSPC) {
		return ErrFull
	}
	return err
}

// handleAppend acknowledges even a piece that it drops. The reply to methodWrite gives the reason.
func (s *Store) handleAppend(request *transport.Request) {
	var header pieceHeader
	piece, err := header.UnmarshalMsg(request.Payload)
	if err == nil {
		err = s.incoming.addPiece(header, receivedPiece{data: piece, request: request})
	}
	if err != nil {
		s.incoming.endStream(header.Stream, err)
	}
	request.Reply()
}

func (s *Store) handleAbort(request *transport.Request) {
	var header pieceHeader
	if _, err := header.UnmarshalMsg(request.Payload); err == nil {
		s.incoming.endStream(header.Stream, errStreamEnded)
	}
}

func (t *incomingTable) addPiece(header pieceHeader, piece receivedPiece) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stream := t.streams[header.Stream]
	switch {
	case stream == nil:
		return errStreamEnded
	case header.Offset != stream.nextOffset:
		return fmt.Errorf("a piece has offset %d, expected %d", header.Offset, stream.nextOffset)
	case t.bufferedBytes > maxBufferedBytes && len(stream.pieces) > 0:
		return errBufferFull
	}
	piece.receivedAt = time.Now()
	stream.pieces = append(stream.pieces, piece)
	stream.nextOffset += int64(len(piece.data))
	t.bufferedBytes += len(piece.data)
	wait.Notify(stream.hasPiece)
	return nil
}

// receivePiece returns the next piece of stream, which is valid until the next call.
func (t *incomingTable) receivePiece(ctx context.Context, stream *incomingStream) ([]byte, error) {
	if stream.taken != nil {
		stream.taken.ReleasePayload()
	}
	for ctx.Err() == nil { // Store.Close must not wait for the disk to write the queued pieces.
		if piece, found := t.takePiece(stream); found {
			return piece, nil
		}
		select {
		case <-stream.hasPiece:
		case <-ctx.Done():
		case <-time.After(streamTimeout):
			return nil, errStreamTimeout
		}
	}
	return nil, context.Cause(ctx)
}

func (t *incomingTable) takePiece(stream *incomingStream) (piece []byte, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(stream.pieces) == 0 {
		stream.takenReceivedAt = time.Time{}
		return nil, false
	}
	stream.takenReceivedAt = stream.pieces[0].receivedAt
	piece, stream.taken, stream.pieces[0] = stream.pieces[0].data, stream.pieces[0].request, receivedPiece{}
	stream.pieces, stream.progressAt = stream.pieces[1:], time.Now()
	t.bufferedBytes -= len(piece)
	return piece, true
}

// endStream cancels a stream and frees its pieces, even if its disk is blocked.
func (t *incomingTable) endStream(id uint64, cause error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if stream := t.streams[id]; stream != nil {
		delete(t.streams, id)
		stream.cancel(cause)
		t.bufferedBytes -= stream.countBufferedBytes()
		stream.pieces = nil
	}
}
