package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestCollectedDeletesSpareUnshippedObjectsAndPrefixTombstones(t *testing.T) {
	r := newTestReplica(t, topology.ClusterA)
	makeKey := func(name string) object.Key { return object.Key{Bucket: 1, Name: name} }
	r.write(&Write{Operation: OperationDeletePrefix, Key: makeKey("ann/")})
	r.put(makeKey("ann/shipped"), "body")
	r.put(makeKey("ann/deleted"), "body")
	deletes := &ApplyCollectedDeletes{Stable: r.put(makeKey("ann/shipped-last"), "body").Version}
	r.put(makeKey("ann/unshipped"), "body")
	require.NoError(t, r.ScanRecords(object.Key{}, func(key object.Key, _ *object.Record) bool {
		if key.Name != "ann/shipped" && key.Name != "ann/shipped-last" {
			deletes.Keys = append(deletes.Keys, key)
		}
		return true
	}))
	if len(deletes.Keys) != 3 {
		t.Fatalf("the peer lacks %v, expected two objects and the prefix tombstone", deletes.Keys)
	}
	r.run(deletes)
	for name, expected := range map[string]bool{"ann/shipped": true, "ann/deleted": false, "ann/unshipped": true} {
		if record, _ := r.read(makeKey(name)); record.IsVisible() != expected {
			t.Errorf("%s is visible: %t, expected %t", name, !expected, expected)
		}
	}
}

func TestOwnDeleteThatReturnsAfterARestoreRetainsNothing(t *testing.T) {
	r, key := newTestReplica(t, topology.ClusterA), object.Key{Bucket: 1, Name: "photo"}
	deleted := r.put(key, "body").Version
	deleted.Sequence++
	r.run(&Merge{Offers: []Offer{{Key: key, Record: object.NewTombstone(deleted)}}})
	if record, _ := r.read(key); record.IsVisible() || len(r.ListRetentionPeriods()) > 0 {
		t.Errorf("the record is %+v and the retention %+v, expected a tombstone and none", record, r.ListRetentionPeriods())
	}
}

func TestOfferThatItsSendersLaterWriteOvertookIsNotSuperseded(t *testing.T) {
	r, key := newTestReplica(t, topology.ClusterB), object.Key{Bucket: 1, Name: "photo"}
	for _, sequence := range []uint64{2, 1} {
		outcomes := r.run(&Merge{Offers: []Offer{{Key: key, Record: object.NewTombstone(object.Version{Epoch: 1, Sequence: sequence})}}}).([]Outcome)
		if superseded := outcomes[0].GetSuperseded(); superseded != 0 {
			t.Errorf("version 1.%d has the superseded registers %04b, expected none", sequence, superseded)
		}
	}
}
