package admin

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// drainListConcurrency is the number of shards whose keys a client holds in memory.
const drainListConcurrency = 4

// DrainResult says whether all changes of a key took effect in the other cluster.
type DrainResult string

// The results of a drained key.
const (
	DrainApplied    DrainResult = "applied"
	DrainSuperseded DrainResult = "superseded" // At least one register lost to a later write.
	DrainUnknown    DrainResult = "unknown"    // The shard has a retained copy, but lost its results.
)

// DrainOperation says what the changes of a key amount to.
type DrainOperation string

// The operations of a drained key.
const (
	DrainPut    DrainOperation = "put"
	DrainDelete DrainOperation = "delete" // Or a delete marker.
	DrainEdit   DrainOperation = "edit"
	DrainPurge  DrainOperation = "purge"
	// DrainWrite is a change of unknown kind: one from before cluster version 4, or an edit or an empty upload that was overwritten.
	DrainWrite DrainOperation = "write"
)

// DrainedKey says what became of one epoch's changes to an object.
type DrainedKey struct {
	Result     DrainResult    `json:"result"`
	Operation  DrainOperation `json:"operation"`
	Bucket     string         `json:"bucket"`
	Key        string         `json:"key"`
	VersionID  string         `json:"version_id,omitempty"` // Empty for a null version.
	IsPrefix   bool           `json:"is_prefix,omitempty"`  // The change is a prefix delete.
	Applied    []string       `json:"applied,omitempty"`    // Register names.
	Superseded []string       `json:"superseded,omitempty"`
	IsRetained bool           `json:"is_retained"` // RestoreObject can restore it.
}

// DrainQuery selects keys of one epoch's drain.
type DrainQuery struct {
	Epoch           object.Epoch // As in GetDrainReport.
	Bucket, Prefix  string       // An empty Bucket selects all.
	IsExactKey      bool         // Prefix is the whole key of an object. It also selects the purges that cover that key.
	OnlySuperseded  bool
	MaxKeysPerShard int // Zero is unlimited.
}

// admitsKey reports whether key, which has q.Prefix, belongs in the results of one shard.
func (q DrainQuery) admitsKey(key object.Key, results map[object.Key]keyResult) bool {
	if q.IsExactKey {
		name := key.GetObjectKey().Name
		return name == q.Prefix || (!key.IsObjectOrVersion() && strings.HasPrefix(q.Prefix, name))
	}
	_, found := results[key]
	return found || q.MaxKeysPerShard == 0 || len(results) < q.MaxKeysPerShard
}

// pageRequest is the input of methodReadDrainLog and methodListRetained.
type pageRequest[Position any] struct {
	Epoch  object.Epoch
	Filter shard.KeyFilter
	From   Position
}

func (s *Server) handleDrainList() {
	handleShardWithAccess(s, methodReadDrainLog, transport.AccessAll, func(_ context.Context, led ledShard, request pageRequest[uint64]) (shard.DrainLogPage, error) {
		return led.ReadDrainLog(request.Epoch, request.Filter, request.From)
	})
	handleShardWithAccess(s, methodListRetained, transport.AccessAll, func(_ context.Context, led ledShard, request pageRequest[[]byte]) (shard.RetainedPage, error) {
		return led.ListRetained(request.Epoch, request.Filter, request.From)
	})
	s.handleHeldCopies()
}

// DrainListSummary says why a list may lack keys.
type DrainListSummary struct {
	Epoch          object.Epoch
	BacklogObjects int64              // Not yet shipped when the listing began.
	IsAbandoned    bool               // The results that were lost with the owner's disks are missing.
	HasExpired     bool               // The retention period has ended on some shard.
	LostShards     []topology.ShardID // See DrainReport. Only their retained copies are listed.
	CoveredEpochs  []object.Epoch     // See DrainReport.
}

// ListDrainedKeys calls visit, one call at a time, once for every key that query selects.
// Every shard of the epoch's owner must answer.
func (c *Client) ListDrainedKeys(ctx context.Context, query DrainQuery, visit func(DrainedKey) error) (DrainListSummary, error) {
	taken, record, err := c.findEpoch(ctx, query.Epoch)
	if err != nil {
		return DrainListSummary{}, err
	}
	owner, filter := topology.GetOwner(record.Epoch), shard.KeyFilter{Prefix: query.Prefix, OnlySuperseded: query.OnlySuperseded}
	buckets, err := c.fetchBucketNames(ctx, taken)
	if err == nil && query.Bucket != "" {
		filter.Bucket, err = buckets.findID(query.Bucket)
	}
	if err != nil {
		return DrainListSummary{}, err
	}
	summary := DrainListSummary{Epoch: record.Epoch, BacklogObjects: sumCounters(taken.shards[owner])[record.Epoch].BacklogObjects}
	summary.IsAbandoned = record.State == control.EpochAbandoned
	summary.LostShards, summary.CoveredEpochs = taken.listLostResults(record.Epoch), taken.listCoveredEpochs(record.Epoch)

	var mutex sync.Mutex
	purges := map[object.Key]keyResult{} // Every shard has each purge.
	visitKey := func(key object.Key, result keyResult) error {
		return visit(result.describeKey(buckets.getName(key.GetObjectKey().Bucket), key))
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(drainListConcurrency)
	for id := range taken.shards[owner] {
		isLost := slices.Contains(summary.LostShards, id)
		if isLost && query.OnlySuperseded {
			continue
		}
		readers.Go(func() error {
			results, hasExpired, err := c.readDrainResults(ctx, shardAddress{owner, id}, record.Epoch, filter, query, isLost)
			if err != nil {
				return err
			}
			keys := slices.SortedFunc(maps.Keys(results), object.Key.Compare)
			mutex.Lock()
			defer mutex.Unlock()
			summary.HasExpired = summary.HasExpired || hasExpired
			for _, key := range keys {
				if result := results[key]; !key.IsObjectOrVersion() {
					result.Applied, result.Superseded = result.Applied|purges[key].Applied, result.Superseded|purges[key].Superseded
					purges[key] = result
				} else if err := visitKey(key, result); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		return summary, err
	}
	for _, key := range slices.SortedFunc(maps.Keys(purges), object.Key.Compare) {
		if err := visitKey(key, purges[key]); err != nil {
			return summary, err
		}
	}
	return summary, nil
}

// keyResult combines the dirty entries and the retained copies of one key.
type keyResult struct {
	shard.EntryResult
	since object.Version // Of the oldest entry.
	// content is that of the latest entry that changed the content, whose oldest change was at contentSince.
	content      shard.ContentChange
	contentSince object.Version
	isRetained   bool
	isLost       bool
}

func (r keyResult) findOperation(key object.Key) DrainOperation {
	switch registers := r.Applied | r.Superseded; {
	case !key.IsObjectOrVersion():
		return DrainPurge
	case r.content == shard.ContentDeleted:
		return DrainDelete
	case registers != 0 && !registers.Has(object.ContentRegister):
		return DrainEdit
	case r.content == shard.ContentPut && r.EntryResult != shard.ResultOverwritten:
		return DrainPut
	}
	return DrainWrite
}

func (r keyResult) describeKey(bucket string, key object.Key) DrainedKey {
	described := DrainedKey{
		Result: DrainApplied, Operation: r.findOperation(key), Bucket: bucket, Key: key.GetObjectKey().Name, VersionID: key.DescribeVersionID(),
		IsPrefix: !key.IsObjectOrVersion(), IsRetained: r.isRetained,
		Applied: (r.Applied &^ r.Superseded).ListNames(), Superseded: r.Superseded.ListNames(),
	}
	if r.isLost {
		described.Result = DrainUnknown
	} else if r.Superseded != 0 {
		described.Result = DrainSuperseded
	}
	return described
}

func (c *Client) readDrainResults(ctx context.Context, address shardAddress, epoch object.Epoch, filter shard.KeyFilter, query DrainQuery, isLost bool) (results map[object.Key]keyResult, hasExpired bool, err error) {
	results = map[object.Key]keyResult{}
	for from, hasMore := uint64(0), !isLost; hasMore; {
		page, err := callShard[shard.DrainLogPage](ctx, c, address, methodReadDrainLog, pageRequest[uint64]{epoch, filter, from})
		if err != nil {
			return nil, false, err
		}
		for _, entry := range page.Keys {
			if !query.admitsKey(entry.Key, results) {
				continue
			}
			result, found := results[entry.Key]
			if !found || result.since.After(entry.Since) {
				result.since = entry.Since
			}
			changesContent := entry.Content == shard.ContentDeleted || (entry.Result.Applied | entry.Result.Superseded).Has(object.ContentRegister)
			if changesContent && !result.contentSince.After(entry.Since) {
				result.content, result.contentSince = entry.Content, entry.Since
			}
			result.Applied |= entry.Result.Applied
			result.Superseded |= entry.Result.Superseded
			results[entry.Key] = result
		}
		from, hasMore, hasExpired = page.Next, page.Next != 0, hasExpired || page.HasExpired
	}
	for from, hasMore := []byte(nil), true; hasMore; {
		page, err := callShard[shard.RetainedPage](ctx, c, address, methodListRetained, pageRequest[[]byte]{epoch, filter, from})
		if err != nil {
			return nil, false, err
		}
		for _, retained := range page.Keys {
			switch {
			case !query.admitsKey(retained.Key, results):
			case isLost:
				results[retained.Key] = keyResult{isRetained: true, isLost: true}
			default:
				results[retained.Key] = results[retained.Key].addRetained(retained)
			}
		}
		from, hasMore = page.Next, page.Next != nil
	}
	return results, hasExpired, nil
}

// addRetained adds the changes that the peer's writes replaced before they could be offered.
func (r keyResult) addRetained(retained shard.RetainedKey) keyResult {
	superseded := retained.FindSupersededSince(r.since)
	if r.EntryResult == shard.ResultOverwritten && superseded != 0 {
		r.Superseded = 0
	}
	r.Superseded, r.isRetained = r.Superseded|superseded, true
	return r
}
