package bench

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/tools/history"
)

// staleRead is a read that missed an acknowledged change of the old primary.
type staleRead struct {
	end       time.Duration // From the start of the foreground load.
	isLarge   bool          // The missed content has at least smallBodySize bytes.
	hasPulled bool          // It waited for a pull, which was incomplete.
}

// StaleReads summarizes the stale reads since the restart of the old primary.
type StaleReads struct {
	// StaleWindowSeconds ends with the last one, unless the missed body has 1 MB or more. LargeStaleWindowSeconds covers those.
	StaleWindowSeconds      float64 `json:"stale_window_seconds"`
	LargeStaleWindowSeconds float64 `json:"stale_window_over_1_mb_seconds"`
	// StaleReadCount counts those of StaleWindowSeconds. IncompletePullCount of them waited for a pull, and the others did not.
	StaleReadCount      int `json:"stale_reads"`
	IncompletePullCount int `json:"stale_reads_after_incomplete_pull"`
}

// newStaleReadObserver returns the history.Options.OnStaleRead that fills g.staleReads.
func (g *Generator) newStaleReadObserver() func(read, missedContent *history.Operation) {
	var mutex sync.Mutex
	return func(read, missedContent *history.Operation) {
		isLarge := missedContent != nil && g.driver.GetBodySize(missedContent) >= smallBodySize
		mutex.Lock()
		defer mutex.Unlock()
		g.staleReads = append(g.staleReads, staleRead{read.End - g.foreground.origin, isLarge, read.Pull != history.PullNone})
	}
}

// GetStaleReads summarizes what Check has found. restartedAt counts from the start of the foreground load.
func (g *Generator) GetStaleReads(restartedAt time.Duration, summary *StaleReads) error {
	for _, read := range g.staleReads {
		switch seconds := (read.end - restartedAt).Seconds(); {
		case seconds < 0:
		case read.isLarge:
			summary.LargeStaleWindowSeconds = max(summary.LargeStaleWindowSeconds, seconds)
		default:
			summary.StaleWindowSeconds = max(summary.StaleWindowSeconds, seconds)
			if summary.StaleReadCount++; read.hasPulled {
				summary.IncompletePullCount++
			}
		}
	}
	return nil
}

// measureStaleWindows must follow checkHistory.
func (f *failback) measureStaleWindows(ctx context.Context) error {
	summaries, err := callGenerators[StaleReads](ctx, f.generators, "GetStaleReads", f.restartedAt.Sub(f.foregroundStartedAt))
	total := &f.result.StaleReads
	for _, summary := range summaries {
		total.StaleWindowSeconds = max(total.StaleWindowSeconds, summary.StaleWindowSeconds)
		total.LargeStaleWindowSeconds = max(total.LargeStaleWindowSeconds, summary.LargeStaleWindowSeconds)
		total.StaleReadCount += summary.StaleReadCount
		total.IncompletePullCount += summary.IncompletePullCount
	}
	return err
}
