package shard

import (
	"context"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// testLink is one shard in both clusters. Unlike testPair it has any number of keys, and
// ships each of them separately, in the order that the test chooses.
type testLink struct {
	t    testingT
	a, b *testEndpoint
}

type testEndpoint struct {
	*testReplica
	peer           *testEndpoint
	peerShipped    object.Version
	sentChunkCount int
}

// testOffer carries the sender's shipped version and at most one record.
type testOffer struct {
	sender   *testEndpoint
	merge    Merge
	body     []byte
	shipped  object.Version
	settle   SettleDeferred
	isMerged bool
}

func newTestLink(t testingT) *testLink {
	a, b := &testEndpoint{testReplica: newTestReplica(t, topology.ClusterA)}, &testEndpoint{testReplica: newTestReplica(t, topology.ClusterB)}
	a.peer, b.peer = b, a
	return &testLink{t: t, a: a, b: b}
}

func (l *testLink) listEndpoints() []*testEndpoint { return []*testEndpoint{l.a, l.b} }

// listBacklog defers every dirty entry, so that each can be cleared alone, and returns all deferred entries.
func (e *testEndpoint) listBacklog() []DirtyEntry {
	for head, claimed, tail := e.GetDirtyRange(); head < tail; head, claimed, tail = e.GetDirtyRange() {
		entries, err := e.ListDirty(head, claimed)
		require.NoError(e.t, err)
		command := &Acknowledge{From: head, To: claimed}
		for _, entry := range entries {
			command.Deferred = append(command.Deferred, DeferredEntry{Priority: PriorityNormal, Entry: entry})
		}
		e.run(command)
	}
	entries, err := e.ListDeferred(PriorityNormal, 0, int(e.GetDeferredCount()))
	require.NoError(e.t, err)
	return entries
}

// readOffer returns a heartbeat unless key is dirty.
func (e *testEndpoint) readOffer(key object.Key) *testOffer {
	offer := &testOffer{sender: e, merge: Merge{Epoch: e.GetEpoch()}, shipped: e.getStatus().Shipped}
	for _, entry := range e.listBacklog() {
		if entry.Key == key {
			offer.settle.Entries = append(offer.settle.Entries, SettledEntry{Priority: PriorityNormal, Position: entry.Position})
		}
	}
	if record, body := e.read(key); record != nil && len(offer.settle.Entries) > 0 {
		offer.merge.Offers, offer.body = []Offer{{Key: key, Record: *record, HasBody: body != nil}}, body
	}
	return offer
}

// deliver may be called any number of times.
func (o *testOffer) deliver() {
	receiver := o.sender.peer
	for _, offer := range o.merge.Offers {
		o.sender.sendMissingChunks(offer.Record.Content.Parts)
	}
	for _, outcome := range receiver.run(&o.merge, o.body).([]Outcome) {
		if outcome == OutcomeNeedContent {
			receiver.t.Fatalf("the receiver of %+v needs content", o.merge.Offers)
		}
		o.settle.Entries[0].Result.Superseded = outcome.GetSuperseded()
	}
	receiver.peerShipped, o.isMerged = object.MaxVersion(receiver.peerShipped, o.shipped), true
}

// sendMissingChunks copies blobs of one chunk.
func (e *testEndpoint) sendMissingChunks(parts []object.Part) {
	for _, part := range parts {
		isStored, err := e.peer.HasChunk(part.Blob, 0)
		if require.NoError(e.t, err); !isStored {
			chunk, crc, err := e.ReadChunk(context.Background(), part.Blob, part.Blob, 0, nil)
			require.NoError(e.t, err)
			e.peer.run(&StageChunk{Blob: part.Blob, Anchor: parts[0].Blob, CRC: crc}, chunk)
			e.sentChunkCount++
		}
	}
}

func (o *testOffer) acknowledge() {
	if o.isMerged {
		o.sender.run(&o.settle)
	}
}

func (e *testEndpoint) shipKey(key object.Key) {
	offer := e.readOffer(key)
	offer.deliver()
	offer.acknowledge()
}

func (e *testEndpoint) getStable() object.Version {
	return object.MinVersion(e.getStatus().Shipped, e.peerShipped)
}

func (e *testEndpoint) planSweep() *SweepPrefixes {
	steps, err := e.PlanSweep(object.Key{})
	require.NoError(e.t, err)
	return &SweepPrefixes{Stable: e.getStable(), Steps: steps}
}

func (e *testEndpoint) sweepPrefixes() {
	for command := e.planSweep(); len(command.Steps) > 0; command = e.planSweep() {
		e.run(command)
	}
}

func (e *testEndpoint) collectTombstones() {
	for found := true; found; {
		e.run(&CollectTombstones{Stable: e.getStable()})
		var err error
		found, err = e.HasCollectableTombstones(&CollectTombstones{Stable: e.getStable()})
		require.NoError(e.t, err)
	}
}

// shipAll moves both clusters to the latest epoch, and ships their backlogs and final shipped versions.
func (l *testLink) shipAll() {
	for _, endpoint := range l.listEndpoints() {
		endpoint.run(&AdvanceEpoch{Epoch: endpoint.peer.GetEpoch()})
		for _, entry := range endpoint.listBacklog() {
			endpoint.shipKey(entry.Key)
		}
		endpoint.shipKey(object.Key{})
	}
}

// finishMaintenance ships everything, and runs the background work of both clusters to its end.
func (l *testLink) finishMaintenance() {
	l.shipAll()
	for _, endpoint := range l.listEndpoints() {
		endpoint.sweepPrefixes()
		endpoint.collectTombstones()
		endpoint.removeObsoleteParts(endpoint.getStable())
	}
}

// listStoredKeys returns the keys of all records, of every namespace and with tombstones.
func (r *testReplica) listStoredKeys() (keys []object.Key) {
	require.NoError(r.t, r.ScanRecords(object.Key{}, func(key object.Key, _ *object.Record) bool {
		keys = append(keys, key)
		return true
	}))
	return keys
}

// listKeys returns what a listing of prefix shows, and the number of deleted records that it read.
func (r *testReplica) listKeys(prefix object.Key) (keys []object.Key, skippedCount int) {
	for from, hasMore := prefix, true; hasMore; {
		cursor, err := r.NewCursor(prefix)
		require.NoError(r.t, err)
		for hasMore = cursor.Seek(from); hasMore && cursor.Record != nil; hasMore = cursor.Next() {
			keys = append(keys, cursor.Key)
		}
		from, skippedCount = cursor.Key, skippedCount+cursor.skippedCount
		require.NoError(r.t, cursor.Close())
	}
	return keys, skippedCount
}

func makeNamedKey(name string) object.Key { return object.Key{Bucket: testKey.Bucket, Name: name} }

func (r *testReplica) purgePrefix(prefix string) WriteResult {
	return r.write(&Write{Operation: OperationDeletePrefix, Key: makeNamedKey(prefix)})
}
