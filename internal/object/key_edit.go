package object

import (
	"encoding/hex"
	"strings"
)

//msgp:ignore KeyEdit KeyEditFlags
//msgp:vartuple Underived

// KeyEdit identifies an edit without a version ID that may have found a stale version. The name of its record encodes it.
type KeyEdit struct {
	Version Version
	Found   VersionID // The position of the version that was current, or zero.
	Flags   KeyEditFlags
	// HasSnapshotPrefix is set in a snapshot whose key follows MakeSnapshotStart. A legacy one lies among the edits.
	HasSnapshotPrefix bool
}

// KeyEditFlags selects the rules of a KeyEdit.
type KeyEditFlags uint8

// The flags. Their values are part of the storage format.
const (
	KeyEditFoundNull      KeyEditFlags = 1 << iota // Found is a null version.
	KeyEditOnlyRestricts                           // Only Found authorized it, so it adds no grant to another version.
	KeyEditIsCopy                                  // The preceding version is a self-copy of Found.
	KeyEditIsSnapshot                              // It edits nothing, and keeps registers of Found for a self-copy that has yet to drain.
	KeyEditIsSibling                               // With KeyEditIsCopy: it edits nothing, and keeps registers of Found, a copy that the preceding version did not find.
	KeyEditIsBound                                 // It had a condition on the content, so it changes only versions with the bytes of Found, whose MD5 it has.
	KeyEditFoundMultipart                          // Found is a multipart upload, so its self-copies have another ETag.
	KeyEditDerivesFound                            // The row of Found lacks the edit, so Found gets it only as the target, and otherwise only loses grants.
)

// IsStoredAt reports whether the version at position has e in its own row, so that nothing is derived for it.
func (e KeyEdit) IsStoredAt(position VersionID) bool {
	return position == e.Found && e.Flags&KeyEditDerivesFound == 0
}

// keyEditMarker sorts after the hexadecimal digits of MakeKeyEditKey.
const keyEditMarker = "k"

// MakeKeyEditPrefix returns the start that is common to the keys of each KeyEdit of object k.
func (k Key) MakeKeyEditPrefix() Key {
	return k.makeKey(NamespaceKeyEdits, escapeName(k.Name)+nameTerminator+keyEditMarker)
}

// The name of a key edit starts with a group, which has the bits of some flags and oddEpochGroup. Snapshots follow all other key edits.
// Each cluster's have their own groups, so that a unit skips those of the peer with one seek.
const oddEpochGroup = 0x10

// MakeSelfCopyPrefix is MakeKeyEditPrefix for the edits with KeyEditIsCopy.
func (k Key) MakeSelfCopyPrefix() Key { return KeyEdit{Flags: KeyEditIsCopy}.MakeGroupPrefix(k) }

// MakeSnapshotStart returns a key that precedes each KeyEdit of object k with HasSnapshotPrefix, and follows the others.
func (k Key) MakeSnapshotStart() Key {
	return KeyEdit{Flags: KeyEditIsSnapshot, HasSnapshotPrefix: true}.MakeGroupPrefix(k)
}

// MakeGroupPrefix returns the start that is common to the keys of the given object's edits in the group of e.
func (e KeyEdit) MakeGroupPrefix(objectKey Key) Key {
	group := byte(e.Flags & KeyEditIsCopy)
	if e.HasSnapshotPrefix {
		group = byte(e.Flags&(KeyEditIsSnapshot|KeyEditFoundNull)) | byte(e.Version.Epoch%2)*oddEpochGroup
	}
	key := objectKey.MakeKeyEditPrefix()
	key.Name += hex.EncodeToString([]byte{group})
	return key
}

// MakeFoundPrefix is MakeGroupPrefix for the edits that also agree with e in Found.
func (e KeyEdit) MakeFoundPrefix(objectKey Key) Key {
	key := e.MakeGroupPrefix(objectKey)
	key.Name += hex.EncodeToString(e.Found.Source.appendInverted(e.Found.Version.appendInverted(nil)))
	return key
}

// MakeKey returns the key of the record of e, an edit of the given object.
func (e KeyEdit) MakeKey(objectKey Key) Key {
	key := e.MakeFoundPrefix(objectKey)
	key.Name += hex.EncodeToString(append(e.Version.appendInverted(nil), byte(e.Flags)))
	return key
}

// ParseKeyEdit reverses KeyEdit.MakeKey.
func (k Key) ParseKeyEdit() (edit KeyEdit, isKeyEdit bool) {
	if k.GetNamespace() != NamespaceKeyEdits {
		return edit, false
	}
	const flagsOffset = 1 + 3*versionSize
	_, digits, _ := strings.Cut(k.Name, nameTerminator+keyEditMarker)
	encoded, err := hex.DecodeString(digits)
	if err != nil || len(encoded) != flagsOffset+1 {
		return edit, false
	}
	found := VersionID{Version: decodeInverted(encoded[1:]), Source: decodeInverted(encoded[1+versionSize:])}
	return KeyEdit{
		Version: decodeInverted(encoded[1+2*versionSize:]), Flags: KeyEditFlags(encoded[flagsOffset]), Found: found,
		HasSnapshotPrefix: KeyEditFlags(encoded[0])&KeyEditIsSnapshot != 0,
	}, true
}

// Underived is the metadata of a record without the key edits that have been derived for it. It is immutable once a Record points to it.
type Underived struct {
	Fields  Fields
	Unbound *Fields
}

// SetDerivedEdits makes r, which has no derived edits, show the metadata of derived until RemoveDerivedEdits.
func (r *Record) SetDerivedEdits(derived *Record) {
	if derived.GetVersions() != r.GetVersions() || !derived.HasSameDelegations(r) {
		underived := &Underived{Fields: r.getFields(), Unbound: r.Unbound}
		r.setMetadata(derived.getFields(), derived.Unbound)
		r.Underived = underived
	}
}

// RemoveDerivedEdits reverses SetDerivedEdits, if that has changed r.
func (r *Record) RemoveDerivedEdits() {
	if r.Underived != nil {
		r.setMetadata(r.Underived.Fields, r.Underived.Unbound)
	}
}

// GetDerivedRegisters returns the registers that each cluster derives from other records of the key.
func (r *Record) GetDerivedRegisters() Registers {
	if r.Content.Flags&ContentIsImplicitMarker != 0 {
		return AllRegisters
	}
	underived := *r
	underived.RemoveDerivedEdits()
	return r.FindDifferentRegisters(&underived)
}

func (r *Record) getFields() Fields { return Fields{Headers: r.Headers, Tags: r.Tags, ACL: r.ACL} }

func (r *Record) setMetadata(fields Fields, unbound *Fields) {
	date := r.GetDate()
	r.Headers, r.Tags, r.ACL, r.Unbound, r.Underived = fields.Headers, fields.Tags, fields.ACL, unbound, nil
	r.SetDate(date)
}
