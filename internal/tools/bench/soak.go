package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/epochstore/epochstore/internal/base/wait"
)

const (
	// steadyPeriodCount is the number of periods that are reported before, between and after the failbacks.
	steadyPeriodCount = 4
	// maxGrowthFactor bounds a figure of the last steady period, relative to its earlier values.
	maxGrowthFactor = 1.25
	// maxPackBytesPerLiveByte adds the deletes between two rounds of reclaiming to its goal of 1.18 to 1.25.
	maxPackBytesPerLiveByte = 1.5
	maxSoakFailbackCount    = 100
	soakLagMilliseconds     = 2000
	soakLimitMilliseconds   = 1000
)

// Phase is what a deployment does during a SoakPeriod.
type Phase string

// The phases. The last three form a failback.
const (
	PhaseSteady   Phase = "steady"
	PhaseOutage   Phase = "link cut"
	PhaseFailover Phase = "failover" // The only one in which requests may fail.
	PhaseDrain    Phase = "drain"
)

// SoakOptions configures RunSoak.
type SoakOptions struct {
	Load
	// Duration is the total length of the steady phases.
	Duration      time.Duration `json:"-"`
	FailbackCount int           `json:"failbacks"`
	// OutageDuration is how long the link is cut before each failover.
	OutageDuration time.Duration `json:"-"`
}

func (o SoakOptions) validate() error {
	if err := checkRange("the failback count", o.FailbackCount, 1, maxSoakFailbackCount); err != nil {
		return err
	}
	if minimum := time.Duration(o.FailbackCount+1) * time.Second; o.Duration < minimum {
		return fmt.Errorf("the duration is %v, but must be at least %v", o.Duration, minimum)
	}
	if o.OutageDuration <= 0 {
		return fmt.Errorf("the outage is %v, but must be positive", o.OutageDuration)
	}
	if o.NewKeyCount == 0 {
		return errors.New("the new key count is 0, but a soak needs a bounded set of keys")
	}
	return nil
}

// SoakPeriod describes one interval of a soak.
type SoakPeriod struct {
	Phase        Phase   `json:"phase"`
	StartSeconds float64 `json:"start_seconds"`
	Traffic      Traffic `json:"traffic"`
	// Usage holds the highest value of each figure within the period.
	Usage ResourceUsage `json:"usage"`

	startedAt, endedAt time.Time
}

// SoakResult is the result of RunSoak.
type SoakResult struct {
	Periods             []SoakPeriod `json:"periods"`
	PeakNodeMemoryBytes int64        `json:"peak_node_memory_bytes"`
	Validation

	Deployment Description `json:"deployment"`
	Options    SoakOptions `json:"options"`
}

// soak is one run of the soak benchmark. Its run.primary follows the failovers.
type soak struct {
	*run
	result          SoakResult
	periodStartedAt time.Time
}

// RunSoak keeps a constant load on a bounded set of keys through several failbacks,
// and checks that memory, disk space and replication lag do not grow.
func RunSoak(ctx context.Context, deployment *Deployment, options SoakOptions, progress io.Writer) (*SoakResult, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	r, ctx, err := beginRun(ctx, deployment, options.Load, progress)
	if err != nil {
		return nil, err
	}
	defer r.close()
	s := &soak{run: r, result: SoakResult{Deployment: deployment.getDescription(), Options: options}}
	steps := []func(context.Context) error{s.startLoad, s.runSteadyPhase}
	for range options.FailbackCount {
		steps = append(steps, s.buildBacklog, s.failOver, s.drainBacklog, s.runSteadyPhase)
	}
	for _, step := range append(steps, s.stopLoad, s.measurePeriods, s.evaluateGates) {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return &s.result, nil
}

// endPeriod adds the period from the end of the previous one until now.
func (s *soak) endPeriod(phase Phase) {
	period := SoakPeriod{Phase: phase, StartSeconds: s.periodStartedAt.Sub(s.foregroundStartedAt).Seconds(), startedAt: s.periodStartedAt, endedAt: time.Now()}
	for _, current := range s.monitor.listSamples(period.startedAt) {
		period.Usage.raiseTo(current.usage)
	}
	s.result.Periods, s.periodStartedAt = append(s.result.Periods, period), period.endedAt
	s.printProgress("%s: %v", phase, period.Usage)
}

// applyFaultAfterLeadTime keeps the requests that the fault interrupts out of the previous period.
func (s *soak) applyFaultAfterLeadTime(ctx context.Context, leadTime time.Duration, words ...string) error {
	_ = wait.Sleep(ctx, leadTime)
	_, err := s.applyFault(ctx, words...)
	return err
}

func (s *soak) startLoad(ctx context.Context) error {
	s.printProgress("Sending %s writes a second.", formatCount(s.result.Options.WriteRate))
	err := s.startForeground(ctx, ForegroundRequest{Primary: s.primary, ProbesLag: true, FollowsPrimary: true}, 0)
	s.periodStartedAt = time.Now()
	return err
}

func (s *soak) runSteadyPhase(ctx context.Context) error {
	options := s.result.Options
	for range steadyPeriodCount {
		if wait.Sleep(ctx, options.Duration/time.Duration(steadyPeriodCount*(options.FailbackCount+1))) != nil {
			return context.Cause(ctx)
		}
		s.endPeriod(PhaseSteady)
	}
	return nil
}

func (s *soak) buildBacklog(ctx context.Context) error {
	if err := s.applyFaultAfterLeadTime(ctx, soakLagMilliseconds*time.Millisecond, "cut-link"); err != nil {
		return err
	}
	_ = wait.Sleep(ctx, s.result.Options.OutageDuration)
	s.endPeriod(PhaseOutage)
	return context.Cause(ctx)
}

func (s *soak) failOver(ctx context.Context) error {
	if err := s.applyFaultAfterLeadTime(ctx, eventLeadTime, "stop-cluster", s.primary.String()); err != nil {
		return err
	}
	if _, err := s.applyFault(ctx, "heal-link"); err != nil {
		return err
	}
	s.primary = s.primary.GetPeer()
	if err := s.deployment.failOver(ctx, s.primary); err != nil {
		return err
	}
	_ = wait.Sleep(ctx, warmupDuration) // The generators find the new primary and open their connections.
	s.endPeriod(PhaseFailover)
	return context.Cause(ctx)
}

// drainBacklog also waits until the new primary has at most one second of writes to ship.
func (s *soak) drainBacklog(ctx context.Context) error {
	if _, err := s.applyFault(ctx, "start-cluster", s.primary.GetPeer().String()); err != nil {
		return err
	}
	_, err := s.waitForSample(ctx, "the old epoch is drained and the standby has caught up", func(current sample) bool {
		backlog := current.sumBacklogs()
		return current.isDrained && backlog != unknownBacklog && backlog <= int64(s.result.Options.WriteRate)
	})
	s.endPeriod(PhaseDrain)
	return err
}

func (s *soak) stopLoad(ctx context.Context) error {
	if err := s.generators.runStep(ctx, "StopForeground", None{}); err != nil {
		return err
	}
	_, err := s.waitUntilClustersAgree(ctx)
	return err
}

func (s *soak) measurePeriods(ctx context.Context) (err error) {
	s.result.PeakNodeMemoryBytes = s.monitor.getPeakMemoryBytes()
	for index := range s.result.Periods {
		period := &s.result.Periods[index]
		if period.Traffic, err = s.measureTraffic(ctx, period.startedAt, period.endedAt); err != nil {
			return err
		}
	}
	return nil
}

func (s *soak) evaluateGates(ctx context.Context) (err error) {
	if s.result.Validation, err = s.checkHistory(ctx); err == nil {
		s.result.addSoakGates()
	}
	return err
}

func (r *SoakResult) addSoakGates() {
	var failedCount int64
	var longestRequest, highestLag float64
	for _, period := range r.Periods {
		if traffic := period.Traffic; period.Phase != PhaseFailover {
			failedCount += traffic.FailedCount
			longestRequest = max(longestRequest, traffic.SmallWrites.Max, traffic.SmallReads.Max, traffic.SmallPulled.Max)
		}
		if period.Phase == PhaseSteady {
			highestLag = max(highestLag, period.Traffic.ReplicationLag.P99)
		}
	}
	r.addGate("failed requests outside failovers", float64(failedCount), 0)
	r.addGate("longest request under 1 MB outside failovers (ms)", longestRequest, soakLimitMilliseconds)
	r.addGate("replication lag p99 of the worst steady period (ms)", highestLag, soakLagMilliseconds)

	var initial, sinceFailback ResourceUsage
	for _, period := range r.Periods[:steadyPeriodCount] {
		initial.raiseTo(period.Usage)
	}
	final := r.Periods[len(r.Periods)-1].Usage
	r.addGate("final memory of a node (MB)", float64(final.MemoryBytes)/1e6, maxGrowthFactor*float64(initial.MemoryBytes)/1e6)
	r.addGate("final log of a node (MB)", float64(final.LogBytes)/1e6, maxGrowthFactor*float64(initial.LogBytes)/1e6)
	// Each failover adds a held copy of every object that is overwritten afterwards, so packs are compared within the last phase.
	for _, period := range r.Periods[len(r.Periods)-steadyPeriodCount:][:steadyPeriodCount/2] {
		sinceFailback.raiseTo(period.Usage)
	}
	r.addGate("final packs of a cluster (MB)", float64(final.PackBytes)/1e6, maxGrowthFactor*float64(sinceFailback.PackBytes)/1e6)
	r.addGate("final pack bytes per live byte", float64(final.PackBytes)/float64(max(final.LivePackBytes, 1)), maxPackBytesPerLiveByte)
}

// Format returns the result as tab-separated columns.
func (r *SoakResult) Format() string {
	var t table
	t.addRow("Deployment", "%v", r.Deployment)
	t.WriteString("\nSECOND\tPHASE\tWRITES/S\tFAILED\tWRITE P99 MS\tLAG P99 MS\tMEMORY\tLOG\tPACKS\tLIVE IN PACKS\n")
	for _, period := range r.Periods {
		traffic, usage := period.Traffic, period.Usage
		fmt.Fprintf(&t, "%.0f\t%s\t%s\t%d\t%.0f\t%.0f\t%s\t%s\t%s\t%s\n", period.StartSeconds, period.Phase, formatCount(traffic.WritesPerSecond), traffic.FailedCount,
			traffic.SmallWrites.P99, traffic.ReplicationLag.P99,
			humanize.Bytes(usage.MemoryBytes), humanize.Bytes(usage.LogBytes), humanize.Bytes(usage.PackBytes), humanize.Bytes(usage.LivePackBytes))
	}
	t.WriteString("\n")
	t.addValidation(r.Validation, r.PeakNodeMemoryBytes)
	return t.String()
}
