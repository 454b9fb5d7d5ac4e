package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

// A purge can overtake an upload whose body already waits in the receiver's pack. The
// offer then raises only the date of the tombstone.
func TestPurgedOfferLeavesOtherBodiesOfItsPackReadable(t *testing.T) {
	p := newTestPacker(t)
	purgedKey, keptKey := object.Key{Bucket: 1, Name: "alice/photo"}, object.Key{Bucket: 1, Name: "bob/photo"}
	p.put(purgedKey, "first")
	commit, extents := p.writePack([]byte("purged"), []byte("kept"))
	purged, kept := makeInlineRecord("purged"), makeInlineRecord("kept")
	purged.SetVersions(object.AllRegisters, object.Version{Epoch: 2, Sequence: 1})
	purged.Headers.ModifiedAt = 1 << 50
	kept.SetVersions(object.AllRegisters, object.Version{Epoch: 2, Sequence: 2})
	prefix := object.Key{Bucket: 1, Name: "alice/"}.MakePrefixKey()

	p.run(commit)
	p.run(&Merge{Offers: []Offer{{Key: prefix, Record: object.NewTombstone(object.Version{Epoch: 2, Sequence: 3})}}})
	p.run(&Merge{Offers: []Offer{{Key: purgedKey, Record: *purged, Packed: &extents[0]}, {Key: keptKey, Record: *kept, Packed: &extents[1]}}})
	p.run(&ReleasePacks{Numbers: []uint64{commit.Layout.ID.Number}})
	if bodies := p.listBodies(); len(bodies) != 1 {
		t.Errorf("%d rows have a body, expected only that of %v", len(bodies), keptKey)
	}

	p.run(&Merge{Offers: []Offer{{Key: purgedKey, Record: object.NewTombstone(object.Version{Epoch: 2, Sequence: 4})}}})
	if _, body := p.read(keptKey); string(body) != "kept" {
		t.Errorf("%v has the body %q, expected %q", keptKey, body, "kept")
	}
	p.requireCountersMatchRows()
}
