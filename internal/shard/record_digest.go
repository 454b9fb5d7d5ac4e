package shard

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple Digest DigestRecords

// Digest is the sum of the hashes of some visible objects, versions and delete markers. Each shard keeps that of
// all its records current, so that the clusters can be compared without a scan. See ChangeRecorder.
type Digest struct {
	Sum         uint64 `json:"sum,string"` // Modulo 2^64.
	RecordCount int64  `json:"records"`
}

// Add returns the digest of the records of d and of other.
func (d Digest) Add(other Digest) Digest {
	return Digest{Sum: d.Sum + other.Sum, RecordCount: d.RecordCount + other.RecordCount}
}

// Subtract reverses Add.
func (d Digest) Subtract(other Digest) Digest {
	return Digest{Sum: d.Sum - other.Sum, RecordCount: d.RecordCount - other.RecordCount}
}

// digestRecord returns the digest of the record of key. It covers the registers' versions, the body's size and MD5, and
// the headers, tags, grants and lock that a read shows. The hash is part of the storage format.
func digestRecord(key object.Key, record *object.Record) Digest {
	if !record.IsVisible() || !key.IsObjectOrVersion() {
		return Digest{}
	}
	var fixed [object.RegisterCount*12 + 8 + 16 + 3]byte
	encoded := fixed[:0]
	for _, version := range record.GetVersions() {
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(encoded, uint32(version.Epoch)), version.Sequence)
	}
	encoded = append(binary.LittleEndian.AppendUint64(encoded, uint64(record.Content.Size)), record.Content.MD5[:]...)
	encoded = append(encoded, byte(record.Content.GetVersionInfo().Flags), byte(len(record.Headers.Values)), byte(len(record.Tags.Values)))
	hash := xxh3.HashStringSeed(key.Name, xxh3.HashSeed(encoded, uint64(key.Bucket)))
	for _, pairs := range [...][]object.Pair{record.Headers.Values, record.Tags.Values} {
		for _, pair := range pairs {
			hash = xxh3.HashStringSeed(pair.Value, xxh3.HashStringSeed(pair.Name, hash))
		}
	}
	for _, grant := range record.ACL.Grants {
		hash = xxh3.HashStringSeed(string(grant.Grantee), hash+uint64(grant.Permission))
	}
	if lock := record.Content.Lock; lock != nil {
		hash = xxh3.HashSeed(codec.Encode(lock), hash)
	}
	if envelope := record.Content.Envelope; envelope != nil {
		hash = xxh3.HashSeed(codec.Encode(envelope), hash)
	}
	return Digest{Sum: hash, RecordCount: 1}
}

func (s *state) isDigested(rowKey []byte) bool { return bytes.Compare(rowKey, s.DigestedBelow) < 0 }

func (s *state) hasDigest() bool { return bytes.Equal(s.DigestedBelow, versionRowsEnd) }

// setDigest records that row now holds a record with the given digest.
func (tx *transaction) setDigest(row *recordRow, digest Digest) {
	previous := row.storedDigest
	if row.storedDigest = digest; digest != previous && tx.state.isDigested(row.rowKey) {
		tx.recorders.recordChange(row.key, previous, tx.state.Digest)
		tx.state.Digest = tx.state.Digest.Subtract(previous).Add(digest)
	}
}

// DigestRecords adds the next records to the shard's Digest, which later writes keep current.
// Cluster versions before release.VersionSettledKeys had none. It has no result.
type DigestRecords struct {
	RowLimit int
}

// GetClusterVersion implements release.VersionedCommand.
func (*DigestRecords) GetClusterVersion() release.ClusterVersion { return release.VersionSettledKeys }

func (c *DigestRecords) apply(tx *transaction) (any, error) {
	return nil, tx.convertRecords(&tx.state.DigestedBelow, []byte{prefixRecord}, c.RowLimit, func(row *recordRow) error {
		tx.state.Digest = tx.state.Digest.Add(digestRecord(row.key, &row.Record))
		return nil
	})
}

// PlanDigest returns the next DigestRecords, or nil if the digest covers every record.
func (s *Shard) PlanDigest() (*DigestRecords, error) {
	if s.published.Load().hasDigest() {
		return nil, nil
	}
	return &DigestRecords{RowLimit: maxConversionLength}, nil
}
