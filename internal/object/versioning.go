package object

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strings"
)

//msgp:ignore VersionID
//msgp:vartuple VersionInfo

// In a versioned bucket each object version is a record of its own in NamespaceVersions, named by
// the Version of the write that created it. The null version is the key's record in NamespaceObjects.
// The current version is the visible record with the highest position.

// ContentFlags describes content that a versioned bucket wrote.
type ContentFlags uint8

// The flags. Their values are part of the storage format.
const (
	ContentHasVersionID ContentFlags = 1 << iota // It is not the null version.
	ContentIsDeleteMarker
	ContentMayCoverVersions // It is a null version that may lie above other versions.
	// ContentIsImplicitMarker is set in the plain delete of a cluster that may have missed that
	// versioning was enabled. That is a delete marker if a version lies beneath it, and otherwise a tombstone.
	ContentIsImplicitMarker
	ContentIsImported // An import has copied it from another store. It needs cluster version 4; from 5, the tombstone of such a version has it too.
	// ContentFollowsImport is set in a version that a user adds to an imported key while the import is open, and in its tombstone. It needs cluster version 5.
	ContentFollowsImport
)

// VersionInfo identifies one version of an object. Its zero value is a null version.
type VersionInfo struct {
	Version Version // Of the content.
	Flags   ContentFlags
	Source  Version // Content.Source, or zero.
}

// GetVersionInfo returns the VersionInfo of c.
func (c *Content) GetVersionInfo() VersionInfo {
	info := VersionInfo{Version: c.Version, Flags: c.Flags & (ContentHasVersionID | ContentIsDeleteMarker)}
	if c.Source != nil {
		info.Source = *c.Source
	}
	return info
}

// GetOrigin returns the version of the upload whose bytes c has.
func (c *Content) GetOrigin() Version { return *cmp.Or(c.Source, &c.Version) }

// GetOrigin is Content.GetOrigin.
func (i VersionInfo) GetOrigin() Version { return cmp.Or(i.Source, i.Version) }

// GetPosition returns the ID that orders the version among those of its key. It differs from GetID only for a null version.
func (i VersionInfo) GetPosition() VersionID { return VersionID{Version: i.Version, Source: i.Source} }

// GetPosition returns the position of a visible record.
func (r *Record) GetPosition() VersionID { return r.Content.GetVersionInfo().GetPosition() }

// CompareVersions orders the visible records of one key. The current version is the highest.
func CompareVersions(x, y *Record) int { return x.GetPosition().Compare(y.GetPosition()) }

// HasContent reports whether the record is visible and not a delete marker.
func (r *Record) HasContent() bool { return r.IsVisible() && !r.Content.Flags.IsDeleteMarker() }

// GetVersionID returns the ID of a visible record.
func (r *Record) GetVersionID() VersionID { return r.Content.GetVersionInfo().GetID() }

// IsDeleteMarker reports whether ContentIsDeleteMarker is set.
func (f ContentFlags) IsDeleteMarker() bool { return f&ContentIsDeleteMarker != 0 }

// IsImported reports whether ContentIsImported is set.
func (f ContentFlags) IsImported() bool { return f&ContentIsImported != 0 }

// MayCoverVersions reports whether ContentMayCoverVersions is set.
func (f ContentFlags) MayCoverVersions() bool { return f&ContentMayCoverVersions != 0 }

// GetID returns the ID of the version.
func (i VersionInfo) GetID() VersionID {
	if i.Flags&ContentHasVersionID == 0 {
		return NullVersionID
	}
	return i.GetPosition()
}

// HighestVersion is above every write.
var HighestVersion = Epoch(math.MaxUint32).GetEndVersion()

// VersionID selects one version of an object.
type VersionID struct {
	Version, Source Version // As in VersionInfo.
}

// Compare orders positions. A self-copy sorts directly above its source, so its bytes never rise above an upload that has yet to drain.
func (id VersionID) Compare(other VersionID) int {
	if order := id.GetOrigin().Compare(other.GetOrigin()); order != 0 {
		return order
	}
	return id.Version.Compare(other.Version)
}

// GetOrigin returns the version of the upload or delete marker at id, or of the upload that it has copied.
func (id VersionID) GetOrigin() Version {
	if id.Source != (Version{}) {
		return id.Source
	}
	return id.Version
}

// appendInverted appends an encoding of id that sorts higher positions first.
func (id VersionID) appendInverted(buffer []byte) []byte {
	if id.Source != (Version{}) {
		buffer = Version{Epoch: id.Source.Epoch, Sequence: id.Source.Sequence + 1}.appendInverted(buffer)
	}
	return id.Version.appendInverted(buffer)
}

func isPositionSize(size int) bool { return size == versionSize || size == 2*versionSize }

// decodeVersionID reverses VersionID.appendInverted. isPositionSize must accept the length of encoded.
func decodeVersionID(encoded []byte) VersionID {
	id := VersionID{Version: decodeInverted(encoded[len(encoded)-versionSize:])}
	if len(encoded) > versionSize {
		id.Source = decodeInverted(encoded)
		id.Source.Sequence--
	}
	return id
}

// No write has epoch zero, so these IDs name no other version.
var (
	CurrentVersionID = VersionID{}
	NullVersionID    = VersionID{Version: Version{Sequence: 1}}
	foreignVersionID = VersionID{Version: Version{Sequence: 2}} // Stands for the ID of another key.
)

const (
	nullVersionText   = "null"
	versionSize       = 4 + 8
	crcSize           = 4
	versionIDSize     = versionSize + crcSize
	copyIDSize        = versionIDSize + versionSize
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
	return hex.EncodeToString(binary.BigEndian.AppendUint32(id.appendInverted(nil), k.computeCRC()))
}

// ParseVersionID reverses FormatVersionID. The ID of another object selects a version that never exists.
func (k Key) ParseVersionID(text string) (VersionID, error) {
	if text == nullVersionText {
		return NullVersionID, nil
	}
	encoded, err := hex.DecodeString(text)
	if err != nil || (len(encoded) != versionIDSize && len(encoded) != copyIDSize) {
		return VersionID{}, fmt.Errorf("version ID %q is neither %s nor %d or %d hexadecimal digits", text, nullVersionText, 2*versionIDSize, 2*copyIDSize)
	}
	crcOffset := len(encoded) - crcSize
	if id := decodeVersionID(encoded[:crcOffset]); id.Version.Epoch != 0 && binary.BigEndian.Uint32(encoded[crcOffset:]) == k.computeCRC() {
		return id, nil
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
	return k.makeVersionedKey(NamespaceVersions, id)
}

// MakeKeyEditKey returns the key of the edits of cluster version 2 that apply to the versions of object k above base.
func (k Key) MakeKeyEditKey(base Version) Key {
	return k.makeVersionedKey(NamespaceKeyEdits, VersionID{Version: base})
}

func (k Key) makeVersionedKey(namespace Namespace, id VersionID) Key {
	digits := hex.AppendEncode(make([]byte, 0, 2*versionTextLength), id.appendInverted(make([]byte, 0, 2*versionSize)))
	return k.makeKey(namespace, escapeName(k.Name)+nameTerminator+string(digits))
}

// GetVersion returns the version in a key of NamespaceVersions or NamespaceKeyEdits.
func (k Key) GetVersion() Version {
	var encoded [versionSize]byte
	_, _ = hex.Decode(encoded[:], []byte(k.Name[max(0, len(k.Name)-versionTextLength):])) // makeVersionedKey wrote the digits.
	return decodeInverted(encoded[:])
}

// GetVersionID returns the ID in a key of NamespaceVersions.
func (k Key) GetVersionID() VersionID {
	_, digits, _ := strings.Cut(k.Name, nameTerminator)
	encoded, err := hex.AppendDecode(make([]byte, 0, 2*versionSize), []byte(digits))
	if err != nil || !isPositionSize(len(encoded)) {
		return VersionID{}
	}
	return decodeVersionID(encoded)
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
	return k.GetObjectKey().FormatVersionID(k.GetVersionID())
}
