package packstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/scheduler"
)

// salvageCells fills each of targets from its own fragment. It returns, by index, the offsets of the blocks that are lost.
func (s *Store) salvageCells(ctx context.Context, layout *pack.Layout, targets []cellTarget) (damagedOffsets map[int][]int64, err error) {
	damagedOffsets = map[int][]int64{}
	for _, target := range targets {
		request := readRequest{Class: scheduler.GetClass(ctx), Disk: layout.Fragments[target.index].Disk, Fragment: layout.GetFragmentID(target.index)}
		if damagedOffsets[target.index], err = s.salvageRange(ctx, request, target.data, disk.PieceSize); err != nil {
			return nil, fmt.Errorf("salvage fragment %s: %w", request.Fragment, err)
		}
	}
	return damagedOffsets, nil
}

// salvageRange fills target from request.Offset on, in reads of stepSize bytes, and returns the offsets of the blocks that are lost.
func (s *Store) salvageRange(ctx context.Context, request readRequest, target []byte, stepSize int) (damagedOffsets []int64, _ error) {
	for ; len(target) > 0; request.Offset, target = request.Offset+int64(request.Size), target[request.Size:] {
		request.Size = min(stepSize, len(target))
		switch data, err := s.fetchRange(ctx, &request); {
		case err == nil:
			copy(target, data)
		case !errors.Is(err, errRangeLost):
			return nil, err
		case stepSize == disk.DamageUnit:
			clear(target[:request.Size])
			damagedOffsets = append(damagedOffsets, request.Offset)
		default:
			offsets, err := s.salvageRange(ctx, request, target[:request.Size], disk.DamageUnit)
			if err != nil {
				return nil, err
			}
			damagedOffsets = append(damagedOffsets, offsets...)
		}
	}
	return damagedOffsets, nil
}
