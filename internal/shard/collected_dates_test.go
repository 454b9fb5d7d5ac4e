package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

func TestDateOfCollectedObjectNeverValidatesAtAnyClockOffset(t *testing.T) {
	for name, test := range map[string]struct{ uploadOffset, collectionOffset, overwriteOffset int64 }{
		"fast upload":                {millisecondsPerHour, 0, 0},
		"fast upload and collection": {millisecondsPerYear, millisecondsPerYear, 0},
		"slow overwrite":             {0, 0, -millisecondsPerHour},
		"slow collection":            {0, -millisecondsPerHour, -millisecondsPerHour},
	} {
		for _, removal := range []Operation{OperationDelete, OperationDeletePrefix} {
			k := newTestDatedKey(t, 0, VersioningOff, true)
			setOffset := func(offset int64) { k.offsets = []int64{offset, offset, offset, offset} }
			removeAndCollect := func() {
				k.sendWrite(Write{Operation: removal})()
				k.now += 2000
				k.drainAndCollect(k.getPrimary())
				if keys := k.a.listStoredKeys(); len(keys) > 0 {
					t.Fatalf("%s, operation %d: the shard still has %v", name, removal, keys)
				}
			}
			setOffset(test.uploadOffset)
			k.sendWrite(Write{Operation: OperationPut})()
			lostDate := k.readRecord(k.getPrimary()).GetLastModified()
			checkOverwrite := func() {
				k.sendWrite(Write{Operation: OperationPut})()
				if record := k.readRecord(k.getPrimary()); k.newValidator(k.getPrimary()).IdentifiesContent(record, lostDate/1000) {
					t.Errorf("%s, operation %d: the date %d validates new content, dated %+v", name, removal, lostDate, record.GetDate())
				}
			}
			setOffset(test.collectionOffset)
			removeAndCollect()
			setOffset(test.overwriteOffset)
			checkOverwrite()
			removeAndCollect()
			k.now = lostDate - test.overwriteOffset
			checkOverwrite()
		}
	}
}

func TestCollectedDateFarAheadLeavesOtherKeysWithoutConflict(t *testing.T) {
	k := newSupersededKey(t, millisecondsPerYear, true)
	k.sendWrite(Write{Operation: OperationDelete})()
	k.drainAndCollect(k.getPrimary())
	k.sendWrite(Write{Operation: OperationPut, Key: makeNamedKey("other")})()
	if record, _ := k.getPrimary().read(makeNamedKey("other")); record.GetDate().GetLatest() != k.now {
		t.Errorf("another key has the date %+v, expected %d without a conflict", record.GetDate(), k.now)
	}
}

func TestIssuerValidatesNoOtherContentAtLargeClockOffsets(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		k := newTestDatedKey(t, seed, VersioningOff, true)
		k.offsets[1], k.checksOnlyIssuer = millisecondsPerHour, true
		for range 500 {
			k.runRandomStep()
			k.checkDates()
		}
	}
}

// maxIssuerOffset is the largest difference between two clocks that date writes, which the deployment's clock corrects.
const maxIssuerOffset = object.MaxDateLead - 2000

func TestPeerDoesNotValidateADateThatASlowClockRepeats(t *testing.T) {
	k := newTestDatedKey(t, 0, VersioningOff, true)
	k.offsets = []int64{maxIssuerOffset, maxIssuerOffset, maxIssuerOffset, maxIssuerOffset}
	k.sendWrite(Write{Operation: OperationPut})()
	k.drainBacklogs()
	k.now += maxIssuerOffset
	k.sendWrite(Write{Operation: OperationPut})()
	clear(k.offsets)
	k.sendWrite(Write{Operation: OperationPut})()
	if standby := k.clusters[1]; k.newValidator(standby).IdentifiesContent(k.readRecord(standby), k.readRecord(k.getPrimary()).GetLastModified()/1000) {
		t.Error("the date of an unshipped upload validates the standby's older content")
	}
}

// listFastClockHistories returns ways in which a key gets content with a conflict that is one hour ahead.
func listFastClockHistories() map[string]func(*testDatedKey) {
	return map[string]func(*testDatedKey){
		"collected tombstone": func(k *testDatedKey) {
			k.setClockOffset(millisecondsPerHour)
			k.sendWrite(Write{Operation: OperationPut})()
			k.sendWrite(Write{Operation: OperationDelete})()
			k.now += 2000
			k.drainAndCollect(k.getPrimary())
			k.putUnderFastClock(0)
		},
		"overwritten content": func(k *testDatedKey) {
			k.putUnderFastClock(millisecondsPerHour)
			k.putUnderFastClock(0)
		},
		"drained content": func(k *testDatedKey) {
			k.putUnderFastClock(millisecondsPerHour)
			k.failOver()
			k.putUnderFastClock(0)
		},
	}
}

func TestTagEditKeepsTheDateAfterAFastClockWasCorrected(t *testing.T) {
	for name, runHistory := range listFastClockHistories() {
		for _, delay := range []int64{millisecondsPerHour - 60_000, millisecondsPerYear} {
			k := newTestDatedKey(t, 0, VersioningOff, true)
			runHistory(k)
			k.drainBacklogs()
			uploadDate := k.readRecord(k.getPrimary()).GetLastModified()
			k.now += delay
			for range 2 {
				k.failOver()
				k.sendWrite(Write{Operation: OperationEdit, Registers: object.TagsRegister})()
				k.drainEpochs()
				if date := k.readRecord(k.getPrimary()).GetLastModified(); date != uploadDate {
					t.Errorf("%s: after %d ms, a tag edit moved the date from %d to %d", name, delay, uploadDate, date)
				}
			}
		}
	}
}

func TestCollectionDoesNotWaitForTheDateOfACorrectedClock(t *testing.T) {
	for name, runHistory := range listFastClockHistories() {
		for _, removal := range []Operation{OperationDelete, OperationDeletePrefix} {
			k := newTestDatedKey(t, 0, VersioningOff, true)
			runHistory(k)
			k.drainEpochs()
			conflict := k.readRecord(k.getPrimary()).GetDate().Conflict
			k.now = conflict - 60_000
			k.sendWrite(Write{Operation: removal})()
			for _, c := range k.clusters {
				if k.drainAndCollect(c); len(c.listStoredKeys()) > 0 {
					t.Errorf("%s, operation %d: cluster %s still has %v", name, removal, c.cluster, c.listStoredKeys())
				}
			}
			if date := k.putUnderFastClock(0); date/1000 <= conflict/1000 {
				t.Errorf("%s, operation %d: the next upload has the date %d, expected one after %d", name, removal, date, conflict)
			}
		}
	}
}

func TestCollectionDoesNotWaitForAnUploadThatFollowsACollectedDate(t *testing.T) {
	k := newTestDatedKey(t, 0, VersioningOff, true)
	k.putUnderFastClock(millisecondsPerHour)
	k.sendWrite(Write{Operation: OperationDelete})()
	for _, c := range k.clusters {
		k.drainAndCollect(c)
	}
	k.now += millisecondsPerHour - 10*60_000
	for range 3 {
		k.putUnderFastClock(0) // Its date is 10 minutes ahead.
		k.checkRevalidation()
		k.sendWrite(Write{Operation: OperationDelete})()
		for _, c := range k.clusters {
			if k.drainAndCollect(c); len(c.listStoredKeys()) > 0 {
				t.Fatalf("cluster %s still has %v", c.cluster, c.listStoredKeys())
			}
		}
	}
}

func TestTombstoneWaitsUnlessACollectedDateIsOverAMinuteAhead(t *testing.T) {
	const now = 1e9
	command := &CollectTombstones{Time: now, ClusterVersion: release.VersionKeyUnits}
	for lead, expected := range map[int64]bool{1000: true, 60_000: true, 60_001: false} {
		tombstone := &object.Record{Content: object.Content{Deleted: true}, Headers: object.Headers{ModifiedAt: now + lead}}
		if actual := command.isDateAhead(&state{Dates: dateState{Collected: now + lead}}, tombstone); actual != expected {
			t.Errorf("isDateAhead = %t with a lead of %d ms, expected %t", actual, lead, expected)
		}
	}
}
