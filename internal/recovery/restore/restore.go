// Package restore reconciles a restored shard with the same shard of the other cluster.
//
// A restored shard starts from a replica that may lack the end of its log. The peer copies every
// record to it, as it does to a rebuilt cluster. That copy cannot carry the deletes whose tombstones
// the peer has collected, so the shard then asks the peer about each of its objects and retained copies. It
// fetches the bodies whose packs are gone, waits for the writes that the peer has made until then, and releases the held
// copies whose bodies neither cluster has. Only then does it serve.
//
// The shards of a cluster with a control.Cluster.ForcedIncarnation take the same steps while they serve.
package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// methodFindCollected carries a shard.CollectedQuery. The reply is a shard.Collected.
	methodFindCollected transport.Method = 470 + iota
	// methodFindPurged carries a shard.PurgedQuery. The reply is a shard.DeleteRetained.
	methodFindPurged
)

var errNotReady = errors.New("the peer's copy, its later writes or a second replica is incomplete")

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
	Packs            *packstore.Store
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
	options.Server.HandleBlocking(methodFindPurged, findPurged)
	return &Service{maintenance.StartRunner(maintenance.RunnerOptions[*reconciler]{
		Host:   options.Host,
		Logger: options.Logger,
		NewWorker: func(leader *maintenance.Leader) *reconciler {
			return &reconciler{Leader: leader, options: options, incarnation: options.getIncarnation(leader)}
		},
		IsOutdated: func(r *reconciler) bool { return r.incarnation != options.getIncarnation(r.Leader) },
	})}
}

func (o *Options) getIncarnation(leader *maintenance.Leader) uint32 {
	return max(leader.Group.GetStatus().GetIncarnation(), o.GetConfiguration().Clusters[o.Cluster].ForcedIncarnation)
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
		request.Reply(codec.Encode(&collected))
	}
	return err
}

// reconciler works for one term of leadership. The next leader starts from the first row again.
type reconciler struct {
	*maintenance.Leader
	options     Options
	incarnation uint32
	writer      *packwriter.Writer

	nextKey       object.Key
	nextRetained  []byte
	nextHeld      []byte
	nextRow       shard.BodyKey
	packGroup     uint64
	readablePacks map[uint64]bool // By number.
	targetVersion *object.Version // See awaitPeerWrites.
}

func (r *reconciler) Run(ctx context.Context) {
	if r.Shard.IsReconciled(r.incarnation) {
		return
	}
	ctx = scheduler.WithClass(ctx, scheduler.ClassRepair)
	r.writer, r.readablePacks = r.NewPackWriter(r.options.Packs, r.incarnation), map[uint64]bool{}
	stages := []func(context.Context) (isDone bool, err error){
		r.applyCollectedDeletes, r.deletePurgedCopies, r.erasePurgedFeedEntries, r.adoptStableVersion, r.replaceLostBodies, r.awaitPeerWrites, r.releaseLostHeldCopies, r.finishRestore,
	}
	for len(stages) > 0 && ctx.Err() == nil {
		switch isDone, err := stages[0](ctx); {
		case err != nil:
			if wait.Sleep(ctx, retryDelay) == nil && !errors.Is(err, errNotReady) {
				r.LogFailure("reconcile the restored shard", err)
			}
		case isDone:
			stages = stages[1:]
		}
	}
}

// applyCollectedDeletes checks the next records, once the peer's copy is complete.
func (r *reconciler) applyCollectedDeletes(ctx context.Context) (isDone bool, err error) {
	query := shard.CollectedQuery{Incarnation: r.incarnation}
	err = r.Shard.ScanRecords(r.nextKey, func(key object.Key, _ *object.Record) bool {
		query.Keys = append(query.Keys, key)
		// The first query is repeated until the copy is complete, so it is short.
		return len(query.Keys) < queryLength && r.nextKey != object.Key{}
	})
	var collected shard.Collected
	if err == nil {
		err = r.callPeer(ctx, methodFindCollected, &query, &collected)
	}
	switch {
	case err != nil:
		return false, err
	case !collected.IsCopied:
		return false, errNotReady
	case len(query.Keys) == 0:
		return true, nil
	case len(collected.Deletes.Keys) > 0:
		if err := r.Commit(ctx, &collected.Deletes); err != nil {
			return false, err
		}
	}
	r.nextKey = query.Keys[len(query.Keys)-1]
	r.nextKey.Name += "\x00"
	return false, nil
}

// awaitPeerWrites waits until the peer has shipped through its version at the first call. A write that follows the scan
// of the copy can hide a collected delete, or remove a version or a body, which the earlier stages then do not get.
func (r *reconciler) awaitPeerWrites(ctx context.Context) (isDone bool, err error) {
	progress, err := r.queryPeerProgress(ctx)
	if err != nil {
		return false, err
	}
	// A lower version comes from a leader that runs release 1.1.0 and reports none, or from a peer that has lost its writes.
	if r.targetVersion == nil || r.targetVersion.After(progress.Version) {
		r.targetVersion = &progress.Version
	}
	if r.targetVersion.After(progress.Shipped) {
		return false, errNotReady
	}
	return true, nil
}

// queryPeerProgress returns the peer's answer to a query without keys, or errNotReady while its copy is incomplete.
func (r *reconciler) queryPeerProgress(ctx context.Context) (progress shard.Collected, err error) {
	if err = r.callPeer(ctx, methodFindCollected, &shard.CollectedQuery{Incarnation: r.incarnation}, &progress); err == nil && !progress.IsCopied {
		err = errNotReady
	}
	return progress, err
}

// finishRestore lets the shard serve, once a write needs as many copies as in any other shard.
func (r *reconciler) finishRestore(ctx context.Context) (isDone bool, err error) {
	if len(r.Group.GetStatus().Voters) <= placement.ReplicaCount/2 {
		return false, errNotReady
	}
	configuration := r.options.GetConfiguration()
	return true, r.Commit(ctx, &shard.FinishRestore{Incarnation: r.incarnation, Epoch: configuration.Epoch, Revision: configuration.CatalogRevision})
}

func (r *reconciler) callPeer(ctx context.Context, method transport.Method, query msgp.Marshaler, reply msgp.Unmarshaler) error {
	peer := shardrpc.Address{Cluster: r.options.Cluster.GetPeer(), Shard: r.ID}
	encoded, err := r.options.Router.Call(ctx, peer, transport.LaneBackground, method, codec.Encode(query))
	if err == nil {
		_, err = reply.UnmarshalMsg(encoded)
	}
	return err
}
