package shard

import (
	"errors"
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

func (k *testDatedKey) setClockOffset(offset int64) {
	k.offsets = []int64{offset, offset, offset, offset}
}

// putUnderFastClock uploads under clocks that are ahead by offset, corrects them, and returns the date.
func (k *testDatedKey) putUnderFastClock(offset int64) int64 {
	k.setClockOffset(offset)
	k.sendWrite(Write{Operation: OperationPut})()
	k.setClockOffset(0)
	return k.readRecord(k.getPrimary()).GetLastModified()
}

func (k *testDatedKey) deleteLastVersion() {
	last := len(k.versions) - 1
	k.sendWrite(Write{Operation: OperationDelete, Versioning: VersioningExact, Key: k.versions[last]})()
	k.versions = k.versions[:last]
}

// drainEpochs drains both backlogs, and checks the dates before and after each cluster has learned that.
func (k *testDatedKey) drainEpochs() {
	k.drainBacklogs()
	k.checkDates()
	for _, c := range k.clusters {
		k.refreshConfiguration(c)
		k.checkDates()
	}
}

func TestCopiedShardDoesNotValidateADateThatItsPeerCollected(t *testing.T) {
	for _, offset := range []int64{millisecondsPerHour, millisecondsPerYear} {
		k := newTestDatedKey(t, 0, VersioningOff, true)
		date := k.putUnderFastClock(offset)
		k.sendWrite(Write{Operation: OperationDelete})()
		k.drainAndCollect(k.getPrimary())
		k.b.testReplica = newTestReplica(t, topology.ClusterB) // The copy is empty.
		k.failOver()
		clusters := map[topology.Site]*control.Cluster{topology.ClusterB: {Incarnation: 2}}
		checkDates := func() {
			for _, c := range k.clusters {
				c.configuration.Clusters = clusters
			}
			k.checkDates()
		}
		k.now = date
		k.sendWrite(Write{Operation: OperationPut})()
		k.shipRecord(k.getPrimary())
		checkDates()
		k.drainBacklogs()
		for _, c := range k.clusters {
			k.refreshConfiguration(c)
			checkDates()
		}
		k.now += 2000
		k.sendWrite(Write{Operation: OperationPut})()
		if record := k.readRecord(k.getPrimary()); !k.newValidator(k.getPrimary()).IdentifiesContent(record, k.now/1000) {
			t.Errorf("with a clock offset of %d ms, the date %+v does not validate, although it follows the collected one", offset, record.GetDate())
		}
	}
}

func TestDateOfAVersionFromTheOtherSideOfAFailoverNeverValidates(t *testing.T) {
	for name, drainsFirst := range map[string]bool{"upload during the outage": false, "upload after the drain": true} {
		t.Run(name, func(t *testing.T) {
			k := newTestDatedKey(t, 0, VersioningEnabled, true)
			date := k.putUnderFastClock(millisecondsPerHour)
			k.failOver()
			k.sendWrite(Write{Operation: OperationPut})()
			if drainsFirst {
				k.drainEpochs()
			}
			k.now = date
			k.sendWrite(Write{Operation: OperationPut})()
			k.checkDates()
			k.drainEpochs()
			k.deleteLastVersion()
			k.deleteLastVersion() // The first version is current again, and the third had its date.
			k.drainEpochs()
			k.now += 5000
			k.sendWrite(Write{Operation: OperationPut})()
			k.checkRevalidation()
		})
	}
}

func TestVersionsOfAnOutageValidateAfterTheDrain(t *testing.T) {
	k := newTestDatedKey(t, 0, VersioningEnabled, true)
	k.putUnderFastClock(0)
	k.failOver()
	k.now += millisecondsPerHour
	k.sendWrite(Write{Operation: OperationPut})()
	k.drainEpochs()
	k.checkRevalidation()
}

func TestUncoveredVersionDoesNotValidateADateThatASlowClockRepeated(t *testing.T) {
	for _, lastVersioning := range []Versioning{VersioningEnabled, VersioningSuspended} {
		k := newTestDatedKey(t, 0, VersioningEnabled, true)
		other := makeNamedKey("other")
		k.putUnderFastClock(0)
		k.sendWrite(Write{Operation: OperationPut, Key: other})()
		k.versions = k.versions[:1]
		k.putUnderFastClock(millisecondsPerHour)
		k.sendWrite(Write{Operation: OperationPut, Versioning: lastVersioning})()
		k.drainEpochs()
		k.deleteLastVersion()
		k.deleteLastVersion()
		k.drainEpochs()
		for _, c := range k.clusters {
			k.drainAndCollect(c)
			if record, _ := c.read(other.MakeVersionKey(object.CurrentVersionID)); !k.newValidator(c).IdentifiesContent(record, record.GetLastModified()/1000) {
				t.Errorf("cluster %s does not validate another key by its date %+v", c.cluster, record.GetDate())
			}
		}
		k.checkDates()
	}
}

func TestUncoveredVersionDoesNotValidateADateThatASlowerPeerRepeated(t *testing.T) {
	k := newTestDatedKey(t, 0, VersioningEnabled, true)
	k.setClockOffset(maxIssuerOffset)
	k.sendWrite(Write{Operation: OperationPut})()
	date := k.readRecord(k.getPrimary()).GetLastModified()
	k.now += maxIssuerOffset / 2
	k.failOver() // A fast clock also records the activation.
	k.setClockOffset(0)
	k.now = date
	k.sendWrite(Write{Operation: OperationPut})()
	k.drainEpochs()
	k.deleteLastVersion()
	if k.newValidator(k.getPrimary()).IdentifiesContent(k.readRecord(k.getPrimary()), date/1000) {
		t.Error("the date of a deleted version validates a version from before the failover")
	}
}

func TestIssuerValidatesNoOtherVersionAtLargeClockOffsets(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		k := newTestDatedKey(t, seed, []Versioning{VersioningEnabled, VersioningSuspended}[seed%2], true)
		k.offsets[1], k.checksOnlyIssuer = millisecondsPerHour, true
		for range 500 {
			k.runRandomStep()
			k.checkDates()
		}
	}
}

func TestLatestDateOfAnEpochExcludesLaterEpochs(t *testing.T) {
	k := newTestDatedKey(t, 0, VersioningOff, true)
	var dates []int64
	for range maxEarlierDates + 3 {
		dates = append(dates, k.putUnderFastClock(0)/1000)
		k.drainBacklogs()
		k.failOver()
	}
	k.drainBacklogs()
	report := makeDateReport(k.a.getStatus())
	for index, date := range dates {
		expected := max(date, dates[len(dates)-maxEarlierDates-1]) // An evicted epoch gets a higher bound.
		if actual := report.GetLatestDate(object.Epoch(index + 1)); actual != expected {
			t.Errorf("GetLatestDate(%d) = %d, expected %d", index+1, actual, expected)
		}
	}
}

func TestLatestDateIncludesAMergedConflict(t *testing.T) {
	k := newTestDatedKey(t, 0, VersioningOff, true)
	expected := k.putUnderFastClock(millisecondsPerHour)
	k.putUnderFastClock(0)
	k.drainBacklogs()
	if actual := k.b.getStatus().LatestDate; actual != expected {
		t.Errorf("the standby has LatestDate %d, expected the date %d of the overwritten content", actual, expected)
	}
}

func TestDateOfACoveredVersionDoesNotValidateAfterAFailbackBeforeTheDrain(t *testing.T) {
	k := newTestDatedKey(t, 0, VersioningEnabled, true)
	date := k.putUnderFastClock(millisecondsPerHour)
	k.checkDates()
	k.failOver()
	k.putUnderFastClock(0)
	k.shipRecord(k.getPrimary())
	k.failOver()
	k.now = date
	if repeated := k.putUnderFastClock(0); repeated != date {
		t.Fatalf("the third version has the date %d, expected the date %d of the first", repeated, date)
	}
	k.drainBacklogs()
	k.clusters[1].configuration = k.current // Epoch 1 is undrained, and epoch 2 has drained.
	k.current.Epochs[1].State = control.EpochDrained
	k.checkDates()
	k.drainEpochs()
}

func TestTagEditKeepsTheDateIfAFarDateMergesAfterASecondFailover(t *testing.T) {
	k := newTestDatedKey(t, 0, VersioningOff, true)
	k.putUnderFastClock(millisecondsPerHour)
	k.failOver()
	uploadDate := k.putUnderFastClock(0)
	k.failOver()
	k.drainEpochs()
	k.now += millisecondsPerYear
	k.sendWrite(Write{Operation: OperationEdit, Registers: object.TagsRegister})()
	k.drainEpochs()
	for _, c := range k.clusters {
		if date := k.readRecord(c).GetLastModified(); date != uploadDate {
			t.Errorf("on cluster %s, a tag edit moved the date from %d to %d", c.cluster, uploadDate, date)
		}
	}
}

// checkDateAfterLateConflict runs write on a key whose date is offset ahead, and overwrites the key in epoch 2. The records first merge in epoch 3.
// It returns an error if a later tag edit moves the date.
func checkDateAfterLateConflict(t *testing.T, write Write, offset int64) (violation error) {
	k := newTestDatedKey(t, 0, VersioningOff, true)
	fastDate := k.putUnderFastClock(offset)
	k.now += 1000
	k.sendWrite(write)()
	k.failOver()
	uploadDate := k.putUnderFastClock(0)
	k.failOver()
	k.drainEpochs()
	if offset <= object.MaxDateLead { // The drain itself moves the date past a near conflict.
		uploadDate = object.GetNextSecond(fastDate)
	}
	k.now += millisecondsPerYear
	k.sendWrite(Write{Operation: OperationEdit, Registers: object.TagsRegister})()
	k.drainEpochs()
	for _, c := range k.clusters {
		if date := k.readRecord(c).GetLastModified(); date != uploadDate {
			violation = errors.Join(violation, fmt.Errorf("on cluster %s, a tag edit moved the date from %d to %d", c.cluster, uploadDate, date))
		}
	}
	return violation
}

func TestTagEditKeepsTheDateIfAFinalConflictMergesAfterASecondFailover(t *testing.T) {
	for name, write := range map[string]Write{
		"upload":    {Operation: OperationPut},
		"delete":    {Operation: OperationDelete},
		"self-copy": {Operation: OperationEdit, Registers: object.HeadersRegister},
	} {
		if err := checkDateAfterLateConflict(t, write, millisecondsPerHour); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTagEditKeepsTheDateIfAPurgedFastDateMergesAfterASecondFailover(t *testing.T) {
	if err := checkDateAfterLateConflict(t, Write{Operation: OperationDeletePrefix}, maxIssuerOffset); err != nil {
		t.Error(err)
	}
}
