package coordinator

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// localReplicas implements control.LocalReplicas on the node's Raft host.
type localReplicas struct {
	*multiraft.Host
	diskUsage *atomic.Pointer[controlrpc.DiskUsage]
}

func (r localReplicas) GetDiskUsage() controlrpc.DiskUsage { return *r.diskUsage.Load() }

// iterateLedShards yields the shards that the node leads.
func (r localReplicas) iterateLedShards() iter.Seq2[*multiraft.Group, *shard.Shard] {
	return func(yield func(*multiraft.Group, *shard.Shard) bool) {
		for _, group := range r.ListGroups() {
			replica, isShard := group.GetStateMachine().(*shard.Shard)
			if isShard && group.GetStatus().IsLeader && !yield(group, replica) {
				return
			}
		}
	}
}

func (r localReplicas) ListLedShards(now time.Time) []controlrpc.ShardReport {
	var reports []controlrpc.ShardReport
	for group, replica := range r.iterateLedShards() {
		status, err := replica.GetStatus()
		raftStatus := group.GetStatus()
		if err != nil || !replica.IsReconciled(raftStatus.GetIncarnation()) {
			continue // A shard without a report counts as unknown.
		}
		report := controlrpc.ShardReport{
			Shard:   topology.ShardID(group.GetID()),
			Term:    raftStatus.Term,
			Voters:  raftStatus.Voters,
			Version: status.Version,
			Shipped: status.Shipped,
			Stable:  status.Stable,
			Backlog: control.Backlog{Objects: status.BacklogObjects, Bytes: status.BacklogBytes, Age: status.GetBacklogAge(now)},

			CopyCount:           replica.CountRetainedCopies(),
			BacklogSummary:      replica.GetBacklogSummary(),
			TargetVoters:        raftStatus.TargetVoters,
			RestoredIncarnation: raftStatus.GetIncarnation(),

			ReconciledIncarnation: replica.GetReconciledIncarnation(),

			LatestDate:            status.LatestDate / 1000,
			LatestDateBeforeEpoch: status.LatestDateBeforeEpoch / 1000,
			EarlierDates:          status.GetEarlierSeconds(),
		}
		report.HoldPosition.Epoch, report.HoldPosition.Sequence, report.HoldPosition.HasEvicted = replica.FindLatestHold()
		if !status.IsCopying {
			report.CopiedIncarnation = status.PeerIncarnation
		}
		reports = append(reports, report)
	}
	return reports
}

func (r localReplicas) AdvanceEpoch(ctx context.Context, epoch object.Epoch) {
	var commits sync.WaitGroup
	for group := range r.iterateLedShards() {
		// The caller learns the outcome from the shard's next report.
		commits.Go(func() { _ = shard.CommitEpoch(ctx, group, multiraft.AnyTerm, epoch) })
	}
	commits.Wait()
}
