package object

import (
	"testing"

	"pgregory.net/rapid"
)

func overwriteRecord(previous Record, epoch Epoch, now int64) Record {
	record := Record{Headers: Headers{ModifiedAt: now}}
	record.SetVersions(AllRegisters, Version{Epoch: epoch, Sequence: previous.Content.Version.Sequence + 1})
	if previous.Headers.Version.Epoch != epoch || !record.ShareDate(&previous) {
		record.IssueDate(epoch, now, previous.GetDate().GetLatest())
	}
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
	if corrected.GetLastModified() != now || later.GetLastModified() != now+2*MaxDateLead {
		t.Errorf("dates are %d and %d, expected %d and %d", corrected.GetLastModified(), later.GetLastModified(), now, now+2*MaxDateLead)
	}
}

func mergeWithDate(local, remote Record) Record {
	merged := Merge(local, remote)
	merged.MergeDates(&local, &remote)
	return merged
}

func TestMergeKeepsTheDateOfTheContentAndRecordsTheConflict(t *testing.T) {
	const now = 1_000_000
	unshipped, overwrite := overwriteRecord(Record{}, 1, now+30_000), overwriteRecord(Record{}, 2, now)
	for _, merged := range []Record{mergeWithDate(unshipped, overwrite), mergeWithDate(overwrite, unshipped)} {
		if expected := (Date{Time: now, Epoch: 2, Conflict: now + 30_000}); merged.GetDate() != expected {
			t.Errorf("the date is %+v, expected %+v", merged.GetDate(), expected)
		}
	}
}

func TestMergesDoNotIncreaseTheLeadOfAHotKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const start, offset = 1_000_000, 30_000
		primary, standby := []Record{{}}, []Record{overwriteRecord(Record{}, 1, start+offset)} // Every state so far.
		receiveOffer := func(states, peerStates []Record) []Record {
			age := rapid.IntRange(0, len(peerStates)-1).Draw(t, "age of the offer")
			merged := mergeWithDate(states[len(states)-1], peerStates[len(peerStates)-1-age])
			return append(states, merged)
		}
		for now := int64(start); now < start+10_000; now += rapid.Int64Range(50, 1500).Draw(t, "interval") {
			primary = append(primary, overwriteRecord(primary[len(primary)-1], 2, now))
			standby = receiveOffer(standby, primary)
			primary = receiveOffer(primary, standby)
			if merged := &primary[len(primary)-1]; merged.GetDate().Conflict != 0 {
				merged.IssueDate(2, now, merged.GetDate().Conflict)
			}
			if date := primary[len(primary)-1].GetLastModified(); date > now+offset+2000 {
				t.Fatalf("the date at %d is %d", now, date)
			}
		}
	})
}
