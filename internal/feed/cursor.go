package feed

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:ignore Cursor ShardCursor InventoryCursor Partition cursorCodec

// Errors of a request for changes. Wrap them to add the reason.
var (
	ErrNoFeed        = errors.New("the bucket has no change feed")
	ErrInvalidCursor = errors.New("the cursor is invalid")
	ErrExpiredCursor = errors.New("the cursor has expired")
)

const (
	cursorFormat   = 1
	checksumLength = 4
	// accessStampShift puts Cursor.AccessStamp above the byte of flags, where an earlier release ignores it.
	accessStampShift = 8
	// mixedAccessStamp is even, unlike that of any settings.
	mixedAccessStamp = 2
)

// Cursor is a consumer's progress in some shards of one feed. It is valid on both clusters.
type Cursor struct {
	// BucketStamp distinguishes the bucket from those of the same name, and from those of other deployments.
	BucketStamp uint64
	FeedID      uint64
	// The consumer has received the markers up to these epochs.
	Epoch, DrainedThrough, AbandonedThrough object.Epoch
	IsCaughtUp                              bool          // The last request read every shard to its end.
	Shards                                  []ShardCursor // In ascending order, and never empty.
	Inventory                               InventoryCursor
	// AccessStamp identifies the bucket's settings that determined the owners and grants in the consumer's events. Zero means unknown.
	AccessStamp uint32
}

// ShardCursor is the part of a Cursor for one shard.
type ShardCursor struct {
	Shard topology.ShardID
	// Cluster issued Position. If it is zero, the consumer starts at the oldest entry.
	Cluster topology.Site
	// Incarnations is the sum of the shard's incarnations in both clusters. It rises whenever either may have lost entries.
	Incarnations uint64
	Position     Position
}

// InventoryCursor is the progress of the inventory that precedes the changes.
type InventoryCursor struct {
	RemainingCount int // The inventory is at this many shards from the end of Cursor.Shards; zero once it has ended.
	InventoryPosition
}

// Partition selects the shards whose ID is Index modulo Count. The zero Partition selects all.
type Partition struct{ Index, Count int }

// ParsePartition parses the form INDEX/COUNT.
func ParsePartition(text string) (partition Partition, err error) {
	if _, err := fmt.Sscanf(text, "%d/%d", &partition.Index, &partition.Count); err != nil || partition.String() != text || partition.Index < 0 || partition.Index >= partition.Count {
		return Partition{}, fmt.Errorf("partition %q does not have the form INDEX/COUNT with INDEX from 0 to COUNT-1", text)
	}
	return partition, nil
}

func (p Partition) String() string { return fmt.Sprintf("%d/%d", p.Index, p.Count) }

// ListShards returns cursors that start at the oldest entries.
func (p Partition) ListShards(shardCount int) (shards []ShardCursor) {
	for id := p.Index; id < shardCount; id += min(max(p.Count, 1), shardCount) {
		shards = append(shards, ShardCursor{Shard: topology.ShardID(id)})
	}
	return shards
}

// JoinCursors returns one cursor for the shards of cursors, which are of different partitions of one feed and have no inventory.
func JoinCursors(cursors []*Cursor) *Cursor {
	joined := *cursors[0]
	joined.Shards, joined.IsCaughtUp = nil, false
	for _, cursor := range cursors {
		joined.Shards = append(joined.Shards, cursor.Shards...)
		joined.Epoch, joined.DrainedThrough = min(joined.Epoch, cursor.Epoch), min(joined.DrainedThrough, cursor.DrainedThrough)
		joined.FeedID, joined.AbandonedThrough = min(joined.FeedID, cursor.FeedID), min(joined.AbandonedThrough, cursor.AbandonedThrough)
		if joined.AccessStamp = cmp.Or(joined.AccessStamp, cursor.AccessStamp); cursor.AccessStamp != 0 && cursor.AccessStamp != joined.AccessStamp {
			joined.AccessStamp = mixedAccessStamp
		}
	}
	slices.SortFunc(joined.Shards, func(x, y ShardCursor) int { return int(x.Shard) - int(y.Shard) })
	return &joined
}

// String returns the form that consumers store. A cursor must fit in a URL, so a shard takes only about 16 characters.
func (c *Cursor) String() string {
	encoder := cursorCodec{data: []byte{cursorFormat}}
	copied := *c
	copied.Shards = slices.Clone(c.Shards)
	encoder.transferCursor(&copied)
	data := append(encoder.data, c.Inventory.Name...) //nolint:gocritic // encoder is not used again.
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, object.ComputeCRC(data)))
}

// ParseCursor reverses Cursor.String.
func ParseCursor(text string) (*Cursor, error) {
	errMalformed := fmt.Errorf("%w: it is not one that a response returned, or was truncated", ErrInvalidCursor)
	data, err := base64.RawURLEncoding.DecodeString(text)
	length := len(data) - checksumLength
	if err != nil || length < 1 || object.ComputeCRC(data[:length]) != binary.BigEndian.Uint32(data[length:]) {
		return nil, errMalformed
	}
	if data[0] != cursorFormat {
		return nil, fmt.Errorf("%w: it has format %d, expected %d", ErrInvalidCursor, data[0], cursorFormat)
	}
	cursor, decoder := new(Cursor), cursorCodec{data: data[1:length], isDecoding: true}
	decoder.transferCursor(cursor)
	cursor.Inventory.Name = string(decoder.data)
	if remaining := cursor.Inventory.RemainingCount; decoder.hasFailed || len(cursor.Shards) == 0 || remaining < 0 || remaining > len(cursor.Shards) {
		return nil, errMalformed
	}
	for index := 1; index < len(cursor.Shards); index++ {
		if cursor.Shards[index].Shard <= cursor.Shards[index-1].Shard {
			return nil, errMalformed
		}
	}
	return cursor, nil
}

// cursorCodec encodes or decodes a sequence of varints, so that one function defines the format.
type cursorCodec struct {
	data                  []byte
	isDecoding, hasFailed bool
}

func transferInteger[Integer ~int | ~uint8 | ~uint32 | ~uint64](c *cursorCodec, value *Integer) {
	if !c.isDecoding {
		c.data = binary.AppendUvarint(c.data, uint64(*value))
		return
	}
	decoded, length := binary.Uvarint(c.data)
	*value, c.data, c.hasFailed = Integer(decoded), c.data[max(length, 0):], c.hasFailed || length <= 0
}

func (c *cursorCodec) transferVersion(version *object.Version) {
	transferInteger(c, &version.Epoch)
	version.Sequence++ // The end of an epoch becomes zero.
	transferInteger(c, &version.Sequence)
	version.Sequence--
}

func (c *cursorCodec) transferCursor(cursor *Cursor) {
	flags := uint64(cursor.AccessStamp) << accessStampShift
	if cursor.IsCaughtUp {
		flags |= 1
	}
	shardCount := uint32(len(cursor.Shards))
	transferInteger(c, &flags)
	transferInteger(c, &shardCount)
	transferInteger(c, &cursor.BucketStamp)
	transferInteger(c, &cursor.FeedID)
	for _, epoch := range [...]*object.Epoch{&cursor.Epoch, &cursor.DrainedThrough, &cursor.AbandonedThrough} {
		transferInteger(c, epoch)
	}
	if c.isDecoding {
		cursor.AccessStamp = uint32(flags >> accessStampShift)
		cursor.IsCaughtUp, cursor.Shards = flags&1 != 0, make([]ShardCursor, min(int(shardCount), len(c.data)))
	}
	for index := range cursor.Shards {
		shard := &cursor.Shards[index]
		transferInteger(c, &shard.Shard)
		transferInteger(c, &shard.Cluster)
		transferInteger(c, &shard.Incarnations)
		transferInteger(c, &shard.Position.Index)
		c.transferVersion(&shard.Position.Seen[0])
		c.transferVersion(&shard.Position.Seen[1])
	}
	transferInteger(c, &cursor.Inventory.RemainingCount)
	c.transferVersion(&cursor.Inventory.Version)
	c.transferVersion(&cursor.Inventory.Source)
}
