package object

import "encoding/binary"

// A tombstone has no body, so it keeps the version that it replaced in the bytes of Content.MD5, which every record encodes.

// SetReplacedVersion stores the version of the content or the tombstone that c, a tombstone, replaces.
func (c *Content) SetReplacedVersion(version Version) {
	binary.BigEndian.PutUint32(c.MD5[:], uint32(version.Epoch))
	binary.BigEndian.PutUint64(c.MD5[4:], version.Sequence)
}

// GetReplacedVersion returns what SetReplacedVersion has stored in c, the content of an object or a version, or zero.
func (c *Content) GetReplacedVersion() Version {
	if !c.Deleted {
		return Version{}
	}
	return Version{Epoch: Epoch(binary.BigEndian.Uint32(c.MD5[:])), Sequence: binary.BigEndian.Uint64(c.MD5[4:])}
}
