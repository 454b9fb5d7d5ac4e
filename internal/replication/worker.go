package replication

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/replication/pull"
	"github.com/epochstore/epochstore/internal/replication/receiver"
	"github.com/epochstore/epochstore/internal/replication/sender"
)

const epochInterval = 500 * time.Millisecond

// worker replicates one shard during one term of leadership.
type worker struct {
	*peer.Session
	sender   *sender.Worker
	receiver *receiver.Worker
	pull     *pull.Worker
}

func (s *Service) newWorker(leader *maintenance.Leader) *worker {
	session := s.NewSession(leader)
	merger := receiver.NewWorker(session)
	return &worker{Session: session, sender: s.senders.NewWorker(session), receiver: merger, pull: s.pulls.NewWorker(merger)}
}

// Run runs the sender and the periodic tasks.
func (w *worker) Run(ctx context.Context) {
	ctx = admission.WithClass(ctx, admission.ClassIngest)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, task := range []maintenance.Task{
		{Description: "report the shipped version", Interval: peer.HeartbeatInterval, Run: w.SendHeartbeat},
		{Description: "log the current epoch", Interval: epochInterval, Run: w.logEpoch},
		{Description: "fetch the filter of the peer's backlog", Interval: epochInterval, Run: w.pull.UpdateFilter},
	} {
		tasks.Go(func() { w.RunPeriodically(ctx, task) })
	}
	w.sender.Run(ctx)
}

// logEpoch logs the current epoch, which ends the older ones on this shard.
func (w *worker) logEpoch(ctx context.Context) error {
	return w.AdvanceEpoch(ctx, w.Options.GetConfiguration().Epoch)
}
