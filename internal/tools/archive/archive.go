// Package archive writes a large store of old objects directly into the indexes of stopped nodes, so that a benchmark can start from it.
package archive

import (
	"context"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// MaxObjectCount is below permutationPrime.
	MaxObjectCount   = 4_000_000_000
	permutationPrime = 1<<61 - 1
	goldenRatio      = 0x9e3779b97f4a7c15

	// paddingHeader is the header of every object that stands in for the random bytes of a photo's row: its digests, its extent and its body's key.
	paddingHeader = "x-amz-meta-archive"
	paddingLength = 80

	firstUploadTime = 1_600_000_000_000 // In Unix milliseconds.
	uploadPeriod    = 100_000_000_000
)

// runDivisors spreads the rows over three levels of the index, as random uploads do: a run has the indexes that the previous divisor divides and its own does not.
var runDivisors = []uint64{1, 10, 100, math.MaxUint64}

// Archive is a bucket of empty objects, whose rows are as large as those of photos. They are numbered from zero in the order of their names.
type Archive struct {
	Bucket      object.BucketID
	Owner       object.UserID
	ObjectCount uint64
	IsVersioned bool // Each object is one version with an ID, and otherwise a null version.
}

// The faults that seed an archive without and with IsVersioned.
const (
	SeedFault          = "seed-archive"
	SeedVersionedFault = "seed-versioned-archive"
)

// FormatFault returns the fault that seeds the archive: its name, and then the words that ParseArguments accepts.
func (a Archive) FormatFault() []string {
	name := SeedFault
	if a.IsVersioned {
		name = SeedVersionedFault
	}
	return []string{name, fmt.Sprint(uint64(a.Bucket)), string(a.Owner), fmt.Sprint(a.ObjectCount)}
}

// ParseArguments returns the archive that a bucket ID, an owner's user ID and an object count describe.
func ParseArguments(bucketID, owner, objectCount string) (Archive, error) {
	bucket, err := strconv.ParseUint(bucketID, 10, 64)
	if err != nil {
		return Archive{}, fmt.Errorf("the bucket ID is %q, expected a number", bucketID)
	}
	count, err := strconv.ParseUint(objectCount, 10, 64)
	if err != nil || count < 1 || count > MaxObjectCount {
		return Archive{}, fmt.Errorf("the object count is %q, expected 1 to %d", objectCount, uint64(MaxObjectCount))
	}
	return Archive{Bucket: object.BucketID(bucket), Owner: object.UserID(owner), ObjectCount: count}, nil
}

// FormatName returns the name of the object with the given index. The names lie evenly among those of workload.GetScatteredKeyName, and equal none.
func (a Archive) FormatName(index uint64) string {
	step := math.MaxUint64 / a.ObjectCount
	offset, _ := bits.Mul64(index*goldenRatio, step)
	var position [8]byte
	binary.BigEndian.PutUint64(position[:], index*step+offset)
	return string(append(hex.AppendEncode(append(make([]byte, 0, 32), "photos/"...), position[:]), ".png"...))
}

// PermuteIndex maps the numbers below ObjectCount to distinct indexes, which are spread evenly.
func (a Archive) PermuteIndex(number uint64) uint64 {
	multiplier, _ := bits.Mul64(goldenRatio, a.ObjectCount)
	for multiplier++; computeGCD(multiplier, a.ObjectCount) != 1; {
		multiplier++
	}
	return number % a.ObjectCount * multiplier % a.ObjectCount
}

func computeGCD(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// SeedNode writes the archive into the replicas of the stopped node of options. Its shards must be empty, and it must have flushed them.
func (a Archive) SeedNode(ctx context.Context, options node.Options) error {
	shardCount := options.Config.ShardCount
	countRecords := sync.OnceValue(func() []int64 {
		counts := make([]int64, shardCount)
		for index := range a.ObjectCount {
			counts[a.findShard(a.FormatName(index), shardCount)]++
		}
		return counts
	})
	return node.SeedReplicas(ctx, options, func(id topology.ShardID) rowstore.Seed {
		seed := &shard.Seed{Cluster: options.ID.GetSite(), Bucket: a.Bucket, RecordCount: countRecords()[id], LastSequence: a.ObjectCount, IsVersioned: a.IsVersioned}
		for run := range len(runDivisors) - 1 {
			seed.Runs = append(seed.Runs, a.generateRun(id, shardCount, runDivisors[run], runDivisors[run+1]))
		}
		return seed
	})
}

func (a Archive) findShard(name string, shardCount int) topology.ShardID {
	return topology.FindShard(object.Key{Bucket: a.Bucket, Name: name}, shardCount)
}

// generateRun yields the records of shard id whose index plus one is a multiple of stride and not of nextStride.
func (a Archive) generateRun(id topology.ShardID, shardCount int, stride, nextStride uint64) iter.Seq2[string, *object.Record] {
	return func(yield func(string, *object.Record) bool) {
		record := object.Record{Content: object.Content{MD5: md5.Sum(nil), Owner: a.Owner}}
		record.Headers.Values = []object.Pair{{Name: "content-type", Value: "image/png"}, {Name: paddingHeader}}
		for index := stride - 1; index < a.ObjectCount; index += stride {
			if name := a.FormatName(index); (index+1)%nextStride != 0 && a.findShard(name, shardCount) == id {
				if a.fillRecord(&record, index); !yield(name, &record) {
					return
				}
			}
		}
	}
}

// fillRecord sets the fields that depend on index. Neighboring keys get unrelated versions and dates, so that the order does not flatter compression.
func (a Archive) fillRecord(record *object.Record, index uint64) {
	const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	var source rand.PCG
	source.Seed(index, index*goldenRatio)
	var padding [paddingLength]byte
	for offset, random := 0, uint64(0); offset < len(padding); offset, random = offset+1, random>>8 {
		if offset%8 == 0 {
			random = source.Uint64()
		}
		padding[offset] = alphabet[random%uint64(len(alphabet))]
	}
	record.Headers.Values[1].Value = string(padding[:])
	record.Headers.ModifiedAt = firstUploadTime + int64(source.Uint64()%uploadPeriod)
	record.SetVersions(object.AllRegisters, object.Version{Epoch: shard.SeedEpoch, Sequence: 1 + index*(permutationPrime%a.ObjectCount)%a.ObjectCount})
}
