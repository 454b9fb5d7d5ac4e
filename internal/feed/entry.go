// Package feed defines the change feed of a bucket: the entries that a shard stores,
// the cursor that is valid on both clusters, and the events that consumers receive.
//
// It does no I/O. Package shard appends the entries, and package feedrpc serves them.
package feed

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false -unexported
//msgp:replace object.BucketID with:uint64
//msgp:replace object.UserID with:string
//msgp:replace object.Registers with:uint8
//msgp:replace object.Epoch with:uint32
//msgp:replace topology.Site with:uint8
//msgp:replace topology.ShardID with:uint32
//msgp:limit arrays:1048576
//msgp:vartuple Entry

// Kind says what an Entry describes. Its values are part of the storage format.
type Kind uint8

// The kinds. KindCurrent and KindInventory are never stored.
const (
	KindErased       Kind = iota // A purge has erased the entry.
	KindPut                      // New content.
	KindDeleteMarker             // A new delete marker.
	KindDelete                   // The version is absent.
	KindEdit                     // New headers, tags or grants.
	KindPurge                    // Key.Name is a prefix.
	KindCurrent                  // The current version after a KindDelete.
	KindInventory                // A version that an inventory found.
	KindLost                     // A removal whose name is erased, and for which no KindPurge stands. It needs release.VersionRecoveryRules.
)

// Origin says what caused an Entry. Its values are part of the storage format.
type Origin uint8

// The origins.
const (
	OriginClient Origin = iota
	OriginReplication
	OriginDrain
	OriginLifecycle
)

// Entry is the state of one record after a change.
type Entry struct {
	Kind    Kind
	Origin  Origin
	Key     object.Key       // Of the record: an object, a version or a prefix tombstone.
	Changed object.Registers // Of a KindEdit.
	Content object.VersionInfo
	// Versions is nil if every register has the version of Content.
	Versions *object.Versions

	// These are zero unless the record is visible.
	Size         int64
	MD5          [16]byte
	PartCount    int           // Zero unless the content is a multipart upload.
	LastModified int64         // Unix milliseconds.
	Owner        object.UserID // A stored entry omits State.Owner.
	Tags         []object.Pair
	Grants       []object.Grant
}

// NewEntry describes the content of record, and shares its slices.
func NewEntry(key object.Key, record *object.Record) Entry {
	entry := Entry{Kind: KindDelete, Key: key, Content: record.Content.GetVersionInfo()}
	if key.GetNamespace() == object.NamespacePrefixes {
		entry.Kind = KindPurge
	}
	if !record.IsVisible() {
		return entry
	}
	entry.Kind, entry.LastModified, entry.Owner = KindDeleteMarker, record.GetLastModified(), record.Content.Owner
	if !record.HasContent() {
		return entry
	}
	if entry.Kind, entry.Size, entry.MD5 = KindPut, record.Content.GetPlaintextSize(), record.Content.MD5; record.Content.Upload != nil {
		entry.PartCount = len(record.Content.Parts)
	}
	entry.Tags, entry.Grants = record.Tags.Values, record.ACL.Grants
	if record.GetLatestVersion() != record.Content.Version {
		entry.Versions = new(record.GetVersions())
	}
	return entry
}

// DescribeEdit returns the entry for a change from previous to record, which have the same
// content version. It reports false if no request can tell the two apart, except by their dates.
func DescribeEdit(key object.Key, previous, record *object.Record) (Entry, bool) {
	entry := NewEntry(key, record)
	if previous.IsVisible() != record.IsVisible() { // An implicit delete marker.
		return entry, true
	}
	if !record.HasContent() {
		return entry, false
	}
	entry.Kind, entry.Changed = KindEdit, record.FindDifferentRegisters(previous)
	if !slices.Equal(previous.Tags.Values, record.Tags.Values) {
		entry.Changed |= object.TagsRegister
	}
	if !slices.Equal(previous.ACL.Grants, record.ACL.Grants) {
		entry.Changed |= object.ACLRegister
	}
	return entry, entry.Changed != 0
}

// FindChangedRegisters compares e with previous, which describes the same content.
func (e *Entry) FindChangedRegisters(previous *Entry) (changed object.Registers) {
	previousVersions := previous.GetVersions()
	for index, version := range e.GetVersions() {
		if version != previousVersions[index] {
			changed |= 1 << index
		}
	}
	if !slices.Equal(previous.Tags, e.Tags) {
		changed |= object.TagsRegister
	}
	if !slices.Equal(previous.Grants, e.Grants) {
		changed |= object.ACLRegister
	}
	return changed
}

// FindEditedRegisters returns the registers whose versions follow that of the content.
func (e *Entry) FindEditedRegisters() (edited object.Registers) {
	for index, version := range e.GetVersions() {
		if version.After(e.Content.Version) {
			edited |= 1 << index
		}
	}
	return edited
}

// IsBlank reports whether e has no key, because a purge has erased it.
func (e *Entry) IsBlank() bool { return e.Kind == KindErased || e.Kind == KindLost }

// Clone returns a copy of e that shares no slice with a record.
func (e *Entry) Clone() Entry {
	clone := *e
	clone.Tags, clone.Grants = slices.Clone(e.Tags), slices.Clone(e.Grants)
	return clone
}

// GetVersions returns the version of each register.
func (e *Entry) GetVersions() object.Versions {
	if e.Versions != nil {
		return *e.Versions
	}
	version := e.Content.Version
	return object.Versions{version, version, version, version}
}

// GetVersionID returns the ID of the version that e describes.
func (e *Entry) GetVersionID() object.VersionID {
	if e.Key.IsVersion() {
		return e.Key.GetVersionID()
	}
	return object.NullVersionID
}
