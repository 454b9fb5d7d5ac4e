package packstore

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/scheduler"
)

const (
	// maxColumnCount bounds the goroutines and decoding buffers of the read of one cell.
	maxColumnCount = 16
	// backgroundColumnSize is the largest whose bursts did not lower the rate of a paced repair (journal/fragments.md).
	backgroundColumnSize = 2 * disk.PieceSize
	// maxRepairColumnBytes bounds the columns that a node's repairs read at once. More
	// would wait for their credits until they counted as late, and be requested twice.
	maxRepairColumnBytes = 24 << 20
)

// Read fills target with the bytes of a pack from offset on. It asks the disks that hold them,
// and decodes them from the other fragments if one is missing, damaged, down or slow.
func (s *Store) Read(ctx context.Context, layout *pack.Layout, offset int64, target []byte) error {
	if err := checkRange(layout, offset, int64(len(target))); err != nil || len(target) == 0 {
		return err
	}
	spans := layout.ListSpans(offset, int64(len(target)))
	if layout.IsAppendable() {
		s.counters.spanReads.Add(1)
		s.counters.readSpans.Add(uint64(len(spans)))
		if cached := s.stripes.findRange(layout.ID, offset, len(target)); cached != nil {
			copy(target, cached)
			return nil
		}
	}
	s.counters.readBytes.Add(uint64(len(target)))
	parts := make([][]byte, len(spans))
	for number, span := range spans {
		parts[number], target = target[:span.Size], target[span.Size:]
	}
	return runConcurrently(ctx, len(spans), func(ctx context.Context, number int) error {
		return s.readCells(ctx, layout, spans[number].FragmentOffset, []cellTarget{{spans[number].Index, parts[number]}})
	})
}

func checkRange(layout *pack.Layout, offset, size int64) error {
	if layout.GetParityCount() < 0 || layout.CellSize*int64(layout.DataCount) < layout.Size {
		return fmt.Errorf("pack %s of %d bytes has the invalid code %s with cells of %d bytes", layout.ID, layout.Size, getCode(layout), layout.CellSize)
	}
	if offset < 0 || offset > layout.Size-size {
		return fmt.Errorf("%d bytes at offset %d are outside pack %s of %d bytes", size, offset, layout.ID, layout.Size)
	}
	return nil
}

// cellTarget receives a range of the fragment at index.
type cellTarget struct {
	index int
	data  []byte
}

// readCells fills targets, which have one length, from offset on in their fragments.
func (s *Store) readCells(ctx context.Context, layout *pack.Layout, offset int64, targets []cellTarget) error {
	if scheduler.GetClass(ctx) == scheduler.ClassUser {
		return s.readColumns(ctx, layout, offset, targets, disk.MaxReadSize)
	}
	return s.readColumns(ctx, layout, offset, targets, backgroundColumnSize)
}

// readColumns is readCells in columns of up to columnSize bytes. It divides a column that it
// cannot decode, down to single blocks, because the fragments may be damaged at different offsets.
func (s *Store) readColumns(ctx context.Context, layout *pack.Layout, offset int64, targets []cellTarget, columnSize int) error {
	size, misalignment := len(targets[0].data), 0
	if columnSize == disk.DamageUnit {
		misalignment = int(offset % disk.DamageUnit)
	}
	return runConcurrently(ctx, (misalignment+size+columnSize-1)/columnSize, func(ctx context.Context, number int) error {
		start, end := max(number*columnSize-misalignment, 0), min((number+1)*columnSize-misalignment, size)
		r := columnRead{store: s, layout: layout, offset: offset + int64(start), size: end - start}
		for _, target := range targets {
			r.targets = append(r.targets, cellTarget{target.index, target.data[start:end]})
		}
		err := r.fillTargets(ctx)
		switch {
		case !errors.Is(err, ErrUnavailable) || r.pendingCount > 0:
		case r.size > disk.PieceSize:
			return s.readColumns(ctx, layout, r.offset, r.targets, disk.PieceSize)
		case r.hasLostRange && columnSize > disk.DamageUnit:
			return s.readColumns(ctx, layout, r.offset, r.targets, disk.DamageUnit)
		}
		return err
	})
}

// runConcurrently calls run with the numbers below count, in order, until one fails.
func runConcurrently(ctx context.Context, count int, run func(ctx context.Context, number int) error) error {
	if count == 1 {
		return run(ctx, 0)
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxColumnCount)
	for number := 0; number < count && groupContext.Err() == nil; number++ {
		group.Go(func() error { return run(groupContext, number) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
