package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/tools/latency"
	"github.com/epochstore/epochstore/internal/topology"
)

// Event is a fault or a command that interrupts a steady load.
type Event string

// The events.
const (
	NoEvent           Event = ""
	KillNode          Event = "kill-node"
	PauseNode         Event = "pause-node"
	WipeNode          Event = "wipe-node" // Restarts a node with an empty disk, which its peers refill.
	SlowCPU           Event = "slow-cpu"
	SlowNetwork       Event = "slow-network"
	SlowDisk          Event = "slow-disk"
	Switchover        Event = "switchover"
	Failover          Event = "failover"           // Kills the primary and runs the command.
	AutomaticFailover Event = "automatic-failover" // Kills the primary and does nothing else.
	// ExternalFaults does nothing: the load follows the primary through whatever the operator does meanwhile.
	ExternalFaults Event = "external"
)

// Events lists the events other than NoEvent.
var Events = []Event{KillNode, PauseNode, WipeNode, SlowCPU, SlowNetwork, SlowDisk, Switchover, Failover, AutomaticFailover, ExternalFaults}

// victimIndex is the node of the primary that an event with a victim hits.
const victimIndex = 1

func (e Event) hasVictim() bool {
	return slices.Contains([]Event{KillNode, PauseNode, WipeNode, SlowCPU, SlowNetwork, SlowDisk}, e)
}

// recoveryPeriod is the time after an event with a victim within which latency must be normal again.
const recoveryPeriod = 5 * time.Second

// eventLeadTime is how long before an event its measurement begins, to include the requests in flight.
const eventLeadTime = time.Second

// SteadyOptions configures RunSteady.
type SteadyOptions struct {
	Load
	// Duration is the length of the measurement, and of a second one that begins with Event.
	Duration time.Duration `json:"-"`
	Event    Event         `json:"event,omitempty"`
}

func (o SteadyOptions) measuresRecovery() bool {
	return o.Event.hasVictim() && o.Duration > recoveryPeriod
}

// SteadyResult is the result of RunSteady.
type SteadyResult struct {
	Steady Traffic `json:"steady"`
	// AfterEvent leaves out the requests that were sent to a killed, paused, wiped or slow node.
	AfterEvent Traffic `json:"after_event,omitzero"`
	// AfterRecovery is the part of AfterEvent that follows recoveryPeriod, for an event with a victim.
	AfterRecovery Traffic `json:"after_recovery,omitzero"`
	// WritableSeconds runs from the event to the first acknowledged write of a new epoch.
	WritableSeconds     float64    `json:"writable_seconds,omitempty"`
	PreloadPerSecond    float64    `json:"preload_writes_per_second"` // Closed loop.
	PeakNodeMemoryBytes int64      `json:"peak_node_memory_bytes"`
	FeedDelays          FeedDelays `json:"feed_delays,omitzero"`
	Validation

	Deployment Description     `json:"deployment"`
	Options    SteadyOptions   `json:"options"`
	Timeline   []TimelinePoint `json:"timeline"`
}

// steady is one run of the steady-state benchmark.
type steady struct {
	*run
	result SteadyResult
	// eventAt ends the first measurement, and endedAt the second.
	eventAt, endedAt time.Time
}

// RunSteady measures latency, replication lag and CPU time under a constant load, and optionally through an event.
func RunSteady(ctx context.Context, deployment *Deployment, options SteadyOptions, progress io.Writer) (*SteadyResult, error) {
	if options.Event != NoEvent && !slices.Contains(Events, options.Event) {
		return nil, fmt.Errorf("event %q is not one of %v", options.Event, Events)
	}
	if options.Duration < time.Second {
		return nil, fmt.Errorf("the duration is %v, but must be at least 1s", options.Duration)
	}
	r, ctx, err := beginRun(ctx, deployment, options.Load, progress)
	if err != nil {
		return nil, err
	}
	defer r.close()
	if options.Event == ExternalFaults {
		defer r.nodes.suspendWatch()()
	}
	s := &steady{run: r, result: SteadyResult{Deployment: deployment.getDescription(), Options: options, PreloadPerSecond: r.preloadRate}}
	for _, step := range []func(context.Context) error{s.runLoad, s.restoreDeployment, s.collectFigures, s.evaluateGates} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return &s.result, nil
}

// getFaults returns the fault that the event begins with and the one that undoes it, if any.
func (s *steady) getFaults() (fault, undo []string) {
	cluster, index := s.primary.String(), strconv.Itoa(victimIndex)
	switch s.result.Options.Event {
	case KillNode:
		return []string{"kill-node", cluster, index}, []string{"start-node", cluster, index}
	case PauseNode:
		return []string{"pause-node", cluster, index}, []string{"resume-node", cluster, index}
	case WipeNode:
		return []string{"wipe-node", cluster, index}, nil
	case SlowCPU, SlowNetwork, SlowDisk:
		bottleneck := strings.TrimPrefix(string(s.result.Options.Event), "slow-")
		return []string{"slow-node", cluster, index, bottleneck}, []string{"slow-node", cluster, index, "none"}
	case Failover, AutomaticFailover:
		return []string{"stop-cluster", cluster}, []string{"start-cluster", cluster}
	default:
		return nil, nil
	}
}

func (s *steady) runLoad(ctx context.Context) (err error) {
	options := s.result.Options
	request := ForegroundRequest{Primary: s.primary, ProbesLag: true, FollowsPrimary: options.Event != NoEvent}
	if options.Event.hasVictim() {
		request.Victim = topology.NewNodeID(s.primary, victimIndex)
	}
	s.printProgress("Sending %s writes a second to %v.", formatCount(options.WriteRate), s.primary)
	if err := s.startForeground(ctx, request, options.Duration); err != nil {
		return err
	}
	s.eventAt = time.Now()
	s.endedAt = s.eventAt
	if options.Event != NoEvent {
		_ = wait.Sleep(ctx, eventLeadTime)
		s.eventAt = time.Now()
		if err := s.applyEvent(ctx); err != nil {
			return err
		}
		s.endedAt = s.eventAt.Add(options.Duration)
		_ = wait.Sleep(ctx, time.Until(s.endedAt))
	}
	return s.generators.runStep(ctx, "StopForeground", None{})
}

func (s *steady) applyEvent(ctx context.Context) (err error) {
	event := s.result.Options.Event
	s.printProgress("Event: %s.", event)
	if fault, _ := s.getFaults(); fault != nil {
		if s.eventAt, err = s.applyFault(ctx, fault...); err != nil {
			return err
		}
	}
	switch event {
	case WipeNode:
		_, err = s.applyFault(ctx, "start-node", s.primary.String(), strconv.Itoa(victimIndex))
		return err
	case Failover:
		return s.deployment.failOver(ctx, s.primary.GetPeer())
	case Switchover:
		return s.deployment.switchOver(ctx, s.primary.GetPeer())
	default:
		return nil
	}
}

func (s *steady) restoreDeployment(ctx context.Context) error {
	if _, undo := s.getFaults(); undo != nil {
		if _, err := s.applyFault(ctx, undo...); err != nil {
			return err
		}
	}
	_, err := s.waitUntilClustersAgree(ctx)
	return err
}

func (s *steady) collectFigures(ctx context.Context) (err error) {
	result, duration := &s.result, s.result.Options.Duration
	result.PeakNodeMemoryBytes, result.FeedDelays = s.monitor.getPeakMemoryBytes(), s.consumers.summarizeDelays()
	start := s.foregroundStartedAt.Add(warmupDuration)
	if result.Steady, err = s.measureTraffic(ctx, start, start.Add(duration)); err != nil {
		return err
	}
	if result.Timeline, err = s.measureTimeline(ctx, s.eventAt, s.endedAt); err != nil || result.Options.Event == NoEvent {
		return err
	}
	if result.Options.measuresRecovery() {
		if result.AfterRecovery, err = s.measureTraffic(ctx, s.eventAt.Add(recoveryPeriod), s.endedAt); err != nil {
			return err
		}
	}
	eventStart := s.eventAt.Add(-eventLeadTime)
	measurements, err := s.measureWindows(ctx, eventStart, s.endedAt.Sub(eventStart), 1)
	result.AfterEvent = measurements[0].summarize(s.endedAt.Sub(eventStart), s.monitor.countBusyCores(eventStart, s.endedAt))
	result.AfterEvent.ReplicationLag = latency.Summary{} // Undefined while the roles change.
	if at, found := measurements[0].FirstWriteTimes[s.monitor.findSample(start).epoch+1]; found {
		result.WritableSeconds = s.foregroundStartedAt.Add(at).Sub(s.eventAt).Seconds()
	}
	return err
}

func (s *steady) evaluateGates(ctx context.Context) (err error) {
	result := &s.result
	if result.Validation, err = s.checkHistory(ctx); err != nil {
		return err
	}
	result.addGate("failed requests", float64(result.Steady.FailedCount), 0)
	result.addGate("p99 for bodies under 1 MB (ms)", max(result.Steady.SmallWrites.P99, result.Steady.SmallReads.P99), latencyLimitMilliseconds)
	result.addGate("replication lag p99 (ms)", result.Steady.ReplicationLag.P99, 1000)
	longestWait := max(result.AfterEvent.Writes.Max, result.AfterEvent.Reads.Max)
	writableSeconds := cmp.Or(result.WritableSeconds, math.MaxInt32)
	switch result.Options.Event {
	case NoEvent, ExternalFaults:
	case KillNode, PauseNode, WipeNode, SlowCPU, SlowNetwork, SlowDisk:
		result.addGate("failed requests to other nodes", float64(result.AfterEvent.FailedCount), 0)
		result.addGate("longest request (ms)", longestWait, 1000)
		if result.Options.measuresRecovery() {
			result.addGate("write p99 after the recovery (ms)", result.AfterRecovery.Writes.P99, 2*result.Steady.Writes.P99)
			result.addGate("read p99 after the recovery (ms)", result.AfterRecovery.Reads.P99, 2*result.Steady.Reads.P99)
		}
	case Switchover:
		result.addGate("failed requests during the switchover", float64(result.AfterEvent.FailedCount), 0)
		result.addGate("longest request (ms)", longestWait, 1000)
	case Failover:
		result.addGate("time until writable (s)", writableSeconds, 5)
	case AutomaticFailover:
		result.addGate("time until writable (s)", writableSeconds, 15)
	}
	return nil
}
