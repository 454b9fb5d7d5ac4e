package receiver

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/packtable"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

// ReservePack serves peer.MethodReservePack.
func (w *Worker) ReservePack(ctx context.Context, _ *peer.Header, _ []byte) ([]byte, error) {
	if w.Group.GetDiskPressure() != segmentlog.PressureNone {
		return nil, errDiskFull
	}
	targets, err := w.Options.Packs.SelectTargets(peer.PackSize)
	if err != nil {
		return nil, err
	}
	number, err := w.writer.Reserve(ctx)
	return codec.Encode(&peer.Reservation{Number: number, Targets: targets}), err
}

// ServePackCommand serves peer.MethodPackCommand.
func (w *Worker) ServePackCommand(ctx context.Context, _ *peer.Header, payload []byte) ([]byte, error) {
	command, _, err := shard.DecodeCommand(payload)
	if err == nil {
		err = w.validatePackCommand(command)
	}
	if err != nil {
		return nil, err
	}
	result, err := w.CommitPackCommand(ctx, command)
	if result.IsRefused {
		w.writer.DiscardReservations()
		return nil, packwriter.ErrReservationExpired
	}
	return nil, err
}

func (w *Worker) validatePackCommand(command shard.Command) error {
	switch typed := command.(type) {
	case *shard.CommitUncheckedPack:
		return w.validatePackCommand(&typed.Pack)
	case *shard.CommitPack:
		if id := typed.Layout.ID; id != packtable.MakeID(w.ID, id.Number) || id.Incarnation != uint64(w.Identity.SenderIncarnation) {
			return fmt.Errorf("pack %s is not of shard %d in incarnation %d", id, w.ID, w.Identity.SenderIncarnation)
		}
		return w.Options.Packs.ValidateLayout(&typed.Layout)
	case *shard.StagePackedChunks, *shard.ReleasePacks:
		return nil
	}
	return fmt.Errorf("the peer may not send a %T", command)
}

// checkExtents fails unless each extent in offers describes the content of its record.
// While the disk is full, it removes them, because the reserve is for deletes and edits.
func (w *Worker) checkExtents(offers []shard.Offer) error {
	isFull := w.Group.GetDiskPressure() != segmentlog.PressureNone
	for index := range offers {
		extent, content := offers[index].Packed, &offers[index].Record.Content
		if extent != nil && (int64(extent.Length) != content.Size || extent.CRC != content.InlineCRC) {
			return fmt.Errorf("the extent of offer %d (%d bytes) does not match its content (%d bytes)", index, extent.Length, content.Size)
		}
		if isFull {
			offers[index].Packed = nil
		}
	}
	return nil
}
