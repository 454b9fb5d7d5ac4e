package replication

const (
	// maxBatchesInFlight lets the receiver fill one pack, write another and merge a third.
	maxBatchesInFlight = 3 * packSize / maxBatchBodySize
	// initialBatchesInFlight spares both clusters a burst that would only wait at the receiver.
	initialBatchesInFlight = maxBatchesInFlight / 6
)

// batchWindow limits the offer batches that await their answers. Each answer enlarges it by one.
type batchWindow struct {
	slots         chan struct{}
	withheldCount int // Slots that are taken because the window has not grown to them.
}

func newBatchWindow() *batchWindow {
	w := &batchWindow{slots: make(chan struct{}, maxBatchesInFlight), withheldCount: maxBatchesInFlight - initialBatchesInFlight}
	for range w.withheldCount {
		w.slots <- struct{}{}
	}
	return w
}

func (w *batchWindow) releaseSlot() {
	if <-w.slots; w.withheldCount > 0 {
		w.withheldCount--
		<-w.slots
	}
}
