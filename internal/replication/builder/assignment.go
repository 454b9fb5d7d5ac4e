package builder

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// maxAttemptCount lets each replica try once. Each attempt encrypts with other keys, so it needs a reservation of its own.
	maxAttemptCount  = 3
	latePollInterval = 50 * time.Millisecond
)

var errHelperFailed = errors.New("cannot build a pack")

// packRace builds one pack. If its builder fails or is late, another replica builds it too, and the first result counts.
type packRace struct {
	*Collector
	shared *sharedPack
	// untried holds the replicas without an attempt.
	untried      []topology.NodeID
	latest       assignment
	runningCount int
	results      chan attemptResult
	numbers      []uint64 // Of all reservations.
}

type attemptResult struct {
	result
	err error
}

// listCandidates returns the replicas of a shard that are not marked slow, or else this node.
func (s *Service) listCandidates(id topology.ShardID) []topology.NodeID {
	self := s.options.Transport.GetSelf()
	cluster := s.options.GetConfiguration().Clusters[self.GetSite()]
	slow := cluster.Health.ListSlowNodeIDs()
	candidates := slices.DeleteFunc(slices.Clone(cluster.Placement[id]), func(node topology.NodeID) bool { return slices.Contains(slow, node) })
	if len(candidates) == 0 {
		return []topology.NodeID{self}
	}
	return candidates
}

func (r *packRace) reservePack(ctx context.Context) (Reservation, error) {
	reservation, err := r.peer.ReservePack(ctx)
	if err == nil {
		r.numbers = append(r.numbers, reservation.Number)
	}
	return reservation, err
}

// shipPack builds and commits the pack once it is sealed, and returns result.Extents. The reservation overlaps with the filling.
func (r *packRace) shipPack(ctx context.Context) ([]pack.Extent, error) {
	dueAt := time.Now().Add(r.timeouts.MaxAge)
	reservation, err := r.reservePack(ctx)
	if err != nil {
		r.waitUntilSealed(r.shared, time.Time{})
		return nil, err
	}
	r.waitUntilSealed(r.shared, dueAt)
	built, err := r.buildPack(ctx, reservation)
	if err == nil && built.Pack != nil {
		err = r.peer.CommitPack(ctx, built.Pack)
	}
	if err != nil {
		return nil, err
	}
	return built.Extents, nil
}

// buildPack returns the first result of a builder. The sealed pack's first attempt uses reservation.
func (r *packRace) buildPack(ctx context.Context, reservation Reservation) (result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.untried, r.results = r.service.listCandidates(r.shard), make(chan attemptResult, maxAttemptCount)
	err := r.startAttempt(ctx, reservation)
	ticker := time.NewTicker(latePollInterval)
	defer ticker.Stop()
	for r.runningCount > 0 {
		select {
		case ended := <-r.results:
			if r.runningCount, err = r.runningCount-1, ended.err; err == nil && (ended.Pack != nil || r.runningCount == 0) {
				return ended.result, nil
			}
			if !errors.Is(err, errHelperFailed) || r.runningCount > 0 || !r.mayRetry() || ctx.Err() != nil {
				continue
			}
			r.recordFailure(err)
		case <-ticker.C:
			if len(r.results) > 0 || !r.mayRetry() || !r.service.loads.isLate(r.latest, r.untried) {
				continue
			}
		}
		if reservation, err = r.reservePack(ctx); err != nil {
			r.untried = nil
		} else if len(r.results) == 0 {
			err = r.startAttempt(ctx, reservation)
		}
	}
	return result{}, err
}

func (r *packRace) mayRetry() bool {
	return len(r.untried) > 0 && len(r.numbers) < maxAttemptCount && r.service.meter.GetState() != LinkScarce
}

// startAttempt waits for a builder, and starts the job there.
func (r *packRace) startAttempt(ctx context.Context, reservation Reservation) error {
	s := r.service
	assigned, err := s.loads.assignJob(ctx, s.options.Transport.GetSelf(), r.untried, len(r.numbers) > 1)
	if err != nil {
		return err
	}
	r.latest, r.untried = assigned, slices.DeleteFunc(r.untried, func(node topology.NodeID) bool { return node == assigned.node })
	requested, isFull := r.shared.job, r.shared.isFull()
	requested.Reservation = reservation
	isStarted := s.startGoroutine(func() {
		built, err := s.runAssignedJob(ctx, assigned, &requested, isFull)
		r.results <- attemptResult{built, err}
	})
	if !isStarted {
		s.loads.endJob(assigned, 0)
		return transport.ErrClosed
	}
	r.runningCount++
	return nil
}

// runAssignedJob runs a job on its builder. isFull says that its duration is comparable with others'.
func (s *Service) runAssignedJob(ctx context.Context, assigned assignment, requested *job, isFull bool) (built result, err error) {
	isOwn := assigned.node == s.options.Transport.GetSelf()
	jobContext, cancel := context.WithTimeout(ctx, jobTimeout)
	defer cancel()
	if isOwn {
		built, err = s.runJob(jobContext, requested)
	} else if built, err = s.delegateJob(jobContext, assigned.node, requested); err != nil {
		err = fmt.Errorf("%w on node %s: %w", errHelperFailed, assigned.node, err)
	}
	switch duration := max(time.Since(assigned.startedAt), 1); {
	case ctx.Err() != nil:
		s.loads.abandonJob(assigned)
	case isOwn && err != nil:
		s.loads.endJob(assigned, 0)
	case !isOwn && (err != nil || built.Pack == nil): // One that fails at once would otherwise get every job. One that lags finds no body.
		s.loads.endJob(assigned, failureCost)
	case isFull:
		s.loads.endJob(assigned, duration)
	default:
		s.loads.endJob(assigned, 0)
	}
	return built, err
}

func (s *Service) delegateJob(ctx context.Context, node topology.NodeID, requested *job) (result, error) {
	reply, err := s.options.Transport.Call(ctx, node, transport.LaneBackground, methodBuildPack, codec.Encode(requested))
	if err != nil {
		s.options.Transport.Send(node, transport.LaneBackground, methodCancelJob, codec.Encode(new(requested.getID())))
		return result{}, err
	}
	return decodeResult(requested, reply)
}
