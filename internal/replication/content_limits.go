package replication

import (
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

// Whatever the size of its bodies, a backlog must ship at least as fast as steady replication. So
// the receiver must never wait for more bytes than these limits let the sender have in flight.

const (
	// maxShipmentsInFlight applies to each shard and priority, up to a round trip of referenceRoundTrip. A shipment
	// takes two to four round trips, so on a longer link the limit grows in proportion, by at most maxShipmentsFactor.
	maxShipmentsInFlight = 512
	referenceRoundTrip   = 40 * time.Millisecond
	maxShipmentsFactor   = 4
	// maxContentBytesInFlight lets the receiver fill one pack while it writes another.
	maxContentBytesInFlight = 2 * packSize
	// A primary's shards share nodeIngestBytes in place of that, and each has up to maxIngestBytes. Their
	// users do not wait, so a window must also cover a pack that a slow node of the peer delays.
	nodeIngestBytes, maxIngestBytes = 12 * packSize, 6 * packSize
	// minPackedBodySize is the smallest body with which the shipments in flight reach maxContentBytesInFlight.
	minPackedBodySize = maxContentBytesInFlight / maxShipmentsInFlight
	// minPackedChunkSize allows for the two shipments that a part and its completed object spend on one blob.
	minPackedChunkSize = 2 * minPackedBodySize

	// Each object whose chunks are shipping takes its size, up to maxChunkedWeight, of chunkedTransferBytes.
	// So 16 videos ship in turn, and smaller objects still fill maxContentBytesInFlight.
	maxChunkedWeight     = 2 * object.ChunkSize
	chunkedTransferBytes = 2 * maxContentBytesInFlight
)

// computeIngestWindow returns the bytes of content that each shard of a primary may have in flight.
func computeIngestWindow(nodeCount, shardCount int) int64 {
	return min(max(nodeIngestBytes*int64(nodeCount)/int64(shardCount), maxContentBytesInFlight), maxIngestBytes)
}

// shouldPeerPack returns header.UsesPacks. Otherwise the bodies of r go through the peer's log, which costs no wait.
func (w *worker) shouldPeerPack(r *request) bool {
	switch {
	case r.hasPlaceholder || w.Shard.GetBacklogBytes() < minPackedBacklogBytes: // A pack would give the zeros a valid checksum.
		return false
	case r.batch != nil: // The next round would wait for the pack too, and so would the deletes whose units carry a highest version's body.
		return !r.batch.isSteady && r.batch.pass != passRecords
	}
	bodySize := 0
	for index := 1; index < len(r.payload); index++ {
		bodySize += len(r.payload[index])
	}
	return bodySize >= minPackedChunkSize || (bodySize >= minPackedBodySize && r.method != methodStageChunk)
}

// newShipmentSlots returns the semaphore of one content pipeline, and a function that enlarges it for the link's round trip.
func newShipmentSlots() (slots chan struct{}, adapt func(roundTrip time.Duration)) {
	slots, limit := make(chan struct{}, maxShipmentsFactor*maxShipmentsInFlight), maxShipmentsInFlight
	for range cap(slots) - limit {
		slots <- struct{}{}
	}
	return slots, func(roundTrip time.Duration) {
		for ; limit < min(cap(slots), int(maxShipmentsInFlight*roundTrip/referenceRoundTrip)); limit++ {
			<-slots
		}
	}
}
