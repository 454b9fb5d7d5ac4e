package shard

import "github.com/epochstore/epochstore/internal/object"

//msgp:vartuple Change

// ChangeKind says what a user did to an object.
type ChangeKind uint8

// The kinds of change. They are part of the storage format.
const (
	ChangeUnknown ChangeKind = iota // An earlier release logged the result.
	ChangeEdit
	ChangeUpload
	ChangeDelete
)

// Change describes a dirty entry's last upload or delete, or else its first edit. It only feeds the drain report.
type Change struct {
	Kind         ChangeKind
	DelaySeconds int64 // After the entry's oldest change.
}

// describeChange returns the Change of e, which stood for the given registers of record.
func (e *DirtyEntry) describeChange(record *object.Record, changed object.Registers) Change {
	switch {
	case !changed.Has(object.ContentRegister):
		return Change{Kind: ChangeEdit}
	case !e.FindChanges(record).Has(object.ContentRegister): // The peer's write has replaced the upload.
		return Change{Kind: ChangeUpload}
	}
	change := Change{Kind: ChangeDelete}
	if record.HasContent() {
		change.Kind = ChangeUpload
	}
	if record.Headers.Version == record.Content.Version && record.Content.Version != e.OldestChange.Version {
		change.DelaySeconds = max(0, record.Headers.ModifiedAt-e.OldestChange.Time) / 1000
	}
	return change
}
