package replication

import "context"

// The early passes of a drain send few bytes, and take a quarter of its time. So passFinal runs beside them, and builds the
// packs of its bodies. Its offers wait until those of the corrections have left (journal/drain-at-scale.md).

// sendPassesWithEarlyPacks runs the passes of r. sendEarlyPasses must offer every correction that r has not taken.
func (w *worker) sendPassesWithEarlyPacks(ctx context.Context, r *round, sendEarlyPasses func() error) error {
	correctionsSent := make(chan struct{})
	final := *r
	final.taken, final.batches, final.correctionsSent = *r.taken.Clone(), make(chan *offerBatch, cap(r.batches)), correctionsSent
	// The waiting batches of final fill the window of their route, and later that of the offers. The corrections must not wait for either.
	r.packs, final.window = w.newPackedRoute(correctionFillTimeouts), newBatchWindow()
	correctionsDispatched := make(chan struct{})
	final.packedDispatch = correctionsDispatched // Plain bodies must not overtake a correction that awaits its pack.
	finalError := make(chan error, 1)
	r.tasks.Go(func() error {
		defer close(final.batches)
		err := w.sendPass(ctx, &final, passFinal, r.from)
		final.packs.Flush()
		finalError <- err
		return err
	})
	err := sendEarlyPasses()
	if r.packs.Flush(); err != nil {
		return err
	}
	close(correctionsSent)
	r.tasks.Go(func() error {
		defer close(correctionsDispatched)
		return waitForDispatch(ctx, r.packedDispatch)
	})
	for batch := range final.batches {
		select {
		case r.batches <- batch:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return <-finalError
}
