package feedrpc

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// maxResponseBytes bounds the entries of one response, in their stored form.
	maxResponseBytes = 4 << 20
	// readTimeout bounds how long a shard without a leader delays the events of the others.
	readTimeout         = 2 * time.Second
	standbyStartTimeout = time.Second
	maxConcurrentCalls  = 64
)

// Result is the answer to a Request.
type Result struct {
	Events      []feed.Event
	Cursor      *feed.Cursor
	IsTruncated bool
	LagCount    uint64
	Revision    uint64 // The highest catalog revision that a shard has seen.

	needsInventory bool
	isWithholding  bool // A shard may still append changes of a drained epoch.
}

// MakeResponse returns the form of r that consumers receive.
func (r *Result) MakeResponse() *feed.Response {
	response := &feed.Response{Events: r.Events, IsTruncated: r.IsTruncated, LagCount: r.LagCount}
	if r.Cursor.FeedID != 0 || r.IsTruncated {
		response.Cursor = r.Cursor.String()
	}
	if r.Events == nil {
		response.Events = []feed.Event{}
	}
	return response
}

// Reader reads the feed of one bucket from the shards of one cluster.
type Reader struct {
	Router *shardrpc.Router
	// Configuration must precede the read, so that an epoch that it calls drained has all its entries.
	Configuration *control.Configuration
	Cluster       topology.Site
	Bucket        *control.Bucket
}

// ReadEvents answers request. It does not modify request.Cursor.
func (r *Reader) ReadEvents(ctx context.Context, request Request) (*Result, error) {
	cursor, err := r.openCursor(ctx, request)
	if err != nil {
		return nil, err
	}
	result := &Result{Cursor: cursor}
	r.addEpochMarkers(result)
	r.addAccessMarker(result)
	if cursor.Inventory.RemainingCount > 0 {
		return result, r.readInventory(ctx, request, result)
	}
	if err := r.readChanges(ctx, request, result); err != nil {
		return nil, err
	}
	if drained := r.Configuration.DrainedThrough; cursor.IsCaughtUp && !result.isWithholding && drained > cursor.DrainedThrough {
		result.Events, cursor.DrainedThrough = append(result.Events, feed.Event{Kind: feed.EventDrained, Epoch: drained}), drained
	}
	return result, nil
}

func (r *Reader) getBucketStamp() uint64 {
	return uint64(r.Bucket.CreatedAt.UnixNano()) ^ uint64(r.Bucket.ID)
}

func (r *Reader) findLastAbandonedEpoch() object.Epoch {
	return slices.Max(append(r.Configuration.ListEpochs(control.EpochAbandoned), 0))
}

// SumIncarnations returns feed.ShardCursor.Incarnations.
func SumIncarnations(configuration *control.Configuration, id topology.ShardID) (sum uint64) {
	for _, cluster := range configuration.Clusters {
		sum += uint64(cluster.GetShardIncarnation(id))
	}
	return sum
}

// openCursor returns a valid copy of request.Cursor, or a new cursor.
func (r *Reader) openCursor(ctx context.Context, request Request) (*feed.Cursor, error) {
	given := request.Cursor
	switch {
	case given == nil:
		return r.createCursor(ctx, request)
	case given.BucketStamp != r.getBucketStamp() || int(given.Shards[len(given.Shards)-1].Shard) >= r.Configuration.ShardCount:
		return nil, fmt.Errorf("%w: it is from another bucket or deployment", feed.ErrInvalidCursor)
	case given.FeedID == 0 && given.Inventory.RemainingCount > 0:
	case r.Bucket.FeedID == 0:
		return nil, feed.ErrNoFeed
	case given.FeedID != r.Bucket.FeedID:
		return nil, fmt.Errorf("%w: the bucket's feed was disabled and enabled again; start with an inventory", feed.ErrExpiredCursor)
	}
	cursor := *given
	cursor.Shards = slices.Clone(given.Shards)
	return &cursor, nil
}

func (r *Reader) createCursor(ctx context.Context, request Request) (*feed.Cursor, error) {
	configuration := r.Configuration
	cursor := &feed.Cursor{
		BucketStamp: r.getBucketStamp(), FeedID: r.Bucket.FeedID, Shards: request.Partition.ListShards(configuration.ShardCount),
		Epoch: configuration.Epoch, DrainedThrough: configuration.DrainedThrough, AbandonedThrough: r.findLastAbandonedEpoch(),
	}
	switch {
	case len(cursor.Shards) == 0:
		return nil, fmt.Errorf("%w: partition %s has none of the %d shards", ErrInvalidRequest, request.Partition, configuration.ShardCount)
	case request.Start == StartInventory:
		cursor.Inventory.RemainingCount = len(cursor.Shards)
	case cursor.FeedID == 0:
		return nil, feed.ErrNoFeed
	}
	return cursor, cmp.Or(visitShards(cursor, func(_ int, position *feed.ShardCursor) error {
		if position.Incarnations = SumIncarnations(configuration, position.Shard); request.Start == StartOldest {
			return nil
		}
		if position.Cluster = r.Cluster; cursor.FeedID == 0 {
			return nil
		}
		var batch feed.Batch
		err := r.callShard(ctx, position, methodRead, &feed.Query{Bucket: r.Bucket.ID, FeedID: cursor.FeedID, Start: feed.StartTail}, &batch)
		position.Position = batch.Next
		return err
	})...)
}

// visitShards calls visit concurrently for the shards of cursor, and returns its errors.
func visitShards(cursor *feed.Cursor, visit func(index int, position *feed.ShardCursor) error) []error {
	failures := make([]error, len(cursor.Shards))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for index := range cursor.Shards {
		calls.Go(func() error {
			failures[index] = visit(index, &cursor.Shards[index])
			return nil
		})
	}
	_ = calls.Wait() // Each error is in failures.
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}

// addEpochMarkers reports what the control group has recorded since the cursor was issued.
func (r *Reader) addEpochMarkers(result *Result) {
	cursor := result.Cursor
	if epoch := r.Configuration.Epoch; epoch > cursor.Epoch {
		result.Events, cursor.Epoch = append(result.Events, feed.Event{Kind: feed.EventEpoch, Epoch: epoch}), epoch
	}
	if epoch := r.findLastAbandonedEpoch(); epoch > cursor.AbandonedThrough {
		cursor.AbandonedThrough = epoch
		result.requireInventory(fmt.Sprintf("the unshipped changes of epoch %d were written off", epoch))
	}
	for index := range cursor.Shards {
		position := &cursor.Shards[index]
		if sum := SumIncarnations(r.Configuration, position.Shard); sum > position.Incarnations {
			if position.Incarnations = sum; position.Cluster != 0 {
				position.Cluster = topology.Witness // The index may belong to a lost log, so neither cluster may use it.
			}
			result.requireInventory(fmt.Sprintf("shard %d was restored, rebuilt or promoted from disks that may have been old", position.Shard))
		}
	}
}

// addAccessMarker reports a change of the settings that addEvents applies, which changes objects without any entry.
func (r *Reader) addAccessMarker(result *Result) {
	if r.hasOutdatedAccess(result.Cursor) {
		result.requireInventory("the bucket's public access block, ownership controls, policy or ACL have changed which grants or owners are effective")
	}
	result.Cursor.AccessStamp = r.Bucket.ComputeAccessStamp()
}

func (r *Reader) hasOutdatedAccess(cursor *feed.Cursor) bool {
	return cursor.AccessStamp != 0 && cursor.AccessStamp != r.Bucket.ComputeAccessStamp()
}

// requireInventory adds a marker, unless the result has one.
func (r *Result) requireInventory(reason string) {
	if !r.needsInventory {
		r.Events, r.needsInventory = append(r.Events, feed.Event{Kind: feed.EventReconcile, Reason: reason}), true
	}
}

// selectStart returns how cluster continues from position.
func selectStart(position *feed.ShardCursor, cluster topology.Site) feed.Start {
	switch position.Cluster {
	case 0:
		return feed.StartOldest
	case cluster:
		return feed.StartAtIndex
	}
	return feed.StartAfterSeen
}

// readChanges succeeds if any shard has an event. The others are read again by the next request.
func (r *Reader) readChanges(ctx context.Context, request Request, result *Result) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	cursor, shardCount := result.Cursor, len(result.Cursor.Shards)
	batches := make([]feed.Batch, shardCount)
	failures := visitShards(cursor, func(index int, position *feed.ShardCursor) error {
		var batch feed.Batch
		err := r.callShard(ctx, position, methodRead, &feed.Query{
			Bucket: r.Bucket.ID, FeedID: cursor.FeedID, Start: selectStart(position, r.Cluster), Position: position.Position, Prefix: request.Prefix,
			MaxCount: max(1, request.MaxCount/shardCount), MaxBytes: maxResponseBytes / shardCount, IsVersioned: r.Bucket.IsVersioned(),
		}, &batch)
		if err == nil {
			batches[index], position.Cluster, position.Position = batch, r.Cluster, batch.Next
		}
		return err
	})
	changeCount, awaitsRelease := 0, false
	for index := range batches {
		batch, id := &batches[index], cursor.Shards[index].Shard
		if batch.Gap == feed.GapMissing {
			result.requireInventory(fmt.Sprintf("the feed of shard %d in cluster %s began after the cursor was issued, or has lost entries", id, r.Cluster))
		} else if batch.Gap == feed.GapExpired && !result.needsInventory {
			return fmt.Errorf("%w: shard %d in cluster %s no longer has the events that follow it; start with an inventory", feed.ErrExpiredCursor, id, r.Cluster)
		}
		changeCount, result.LagCount, result.Revision = changeCount+len(batch.Changes), result.LagCount+batch.LagCount, max(result.Revision, batch.Revision)
		result.isWithholding = result.isWithholding || batch.Withholding.IsActive()
		awaitsRelease = awaitsRelease || batch.Withholding.IsReleasable(r.Configuration.DrainedThrough)
	}
	result.Events = slices.Grow(result.Events, changeCount)
	for index := range batches {
		r.addEvents(result, cursor.Shards[index].Shard, batches[index].Changes)
	}
	if len(failures) > 0 && len(result.Events) == 0 && result.LagCount == 0 {
		return failures[0]
	}
	result.IsTruncated = len(failures) > 0 || result.LagCount > 0 || awaitsRelease
	cursor.IsCaughtUp = !result.IsTruncated
	return nil
}

func (r *Reader) addEvents(result *Result, id topology.ShardID, changes []feed.Change) {
	for index := range changes {
		change := &changes[index]
		entry := &change.Entry
		entry.Owner, entry.Grants = r.Bucket.GetEffectiveOwner(entry.Owner), r.Bucket.GetEffectiveGrants(entry.Grants)
		result.Events = append(result.Events, change.MakeEvent(&id, r.Bucket.IsVersioned()))
	}
}

// readInventory reads one page of one shard.
func (r *Reader) readInventory(ctx context.Context, request Request, result *Result) error {
	cursor, inventory := result.Cursor, &result.Cursor.Inventory
	position := &cursor.Shards[len(cursor.Shards)-inventory.RemainingCount]
	if result.IsTruncated = true; position.Cluster != r.Cluster {
		// This cluster may lag behind the feed position, and the other would not repeat the difference.
		return fmt.Errorf("%w: the inventory began on another cluster, or before a restore; start it again", feed.ErrExpiredCursor)
	}
	var batch feed.InventoryBatch
	query := feed.InventoryQuery{Bucket: r.Bucket.ID, Prefix: request.Prefix, From: inventory.InventoryPosition, MaxCount: max(1, request.MaxCount), MaxBytes: maxResponseBytes}
	if err := r.callShard(ctx, position, methodReadInventory, &query, &batch); err != nil {
		return err
	}
	unsettled := r.Configuration.FindUnsettledKeys(r.Bucket, r.Cluster)
	for index := range batch.Changes {
		change := &batch.Changes[index]
		isSettled := change.Entry.Content.GetOrigin().Epoch >= r.Configuration.Epoch || !unsettled.ContainsKey(change.Entry.Key)
		if !isSettled || r.Cluster != r.Configuration.GetPrimary() || !r.Configuration.Clusters[r.Cluster.GetPeer()].IsCompleteIncarnation(position.Shard, change.ShippedIncarnation) {
			change.ShippedIncarnation = 0
		}
	}
	r.addEvents(result, position.Shard, batch.Changes)
	if result.Revision, inventory.InventoryPosition = batch.Revision, batch.Next; batch.Next == (feed.InventoryPosition{}) {
		inventory.RemainingCount--
	}
	if inventory.RemainingCount == 0 {
		result.Events, result.IsTruncated = append(result.Events, feed.Event{Kind: feed.EventInventoryEnd}), cursor.FeedID != 0
	}
	return nil
}

// WaitForChanges returns true once a read may find an event after cursor, and false after about waitTimeout.
func (r *Reader) WaitForChanges(ctx context.Context, cursor *feed.Cursor) bool {
	if !cursor.IsCaughtUp || r.hasOutdatedAccess(cursor) || cursor.FeedID != r.Bucket.FeedID || r.Configuration.Epoch > cursor.Epoch || r.Configuration.DrainedThrough > cursor.DrainedThrough ||
		slices.ContainsFunc(cursor.Shards, func(position feed.ShardCursor) bool {
			return position.Cluster != r.Cluster || int(position.Shard) >= r.Configuration.ShardCount
		}) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	replies := make(chan bool, len(cursor.Shards))
	for _, position := range cursor.Shards {
		go func() {
			var batch feed.Batch
			err := r.callShard(ctx, &position, methodWait, &feed.Query{Bucket: r.Bucket.ID, Position: position.Position}, &batch)
			replies <- err != nil || batch.LagCount > 0
		}()
	}
	for range cursor.Shards {
		if <-replies {
			return true
		}
	}
	return false
}

// StartFeed returns once every shard of r.Cluster records the bucket's changes. A shard of the other cluster
// that misses it starts later, and refuses the cursors from before then.
func (r *Reader) StartFeed(ctx context.Context) error {
	cursor, command := &feed.Cursor{Shards: feed.Partition{}.ListShards(r.Configuration.ShardCount)}, newStartCommand(r.Configuration, r.Bucket)
	startShards := func(ctx context.Context, cluster topology.Site) error {
		return cmp.Or(visitShards(cursor, func(_ int, position *feed.ShardCursor) error {
			return r.Router.Propose(ctx, shardrpc.Address{Cluster: cluster, Shard: position.Shard}, command)
		})...)
	}
	standbyContext, cancel := context.WithTimeout(ctx, standbyStartTimeout)
	defer cancel()
	_ = startShards(standbyContext, r.Cluster.GetPeer())
	return startShards(ctx, r.Cluster)
}
