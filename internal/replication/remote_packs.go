package replication

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/replication/builder"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

// This file is the receiver's side of the packs that the peer builds. packed_route.go is the sender's.

// serveReservation serves methodReservePack. The writer reserves its numbers in batches, so it seldom needs a log write.
func (w *worker) serveReservation(ctx context.Context, _ *header, _ []byte) ([]byte, error) {
	if w.Group.GetShortage() != segmentlog.ShortageNone {
		return nil, errDiskFull
	}
	targets, err := w.options.Packs.ListTargets()
	if err != nil {
		return nil, err
	}
	number, err := w.packs.writer.Reserve(ctx)
	return codec.Encode(&builder.Reservation{Number: number, Targets: targets}), err
}

// servePackCommand serves methodPackCommand.
func (w *worker) servePackCommand(ctx context.Context, _ *header, payload []byte) ([]byte, error) {
	command, _, err := shard.DecodeCommand(payload)
	if err == nil {
		err = w.validatePackCommand(command)
	}
	if err != nil {
		return nil, err
	}
	result, err := w.CommitPackCommand(ctx, command)
	if result.IsRefused {
		w.packs.writer.DiscardReservations()
		return nil, packwriter.ErrReservationExpired
	}
	return nil, err
}

func (w *worker) validatePackCommand(command shard.Command) error {
	switch typed := command.(type) {
	case *shard.CommitUncheckedPack:
		if id := typed.Pack.Layout.ID; id != shard.MakePackID(w.ID, id.Number) || id.Incarnation != uint64(w.identity.SenderIncarnation) {
			return fmt.Errorf("pack %s is not of shard %d in incarnation %d", id, w.ID, w.identity.SenderIncarnation)
		}
		return w.options.Packs.ValidateLayout(&typed.Pack.Layout)
	case *shard.StagePackedChunks:
		if typed.Pack == nil {
			return nil
		}
	case *shard.ReleasePacks:
		return nil
	}
	return fmt.Errorf("the peer may not send this %T", command)
}

// checkExtents fails unless each extent in offers describes the content of its record.
// During a shortage it removes them, because the disk's reserve is for deletes and edits.
func checkExtents(offers []shard.Offer, shortage segmentlog.Shortage) error {
	for index := range offers {
		offer := &offers[index]
		if extent, content := offer.Packed, &offer.Record.Content; extent != nil && (offer.HasBody || int64(extent.Length) != content.Size || extent.CRC != content.InlineCRC) {
			return fmt.Errorf("the extent of offer %d (%d bytes) does not match its content (%d bytes)", index, extent.Length, content.Size)
		}
		if shortage != segmentlog.ShortageNone {
			offer.Packed = nil
		}
	}
	return nil
}
