package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

const (
	millisecondsPerHour = 3600 * 1000
	millisecondsPerYear = 365 * 24 * millisecondsPerHour
)

// Lifecycle rules would expire an object at once if it had the date of a clock that is far behind.
func TestWrongClockOfALeaderDatesNoWrite(t *testing.T) {
	const now = 50 * millisecondsPerYear
	for _, offset := range []int64{-millisecondsPerYear, -millisecondsPerHour, millisecondsPerHour, millisecondsPerYear} {
		a := newTestLink(t).a
		a.write(&Write{Epoch: 1, Operation: OperationPut, Record: new(object.Record), Time: now, leaderClock: object.ClockReading{Time: now + offset, ClockID: 1}})
		if record, _ := a.read(testKey); record.GetLastModified() != now {
			t.Errorf("with a clock offset of %d ms the date is %d, expected the gateway's %d", offset, record.GetLastModified(), now)
		}
	}
}

// newSupersededKey uploads on a, whose clocks are ahead by offset, and fails over to b before that has shipped.
func newSupersededKey(t *testing.T, offset int64, hasUnits bool) *testDatedKey {
	k := newTestDatedKey(t, 0, VersioningOff, hasUnits)
	k.offsets = []int64{offset, offset, offset, offset}
	k.sendWrite(Write{Operation: OperationPut})()
	clear(k.offsets)
	k.failOver()
	k.sendWrite(Write{Operation: OperationPut})()
	return k
}

func TestLateDrainKeepsTheAgeOfTheWinningContent(t *testing.T) {
	runUnderEachMergeVersion(t, checkLateDrainKeepsTheAgeOfTheWinningContent)
}

func checkLateDrainKeepsTheAgeOfTheWinningContent(t *testing.T, hasUnits bool) {
	const offset = 30_000
	k := newSupersededKey(t, offset, hasUnits)
	writtenAt := k.now
	k.now += 72 * millisecondsPerHour
	k.checkRevalidation()
	if date := k.readRecord(k.getPrimary()).GetLastModified(); date > writtenAt+offset {
		t.Errorf("the drain moved the date %d ms past the write, expected at most %d", date-writtenAt, offset)
	}
}

func TestDateFarAheadDoesNotProlongTheDrain(t *testing.T) {
	runUnderEachMergeVersion(t, checkDateFarAheadDoesNotProlongTheDrain)
}

func checkDateFarAheadDoesNotProlongTheDrain(t *testing.T, hasUnits bool) {
	for _, offset := range []int64{millisecondsPerHour, millisecondsPerYear} {
		k := newSupersededKey(t, offset, hasUnits)
		k.drainBacklogs()
		k.now += 1000
		k.sendWrite(Write{Operation: OperationPut})()
		k.shipRecord(k.getPrimary())
		if status := k.a.getStatus(); status.BacklogObjects > 0 || status.Shipped.GetLastEndedEpoch() == 0 {
			t.Errorf("with a date %d ms ahead, an overwrite gave the standby %d dirty entries and the shipped version %v", offset, status.BacklogObjects, status.Shipped)
		}
	}
}

// An expiry has no reading of the leader's clock, and neither has a write from a gateway whose clock is wrong.
func TestWritesWithoutTheLeaderClockGiveNoOtherKeyALead(t *testing.T) {
	const start = 50 * millisecondsPerYear
	a := newTestLink(t).a
	putObject := func(key object.Key, now int64, clock object.ClockReading) (date int64) {
		return now + a.write(&Write{Epoch: 1, Key: key, Operation: OperationPut, Record: new(object.Record), Time: now, leaderClock: clock}).DateOffset
	}
	for now := int64(start); now < start+500; now += 10 {
		putObject(makeNamedKey("other"), now, object.ClockReading{})
		expected := now
		if now > start { // The overwrites share the second after that of the first upload.
			expected = start + 1000
		}
		if date := putObject(testKey, now, object.ClockReading{Time: now, ClockID: 1}); date != expected {
			t.Fatalf("the hot key's date at %d is %d, expected %d", now, date, expected)
		}
	}
	const later = start + 5000
	if first, second := putObject(testKey, later, object.ClockReading{}), putObject(testKey, later, object.ClockReading{Time: later, ClockID: 1}); first/1000 == second/1000 {
		t.Errorf("two clocks gave the dates %d and %d, expected different seconds", first, second)
	}
}
