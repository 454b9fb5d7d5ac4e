package object

import (
	"testing"

	"pgregory.net/rapid"
)

func overwriteRecord(previous Record, epoch Epoch, now int64) Record {
	record := Record{Headers: Headers{ModifiedAt: now}}
	record.SetVersions(AllRegisters, Version{Epoch: epoch, Sequence: previous.Content.Version.Sequence + 1})
	record.AdvanceLastModified(&previous)
	return record
}

func TestDateOfHotKeyAdvancesEachSecondAndNoFaster(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const start = 1_000_000
		offset := rapid.Int64Range(0, 30_000).Draw(t, "clock offset of epoch 1")
		record := overwriteRecord(Record{}, 1, start+offset)
		firstUses := map[int64]int64{record.GetLastModified() / 1000: 0} // By second.
		for now := int64(start); now < start+10_000; now += rapid.Int64Range(20, 1500).Draw(t, "interval") {
			previous := record
			record = overwriteRecord(previous, 2, now-rapid.Int64Range(0, 50).Draw(t, "delay"))
			date := record.GetLastModified()
			if date < previous.GetLastModified() || date > now+offset+2000 {
				t.Fatalf("date at %d is %d after %d", now, date, previous.GetLastModified())
			}
			if first, found := firstUses[date/1000]; !found {
				firstUses[date/1000] = now
			} else if now-first > 1050 {
				t.Fatalf("the writes at %d and %d share the second of %d", first, now, date)
			}
		}
	})
}

func TestWrongClockDoesNotSetLaterDates(t *testing.T) {
	const now, year = 1_000_000, 365 * 24 * 3600 * 1000
	wrong := overwriteRecord(Record{}, 1, now+year)
	corrected := overwriteRecord(wrong, 1, now)
	later := overwriteRecord(corrected, 1, now+2*MaxDateLead)
	if corrected.GetLastModified() != now+MaxDateLead || later.GetLastModified() != now+2*MaxDateLead {
		t.Errorf("dates are %d and %d, expected %d and %d", corrected.GetLastModified(), later.GetLastModified(), now+MaxDateLead, now+2*MaxDateLead)
	}
}

func mergeWithDate(local, remote Record) (merged Record, mustShip bool) {
	merged = Merge(local, remote)
	mustShip = merged.MergeLastModified(&local, &remote, 2)
	return merged, mustShip
}

func TestDateThatTheStandbyRaisedDoesNotRecur(t *testing.T) {
	const now = 1_000_000
	unshipped, first := overwriteRecord(Record{}, 1, now+30_000), overwriteRecord(Record{}, 2, now)
	second := overwriteRecord(first, 2, now+2000)
	shown, _ := mergeWithDate(unshipped, first)
	primary, _ := mergeWithDate(second, unshipped)
	standby, mustShip := mergeWithDate(shown, primary)
	primary, _ = mergeWithDate(primary, standby)
	if date := primary.GetLastModified(); !mustShip || date != standby.GetLastModified() || date < getNextSecond(shown.GetLastModified()) {
		t.Errorf("the dates are %d and %d after %d, and mustShip is %t", date, standby.GetLastModified(), shown.GetLastModified(), mustShip)
	}
}

func TestMergesDoNotIncreaseTheLeadOfAHotKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const start, offset = 1_000_000, 30_000
		primary, standby := []Record{{}}, []Record{overwriteRecord(Record{}, 1, start+offset)} // Every state so far.
		receiveOffer := func(states, peerStates []Record) []Record {
			age := rapid.IntRange(0, len(peerStates)-1).Draw(t, "age of the offer")
			merged, _ := mergeWithDate(states[len(states)-1], peerStates[len(peerStates)-1-age])
			return append(states, merged)
		}
		for now := int64(start); now < start+10_000; now += rapid.Int64Range(50, 1500).Draw(t, "interval") {
			primary = append(primary, overwriteRecord(primary[len(primary)-1], 2, now))
			standby = receiveOffer(standby, primary)
			primary = receiveOffer(primary, standby)
			if date := primary[len(primary)-1].GetLastModified(); date > now+offset+2000 {
				t.Fatalf("the date at %d is %d", now, date)
			}
		}
	})
}
