package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// writeMany applies operation to the names that format gives for the indexes below count.
func (r *testReplica) writeMany(operation Operation, format string, count int) {
	encoded := make([][]byte, count)
	for index := range encoded {
		r.sequence++
		encoded[index] = EncodeCommand(&Write{
			Request: RequestID{Node: 1, Session: 1, Sequence: r.sequence, OldestPending: r.sequence},
			Epoch:   r.GetEpoch(), Operation: operation, Key: makeNamedKey(fmt.Sprintf(format, index)), Record: new(object.Record),
		})
	}
	for batch := range slices.Chunk(encoded, 1000) {
		r.runBatch(batch...)
	}
}

func TestSweepIsBoundedAndResumesAfterRestart(t *testing.T) {
	link := newTestLink(t)
	a, neighbors := link.a, []object.Key{makeNamedKey("p"), makeNamedKey("p0"), {Bucket: testKey.Bucket + 1, Name: "p/0"}}
	a.writeMany(OperationPut, "p/%d", 2*maxSweepLength+1)
	for _, key := range neighbors {
		a.put(key, "kept")
	}
	a.purgePrefix("p/")
	commandCount := 0
	for command := a.planSweep(); len(command.Steps) > 0; command = a.planSweep() {
		a.run(command)
		a.reload()
		commandCount++
	}
	link.finishMaintenance()
	if keys := a.listStoredKeys(); commandCount != 3 || !slices.Equal(keys, neighbors) {
		t.Fatalf("%d commands left the keys %v, expected 3 commands and %v", commandCount, keys, neighbors)
	}
}

func TestSweepReleasesBlobsWhileThePeerIsDown(t *testing.T) {
	a := newTestLink(t).a
	part := a.stagePart(1, 0, "chunk")
	a.write(&Write{Operation: OperationPut, Record: &object.Record{Content: object.Content{Parts: []object.Part{part}}}})
	a.purgePrefix(testKey.Name)
	a.sweepPrefixes()
	a.requireReadable(map[*object.Part]bool{&part: false})
}

func TestPurgedObjectShipsAsTombstone(t *testing.T) {
	a := newTestLink(t).a
	a.put(testKey, "public")
	purge := a.purgePrefix(testKey.Name)
	a.run(&Acknowledge{From: 1, To: 1})
	for _, phase := range []string{"before", "after"} {
		reader := a.NewDirtyReader(1, 2, func(*DirtyEntry, *object.Record) bool { return true })
		objects, err := reader.Read(1, 1)
		require.NoError(t, err)
		reader.LoadBodies(t.Context(), objects)
		if record := objects[0].Record; record == nil || !record.Content.Deleted || record.Content.Version != purge.Version || objects[0].Body != nil {
			t.Fatalf("%s the sweep the dirty object is %+v, expected a tombstone at %v", phase, objects[0], purge.Version)
		}
		a.sweepPrefixes()
	}
}

func TestOpenCursorKeepsPrefixTombstoneThatIsCollected(t *testing.T) {
	link := newTestLink(t)
	link.a.put(testKey, "purged")
	link.a.purgePrefix(testKey.Name)
	cursor, err := link.a.NewCursor(makeNamedKey(""))
	require.NoError(t, err)
	link.finishMaintenance()
	if cursor.Seek(makeNamedKey("")) {
		t.Errorf("the cursor returned the purged key %v", cursor.Key)
	}
	require.NoError(t, cursor.Close())
}

func TestPurgeRemovesRetainedCopiesOnThePeer(t *testing.T) {
	link := newTestLink(t)
	a, b := link.a, link.b
	part := a.stagePart(1, 0, "chunk")
	a.write(&Write{Operation: OperationPut, Record: &object.Record{Content: object.Content{Parts: []object.Part{part}}}})
	b.write(&Write{Epoch: 2, Operation: OperationDelete})
	link.finishMaintenance()
	requireCopyCount := func(expected int) {
		t.Helper()
		page, err := a.ListRetained(1, KeyFilter{}, nil)
		if require.NoError(t, err); len(page.Keys) != expected {
			t.Fatalf("retained copies = %v, expected %d", page.Keys, expected)
		}
	}
	requireCopyCount(1)
	a.requireReadable(map[*object.Part]bool{&part: true})

	b.purgePrefix(testKey.Name)
	link.shipAll()
	requireCopyCount(0)
	link.finishMaintenance()
	requireCopyCount(0)
	a.requireReadable(map[*object.Part]bool{&part: false})
}

// BenchmarkPendingPrefixes measures requests for keys that lie between unswept prefix tombstones.
func BenchmarkPendingPrefixes(b *testing.B) {
	const keyCount = 100_000
	for _, prefixCount := range []int{0, keyCount} {
		replica := newTestReplica(b, topology.ClusterA)
		replica.writeMany(OperationPut, "users/%d1/photo.jpg", keyCount)
		replica.writeMany(OperationDeletePrefix, "users/%d0/", prefixCount)
		index := 0
		for name, request := range map[string]func(object.Key){
			"read":  func(key object.Key) { replica.read(key) },
			"write": func(key object.Key) { replica.put(key, "") },
			"list-100": func(key object.Key) {
				cursor, err := replica.NewCursor(makeNamedKey(""))
				require.NoError(b, err)
				for count, isValid := 1, cursor.Seek(key); isValid && count < 100; count++ {
					isValid = cursor.Next()
				}
				require.NoError(b, cursor.Close())
			},
		} {
			b.Run(fmt.Sprintf("%s/prefixes=%d", name, prefixCount), func(b *testing.B) {
				for b.Loop() {
					index = (index + 7919) % keyCount
					request(makeNamedKey(fmt.Sprintf("users/%d1/photo.jpg", index)))
				}
			})
		}
	}
}
