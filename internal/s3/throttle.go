package s3

import "runtime"

const (
	// bulkSliceSize is how much a client's socket is read between two turns.
	bulkSliceSize  = 256 << 10
	turnsPerThread = 2
)

// bulkThrottle keeps large uploads from filling the scheduler's run queue. The
// scheduler has no priorities: behind hundreds of goroutines that each copy and
// hash a megabyte, lease renewals and Raft heartbeats would wait for seconds.
//
// A turn is held only across a yield, never across I/O, so a slow client delays nobody.
type bulkThrottle chan struct{}

func newBulkThrottle() bulkThrottle {
	return make(bulkThrottle, turnsPerThread*runtime.GOMAXPROCS(0))
}

// waitForTurn lets at most cap(t) callers proceed in each pass over the run queue.
func (t bulkThrottle) waitForTurn() {
	t <- struct{}{}
	runtime.Gosched()
	<-t
}
