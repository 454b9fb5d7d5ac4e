package shard

import (
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

var testBacklogLength = flag.Int("backlog", 200_000, "changes in the backlog of BenchmarkFailback")

const (
	testChangesPerHotKey = 4
	// The new primary gets one write per testChangesPerUserWrite changes before the drain, and one more during it.
	testChangesPerUserWrite = 32
	testBatchLength         = 128 // The limit of package replication.
)

// testSite is one node of a cluster in BenchmarkFailback.
type testSite struct {
	*testNode
	versioning Versioning
	epoch      object.Epoch // Of its writes.
	isDeleted  map[uint64]bool
}

// testShippingCost is the work of one direction of replication. The times are CPU times of the calling thread.
type testShippingCost struct {
	readTime, evaluateTime, applyTime      time.Duration
	recordCount, offerCount, deferredCount int
}

func openTestSite(b *testing.B, epoch object.Epoch, versioning Versioning) *testSite {
	site := &testSite{testNode: openTestNode(b), versioning: versioning, epoch: epoch, isDeleted: map[uint64]bool{}}
	site.random = rand.New(rand.NewPCG(uint64(epoch), 0))
	for index := range site.shards {
		site.shards[index] = New(topology.GetOwner(epoch))
		require.NoError(b, site.shards[index].Load(site.store.OpenTable(uint32(index))))
		for _, command := range []Command{&SummarizeVersions{}, &DigestRecords{}, &IndexLifetimes{}, &AdvanceEpoch{Epoch: 1}} {
			site.runCommand(site.shards[index], command, 0)
		}
	}
	return site
}

func (s *testSite) runCommand(shard *Shard, command Command, bodyCount int) any {
	s.encoded = s.encoded[:0]
	batch := testBatch{shard, []multiraft.Command{s.encodeCommand(command, bodyCount)}}
	s.apply(batch)
	return batch.commands[0].Result
}

// writeKey applies write to the key with the given number. A put with Registers is a copy of the key onto itself.
func (s *testSite) writeKey(number uint64, write Write) {
	write.Key, write.Record = makeTestKey(scatterNumber(number)), s.makeRecord()
	write.Epoch, write.Versioning, write.ClusterVersion, write.HoldEpoch = s.epoch, s.versioning, release.MaxClusterVersion, s.epoch-1
	write.Time, write.Record.Headers.ModifiedAt = 1<<40+int64(s.epoch), 1<<40+int64(s.epoch)
	write.Request = RequestID{Node: 1, Session: 1, Sequence: s.sequence, OldestPending: s.sequence}
	shard, bodyCount := s.shards[number%testShardCount], 0
	if write.Operation == OperationPut && write.Registers != 0 {
		current := require.Value(shard.GetRecord(write.GetReadKey()))
		switch {
		case current == nil || !current.HasContent():
			return
		case s.versioning == VersioningOff:
			write.Operation = OperationEdit
		case current.Content.GetOrigin().Epoch < s.epoch:
			write.Record.Content.Source = new(current.Content.GetOrigin())
		}
	}
	switch write.Operation {
	case OperationPut:
		bodyCount = 1
	case OperationDelete:
		write.Record = nil
	}
	s.isDeleted[number] = write.Operation == OperationDelete
	s.runCommand(shard, &write, bodyCount)
}

// writeChanges follows workload.Mix. A hot key's rank is log-uniform, which approximates Zipf 0.99.
func (s *testSite) writeChanges(count int) {
	hotKeyCount := *testBacklogLength / testChangesPerHotKey
	drawHotKey := func() uint64 { return uint64(math.Pow(float64(hotKeyCount), s.random.Float64())) - 1 }
	for range count {
		number, write, percent := drawHotKey(), Write{Operation: OperationPut}, s.random.IntN(100)
		switch {
		case percent < 42:
			number = uint64(hotKeyCount) + s.random.Uint64N(1<<60)
		case percent < 50:
		case percent < 65:
			write.Operation = OperationDelete
		case percent < 75:
			write = Write{Operation: OperationEdit, Registers: object.TagsRegister}
		case percent < 85:
			write.Registers = object.HeadersRegister
		default:
			write = Write{Operation: OperationEdit, Registers: object.ACLRegister}
		}
		for write.Registers != 0 && s.isDeleted[number] {
			number = drawHotKey()
		}
		s.writeKey(number, write)
	}
}

// measureStage adds the CPU time of work to total, and labels its samples in a profile.
func (s *testSite) measureStage(label string, total *time.Duration, work func()) {
	*total += s.measureThreadTime(func() {
		pprof.Do(s.b.Context(), pprof.Labels("stage", label), func(context.Context) { work() })
	})
}

// readOffers returns the offers of objects, as package replication builds them.
func (s *testSite) readOffers(sender *Shard, objects []DirtyObject) *Merge {
	merge := &Merge{Epoch: sender.GetEpoch(), HasUnits: true, StoresCeilings: true, TracksKnownChanges: true}
	var keys []object.Key
	groups := map[object.Key][]DirtyObject{}
	makeOffer := func(dirty DirtyObject) Offer {
		return Offer{Key: dirty.Entry.Key, Record: *dirty.Record, HasBody: !dirty.neededBody.IsEmpty()}
	}
	for _, dirty := range objects {
		key := dirty.Entry.Key.GetObjectKey()
		if !dirty.NeedsUnit {
			merge.Offers = append(merge.Offers, makeOffer(dirty))
		} else if groups[key] = append(groups[key], dirty); len(groups[key]) == 1 {
			keys = append(keys, key)
		}
	}
	source, release, err := sender.OpenUnitSource()
	require.NoError(s.b, err)
	defer release()
	status := require.Value(sender.GetStatus())
	for _, key := range keys {
		group, start := groups[key], len(merge.Offers)
		query := UnitQuery{Key: key, Shipped: status.Shipped, RowLimit: testUnitRowLimit, AttachedSize: 8 << 10, IsWhole: len(group) == 1 && group[0].IsWholeUnit(status.Shipped)}
		for _, dirty := range group {
			query.Offers = append(query.Offers, makeOffer(dirty))
		}
		require.NoError(s.b, source.AppendUnit(merge, query))
		highest := start
		for index := start; index < len(merge.Offers); index++ {
			if isAbove(&merge.Offers[index].Record, &merge.Offers[highest].Record) {
				highest = index
			}
		}
		merge.Offers[highest].HasBody = merge.Offers[highest].HasBody || (highest >= start+len(group) && merge.Offers[highest].Record.HasContent())
	}
	return merge
}

// evaluateMerge does the work of the receiver's leader. It returns the command without the offers that need no log write.
func (s *testSite) evaluateMerge(receiver *Shard, merge *Merge) (_ *Merge, bodyCount int) {
	if receiver.HoldsEpoch() {
		merge.ReceivedAt, merge.HoldEpoch = 1<<40, receiver.GetEpoch()-1
	}
	require.NoError(s.b, receiver.PrefetchRows(merge))
	command := *merge
	command.Offers, command.Units = nil, nil
	for index, units := 0, merge.Units; index < len(merge.Offers); index++ {
		var needsWrite bool
		var err error
		start, effects := index, []OfferEffect{{}}
		if len(units) == 0 || units[0].Start != index {
			effects[0], needsWrite, err = receiver.EvaluateSingleOffer(merge, &merge.Offers[index])
		} else {
			unit := units[0]
			index, units = unit.End-1, units[1:]
			if effects, needsWrite, err = receiver.EvaluateUnit(merge, unit); needsWrite {
				unit.Start, unit.End = len(command.Offers), len(command.Offers)+len(effects)
				command.Units = append(command.Units, unit)
			}
		}
		require.NoError(s.b, err)
		for offset := 0; needsWrite && offset < len(effects); offset++ {
			offer := merge.Offers[start+offset]
			if offer.HasBody = offer.HasBody && effects[offset].Changed.Has(object.ContentRegister); offer.HasBody {
				bodyCount++
			}
			command.Offers = append(command.Offers, offer)
		}
	}
	require.Value(receiver.HasManyKeyEdits(&command))
	require.NoError(s.b, receiver.SetHints(&command))
	return &command, bodyCount
}

// shipPass offers the claimed entries of one shard that filter selects to peer. It calls onBatch with the length of each batch.
func (s *testSite) shipPass(peer *testSite, shardIndex int, filter DirtyFilter, label string, cost *testShippingCost, onBatch func([]DirtyObject)) {
	sender, receiver := s.shards[shardIndex], peer.shards[shardIndex]
	head, claimed, _ := sender.GetDirtyRange()
	reader := sender.NewDirtyReader(head, claimed, hasChangedContent)
	defer reader.Close()
	reader.Filter, reader.nextLength = filter, minReadAheadLength
	for reader.GetPosition() < claimed {
		var objects []DirtyObject
		var encoded []byte
		s.measureStage(label+"-read", &cost.readTime, func() {
			objects = require.Value(reader.Read(testBatchLength, math.MaxInt))
			encoded = codec.Encode(s.readOffers(sender, objects))
		})
		var merge Merge
		var command *Merge
		var bodyCount int
		s.measureStage(label+"-evaluate", &cost.evaluateTime, func() {
			require.Value(merge.UnmarshalMsg(encoded))
			command, bodyCount = peer.evaluateMerge(receiver, &merge)
		})
		s.measureStage(label+"-apply", &cost.applyTime, func() {
			cost.deferredCount += len(slices.DeleteFunc(peer.runCommand(receiver, command, bodyCount).([]Outcome), Outcome.IsSettled))
		})
		cost.recordCount, cost.offerCount = cost.recordCount+len(objects), cost.offerCount+len(merge.Offers)
		onBatch(objects)
	}
}

func hasChangedContent(entry *DirtyEntry, record *object.Record) bool {
	return entry.FindChanges(record).Has(object.ContentRegister)
}

// shipRound ships the dirty list of one shard, with early passes for the corrections if onBatch is not nil.
func (s *testSite) shipRound(peer *testSite, shardIndex int, label string, cost *testShippingCost, onBatch func(recordCount int)) {
	sender := s.shards[shardIndex]
	head, _, _ := sender.GetDirtyRange()
	s.runCommand(sender, &Acknowledge{From: head, To: head, ClaimsAll: true}, 0)
	_, claimed, _ := sender.GetDirtyRange()
	isTaken, filters := make([]bool, claimed-head), []DirtyFilter{{}}
	if onBatch != nil {
		isBodiless := func(entry *DirtyEntry, record *object.Record) bool {
			return !record.HasContent() || !hasChangedContent(entry, record)
		}
		filters = []DirtyFilter{{GroupsUnits: true, SelectsRecord: isBodiless}, {GroupsUnits: true}, {}}
	}
	for _, filter := range filters {
		wasTaken := slices.Clone(isTaken)
		filter.SelectsEntry = func(entry *DirtyEntry) bool {
			return !wasTaken[entry.Position-head] && (entry.IsCorrection() || !filter.GroupsUnits) && (filter.SelectsRecord == nil || !entry.AddsVersionOfSize(8<<10))
		}
		s.shipPass(peer, shardIndex, filter, label, cost, func(objects []DirtyObject) {
			for _, dirty := range objects {
				isTaken[dirty.Entry.Position-head] = true
			}
			if onBatch != nil {
				onBatch(len(objects))
			}
		})
	}
	s.runCommand(sender, &Acknowledge{From: head, To: claimed}, 0)
}

func (s *testSite) shipAll(peer *testSite, label string, cost *testShippingCost, onBatch func(recordCount int)) {
	for index := range s.shards {
		s.shipRound(peer, index, label, cost, onBatch)
	}
}

func (c *testShippingCost) reportMetrics(b *testing.B, label string) {
	b.ReportMetric(float64(c.recordCount), label+"-records")
	b.ReportMetric(float64(c.deferredCount), label+"-deferred")
	for unit, total := range map[string]int64{"read-ns": int64(c.readTime), "evaluate-ns": int64(c.evaluateTime), "apply-ns": int64(c.applyTime), "offers": int64(c.offerCount)} {
		b.ReportMetric(float64(total)/float64(c.recordCount), label+"-"+unit+"/record")
	}
}

// hashRows returns a hash of the keys and values of all rows of shards, without the lists of bodies.
func hashRows(b *testing.B, shards []*Shard) (hash uint64) {
	for _, shard := range shards {
		rows := require.Value(shard.table.Load().NewIterator(nil, []byte{0xff}))
		for isValid := rows.First(); isValid; isValid = rows.Next() {
			hash = xxh3.HashSeed(rows.Row().Value, xxh3.HashSeed(rows.Key(), hash))
		}
		require.NoError(b, rows.Close())
	}
	return hash
}

// BenchmarkFailback measures the state machine's share of a failback under Zipf traffic: the drain, and the return of the new
// primary's writes. Its work is deterministic, so a change that keeps every row keeps the digest. Use -benchtime 1x.
// It offers no record again, and a profile has the label "stage".
func BenchmarkFailback(b *testing.B) {
	const writesPerRound = 100
	for _, test := range []struct {
		name       string
		versioning Versioning
	}{{"unversioned", VersioningOff}, {"versioned", VersioningEnabled}} {
		b.Run(test.name, func(b *testing.B) {
			standby, primary := openTestSite(b, 1, test.versioning), openTestSite(b, 2, test.versioning)
			for number := range uint64(*testBacklogLength / testChangesPerHotKey) {
				standby.writeKey(number, Write{Operation: OperationPut})
			}
			standby.shipAll(primary, "preload", new(testShippingCost), nil)
			standby.writeChanges(*testBacklogLength)
			for index := range testShardCount {
				standby.runCommand(standby.shards[index], &AdvanceEpoch{Epoch: 2}, 0)
				primary.runCommand(primary.shards[index], &AdvanceEpoch{Epoch: 2}, 0)
			}
			primary.writeChanges(*testBacklogLength / testChangesPerUserWrite)
			require.NoError(b, standby.store.Flush())
			require.NoError(b, primary.store.Flush())

			var drain, reverse testShippingCost
			dueCount := 0
			primary.shipAll(standby, "return", &reverse, nil)
			standby.shipAll(primary, "drain", &drain, func(recordCount int) {
				for dueCount += recordCount; dueCount >= writesPerRound*testChangesPerUserWrite; dueCount -= writesPerRound * testChangesPerUserWrite {
					primary.writeChanges(writesPerRound)
					primary.shipAll(standby, "return", &reverse, nil)
				}
			})
			drain.reportMetrics(b, "drain")
			reverse.reportMetrics(b, "return")
			b.ReportMetric(float64(hashRows(b, slices.Concat(standby.shards[:], primary.shards[:]))%1e9), "digest")
			b.ReportMetric(0, "ns/op")
		})
	}
}
