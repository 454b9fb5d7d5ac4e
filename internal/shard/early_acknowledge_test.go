package shard

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// claimEntries returns the entries of the dirty list, none of which may be claimed yet.
func (r *testReplica) claimEntries() []DirtyEntry {
	head, _, tail := r.GetDirtyRange()
	r.run(&Acknowledge{From: head, To: head})
	return require.Value(r.ListDirty(head, tail))
}

func (r *testReplica) planEarlyAcknowledge(outcome Outcome, entries ...DirtyEntry) *AcknowledgeEarly {
	command := new(AcknowledgeEarly)
	for _, entry := range entries {
		record, _ := r.read(entry.Key)
		command.AddResult(&entry, record, r.ComputeResult(&entry, record, outcome))
	}
	return command
}

// planFinalAcknowledge repeats the early results of entries, and reports the others as applied.
func (r *testReplica) planFinalAcknowledge(entries []DirtyEntry) *Acknowledge {
	command := &Acknowledge{From: entries[0].Position, To: entries[len(entries)-1].Position + 1}
	early := require.Value(r.ReadEarlyResults(command.From, command.To))
	for _, entry := range entries {
		if result, found := early.Find(entry.Position); found {
			command.AddEarlyResult(&entry, result)
		} else {
			command.AddResult(&entry, EntryResult{Applied: object.AllRegisters})
		}
	}
	return command
}

func TestOnlyTheCreationOfAnObjectIsNew(t *testing.T) {
	for name, test := range map[string]struct {
		write         func(*testReplica)
		expectedIsNew []bool
	}{
		"new key":   {func(r *testReplica) { r.put(makeNamedKey("other"), "body") }, []bool{true}},
		"overwrite": {func(r *testReplica) { r.put(testKey, "body") }, []bool{false}},
		"edit":      {func(r *testReplica) { r.editTags(testKey, 0) }, []bool{false}},
		"delete of an absent key": {func(r *testReplica) {
			r.write(&Write{Operation: OperationDelete, Key: makeNamedKey("other")})
		}, []bool{false}},
		"version above the null version": {func(r *testReplica) { r.putVersion(testKey, "body") }, []bool{false}},
		"two versions of a new key": {func(r *testReplica) {
			r.putVersion(makeNamedKey("other"), "first")
			r.putVersion(makeNamedKey("other"), "second")
		}, []bool{true, false}},
		"new key before cluster version 4": {func(r *testReplica) {
			r.write(&Write{Operation: OperationPut, Key: makeNamedKey("other"), Record: new(object.Record), ClusterVersion: release.VersionKeyUnits})
		}, []bool{false}},
	} {
		replica := newTestReplica(t, topology.ClusterA)
		replica.put(testKey, "shipped")
		replica.run(replica.planFinalAcknowledge(replica.claimEntries()))
		test.write(replica)
		var isNew []bool
		for _, entry := range replica.claimEntries() {
			isNew = append(isNew, entry.IsNew)
		}
		if !slices.Equal(isNew, test.expectedIsNew) {
			t.Errorf("%s: IsNew of the entries is %v, expected %v", name, isNew, test.expectedIsNew)
		}
	}
}

// Commands are planned at any time, and commit late, twice or never.
func TestEveryEntryIsCountedAndLoggedOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replica := newTestReplica(t, topology.ClusterA)
		replica.run(&AdvanceEpoch{Epoch: 1})
		replica.writeMany(OperationPut, "%d", rapid.SampledFrom([]int{20, earlyPageLength - 1, earlyPageLength + 40}).Draw(t, "entry count"))
		replica.run(&AdvanceEpoch{Epoch: 2})
		entries := replica.claimEntries()
		var planned []Command
		for range 12 {
			head, _, _ := replica.GetDirtyRange()
			remaining := entries[head-1:]
			if len(remaining) == 0 {
				break
			}
			if rapid.Bool().Draw(t, "is early") {
				selected := rapid.SliceOfN(rapid.SampledFrom(remaining[max(0, len(remaining)-60):]), 1, 20).Draw(t, "entries")
				planned = append(planned, replica.planEarlyAcknowledge(0, selected...))
			} else {
				planned = append(planned, replica.planFinalAcknowledge(remaining[:len(remaining)-rapid.IntRange(0, len(remaining)-1).Draw(t, "remaining count")]))
			}
			replica.run(planned[len(planned)-1-rapid.IntRange(0, len(planned)-1).Draw(t, "command age")])

			status, cursor, visitedCount := replica.getStatus(), require.Value(replica.OpenBacklogCursor()), int64(0)
			require.NoError(t, cursor.VisitEntries(2*len(entries), func(*DirtyEntry) { visitedCount++ }))
			if require.NoError(t, cursor.Close()); visitedCount != status.BacklogObjects {
				t.Fatalf("the backlog has %d entries, but is counted as %d", visitedCount, status.BacklogObjects)
			}
			if head, _, _ = replica.GetDirtyRange(); int(head) <= len(entries) && !entries[head-1].OldestChange.Version.After(status.Shipped) {
				t.Fatalf("the shipped version %v has passed the head of the dirty list at %d", status.Shipped, head)
			}
		}
		if head, _, _ := replica.GetDirtyRange(); int(head) <= len(entries) {
			replica.run(replica.planFinalAcknowledge(entries[head-1:]))
		}
		counters, page := replica.getStatus().Counters[0], require.Value(replica.ReadDrainLog(1, KeyFilter{}, 0))
		if counters.BacklogObjects != 0 || counters.SettledObjects != int64(len(entries)) || len(page.Keys) != len(entries) {
			t.Fatalf("the counters are %+v and the drain log has %d keys, expected %d settled objects", counters, len(page.Keys), len(entries))
		}
		if rowCount := replica.countRows(prefixEarlyResults); rowCount != 0 {
			t.Fatalf("%d rows of early results remain", rowCount)
		}
	})
}

func TestEarlyResultDecidesWhetherAnUploadIsRetained(t *testing.T) {
	for outcome, expected := range map[Outcome]string{0: "", Outcome(object.AllRegisters): "body"} {
		link := newSupersedingLink(t)
		link.a.put(makeNamedKey("unshipped"), "other")
		link.a.put(testKey, "body")
		entries := link.a.claimEntries()
		link.a.run(link.a.planEarlyAcknowledge(outcome, entries[1]))
		link.b.shipKey(testKey)
		link.a.requireRetained(1, expected)
		link.a.run(link.a.planFinalAcknowledge(entries))
		link.a.requireRetained(1, expected)
	}
}

func TestEarlyResultOfALaterEpochDoesNotPreventRetention(t *testing.T) {
	link := newSupersedingLink(t)
	link.a.put(testKey, "body")
	link.a.run(&AdvanceEpoch{Epoch: 3})
	link.a.editTags(testKey, 0)
	link.a.run(link.a.planEarlyAcknowledge(Outcome(object.AllRegisters&^object.TagsRegister), link.a.claimEntries()[1]))
	link.b.shipKey(testKey)
	link.a.requireRetained(1, "body")
}

func TestStatusReportsCorrectionsWhateverElseFollowsThem(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	replica.write(&Write{Operation: OperationDelete})
	entries := replica.claimEntries()
	requireShipped := func(expected bool) {
		t.Helper()
		if actual := replica.getStatus().ShippedCorrections; actual != expected {
			t.Fatalf("ShippedCorrections is %t, expected %t", actual, expected)
		}
	}
	replica.put(makeNamedKey("new"), "body")
	requireShipped(false)
	replica.run(&AcknowledgeEarly{CorrectedEnd: entries[0].Position + 1})
	requireShipped(true)
	replica.put(testKey, "body")
	requireShipped(false)
}
