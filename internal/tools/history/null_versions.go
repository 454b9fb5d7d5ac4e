package history

import (
	"cmp"
	"slices"
	"strings"
)

// All null versions of a key share one ID, so a VersionedKey appends their ETags to it.
// A null delete marker has no ETag. It counts only as the removal of the previous null version.

// NullVersionID is the ID of a version that was added while versioning was suspended.
const NullVersionID = "null"

func (v ObjectVersion) isNull() bool { return strings.HasPrefix(v.ID, NullVersionID) }

func (v ObjectVersion) isNullMarker() bool { return v.isNull() && v.ETag == "" }

func (v ObjectVersion) withUniqueID() ObjectVersion {
	if cmp.Or(v.ID, NullVersionID) == NullVersionID {
		v.ID = NullVersionID + v.ETag
	}
	return v
}

// assignUniqueIDs returns versions with unique IDs, and without a null delete marker.
func assignUniqueIDs(versions []ObjectVersion) (unique []ObjectVersion) {
	for _, version := range versions {
		unique = append(unique, version.withUniqueID())
	}
	return slices.DeleteFunc(unique, ObjectVersion.isNullMarker)
}
