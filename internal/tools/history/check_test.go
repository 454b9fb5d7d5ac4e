package history

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

const clusterA, clusterB = topology.ClusterA, topology.ClusterB

func makeVersion(epoch object.Epoch, sequence uint64) Version {
	return PackVersion(object.Version{Epoch: epoch, Sequence: sequence})
}

// makeWrite returns an acknowledged write that stores value in all the registers that it sets.
func makeWrite(kind Kind, value Value, epoch object.Epoch, sequence uint64) Operation {
	write := Operation{Kind: kind, Cluster: topology.GetOwner(epoch), Epoch: epoch, IsPrimary: true, Values: Values{value, value, value, value}}
	write.SetWriteVersion(makeVersion(epoch, sequence))
	return write
}

func withOutcome(outcome Outcome, write Operation) Operation {
	write.Outcome, write.Versions = outcome, Versions{}
	return write
}

// makeRead returns a standby read of the state that writes produce; with no writes, it finds no object.
func makeRead(cluster topology.Site, writes ...Operation) Operation {
	if len(writes) == 0 {
		return Operation{Kind: Get, Cluster: cluster, Outcome: NotFound}
	}
	read := Operation{Kind: Get, Cluster: cluster, Observed: object.AllRegisters}
	for _, write := range writes {
		for index, version := range write.Versions {
			if write.GetWrittenRegisters().Has(1 << index) {
				read.Versions[index], read.Values[index] = version, write.Values[index]
			}
		}
	}
	return read
}

func makePrimaryRead(epoch object.Epoch, isDrained bool, writes ...Operation) Operation {
	read := makeRead(topology.GetOwner(epoch), writes...)
	read.IsPrimary, read.Epoch, read.IsDrained = true, epoch, isDrained
	return read
}

func makeFinalRead(cluster topology.Site, writes ...Operation) Operation {
	read := makeRead(cluster, writes...)
	read.IsFinal = true
	return read
}

// withLateEnd makes operation end after all the other operations of a scripted history.
func withLateEnd(operation Operation) Operation {
	operation.End = time.Hour
	return operation
}

func checkSequence(options Options, operations []Operation) Report {
	recorded := New()
	for index, operation := range operations {
		operation.Start = time.Duration(index) * time.Second
		operation.End = max(operation.End, operation.Start+time.Millisecond)
		recorded.Append(operation)
	}
	options.SearchLinearizations = true
	options.SkipFinalState = !slices.ContainsFunc(operations, func(operation Operation) bool { return operation.IsFinal })
	return Check(recorded, options)
}

func TestCheckScriptedHistories(t *testing.T) {
	var (
		put1, put2       = makeWrite(Put, 1, 1, 1), makeWrite(Put, 2, 1, 5)
		delete1          = makeWrite(Delete, 0, 1, 7)
		tags1, acl1      = makeWrite(PutTags, 3, 1, 8), makeWrite(PutACL, 1, 1, 9)
		newPut, newTags  = makeWrite(Put, 4, 2, 1), makeWrite(PutTags, 5, 2, 2)
		newDelete        = makeWrite(Delete, 0, 2, 3)
		batchDelete      = makeWrite(BatchDelete, 0, 1, 2)
		boundTags        = makeWrite(BoundPutTags, 6, 2, 4)
		regrant, keptACL = makeWrite(ReplaceHeaders, 1, 1, 2), makeWrite(ReplaceHeaders, 1, 1, 6)
		corruptRead      = makeRead(clusterA, put1)
		otherKeyPut      = newPut
		misattributedPut = newPut
	)
	corruptRead.Values[ContentIndex] = CorruptValue
	boundTags.SetEditedVersions(put1.Versions)
	keptACL.SetEditedVersions(put2.Versions)
	otherKeyPut.Key = 1
	misattributedPut.Cluster = clusterA

	tests := []struct {
		name       string
		expected   Rule // Empty for a valid history.
		options    Options
		operations []Operation
	}{
		{"unshipped upload keeps a later tag edit", "", Options{}, []Operation{
			put1, put2, makePrimaryRead(2, false, put1), newTags, makeFinalRead(clusterA, put2, newTags), makeFinalRead(clusterB, put2, newTags)}},
		{"unshipped delete wins over a later edit", "", Options{}, []Operation{put1, delete1, newTags, makeFinalRead(clusterA), makeFinalRead(clusterB)}},
		{"drained content cancels a bound edit", "", Options{}, []Operation{
			put1, put2, boundTags, makePrimaryRead(2, false, put1, boundTags), makeFinalRead(clusterA, put2), makeFinalRead(clusterB, put2)}},
		{"edit of an absent key governs a later arrival", "", Options{}, []Operation{
			put1, makePrimaryRead(2, false), newTags, makePrimaryRead(2, false), makeFinalRead(clusterA, put1, newTags), makeFinalRead(clusterB, put1, newTags)}},
		{"standby lags", "", Options{}, []Operation{put1, put2, makeRead(clusterB), makeRead(clusterB, put1)}},
		{"unknown upload takes effect late", "", Options{}, []Operation{
			put1, withOutcome(Unknown, put2), makePrimaryRead(1, true, put1), makeFinalRead(clusterA, put2), makeFinalRead(clusterB, put2)}},
		{"unknown delete takes effect", "", Options{}, []Operation{put1, withOutcome(Unknown, delete1), makeFinalRead(clusterA), makeFinalRead(clusterB)}},
		{"acknowledgement overlaps a failover", "", Options{}, []Operation{withLateEnd(put1), otherKeyPut}},
		{"abandoned write is lost", "", Options{AbandonedEpochs: []object.Epoch{1}}, []Operation{
			put1, put2, makeRead(clusterA, put2), makeFinalRead(clusterA, put1), makeFinalRead(clusterB, put1)}},

		{"rebuilt cluster loses its own write", RuleLinearizability, Options{AbandonedEpochs: []object.Epoch{1}}, []Operation{
			put1, makeWrite(Put, 3, 3, 1), makePrimaryRead(3, true, put1)}},
		{"unexpected status", RuleReply, Options{}, []Operation{withOutcome(Unexpected, put1)}},
		{"acknowledgement without a version", RuleReply, Options{}, []Operation{withOutcome(Succeeded, put1)}},
		{"corrupt body", RuleProvenance, Options{}, []Operation{put1, corruptRead}},
		{"refused write takes effect", RuleProvenance, Options{}, []Operation{withOutcome(Refused, put1), makeRead(clusterA, put1)}},
		{"read precedes its write", RuleProvenance, Options{}, []Operation{makeRead(clusterB, put1), put1}},
		{"unknown write applies twice", RuleProvenance, Options{}, []Operation{
			withOutcome(Unknown, put1), makeRead(clusterA, put1), put2, makeRead(clusterA, makeWrite(Put, 1, 1, 6))}},
		{"later write has a lower version", RuleVersionOrder, Options{}, []Operation{put2, put1}},
		{"version is reused", RuleVersionOrder, Options{}, []Operation{withLateEnd(put1), makeWrite(Put, 2, 1, 1)}},
		{"fenced cluster acknowledges", RuleFencing, Options{}, []Operation{otherKeyPut, put1}},
		{"fenced cluster reads as primary", RuleFencing, Options{}, []Operation{otherKeyPut, makePrimaryRead(1, true)}},
		{"acknowledgement long after a failover", RuleFencing, Options{MaxReplyDelay: time.Second}, []Operation{withLateEnd(put1), otherKeyPut}},
		{"cluster uses the other's epoch", RuleFencing, Options{}, []Operation{misattributedPut}},
		{"primary read is stale", RuleFreshness, Options{}, []Operation{put1, put2, makePrimaryRead(1, false, put1)}},
		{"drained primary lags the old one", RuleFreshness, Options{}, []Operation{put1, put2, makePrimaryRead(2, true, put1)}},
		{"standby regresses", RuleFreshness, Options{}, []Operation{put1, put2, makeRead(clusterB, put2), makeRead(clusterB, put1)}},
		{"standby loses an object", RuleFreshness, Options{}, []Operation{put1, makeRead(clusterB, put1), makeRead(clusterB)}},
		{"standby resurrects an object", RuleFreshness, Options{}, []Operation{
			put1, delete1, makeRead(clusterB, put1), makeRead(clusterB), makeRead(clusterB, put1)}},
		{"batch delete has no effect", RuleFreshness, Options{}, []Operation{put1, batchDelete, makeRead(clusterA, put1)}},
		{"edit misses an existing object", RuleFreshness, Options{}, []Operation{put1, withOutcome(NotFound, tags1)}},
		{"record arrives in parts", RuleAtomicity, Options{}, []Operation{put1, tags1, acl1, makeRead(clusterB, put1, acl1)}},
		{"edit of a deleted object", RuleLinearizability, Options{}, []Operation{put1, delete1, tags1}},
		{"unknown delete applies twice", RuleLinearizability, Options{}, []Operation{
			put1, withOutcome(Unknown, delete1), makePrimaryRead(1, true), put2, makePrimaryRead(1, true)}},
		{"acknowledged write is lost", RuleFinalState, Options{}, []Operation{put1, put2, makeFinalRead(clusterA, put2), makeFinalRead(clusterB, put1)}},
		{"edit discards newer content", RuleFinalState, Options{}, []Operation{
			put1, put2, newTags, makeFinalRead(clusterA, put2, newTags), makeFinalRead(clusterB, put1, newTags)}},
		{"older upload undoes a delete", RuleFinalState, Options{}, []Operation{put1, newDelete, makeFinalRead(clusterA, put1), makeFinalRead(clusterB)}},
		{"batch delete of an older epoch wins", RuleFinalState, Options{}, []Operation{
			batchDelete, newPut, makeFinalRead(clusterA), makeFinalRead(clusterB)}},
		{"clusters disagree on an unknown delete", RuleFinalState, Options{}, []Operation{
			put1, withOutcome(Unknown, delete1), makeFinalRead(clusterA), makeFinalRead(clusterB, put1)}},
		{"bound edit outlives its content", RuleBoundEdit, Options{}, []Operation{put1, put2, boundTags, makeRead(clusterB, put2, boundTags)}},
		{"bound edit vanishes from its content", RuleFreshness, Options{}, []Operation{put1, boundTags, makeRead(clusterB, put1)}},
		{"bound edit is lost", RuleFinalState, Options{}, []Operation{put1, boundTags, makeFinalRead(clusterA, put1), makeFinalRead(clusterB, put1, boundTags)}},
		{"self-copy grants again", RuleSelfCopy, Options{}, []Operation{put1, regrant}},
		{"self-copy keeps another ACL", RuleSelfCopy, Options{}, []Operation{put2, keptACL}},
		{"edit misses an undrained upload", RuleAbsentKeyEdit, Options{}, []Operation{put1, withOutcome(NotFound, newTags), makeRead(clusterB, put1)}},
		{"final read is missing", RuleFinalState, Options{}, []Operation{put1, makeFinalRead(clusterA, put1)}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			report := checkSequence(test.options, test.operations)
			isReported := slices.ContainsFunc(report.Violations, func(violation Violation) bool { return violation.Rule == test.expected })
			if (test.expected == "" && report.ViolationCount > 0) || (test.expected != "" && !isReported) {
				t.Errorf("expected rule %q, got %v", test.expected, report.GetError())
			}
		})
	}
}
