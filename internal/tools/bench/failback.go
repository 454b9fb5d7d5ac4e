package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// The latency gates: p99 during the drain may exceed the baseline by the larger
// of a factor and a margin, and has an absolute limit for small bodies. Requests that pulled have their own gate.
const (
	latencyFactor             = 1.25
	latencyMarginMilliseconds = 5
	latencyLimitMilliseconds  = 50
)

// FailbackOptions configures RunFailback.
type FailbackOptions struct {
	Load
	BacklogChangeCount int           `json:"backlog"`
	BaselineDuration   time.Duration `json:"-"`
	// IsReadOnly replaces every write of the foreground load by a read.
	IsReadOnly bool `json:"read_only"`
}

// FailbackResult is the result of RunFailback. Times count from the command that restarts the old primary.
type FailbackResult struct {
	DrainSeconds            float64 `json:"drain_seconds"`
	DrainChangesPerSecond   float64 `json:"drain_changes_per_second"`
	DrainObjectsPerSecond   float64 `json:"drain_objects_per_second"`
	DrainMegabytesPerSecond float64 `json:"drain_mb_per_second"` // Of bodies that nothing superseded.
	SupersededShare         float64 `json:"superseded_share"`    // Of the backlog's objects.
	// RestartSeconds ends when every shard of the old primary answers.
	RestartSeconds float64 `json:"restart_seconds"`
	StaleReads
	LinkRoundTripMilliseconds float64 `json:"link_round_trip_ms"`
	// UrgentSeconds ends when the new primary has merged every delete and ACL change that needs no body, without pulls.
	UrgentSeconds float64 `json:"deletes_and_acls_visible_seconds"`
	// AgreeSeconds ends when both backlogs are empty. The load stops when the drain ends.
	AgreeSeconds float64 `json:"agree_seconds"`
	// FailoverSeconds is the duration of the failover command.
	FailoverSeconds        float64 `json:"failover_seconds"`
	BacklogWritesPerSecond float64 `json:"backlog_writes_per_second"` // Closed loop, with the link cut.
	PeakNodeMemoryBytes    int64   `json:"peak_node_memory_bytes"`
	Validation

	Deployment Description     `json:"deployment"`
	Options    FailbackOptions `json:"options"`
	Backlog    BacklogSummary  `json:"backlog"`
	Baseline   Traffic         `json:"baseline"`
	Drain      Traffic         `json:"drain"`
	Timeline   []TimelinePoint `json:"timeline"`
}

// failback is one run of the failback benchmark.
type failback struct {
	*run
	result               FailbackResult
	restartedAt, endedAt time.Time // Of the drain.
}

// RunFailback builds a backlog on the primary, kills it, fails over, and measures
// how fast the backlog drains into the new primary while users keep writing.
func RunFailback(ctx context.Context, deployment *Deployment, options FailbackOptions, progress io.Writer) (*FailbackResult, error) {
	if err := checkRange("the backlog", options.BacklogChangeCount, 1, maxKeyCount); err != nil {
		return nil, err
	}
	if options.BaselineDuration < time.Second {
		return nil, fmt.Errorf("the baseline duration is %v, but must be at least 1s", options.BaselineDuration)
	}
	r, ctx, err := beginRun(ctx, deployment, options.Load, progress)
	if err != nil {
		return nil, err
	}
	defer r.close()
	f := &failback{run: r, result: FailbackResult{Deployment: deployment.getDescription(), Options: options}}
	for _, step := range []func(context.Context) error{f.buildBacklog, f.failOver, f.drainBacklog, f.collectFigures, f.evaluateGates, f.measureStaleWindows} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return &f.result, nil
}

func (f *failback) buildBacklog(ctx context.Context) (err error) {
	options := f.result.Options
	if _, err := f.applyFault(ctx, "cut-link"); err != nil {
		return err
	}
	f.printProgress("The link is cut. Writing %s changes that only %v will have.", formatCount(options.BacklogChangeCount+options.ColdKeyCount), f.primary)
	_, f.result.BacklogWritesPerSecond, err = runLongStep[None](ctx, f.run, "BuildBacklog", BacklogRequest{f.primary, options.BacklogChangeCount})
	return err
}

func (f *failback) failOver(ctx context.Context) error {
	// The next sample holds the old primary's peak memory.
	if _, err := f.waitForSample(ctx, "the status answers", func(sample) bool { return true }); err != nil {
		return err
	}
	if _, err := f.applyFault(ctx, "stop-cluster", f.primary.String()); err != nil {
		return err
	}
	if _, err := f.applyFault(ctx, "heal-link"); err != nil {
		return err
	}
	newPrimary, options := f.primary.GetPeer(), f.result.Options
	f.printProgress("Every node of %v is killed. Failing over to %v.", f.primary, newPrimary)
	startedAt := time.Now()
	if err := f.deployment.failOver(ctx, newPrimary); err != nil {
		return err
	}
	f.result.FailoverSeconds = time.Since(startedAt).Seconds()
	request, load := ForegroundRequest{Primary: newPrimary}, formatCount(options.WriteRate)+" writes"
	if options.IsReadOnly {
		request.Selection, load = workload.OnlyReads, formatCount(workload.GetRequestRate(float64(options.WriteRate)))+" reads"
	}
	f.printProgress("%v is the primary. Users send it %s a second, on the same hot objects.", newPrimary, load)
	return f.startForeground(ctx, request, options.BaselineDuration)
}

func (f *failback) drainBacklog(ctx context.Context) (err error) {
	if f.restartedAt, err = f.applyFault(ctx, "start-cluster", f.primary.String()); err != nil {
		return err
	}
	f.printProgress("%v restarts, fenced, and drains its backlog into %v under that load.", f.primary, f.primary.GetPeer())
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		// Earlier reads of the sample would pull it.
		shipped, err := f.monitor.waitForSample(groupCtx, func(current sample) bool { return current.isDrained || current.hasOnlyContent[f.primary] })
		if err != nil {
			return err
		}
		f.result.UrgentSeconds = shipped.receivedAt.Sub(f.restartedAt).Seconds()
		return f.generators.runStep(groupCtx, "CheckUrgentChanges", None{})
	})
	group.Go(func() error {
		drained, err := f.waitForSample(groupCtx, "the old epoch is drained", func(current sample) bool { return current.isDrained })
		f.endedAt = drained.receivedAt
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	f.result.DrainSeconds = f.endedAt.Sub(f.restartedAt).Seconds()
	f.printProgress("Drained in %.1f s. The load stops.", f.result.DrainSeconds)
	if err := f.generators.runStep(ctx, "StopForeground", None{}); err != nil {
		return err
	}
	agreed, err := f.waitUntilClustersAgree(ctx)
	f.result.LinkRoundTripMilliseconds = 1e3 * agreed.linkRoundTripSeconds
	f.result.AgreeSeconds = agreed.receivedAt.Sub(f.restartedAt).Seconds()
	return err
}

func (f *failback) collectFigures(ctx context.Context) (err error) {
	result := &f.result
	summaries, err := callGenerators[BacklogSummary](ctx, f.generators, "SummarizeBacklog", f.endedAt.Sub(f.foregroundStartedAt))
	if err != nil {
		return err
	}
	for _, summary := range summaries {
		result.Backlog.addSummary(summary)
	}
	result.DrainChangesPerSecond = float64(result.Backlog.ChangeCount) / result.DrainSeconds
	result.DrainObjectsPerSecond = float64(result.Backlog.ObjectCount) / result.DrainSeconds
	result.DrainMegabytesPerSecond = float64(result.Backlog.LiveByteCount) / 1e6 / result.DrainSeconds
	result.SupersededShare = float64(result.Backlog.SupersededCount) / float64(result.Backlog.ObjectCount)
	result.PeakNodeMemoryBytes = f.monitor.getPeakMemoryBytes()
	if result.Baseline, err = f.measureTraffic(ctx, f.restartedAt.Add(-result.Options.BaselineDuration), f.restartedAt); err != nil {
		return err
	}
	if result.Drain, err = f.measureTraffic(ctx, f.restartedAt, f.endedAt); err != nil {
		return err
	}
	result.Timeline, err = f.measureTimeline(ctx, f.restartedAt, f.endedAt.Add(time.Second))
	return err
}

func (f *failback) evaluateGates(ctx context.Context) (err error) {
	result := &f.result
	if result.Validation, err = f.checkHistory(ctx); err != nil {
		return err
	}
	getLimit := func(baseline float64) float64 { return max(baseline*latencyFactor, baseline+latencyMarginMilliseconds) }
	result.addGate("failed requests during the drain", float64(result.Drain.FailedCount), 0)
	result.addGate("write p99 against the baseline (ms)", result.Drain.UnpulledWrites.P99, getLimit(result.Baseline.Writes.P99))
	result.addGate("read p99 against the baseline (ms)", result.Drain.UnpulledReads.P99, getLimit(result.Baseline.Reads.P99))
	result.addGate("p99 for bodies under 1 MB (ms)", max(result.Drain.SmallWrites.P99, result.Drain.SmallReads.P99), latencyLimitMilliseconds)
	result.addGate("p99 of pulled requests (ms)", result.Drain.SmallPulled.P99, result.LinkRoundTripMilliseconds+2*cmp.Or(result.Baseline.Writes.P99, result.Baseline.Reads.P99))
	result.addGate("changes per object in the backlog", float64(result.Backlog.ChangeCount)/float64(result.Backlog.ObjectCount), 2)

	// Even a backlog that does not grow holds the writes in flight, so it may vary by one second of them.
	upAt, initial, peak, final := traceBacklog(f.monitor.listSamples(f.restartedAt), f.primary, f.endedAt)
	inFlightCount := float64(result.Options.WriteRate)
	result.RestartSeconds = upAt.Sub(f.restartedAt).Seconds()
	result.addGate("new primary's peak backlog (objects)", float64(peak), float64(initial)+inFlightCount)
	result.addGate("new primary's final backlog (objects)", float64(final), max(float64(initial), inFlightCount))
	return nil
}

// traceBacklog finds when the old primary is up, and the new primary's backlog then, at its peak since, and at end.
func traceBacklog(samples []sample, oldPrimary topology.Site, end time.Time) (upAt time.Time, initial, peak, final int64) {
	for _, current := range samples {
		backlog := current.backlogs[oldPrimary.GetPeer()]
		if upAt.IsZero() && current.backlogs[oldPrimary] != unknownBacklog && backlog != unknownBacklog {
			upAt, initial = current.receivedAt, backlog
		}
		if !upAt.IsZero() && backlog != unknownBacklog {
			peak, final = max(peak, backlog), backlog
			if !current.receivedAt.Before(end) {
				break
			}
		}
	}
	return upAt, initial, peak, final
}
