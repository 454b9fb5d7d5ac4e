package object

import (
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// write is one operation on a single key. Its version determines its values.
type write struct {
	version   Version
	registers Registers // AllRegisters for a put or a delete.
	isDelete  bool
	boundTo   *write // The put to which an edit is bound, if any.
}

// makeRecord returns the least record that a cluster can hold after w.
func (w write) makeRecord() Record {
	if w.boundTo == nil {
		return w.makeChange()
	}
	return BindEdit(w.boundTo.makeChange(), w.makeChange())
}

// makeChange returns a record with only the registers of w.
func (w write) makeChange() Record {
	label := w.version.String()
	var change Record
	switch {
	case w.isDelete:
		return NewTombstone(w.version)
	case w.registers.Has(ContentRegister):
		change.Content = Content{Owner: UserID(label)}
	}
	if w.registers.Has(HeadersRegister) {
		change.Headers.Values = []Pair{{"header", label}}
	}
	if w.registers.Has(TagsRegister) {
		change.Tags.Values = []Pair{{"tag", label}}
	}
	if w.registers.Has(ACLRegister) {
		change.ACL.Grants = []Grant{{UserID(label), PermissionRead}}
	}
	change.SetVersions(w.registers, w.version)
	return change
}

// drawWrites returns writes with distinct versions, in version order.
func drawWrites(t *rapid.T) []write {
	writes := make([]write, rapid.IntRange(1, 8).Draw(t, "count"))
	version := Version{Epoch: 1}
	for index := range writes {
		if rapid.Bool().Draw(t, "failover") {
			version = Version{Epoch: version.Epoch + 1}
		}
		version.Sequence++
		registers := rapid.SampledFrom([]Registers{AllRegisters, TagsRegister, ACLRegister, HeadersRegister | ACLRegister}).Draw(t, "registers")
		writes[index] = write{version: version, registers: registers, isDelete: registers == AllRegisters && rapid.Bool().Draw(t, "delete")}
		if target := &writes[rapid.IntRange(0, index).Draw(t, "target")]; registers != AllRegisters && target.registers == AllRegisters && !target.isDelete {
			writes[index].boundTo = target
		}
	}
	return writes
}

// drawReplica returns the record of a replica that has seen any subset of writes.
func drawReplica(t *rapid.T, writes []write) Record {
	var record Record
	for _, w := range writes {
		if rapid.Bool().Draw(t, "seen") {
			record = Merge(record, w.makeRecord())
		}
	}
	return record
}

func TestMergeIsCommutativeAssociativeAndIdempotent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		writes := drawWrites(t)
		x, y, z := drawReplica(t, writes), drawReplica(t, writes), drawReplica(t, writes)
		for law, sides := range map[string][2]Record{
			"commutative": {Merge(x, y), Merge(y, x)},
			"associative": {Merge(Merge(x, y), z), Merge(x, Merge(y, z))},
			"idempotent":  {Merge(Merge(x, y), y), Merge(x, y)},
		} {
			if !reflect.DeepEqual(sides[0], sides[1]) {
				t.Fatalf("merge is not %s: %+v != %+v", law, sides[0], sides[1])
			}
		}
	})
}

// replayWrites is a single store that runs writes in order, without comparing versions.
func replayWrites(writes []write) (stored *Record) {
	for _, w := range writes {
		change := w.makeChange()
		switch {
		case w.isDelete:
			stored = nil
		case w.registers == AllRegisters:
			stored = &change
		case stored == nil: // An edit of a missing object has no effect.
		case w.boundTo != nil && w.boundTo.version != stored.Content.Version: // The precondition fails.
		case w.registers == TagsRegister:
			stored.Tags = change.Tags
		case w.registers == ACLRegister:
			stored.ACL = change.ACL
		default:
			stored.Headers, stored.ACL = change.Headers, change.ACL
		}
	}
	return stored
}

func TestMergeInAnyOrderEqualsSequentialReplay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		writes := drawWrites(t)
		var merged Record
		for _, w := range rapid.Permutation(slices.Concat(writes, writes)).Draw(t, "arrival order") {
			merged = Merge(merged, w.makeRecord())
		}
		expected := replayWrites(writes)
		merged.Unbound = nil // No read shows it.
		if merged.IsVisible() != (expected != nil) || (expected != nil && !reflect.DeepEqual(merged, *expected)) {
			t.Fatalf("merged %+v, expected %+v", merged, expected)
		}
	})
}

func TestRecordDecodesIntoReusedMemory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		writes := drawWrites(t)
		var decoded Record
		for range 3 {
			record := drawReplica(t, writes)
			record.SetDate(Date{Time: rapid.Int64Range(0, 1).Draw(t, "date")})
			encoded, _ := record.MarshalMsg(nil)
			rest, err := decoded.UnmarshalMsg(encoded)
			if again, _ := decoded.MarshalMsg(nil); err != nil || len(rest) > 0 || !slices.Equal(again, encoded) {
				t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, record)
			}
			if decoded.GetBoundRegisters() != record.GetBoundRegisters() || decoded.GetDate() != record.GetDate() {
				t.Fatalf("decoded %+v, expected %+v", decoded, record)
			}
		}
	})
}
