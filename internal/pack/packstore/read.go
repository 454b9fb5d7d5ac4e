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
	s.counters.readBytes.Add(uint64(len(target)))
	end := offset + int64(len(target))
	firstIndex, lastIndex := offset/layout.CellSize, (end-1)/layout.CellSize
	return runConcurrently(ctx, int(lastIndex-firstIndex+1), func(ctx context.Context, number int) error {
		index := firstIndex + int64(number)
		cellStart := index * layout.CellSize
		start := max(offset, cellStart)
		part := target[start-offset : min(end, cellStart+layout.CellSize)-offset]
		return s.readCells(ctx, layout, start-cellStart, []cellTarget{{int(index), part}})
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
