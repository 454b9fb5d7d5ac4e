package fragments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// classifyTimeout bounds the wait of one methodClassify for the shard's replicas.
const classifyTimeout = 3 * time.Second

// classification omits the fragments that are placed on the disk.
type classification struct {
	Orphans []pack.FragmentID // No layout contains them, and none ever can.
	Pending []pack.FragmentID // They may still be committed, or a restore may need them.
}

// handleClassify is a linearizable read that a restored shard answers even before it serves,
// because the bodies that it fetches may need the space of its orphans.
func (s *Service) handleClassify(request shardrpc.Request) error {
	input, err := s.decodeRequest(request)
	if err := cmp.Or(err, s.checkIncarnation(request.Group)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), classifyTimeout)
	defer cancel()
	w := s.runner.GetOrStartWorker(request.ID)
	if w == nil || w.Group != request.Group || w.WaitForReadIndex(ctx) != nil {
		return fmt.Errorf("shard %d has no confirmed leader: %w", request.ID, shardrpc.ErrUnavailable)
	}
	result, err := w.classifyFragments(ctx, input)
	if err != nil {
		return err
	}
	return replyJSON(request, result)
}

func (w *worker) classifyFragments(ctx context.Context, request tableRequest) (result classification, err error) {
	view := w.options.Packs.GetView()
	for index, id := range request.Fragments {
		layout, err := w.Shard.GetPackLayout(id.Pack.Number)
		if err != nil {
			return result, err
		}
		if layout != nil && layout.Contains(request.Disk, id) {
			continue
		}
		isOrphan, err := w.Shard.IsOrphan(request.Disk, id)
		isRetained := false
		if err == nil && isOrphan && layout != nil {
			isRetained, err = w.retainAfterRestore(ctx, view, layout, unplacedFile{id, request.Disk, request.Sizes[index]})
		}
		switch {
		case err != nil:
			return result, err
		case !isOrphan, isRetained:
			result.Pending = append(result.Pending, id)
		default:
			result.Orphans = append(result.Orphans, id)
		}
	}
	if len(result.Orphans) == 0 {
		return result, nil
	}
	dependents, err := w.listProtectedReplicas(ctx)
	if len(dependents) > 0 {
		result = classification{Pending: append(result.Pending, result.Orphans...)}
	}
	return result, err
}

// newRestoreTask deletes the orphans of each shard once while it is being restored.
func (c collector) newRestoreTask() func(context.Context) error {
	checkedIncarnations := map[topology.ShardID]uint32{}
	return func(ctx context.Context) (failures error) {
		cluster := c.getCluster()
		for _, shard := range cluster.ListRestoringShards() {
			if checkedIncarnations[shard] == cluster.GetShardIncarnation(shard) {
				continue
			}
			ids, err := c.disk.ListFragments(ctx, shard)
			if err == nil {
				_, err = c.deleteOrphans(ctx, shard, ids)
			}
			if failures = errors.Join(failures, err); err == nil {
				checkedIncarnations[shard] = cluster.GetShardIncarnation(shard)
			}
		}
		return failures
	}
}
