package feed

import "github.com/epochstore/epochstore/internal/object"

//msgp:vartuple InventoryQuery InventoryBatch InventoryPosition

// InventoryPosition follows the given version of Name. Without a version it precedes all versions of Name.
type InventoryPosition struct {
	Name            string
	Version, Source object.Version // An object.VersionID.
}

// InventoryQuery selects versions of one shard, in the order of a listing.
type InventoryQuery struct {
	Bucket             object.BucketID
	Prefix             string
	From               InventoryPosition
	MaxCount, MaxBytes int
}

// InventoryBatch is the result of an InventoryQuery.
type InventoryBatch struct {
	Changes  []Change
	Next     InventoryPosition // Zero after the last version.
	Revision uint64            // See Batch.
}
