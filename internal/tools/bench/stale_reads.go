package bench

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/tools/history"
)

// StaleReads holds, from the start of the foreground load, the end of the last
// read that missed an acknowledged change of the old primary.
type StaleReads struct {
	LastSmall time.Duration
	LastLarge time.Duration // The missed content has at least smallBodySize bytes.
}

// newStaleReadObserver returns the history.Options.OnStaleRead that fills g.staleReads.
func (g *Generator) newStaleReadObserver() func(read, missedContent *history.Operation) {
	var mutex sync.Mutex
	return func(read, missedContent *history.Operation) {
		last := &g.staleReads.LastSmall
		if missedContent != nil && g.driver.GetBodySize(missedContent) >= smallBodySize {
			last = &g.staleReads.LastLarge
		}
		mutex.Lock()
		defer mutex.Unlock()
		*last = max(*last, read.End-g.foreground.origin)
	}
}

// GetStaleReads returns what Check has found.
func (g *Generator) GetStaleReads(_ None, reads *StaleReads) error {
	*reads = g.staleReads
	return nil
}

// measureStaleWindows must follow checkHistory.
func (f *failback) measureStaleWindows(ctx context.Context) error {
	replies, err := callGenerators[StaleReads](ctx, f.generators, "GetStaleReads", None{})
	result, restartedAt := &f.result, f.restartedAt.Sub(f.foregroundStartedAt)
	for _, reads := range replies {
		result.StaleWindowSeconds = max(result.StaleWindowSeconds, (reads.LastSmall - restartedAt).Seconds())
		result.LargeStaleWindowSeconds = max(result.LargeStaleWindowSeconds, (reads.LastLarge - restartedAt).Seconds())
	}
	return err
}
