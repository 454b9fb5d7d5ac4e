// Package restore reconciles a restored shard with the same shard of the other cluster.
//
// A restored shard starts from a replica that may lack the end of its log. The peer copies every
// record to it, as it does to a rebuilt cluster. That copy cannot carry the deletes whose tombstones
// the peer has collected, so the shard then asks the peer about each of its objects, and only then serves.
package restore

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// methodFindCollected carries a shard.CollectedQuery. The reply is a shard.Collected.
const methodFindCollected transport.Method = 470

const (
	queryLength = 1024
	retryDelay  = 100 * time.Millisecond
)

// Options configures a Service.
type Options struct {
	Cluster          topology.Site
	Router           *shardrpc.Router
	Server           *shardrpc.Server
	Host             *multiraft.Host
	GetConfiguration func() *control.Configuration
	Logger           *slog.Logger
}

// Service reconciles the restored shards that one node leads, and answers those of the other cluster.
type Service struct {
	runner *maintenance.Runner[*reconciler]
}

// Start registers the handler and follows the node's leaderships.
func Start(options Options) *Service {
	options.Server.HandleBlocking(methodFindCollected, findCollected)
	return &Service{maintenance.StartRunner(maintenance.RunnerOptions[*reconciler]{
		Host:      options.Host,
		Logger:    options.Logger,
		NewWorker: func(leader *maintenance.Leader) *reconciler { return &reconciler{Leader: leader, options: options} },
	})}
}

// Close stops the reconciliations and waits for them.
func (s *Service) Close() { s.runner.Close() }

func findCollected(request shardrpc.Request) error {
	var query shard.CollectedQuery
	if _, err := query.UnmarshalMsg(request.Payload); err != nil {
		return fmt.Errorf("decode the query for collected deletes: %w", err)
	}
	collected, err := request.Shard.FindCollected(&query)
	if err == nil {
		request.Reply(shardrpc.EncodeMessage(&collected))
	}
	return err
}

// reconciler works for one term of leadership. The next leader checks the objects from the first again.
type reconciler struct {
	*maintenance.Leader
	options Options
	nextKey object.Key
}

func (r *reconciler) Run(ctx context.Context) {
	ctx = scheduler.WithClass(ctx, scheduler.ClassRepair)
	incarnation := r.Group.GetStatus().GetIncarnation()
	for !r.Shard.IsReconciled(incarnation) && ctx.Err() == nil {
		hasProgressed, err := r.runStep(ctx, incarnation)
		if err != nil && ctx.Err() == nil {
			r.LogFailure("reconcile the restored shard", err)
		}
		if err != nil || !hasProgressed {
			_ = wait.Sleep(ctx, retryDelay)
		}
	}
}

// runStep checks the next objects or, if none is left, lets the shard serve.
func (r *reconciler) runStep(ctx context.Context, incarnation uint32) (hasProgressed bool, err error) {
	query := shard.CollectedQuery{Incarnation: incarnation}
	err = r.Shard.ScanRecords(r.nextKey, func(key object.Key, _ *object.Record) bool {
		query.Keys = append(query.Keys, key)
		return len(query.Keys) < queryLength
	})
	if err != nil {
		return false, err
	}
	collected, err := r.askPeer(ctx, &query)
	if err != nil || !collected.IsCopied {
		return false, err
	}
	if len(query.Keys) == 0 {
		if len(r.Group.GetStatus().Voters) <= placement.ReplicaCount/2 {
			return false, nil // A write would be acknowledged with fewer copies than in any other shard.
		}
		configuration := r.options.GetConfiguration()
		return true, r.Commit(ctx, &shard.FinishRestore{Incarnation: incarnation, Epoch: configuration.Epoch, Revision: configuration.CatalogRevision})
	}
	if len(collected.Deletes.Keys) > 0 {
		if err := r.Commit(ctx, &collected.Deletes); err != nil {
			return false, err
		}
	}
	r.nextKey = query.Keys[len(query.Keys)-1]
	r.nextKey.Name += "\x00"
	return true, nil
}

func (r *reconciler) askPeer(ctx context.Context, query *shard.CollectedQuery) (collected shard.Collected, err error) {
	peer := shardrpc.Address{Cluster: r.options.Cluster.GetPeer(), Shard: r.ID}
	reply, err := r.options.Router.Call(ctx, peer, transport.LaneBackground, methodFindCollected, shardrpc.EncodeMessage(query))
	if err == nil {
		_, err = collected.UnmarshalMsg(reply)
	}
	return collected, err
}
