package shard

import (
	"context"
	"errors"
	"flag"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// testingT is what *testing.T and *rapid.T have in common.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Cleanup(func())
}

var testKey = object.Key{Bucket: 1, Name: "photo"}

var testShortHistoryLength = flag.Uint64("history.short", shortHistoryLength, "the number of rows above which the history of a key is long")

// testReplica is a shard on a real log and row store, without Raft.
type testReplica struct {
	*Shard
	t         testingT
	log       *segmentlog.Log
	sequence  uint64
	violation error // Of an invariant. It fails the test after its batch, so that the counters are complete.

	ignoresInvariants bool
	rowBudget         *testRowBudget // May be nil.
	defersKeySlices   bool           // Otherwise run finishes each settlementPass.
}

func newTestReplica(t testingT, cluster topology.Site) *testReplica {
	replica := newUnindexedReplica(t, cluster)
	replica.run(&IndexLifetimes{RowLimit: maxConversionLength, ShortHistoryLength: *testShortHistoryLength})
	return replica
}

// newUnindexedReplica returns a replica as it is before release.VersionRecoveryRules.
func newUnindexedReplica(t testingT, cluster topology.Site) *testReplica {
	replica := newUnsummarizedReplica(t, cluster)
	replica.summarizeVersions()
	replica.run(require.Value(replica.PlanDigest()))
	return replica
}

// newUnsummarizedReplica returns a replica as it is before release.VersionSettledKeys.
func newUnsummarizedReplica(t testingT, cluster topology.Site) *testReplica {
	fileSystem, onFatal := vfs.NewMem(), func(err error) { panic(err) }
	log, err := segmentlog.Open(segmentlog.Options{FS: fileSystem, Directory: "log", OnFatal: onFatal, CacheBytes: 1 << 20})
	require.NoError(t, err)
	store, err := rowstore.Open(rowstore.Options{FS: fileSystem, Directory: "rows", Log: log, OnFatal: onFatal, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, store.Close())
		require.NoError(t, log.Close())
	})
	replica := &testReplica{t: t, log: log}
	replica.loadShard(cluster, store.OpenTable(0))
	t.Cleanup(func() {
		if !replica.ignoresInvariants {
			require.NoError(t, replica.CheckCounters())
			replica.checkSparseRows()
		}
	})
	replica.run(&AdvanceEpoch{Epoch: 1})
	return replica
}

func (r *testReplica) loadShard(cluster topology.Site, table *rowstore.Table) {
	r.Shard = New(cluster).WithViolationHandler(func(err error) { r.violation = errors.Join(r.violation, err) })
	require.NoError(r.t, r.Load(table))
}

// run validates and applies one command, as a node does, and returns its result.
func (r *testReplica) run(command Command, bodies ...[]byte) any {
	r.t.Helper()
	encoded := EncodeCommand(command, bodies...)
	if write, isWrite := command.(*Write); isWrite && write.leaderClock.Time != 0 {
		encoded = append(EncodeWrite(write), slices.Concat(bodies...)...)
		SetLeaderClock(encoded, write.leaderClock)
	}
	if write, isWrite := command.(*Write); !isWrite || write.Operation != operationCreateLocalUpload { // That one is only replayed.
		require.NoError(r.t, ValidateCommand(encoded, release.MaxClusterVersion))
	}
	result := r.runBatch(encoded)[0].Result
	if !r.defersKeySlices {
		r.finishKeySlices()
	}
	return result
}

func (r *testReplica) finishKeySlices() {
	for command := require.Value(r.PlanAnyKeySlice()); command != nil; command = require.Value(r.PlanAnyKeySlice()) {
		command.RowLimit = int(r.state.ShortHistoryLength)
		r.runBatch(EncodeCommand(command))
	}
}

// runBatch applies encoded commands in one batch.
func (r *testReplica) runBatch(encoded ...[]byte) (commands []multiraft.Command) {
	r.t.Helper()
	for _, data := range encoded {
		commands = append(commands, multiraft.Command{Data: data, Location: r.log.Append(1, data)})
	}
	batch := r.table.Load().NewBatch()
	func() {
		defer func() { require.NoError(r.t, batch.Commit()) }() // An open batch would block the cleanup of a failed test.
		r.checkRowBudget(func() { require.NoError(r.t, r.Apply(batch, commands)) })
	}()
	r.Publish()
	if !r.ignoresInvariants {
		require.NoError(r.t, r.violation)
	}
	return commands
}

// reload discards the state cached in memory, as a restart does.
func (r *testReplica) reload() {
	r.loadShard(r.cluster, r.table.Load())
}

// write applies w as a new request in the logged epoch, on testKey by default.
func (r *testReplica) write(w *Write, bodies ...[]byte) WriteResult {
	r.t.Helper()
	r.sequence++
	w.Request = RequestID{Node: 1, Session: 1, Sequence: r.sequence, OldestPending: r.sequence}
	if w.ClusterVersion == 0 {
		w.ClusterVersion = release.MaxClusterVersion
	}
	if w.Epoch == 0 {
		w.Epoch = r.GetEpoch()
	}
	if w.Key == (object.Key{}) {
		w.Key = testKey
	}
	return r.run(w, bodies...).(WriteResult)
}

func (r *testReplica) put(key object.Key, body string) WriteResult {
	r.t.Helper()
	return r.write(&Write{Operation: OperationPut, Key: key, Record: makeInlineRecord(body)}, []byte(body))
}

func makeInlineRecord(body string) *object.Record {
	return &object.Record{Content: object.Content{Size: int64(len(body)), InlineCRC: object.ComputeCRC([]byte(body))}}
}

func (r *testReplica) read(key object.Key) (*object.Record, []byte) {
	r.t.Helper()
	record, body, err := r.ReadObject(context.Background(), key, func(*object.Record) bool { return true })
	require.NoError(r.t, err)
	return record, body
}

func (r *testReplica) getStatus() Status {
	r.t.Helper()
	status, err := r.GetStatus()
	require.NoError(r.t, err)
	return status
}

func (r *testReplica) summarizeVersions() {
	for command := require.Value(r.PlanSummaries()); command != nil; command = require.Value(r.PlanSummaries()) {
		r.run(command)
	}
}
