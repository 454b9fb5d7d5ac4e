package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	undoPageLength     = 256 // Objects in one methodFindUndoSources.
	undoWritesPerShard = 4

	pauseRenewalInterval = shard.EvictionPause / 12
)

// UndoRequest selects the removals that UndoRemovals undoes.
type UndoRequest struct {
	Epoch          object.Epoch // The one that the failover ended.
	Bucket, Prefix string
	IsDryRun       bool
	AcceptsTags    bool // See gateway.Restoration.
}

// UndoneKey is an object that UndoRemovals has restored, would restore in a dry run, or cannot restore.
type UndoneKey struct {
	Key   string
	Error error
}

// UndoSummary counts the objects of an UndoRequest.
type UndoSummary struct {
	RestoredCount, FailedCount int64
	SkippedCount               int64 // They have held copies, but also content, or no delete to undo.
	EvictedCount               int64 // Copies of any key that either cluster has deleted for lack of space.
	// WrittenOffClusters have given up held copies in a shard restore or a rebuild.
	WrittenOffClusters []topology.Site
}

// undoSourceRequest is the input of methodFindUndoSources. Its output has one result of Shard.FindUndoSource per object.
type undoSourceRequest struct {
	LastEpoch object.Epoch
	Objects   []heldObject
}

type heldObject struct {
	Key  object.Key
	Held []object.VersionInfo
}

func findUndoSources(_ context.Context, led ledShard, request undoSourceRequest) (sources []*object.VersionInfo, err error) {
	sources = make([]*object.VersionInfo, len(request.Objects))
	for index, held := range request.Objects {
		if sources[index], err = led.FindUndoSource(held.Key, held.Held, request.LastEpoch); err != nil {
			return nil, err
		}
	}
	return sources, nil
}

// undoRun is one call of UndoRemovals.
type undoRun struct {
	*heldSearch
	request UndoRequest

	mutex   sync.Mutex // Guards summary, and serializes visit.
	summary UndoSummary
	visit   func(UndoneKey) error
}

// UndoRemovals restores, as private objects, the keys that lost their content during the hold period of request.Epoch and have none now.
// It never replaces an object, so it can be repeated. It calls visit, one call at a time, and continues after a key has failed.
func (c *Client) UndoRemovals(ctx context.Context, request UndoRequest, visit func(UndoneKey) error) (UndoSummary, error) {
	if _, isDeleted := gateway.ParseDeletedBucket(request.Bucket); isDeleted {
		return UndoSummary{}, fmt.Errorf(`bucket %q is deleted; "restore --held --to-bucket" writes its objects to another`, request.Bucket)
	}
	taken, err := c.takeSnapshot(ctx)
	if err != nil {
		return UndoSummary{}, err
	}
	if err := taken.deployment.requireDrainedEpochs(); err != nil { // The drain may still bring deletes to undo.
		return UndoSummary{}, err
	}
	search, err := c.startHeldSearch(ctx, request.Epoch, request.Bucket, request.Prefix)
	if err != nil {
		return UndoSummary{}, err
	}
	if !request.IsDryRun {
		if err := search.pauseEviction(ctx); err != nil {
			return UndoSummary{}, fmt.Errorf("pause the eviction of held copies: %w", err)
		}
		defer search.startPauseRenewal(ctx)()
	}
	run := &undoRun{heldSearch: search, request: request, visit: visit, summary: UndoSummary{EvictedCount: search.countEvictions(), WrittenOffClusters: search.listWriteOffs()}}
	shards, ctx := errgroup.WithContext(ctx)
	shards.SetLimit(drainListConcurrency)
	for id := range topology.ShardID(search.taken.deployment.ShardCount) {
		shards.Go(func() error { return run.undoShard(ctx, id) })
	}
	err = shards.Wait()
	return run.summary, err
}

// pauseEviction reaches every shard, because the space that the objects of one take can make any other evict.
func (s *heldSearch) pauseEviction(ctx context.Context) error {
	var calls errgroup.Group
	calls.SetLimit(heldUsageConcurrency)
	for _, cluster := range s.clusters {
		for id := range topology.ShardID(s.taken.deployment.ShardCount) {
			calls.Go(func() error {
				_, err := callShard[struct{}](ctx, s.client, shardAddress{cluster, id}, methodPauseEviction, struct{}{})
				return err
			})
		}
	}
	return calls.Wait()
}

// startPauseRenewal repeats pauseEviction until stop is called.
func (s *heldSearch) startPauseRenewal(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for wait.Sleep(ctx, pauseRenewalInterval) == nil {
			_ = s.pauseEviction(ctx) // A shard without a leader evicts nothing, and the next renewal reaches its new one.
		}
	})
	return func() {
		cancel()
		renewal.Wait()
	}
}

func (s *heldSearch) countEvictions() (count int64) {
	for _, cluster := range s.clusters {
		for _, state := range s.taken.shards[cluster] {
			for _, hold := range state.Status.Holds {
				if s.epochs.Contains(hold.Epoch) {
					count += hold.EvictedCount
				}
			}
		}
	}
	return count
}

func (s *heldSearch) listWriteOffs() (clusters []topology.Site) {
	for _, site := range topology.Clusters {
		if s.taken.deployment.Clusters[site].LostHoldEpoch >= s.epochs.First {
			clusters = append(clusters, site)
		}
	}
	return clusters
}

func (r *undoRun) undoShard(ctx context.Context, id topology.ShardID) error {
	objects, err := r.listShard(ctx, id)
	if err != nil {
		return err
	}
	for names := range slices.Chunk(slices.Sorted(maps.Keys(objects)), undoPageLength) {
		if err := r.undoPage(ctx, shardAddress{r.clusters[0], id}, names, objects); err != nil {
			return err
		}
	}
	return nil
}

// undoPage restores those of names that have a source in the primary's shard at address.
func (r *undoRun) undoPage(ctx context.Context, address shardAddress, names []string, objects map[string]heldVersions) error {
	request := undoSourceRequest{LastEpoch: r.epochs.Last, Objects: make([]heldObject, len(names))}
	for index, name := range names {
		request.Objects[index].Key = object.Key{Bucket: r.prefix.Bucket, Name: name}
		for _, source := range objects[name] {
			if !r.isDeletedAfterPeriod(source) {
				request.Objects[index].Held = append(request.Objects[index].Held, source.Version)
			}
		}
	}
	sources, err := callShard[[]*object.VersionInfo](ctx, r.client, address, methodFindUndoSources, request)
	if err != nil {
		return err
	}
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(undoWritesPerShard)
	for index, version := range sources {
		writers.Go(func() error {
			name := names[index]
			isRestored, err := r.restoreKey(ctx, address, name, version, objects[name])
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return r.recordResult(UndoneKey{Key: name, Error: err}, isRestored)
		})
	}
	return writers.Wait()
}

// restoreKey writes version, unless that is nil or the object has content by then.
func (r *undoRun) restoreKey(ctx context.Context, address shardAddress, name string, version *object.VersionInfo, held heldVersions) (isRestored bool, err error) {
	if version == nil {
		return false, nil
	}
	restoration := gateway.Restoration{
		Bucket: r.request.Bucket, Key: name, NewKey: name, Epoch: r.request.Epoch,
		Source: held.selectSource(*version), AcceptsTags: r.request.AcceptsTags, IsDryRun: r.request.IsDryRun,
	}
	r.client.mutex.Lock()
	node := cmp.Or(r.client.latest.shards[address.cluster][address.id].leader, r.taken.shards[address.cluster][address.id].leader)
	r.client.mutex.Unlock()
	_, err = r.client.sendRestoration(ctx, node, restoration)
	if errors.Is(err, gateway.ErrKeyExists) {
		return false, nil
	}
	return err == nil, err
}

func (r *undoRun) recordResult(key UndoneKey, isRestored bool) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case key.Error != nil:
		r.summary.FailedCount++
	case isRestored:
		r.summary.RestoredCount++
	default:
		r.summary.SkippedCount++
		return nil
	}
	return r.visit(key)
}
