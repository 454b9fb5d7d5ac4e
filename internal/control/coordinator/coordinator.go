// Package coordinator runs the control plane of a node. It keeps the node's
// Raft groups in step with the configuration and, on the control leader, makes
// the decisions that depend on time and on the health of nodes.
//
// Each decision is a function of the configuration, the nodes' latest reports and the
// duration of their failures, which a new leader inherits as controlrpc.FailureEvidence.
// It becomes a command that the state machine checks again.
package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// planInterval is the time between two rounds of decisions.
	planInterval = controlrpc.RenewalInterval
	// periodicTaskInterval is the time between commits of watermarks, and between
	// attempts to reach silent nodes.
	periodicTaskInterval = time.Second
)

// Options configures a Coordinator.
type Options struct {
	Node         topology.NodeID
	Client       *controlrpc.Client // Opened and not yet started.
	Host         *multiraft.Host    // Its control groups use Client.NewStateMachine.
	GetDiskUsage func() controlrpc.DiskUsage
	Now          func() time.Time // The wall clock.
	Logger       *slog.Logger
}

// Coordinator is the control plane of one node.
type Coordinator struct {
	client *controlrpc.Client
	server *controlrpc.Server
	logger *slog.Logger

	mutex       sync.Mutex
	observed    observation
	changed     chan struct{} // Closed when observed is replaced.
	leaderTerm  uint64
	leaderSince time.Time
	inherited   controlrpc.FailureEvidence // As of leaderSince.
	failures    failureHistory

	stop       context.CancelFunc
	goroutines sync.WaitGroup
}

// Start assigns the node's Raft groups, registers the control handlers and
// starts options.Client. Call it before the transport listens.
func Start(options Options) *Coordinator {
	ctx, stop := context.WithCancel(context.Background())
	c := &Coordinator{
		client:  options.Client,
		server:  controlrpc.NewServer(options.Client, options.Host),
		logger:  options.Logger,
		changed: make(chan struct{}),
		stop:    stop,
	}
	c.observeConfiguration(c.client.GetConfiguration())
	c.client.SubscribeAssignments(func(configuration *control.Configuration) {
		options.Host.SetGroups(configuration.ListAssignments(options.Node))
		c.observeConfiguration(configuration)
	})
	c.client.Start(localReplicas{options.Host, c.sampleDiskUsage(ctx, options.GetDiskUsage)})

	c.goroutines.Go(func() { c.runTransitions(ctx) })
	c.goroutines.Go(func() { c.publishLinkPenalties(ctx, options.Node, options.Host) })
	detector := new(failureDetector)
	c.startPlanner(ctx, func(v *view) control.Command {
		command := detector.planRound(v)
		c.server.PublishFailureEvidence(v.leaderTerm, collectEvidence(v, detector))
		return command
	})
	targets := rebuildTargets{}
	c.startPlanner(ctx, func(v *view) control.Command {
		targets.observeReports(v)
		v.rebuildTargets = targets
		return planBookkeeping(v)
	})
	backoff := learnerBackoff{}
	c.startPlanner(ctx, func(v *view) control.Command {
		backoff.observeLearners(v)
		v.learnerBackoff = backoff
		return planMembership(v)
	})
	c.startPeriodic(ctx, periodicTaskInterval, func(*view) {
		if err := c.server.CommitWatermarks(ctx); err != nil {
			c.logger.Debug("watermarks not committed", "error", err)
		}
	})
	c.startPeriodic(ctx, backlogInterval, func(v *view) { c.commitBacklogs(ctx, v, options.Now()) })
	c.startPeriodic(ctx, periodicTaskInterval, func(v *view) {
		// A new or long absent node may know none of the current voters.
		c.client.Exchange(ctx, v.listSilentNodes(), v.configuration)
	})
	return c
}

// Close stops the Coordinator and its Client. Call it before closing the Host.
func (c *Coordinator) Close() {
	c.stop()
	c.goroutines.Wait()
	c.client.Close()
}

// startPeriodic calls task every interval while the node leads the control group.
func (c *Coordinator) startPeriodic(ctx context.Context, interval time.Duration, task func(*view)) {
	c.goroutines.Go(func() {
		for ctx.Err() == nil {
			if _, changed := c.getObservation(); c.server.GetGroup() == nil {
				select { // Only a new configuration can make the node a voter.
				case <-changed:
				case <-ctx.Done():
				}
			} else if wait.Sleep(ctx, interval) == nil {
				if v := c.getLeaderView(); v != nil {
					task(v)
				}
			}
		}
	})
}

// startPlanner submits the command of plan, if there is one, every planInterval.
func (c *Coordinator) startPlanner(ctx context.Context, plan func(*view) control.Command) {
	c.startPeriodic(ctx, planInterval, func(v *view) {
		if command := plan(v); command != nil {
			c.submitCommand(ctx, command)
		}
	})
}

// submitCommand logs the outcome of command. After a failure, the next round plans anew.
func (c *Coordinator) submitCommand(ctx context.Context, command control.Command) {
	description := fmt.Sprintf("%T%+v", command, command)
	if _, err := c.client.Submit(ctx, command); err != nil {
		c.logger.Warn("control command failed", "command", description, "error", err)
		return
	}
	c.logger.Info("control command committed", "command", description)
}

func (c *Coordinator) observeConfiguration(configuration *control.Configuration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.observed = c.observed.advanceToConfiguration(configuration, time.Now())
	close(c.changed)
	c.changed = make(chan struct{})
}

// getObservation returns the latest observation and a channel that is closed when it changes.
func (c *Coordinator) getObservation() (observation, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.observed, c.changed
}

// getLeaderView returns nil unless the node leads the control group.
func (c *Coordinator) getLeaderView() *view {
	group := c.server.GetGroup()
	if group == nil {
		return nil
	}
	status := group.GetStatus()
	if !status.IsLeader || c.client.IsBlockedByRestart() { // A blocked leader gets no reports, so silence proves nothing.
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if status.Term != c.leaderTerm {
		c.leaderTerm, c.leaderSince, c.inherited = status.Term, now, c.client.GetFailureEvidence()
		c.failures = newFailureHistory(c.inherited, now)
	}
	v := &view{
		observation: c.observed, now: now, leaderSince: c.leaderSince, controlVoters: status.Voters, controlTargetVoters: status.TargetVoters,
		wallTime: c.client.ReadDeploymentTime(), reports: c.server.GetReports(), backlogs: control.GetBacklogs(group),
		leader: status.Leader, silentLearners: status.SilentLearners,
	}
	c.failures = c.failures.advanceToView(v)
	v.leaderTerm, v.inherited, v.failureHistory = c.leaderTerm, c.inherited, c.failures
	return v
}
