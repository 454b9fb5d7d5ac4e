package shard

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func (r *testReplica) countRows(prefix byte) (count int) {
	iterator, err := r.table.Load().NewIterator([]byte{prefix}, []byte{prefix + 1})
	require.NoError(r.t, err)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		count++
	}
	require.NoError(r.t, iterator.Close())
	return count
}

func (r *testReplica) expireEpoch(epoch object.Epoch) {
	r.run(&StartRetention{Epoch: epoch, Time: 1})
	for from := []byte(nil); ; {
		command, next, err := r.PlanExpiry(RetentionPeriod{Epoch: epoch, StartedAt: 1}, from)
		if require.NoError(r.t, err); command == nil {
			return
		}
		r.run(command)
		from = next
	}
}

// requireRetained checks the inline body of the retained copy of testKey. An empty one stands for no copy.
func (r *testReplica) requireRetained(epoch object.Epoch, expected string) {
	r.t.Helper()
	if record, body, _, err := r.LocateRetained(testKey, epoch, nil); err != nil || string(body) != expected || (record == nil) != (expected == "") {
		r.t.Fatalf("the retained copy of epoch %d is %+v with body %q and error %v, expected %q", epoch, record, body, err, expected)
	}
}

// newSupersedingLink returns a link whose cluster b has deleted testKey in epoch 2.
func newSupersedingLink(t *testing.T) *testLink {
	link := newTestLink(t)
	link.b.write(&Write{Epoch: 2, Operation: OperationDelete})
	return link
}

func TestSupersededUploadIsRetainedWhicheverDirectionShipsFirst(t *testing.T) {
	for _, isOfferedFirst := range []bool{true, false} {
		link := newSupersedingLink(t)
		link.a.put(testKey, "unshipped")
		if isOfferedFirst {
			link.a.shipKey(testKey)
			link.a.requireRetained(1, "unshipped")
		}
		link.b.shipKey(testKey)
		link.finishMaintenance()
		link.a.reload()
		link.a.requireRetained(1, "unshipped")
		link.a.expireEpoch(1)
		link.a.requireRetained(1, "")
	}
}

func TestShippedUploadIsNotRetained(t *testing.T) {
	link := newTestLink(t)
	link.a.put(makeNamedKey("unshipped"), "other")
	link.a.put(testKey, "shipped")
	link.a.shipKey(testKey)
	link.b.write(&Write{Epoch: 2, Operation: OperationDelete})
	link.b.shipKey(testKey)
	link.a.requireRetained(1, "")
}

func TestCoalescedUploadIsRetained(t *testing.T) {
	link := newSupersedingLink(t)
	link.a.put(testKey, "first")
	link.a.listBacklog()
	link.a.put(testKey, "second")
	link.a.run(&Acknowledge{From: 2, To: 2})
	entries, err := link.a.ListDirty(2, 3)
	require.NoError(t, err)
	command := &Acknowledge{From: 2, To: 3}
	command.AddCoalesced(&entries[0], 1)
	link.a.run(command)
	link.b.shipKey(testKey)
	link.a.requireRetained(1, "second")
}

func TestUploadAfterPurgeGetsAnEntryOfItsOwnEpoch(t *testing.T) {
	for _, isSwept := range []bool{false, true} {
		link := newTestLink(t)
		link.a.put(testKey, "first")
		link.a.run(&AdvanceEpoch{Epoch: 3})
		link.a.purgePrefix(testKey.Name)
		if isSwept {
			link.a.sweepPrefixes()
		}
		link.a.put(testKey, "second")
		link.a.run(&Acknowledge{From: 1, To: 1})
		link.a.run(link.a.planAcknowledge(8, Outcome(object.AllRegisters), func(DirtyEntry) bool { return false }))
		link.a.requireRetained(3, "second")
	}
}

func TestCancelledBoundEditIsRetainedWithItsContent(t *testing.T) {
	link := newTestLink(t)
	link.a.put(testKey, "old")
	link.a.shipKey(testKey)
	link.a.put(testKey, "new")
	link.b.run(&AdvanceEpoch{Epoch: 2})
	link.b.editTags(testKey, EditBound)
	link.finishMaintenance()
	link.b.requireRetained(2, "old")
	link.a.requireRetained(1, "")
}

func TestBlobIsKeptUntilBothObjectAndRetainedCopyAreGone(t *testing.T) {
	for _, expiresFirst := range []bool{true, false} {
		link := newSupersedingLink(t)
		part := link.a.stagePart(1, 0, "video")
		link.a.write(&Write{Operation: OperationPut, Record: &object.Record{Content: object.Content{Size: part.Size, Parts: []object.Part{part}}}})
		link.a.shipKey(testKey)
		steps := []func(){func() { link.b.shipKey(testKey) }, func() { link.a.expireEpoch(1) }}
		if expiresFirst {
			slices.Reverse(steps)
		}
		for index, step := range steps {
			step()
			link.a.requireReadable(map[*object.Part]bool{&part: index == 0})
		}
	}
}

func TestAdditionRestartsRetentionPeriod(t *testing.T) {
	link := newSupersedingLink(t)
	other := makeNamedKey("other")
	link.a.put(testKey, "unshipped")
	link.a.put(other, "other")
	link.b.shipKey(testKey)
	link.a.run(&StartRetention{Epoch: 1, Time: 1})
	outdated, _, err := link.a.PlanExpiry(RetentionPeriod{Epoch: 1, StartedAt: 1}, nil)
	require.NoError(t, err)
	link.b.put(other, "newer")
	link.b.shipKey(other)
	link.a.run(outdated)
	link.a.requireRetained(1, "unshipped")
}

// planAcknowledge returns the command that clears up to count entries. isDeferred selects those that it defers.
func (r *testReplica) planAcknowledge(count uint64, outcome Outcome, isDeferred func(DirtyEntry) bool) *Acknowledge {
	head, claimed, _ := r.GetDirtyRange()
	command := &Acknowledge{From: head, To: min(head+count, claimed)}
	entries, err := r.ListDirty(command.From, command.To)
	require.NoError(r.t, err)
	for _, entry := range entries {
		if record, _ := r.read(entry.Key); isDeferred(entry) {
			command.Deferred = append(command.Deferred, DeferredEntry{Priority: PriorityNormal, Entry: entry})
		} else {
			command.AddResult(&entry, r.ComputeResult(&entry, record, outcome))
		}
	}
	return command
}

func (r *testReplica) listDrainedNames(epoch object.Epoch, filter KeyFilter) (names []string) {
	for from, hasMore := uint64(0), true; hasMore; {
		page, err := r.ReadDrainLog(epoch, filter, from)
		require.NoError(r.t, err)
		for _, key := range page.Keys {
			names = append(names, key.Key.Name)
		}
		from, hasMore = page.Next, page.Next != 0
	}
	return names
}

func TestDrainLogHoldsExactlyTheEntriesClearedAfterTheirEpoch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replica, expected := newTestReplica(t, topology.ClusterA), map[object.Epoch][]string{}
		expectEntry := func(entry DirtyEntry) {
			if entry.GetEpoch() < replica.GetEpoch() {
				expected[entry.GetEpoch()] = append(expected[entry.GetEpoch()], entry.Key.Name)
			}
		}
		acknowledge := func(t *rapid.T) {
			replica.run(replica.planAcknowledge(rapid.Uint64Range(1, 40).Draw(t, "count"), 0, func(entry DirtyEntry) bool {
				if entry.Position%5 != 0 {
					expectEntry(entry)
				}
				return entry.Position%5 == 0
			}))
		}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				for range rapid.IntRange(1, 40).Draw(t, "count") {
					replica.put(makeNamedKey(fmt.Sprint("key", replica.sequence)), "")
				}
			},
			"acknowledge": acknowledge, "acknowledge again": acknowledge,
			"settle": func(t *rapid.T) {
				entries, err := replica.ListDeferred(PriorityNormal, 0, 3)
				require.NoError(t, err)
				var command SettleDeferred
				for _, entry := range entries {
					command.Entries = append(command.Entries, SettledEntry{Priority: PriorityNormal, Position: entry.Position, Result: EntryResult{Applied: object.AllRegisters}})
					expectEntry(entry)
				}
				replica.run(&command)
			},
			"fail back": func(*rapid.T) { replica.run(&AdvanceEpoch{Epoch: replica.GetEpoch() + 2}) },
			"expire": func(t *rapid.T) {
				epoch := object.Epoch(rapid.IntRange(1, int(replica.GetEpoch())).Draw(t, "epoch"))
				replica.reload()
				replica.expireEpoch(epoch)
				delete(expected, epoch)
			},
		})
		for epoch := range replica.GetEpoch() + 1 {
			if actual := replica.listDrainedNames(epoch, KeyFilter{}); !slices.Equal(actual, expected[epoch]) {
				t.Fatalf("the drain log of epoch %d has %v, expected %v", epoch, actual, expected[epoch])
			}
			replica.expireEpoch(epoch)
		}
		head, _, tail := replica.GetDirtyRange()
		expectedPageCount := int(tail-getPageStart(head)+queuePageLength-1) / queuePageLength
		if pageCount, rowCount := replica.countRows(prefixDirty), replica.countRows(prefixDrainLog); pageCount != expectedPageCount || rowCount != 0 {
			t.Fatalf("expiry left %d dirty pages and %d log rows, expected %d and 0", pageCount, rowCount, expectedPageCount)
		}
	})
}

func TestDrainLogIsUncappedAndFiltered(t *testing.T) {
	const keyCount = 2*maxDrainLogPageLength + 1
	replica := newTestReplica(t, topology.ClusterA)
	replica.writeMany(OperationPut, "%05d", keyCount)
	replica.run(&AdvanceEpoch{Epoch: 2})
	replica.run(&Acknowledge{From: 1, To: 1})
	replica.run(replica.planAcknowledge(keyCount, Outcome(object.AllRegisters), func(DirtyEntry) bool { return false }))
	for filter, expected := range map[KeyFilter]int{{}: keyCount, {Bucket: testKey.Bucket, Prefix: "030"}: 100, {Bucket: testKey.Bucket + 1}: 0} {
		if actual := len(replica.listDrainedNames(1, filter)); actual != expected {
			t.Errorf("filter %+v selects %d keys, expected %d", filter, actual, expected)
		}
	}
	retainedCount := replica.countRows(prefixRetained)
	if replica.expireEpoch(1); retainedCount != keyCount || replica.countRows(prefixRetained) != 0 {
		t.Errorf("%d copies were retained and %d outlived their period, expected %d and 0", retainedCount, replica.countRows(prefixRetained), keyCount)
	}
}

// BenchmarkAcknowledge measures what applying an Acknowledge costs per entry.
func BenchmarkAcknowledge(b *testing.B) {
	for name, setting := range map[string]struct {
		epoch   object.Epoch
		outcome Outcome
	}{"steady": {1, 0}, "drained": {2, 0}, "superseded": {2, Outcome(object.AllRegisters)}} {
		b.Run(name, func(b *testing.B) {
			replica := newTestReplica(b, topology.ClusterA)
			replica.writeMany(OperationPut, "photos/%016x.jpg", b.N)
			replica.run(&AdvanceEpoch{Epoch: setting.epoch})
			replica.run(&Acknowledge{From: 1, To: 1})
			b.ResetTimer()
			for clearedCount := 0; clearedCount < b.N; clearedCount += 1024 {
				b.StopTimer()
				command := replica.planAcknowledge(1024, setting.outcome, func(DirtyEntry) bool { return false })
				b.StartTimer()
				replica.run(command)
			}
		})
	}
}
