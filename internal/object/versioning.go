package object

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
)

//msgp:ignore VersionID
//msgp:vartuple VersionInfo

// In a versioned bucket each object version is a record of its own in NamespaceVersions, named by
// the Version of the write that created it. The null version is the key's record in NamespaceObjects.
// The current version is the visible record with the highest content version. No row stores which that is.

// ContentFlags describes content that a versioned bucket wrote.
type ContentFlags uint8

// The flags. Their values are part of the storage format.
const (
	ContentHasVersionID ContentFlags = 1 << iota // It is not the null version.
	ContentIsDeleteMarker
)

// VersionInfo identifies one version of an object. Its zero value is a null version.
type VersionInfo struct {
	Version Version // Of the content. It orders the versions of a key.
	Flags   ContentFlags
}

// GetVersionInfo returns the VersionInfo of c.
func (c *Content) GetVersionInfo() VersionInfo {
	return VersionInfo{Version: c.Version, Flags: c.Flags}
}

// HasContent reports whether the record is visible and not a delete marker.
func (r *Record) HasContent() bool { return r.IsVisible() && !r.Content.Flags.IsDeleteMarker() }

// GetVersionID returns the ID of a visible record.
func (r *Record) GetVersionID() VersionID { return r.Content.GetVersionInfo().GetID() }

// IsDeleteMarker reports whether ContentIsDeleteMarker is set.
func (f ContentFlags) IsDeleteMarker() bool { return f&ContentIsDeleteMarker != 0 }

// GetID returns the ID of the version.
func (i VersionInfo) GetID() VersionID {
	if i.Flags&ContentHasVersionID == 0 {
		return NullVersionID
	}
	return VersionID(i.Version)
}

// HighestVersion is above every write.
var HighestVersion = Epoch(math.MaxUint32).GetEndVersion()

// VersionID selects one version of an object.
type VersionID Version

// No write has epoch zero, so these IDs name no other version.
var (
	CurrentVersionID = VersionID{}
	NullVersionID    = VersionID{Sequence: 1}
	foreignVersionID = VersionID{Sequence: 2} // Stands for the ID of another key.
)

const (
	nullVersionText   = "null"
	versionSize       = 4 + 8
	versionIDSize     = versionSize + 4
	versionTextLength = 2 * versionSize
)

// appendInverted appends an encoding of v that sorts higher versions first.
func (v Version) appendInverted(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, ^uint32(v.Epoch)), ^v.Sequence)
}

func decodeInverted(encoded []byte) Version {
	return Version{Epoch: Epoch(^binary.BigEndian.Uint32(encoded)), Sequence: ^binary.BigEndian.Uint64(encoded[4:])}
}

// computeCRC distinguishes the IDs of different keys, whose shards issue the same versions.
func (k Key) computeCRC() uint32 { return ComputeCRC([]byte(k.Name)) ^ uint32(k.Bucket) }

// FormatVersionID returns the S3 version ID of a version of object k.
func (k Key) FormatVersionID(id VersionID) string {
	if id == NullVersionID {
		return nullVersionText
	}
	return hex.EncodeToString(binary.BigEndian.AppendUint32(Version(id).appendInverted(nil), k.computeCRC()))
}

// ParseVersionID reverses FormatVersionID. The ID of another object selects a version that never exists.
func (k Key) ParseVersionID(text string) (VersionID, error) {
	if text == nullVersionText {
		return NullVersionID, nil
	}
	encoded, err := hex.DecodeString(text)
	if err != nil || len(encoded) != versionIDSize {
		return VersionID{}, fmt.Errorf("version ID %q is neither %s nor %d hexadecimal digits", text, nullVersionText, 2*versionIDSize)
	}
	if version := decodeInverted(encoded); version.Epoch != 0 && binary.BigEndian.Uint32(encoded[versionSize:]) == k.computeCRC() {
		return VersionID(version), nil
	}
	return foreignVersionID, nil
}

// MakeVersionPrefix returns the start that is common to the versions of the objects whose names start with k.Name.
func (k Key) MakeVersionPrefix() Key { return k.makeKey(NamespaceVersions, escapeName(k.Name)) }

// MakeVersionKey returns the key of the record of a version of object k.
// The key of CurrentVersionID has no record; a read resolves it.
func (k Key) MakeVersionKey(id VersionID) Key {
	if id == NullVersionID {
		return k
	}
	return k.makeVersionedKey(NamespaceVersions, Version(id))
}

// MakeKeyEditKey returns the key of the edits that apply to the versions of object k above base.
func (k Key) MakeKeyEditKey(base Version) Key { return k.makeVersionedKey(NamespaceKeyEdits, base) }

func (k Key) makeVersionedKey(namespace Namespace, version Version) Key {
	return k.makeKey(namespace, escapeName(k.Name)+nameTerminator+hex.EncodeToString(version.appendInverted(make([]byte, 0, versionSize))))
}

// GetVersion returns the version in a key of NamespaceVersions or NamespaceKeyEdits.
func (k Key) GetVersion() Version {
	var encoded [versionSize]byte
	_, _ = hex.Decode(encoded[:], []byte(k.Name[max(0, len(k.Name)-versionTextLength):])) // makeVersionedKey wrote the digits.
	return decodeInverted(encoded[:])
}

// IsVersion reports whether k is in NamespaceVersions.
func (k Key) IsVersion() bool { return k.GetNamespace() == NamespaceVersions }

// IsObjectOrVersion reports whether S3 can read the record of k.
func (k Key) IsObjectOrVersion() bool { return k.IsObject() || k.IsVersion() }

// IsCurrentVersion reports whether k is the key of CurrentVersionID.
func (k Key) IsCurrentVersion() bool { return k.IsVersion() && k.GetVersion() == Version{} }

// DescribeVersionID returns the S3 version ID in a key of NamespaceVersions, and otherwise "".
func (k Key) DescribeVersionID() string {
	if !k.IsVersion() {
		return ""
	}
	return k.GetObjectKey().FormatVersionID(VersionID(k.GetVersion()))
}
