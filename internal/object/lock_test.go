package object

import (
	"reflect"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func makeLockedRecord(sequence uint64, lock *Lock) (record Record) {
	record.SetVersions(AllRegisters, Version{Epoch: 1, Sequence: sequence})
	record.Content.Lock = lock
	return record
}

func TestMergeKeepsEachLockRegisterWithItsContent(t *testing.T) {
	first, second := Version{Epoch: 1, Sequence: 5}, Version{Epoch: 2, Sequence: 1}
	uploaded, extended := Retention{Mode: RetentionGovernance, Until: 10}, Retention{Mode: RetentionGovernance, Until: 20}
	held := makeLockedRecord(1, &Lock{Retention: uploaded, LegalHold: LegalHoldOn, LegalHoldVersion: second})
	for name, test := range map[string]struct {
		other    Record
		expected *Lock
	}{
		"the upload":     {makeLockedRecord(1, &Lock{Retention: uploaded}), held.Content.Lock},
		"no lock":        {makeLockedRecord(1, nil), held.Content.Lock},
		"older content":  {makeLockedRecord(0, &Lock{Retention: extended, RetentionVersion: first}), held.Content.Lock},
		"newer content":  {makeLockedRecord(2, nil), nil},
		"a later delete": {NewTombstone(Version{Epoch: 2, Sequence: 2}), nil},
		"the other register": {
			makeLockedRecord(1, &Lock{Retention: extended, RetentionVersion: first}),
			&Lock{Retention: extended, RetentionVersion: first, LegalHold: LegalHoldOn, LegalHoldVersion: second},
		},
	} {
		for _, merged := range []Record{Merge(held, test.other), Merge(test.other, held)} {
			if !reflect.DeepEqual(merged.Content.Lock, test.expected) {
				t.Errorf("%s: the merge has the lock %v, expected %v", name, merged.Content.Lock, test.expected)
			}
		}
	}
}

func TestRecordEncodesItsLockOnlyIfItHasOne(t *testing.T) {
	lock := &Lock{Retention: Retention{Mode: RetentionCompliance, Until: 10}, LegalHold: LegalHoldOff, LegalHoldVersion: Version{Epoch: 2, Sequence: 1}}
	bound, derived := makeLockedRecord(1, lock), makeLockedRecord(1, lock)
	bound.Unbound, derived.Underived = new(Fields), new(Underived)
	var decoded Record // It is reused, as the shard's rows are.
	for _, record := range []Record{makeLockedRecord(1, lock), bound, derived, makeLockedRecord(1, nil)} {
		encoded := require.Value(record.MarshalMsg(nil))
		if rest := require.Value(decoded.UnmarshalMsg(encoded)); len(rest) > 0 || len(encoded) > record.Msgsize() {
			t.Errorf("%d of %d bytes remain, and Msgsize is %d", len(rest), len(encoded), record.Msgsize())
		}
		if !reflect.DeepEqual(decoded.Content.Lock, record.Content.Lock) || (decoded.Unbound == nil) != (record.Unbound == nil) || (decoded.Underived == nil) != (record.Underived == nil) {
			t.Errorf("decoded %+v, expected %+v", decoded, record)
		}
		const fixedArrayHeader = 0x90
		if record.Content.Lock == nil && encoded[0] != fixedArrayHeader|RegisterCount {
			t.Errorf("a record without a lock starts with %#x, expected an array of %d elements", encoded[0], RegisterCount)
		}
	}
}
