package feed

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

func makeCursor(shardCount int) *Cursor {
	cursor := &Cursor{BucketStamp: 1 << 60, FeedID: 9, Epoch: 3, DrainedThrough: 2, IsCaughtUp: true, AccessStamp: 1<<32 - 1, Shards: Partition{}.ListShards(shardCount)}
	cursor.Inventory = InventoryCursor{RemainingCount: 1, InventoryPosition: InventoryPosition{Name: "a/b", Version: object.Version{Epoch: 1, Sequence: 7}}}
	for index := range cursor.Shards {
		position := Position{Index: 1 << 34, Seen: Vector{{Epoch: 3, Sequence: 1 << 34}, object.Epoch(3).GetEndVersion()}}
		cursor.Shards[index] = ShardCursor{Shard: topology.ShardID(index), Cluster: topology.ClusterA, Incarnations: 2, Position: position}
	}
	return cursor
}

func TestCursorOf512ShardsFitsInARequestAndParses(t *testing.T) {
	cursor := makeCursor(512)
	text := cursor.String()
	if parsed, err := ParseCursor(text); err != nil || !reflect.DeepEqual(parsed, cursor) || len(text) > 12<<10 {
		t.Errorf("a cursor of %d characters parses with error %v as %+v", len(text), err, parsed)
	}
}

func TestParseCursorChecksWhatFollowsAValidChecksum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data, _ := base64.RawURLEncoding.DecodeString(makeCursor(3).String())
		data = data[:rapid.IntRange(1, len(data)-checksumLength).Draw(t, "length")]
		data[rapid.IntRange(0, len(data)-1).Draw(t, "index")] = rapid.Byte().Draw(t, "value")
		cursor, err := ParseCursor(base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, object.ComputeCRC(data))))
		if (err != nil && !errors.Is(err, ErrInvalidCursor)) || (err == nil && (len(cursor.Shards) == 0 || cursor.Inventory.RemainingCount > len(cursor.Shards))) {
			t.Fatalf("the result is %+v with error %v", cursor, err)
		}
	})
}
