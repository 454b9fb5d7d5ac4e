package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// TestDecodeKeyFindsItsFields fails if a field is inserted into Write.
func TestDecodeKeyFindsItsFields(t *testing.T) {
	var decoded Write
	for _, write := range []Write{
		{Key: object.Key{Bucket: 7, Name: "first"}, Versioning: VersioningEnabled},
		{Key: object.Key{Bucket: 7, Name: "second"}, Versioning: VersioningEnabled},
		{Key: object.Key{Bucket: 8, Name: "third"}},
	} {
		write.Record = new(object.NewTombstone(object.Version{Epoch: 1}))
		require.NoError(t, decoded.decodeKey(codec.Append(nil, &write)))
		if decoded.Key != write.Key || decoded.Versioning != write.Versioning {
			t.Errorf("decoded key %v and versioning %d, expected %v and %d", decoded.Key, decoded.Versioning, write.Key, write.Versioning)
		}
	}
}
