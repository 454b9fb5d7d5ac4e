package replication

import "sync/atomic"

const (
	// maxBatchesInFlight lets the receiver fill one pack, write another and merge a third.
	maxBatchesInFlight = 3 * packSize / maxBatchBodySize
	// initialBatchesInFlight spares both clusters a burst that would only wait at the receiver.
	initialBatchesInFlight = maxBatchesInFlight / 6
	// maxUnacknowledgedBatches also covers the batches that wait for the packed route, or for the answers to earlier ones.
	maxUnacknowledgedBatches = 3 * maxBatchesInFlight
)

// batchWindow limits the offer batches that await their answers. Each answer enlarges it by one. It is safe for concurrent use.
type batchWindow struct {
	slots         chan struct{}
	withheldCount atomic.Int64 // While it is positive, the slots that are taken because the window has not grown to them.
}

func newBatchWindow() *batchWindow {
	w := &batchWindow{slots: make(chan struct{}, maxBatchesInFlight)}
	for range w.withheldCount.Add(maxBatchesInFlight - initialBatchesInFlight) {
		w.slots <- struct{}{}
	}
	return w
}

func (w *batchWindow) releaseSlot() {
	if <-w.slots; w.withheldCount.Add(-1) >= 0 {
		<-w.slots
	}
}
