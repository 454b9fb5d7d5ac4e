package admin

import (
	"context"
	"encoding/binary"
	"runtime"

	"github.com/tinylib/msgp/msgp"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
)

const (
	// maxRangeRecords bounds the records that one request reads.
	maxRangeRecords = 32768
	// partitionCount is the number of digests per range. The keys of a range are
	// partitioned by hash, so a few hot keys make only a few digests differ.
	partitionCount = 2048
	// yieldInterval is the number of records after which a scan lets requests run.
	yieldInterval = 128
)

// recordScanner is the part of a shard that verification reads.
type recordScanner interface {
	ScanRecords(from object.Key, visit func(object.Key, *object.Record) bool) error
}

// keyRange is the keys from From up to, but excluding, To. A nil To is the end of the shard.
type keyRange struct {
	From object.Key
	To   *object.Key
	// IncludesUploads adds the records of uploads and parts. A node before release.VersionKeyUnits would ignore it.
	IncludesUploads bool `json:",omitempty"`
}

func (r keyRange) includesKind(key object.Key) bool {
	namespace := key.GetNamespace()
	return key.IsObjectOrVersion() || (r.IncludesUploads && (namespace == object.NamespaceUploads || namespace == object.NamespaceParts))
}

// rangeDigest summarizes the visible objects of a range. Tombstones are left
// out, because the clusters collect them at different times.
type rangeDigest struct {
	// Next is where the scan stopped at maxRangeRecords; nil if it covered the range.
	Next        *object.Key
	ObjectCount int64
	Partitions  [partitionCount]uint64
}

// listRequest asks for the records in some partitions of a range.
type listRequest struct {
	Range      keyRange
	Partitions []int
}

// recordSummary is enough of a record to tell how it differs from another.
type recordSummary struct {
	Key         object.Key
	IsVisible   bool
	Bound       object.Registers // Those that hold a bound edit.
	Derived     object.Registers // Those that can differ until another record of the key has shipped.
	Versions    [object.RegisterCount]object.Version
	Hashes      [object.RegisterCount]uint64 // Of each register's version and value. That of the content includes its lock.
	LockVersion object.Version               `json:",omitzero"` // Of the last edit of the lock.
}

func findPartition(key object.Key) int {
	// Shards are chosen by the high bits of this hash, so the low bits are uniform.
	return int(xxh3.HashStringSeed(key.Name, uint64(key.Bucket)) % partitionCount)
}

func isKeyBefore(x, y object.Key) bool {
	return x.Bucket < y.Bucket || (x.Bucket == y.Bucket && x.Name < y.Name)
}

// scanRange visits the records in keys until visit returns false.
func scanRange(ctx context.Context, source recordScanner, keys keyRange, visit func(object.Key, *object.Record) bool) error {
	recordCount := 0
	err := source.ScanRecords(keys.From, func(key object.Key, record *object.Record) bool {
		if recordCount++; recordCount%yieldInterval == 0 {
			runtime.Gosched()
		}
		return (keys.To == nil || isKeyBefore(key, *keys.To)) && ctx.Err() == nil && (!keys.includesKind(key) || visit(key, record))
	})
	if err != nil {
		return err
	}
	return ctx.Err()
}

func digestRange(ctx context.Context, source recordScanner, keys keyRange) (*rangeDigest, error) {
	var hasher recordHasher
	digest, recordCount := new(rangeDigest), 0
	err := scanRange(ctx, source, keys, func(key object.Key, record *object.Record) bool {
		if recordCount++; recordCount > maxRangeRecords {
			digest.Next = new(key)
			return false
		}
		if record.IsVisible() {
			if key.IsObjectOrVersion() {
				digest.ObjectCount++
			}
			for _, hash := range hasher.hashRegisters(key, record) {
				digest.Partitions[findPartition(key)] += hash
			}
		}
		return true
	})
	return digest, err
}

func listRange(ctx context.Context, source recordScanner, request listRequest) ([]recordSummary, error) {
	isSelected := make(map[int]bool, len(request.Partitions))
	for _, partition := range request.Partitions {
		isSelected[partition] = true
	}
	var hasher recordHasher
	var summaries []recordSummary
	err := scanRange(ctx, source, request.Range, func(key object.Key, record *object.Record) bool {
		if isSelected[findPartition(key)] {
			summaries = append(summaries, hasher.summarizeRecord(key, record))
		}
		return true
	})
	return summaries, err
}

// recordHasher reuses one encoding buffer.
type recordHasher struct{ buffer []byte }

func (h *recordHasher) summarizeRecord(key object.Key, record *object.Record) recordSummary {
	return recordSummary{
		Key: key, IsVisible: record.IsVisible(), Bound: record.GetBoundRegisters(), Derived: record.GetDerivedRegisters(),
		Versions: record.GetVersions(), Hashes: h.hashRegisters(key, record), LockVersion: record.Content.Lock.GetLatestVersion(),
	}
}

// hashRegisters hashes each register, as a read shows it, together with the key and the register's index.
func (h *recordHasher) hashRegisters(key object.Key, record *object.Record) (hashes [object.RegisterCount]uint64) {
	h.buffer = binary.BigEndian.AppendUint64(h.buffer[:0], uint64(key.Bucket))
	h.buffer = append(h.buffer, key.Name...)
	seed, acl := xxh3.Hash(h.buffer), object.ACL{Version: record.ACL.Version, Grants: record.ACL.Grants}
	h.buffer = record.Content.AppendEarliestEncoding(h.buffer[:0])
	if lock := record.Content.Lock; lock != nil {
		h.buffer = codec.Append(h.buffer, lock)
	}
	if envelope := record.Content.Envelope; envelope != nil {
		h.buffer = codec.Append(h.buffer, envelope)
	}
	hashes[0] = xxh3.HashSeed(h.buffer, seed)
	for index, register := range [...]msgp.Marshaler{&record.Headers, &record.Tags, &acl} {
		h.buffer = codec.Append(h.buffer[:0], register)
		hashes[1+index] = xxh3.HashSeed(h.buffer, seed+uint64(1+index))
	}
	return hashes
}
