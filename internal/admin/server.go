package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/feed/notify"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/maintenance/encryption"
	"github.com/epochstore/epochstore/internal/maintenance/erasure"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/pack/fragments"
	"github.com/epochstore/epochstore/internal/replication"
	"github.com/epochstore/epochstore/internal/s3"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

// reportConfirmationTimeout bounds the wait for a quorum in a report. A shard
// that misses it is reported as unknown.
const reportConfirmationTimeout = 250 * time.Millisecond

// Control is the part of controlrpc.Client that a Server reads.
type Control interface {
	GetConfiguration() *control.Configuration
	GetConfigurationAge() (age time.Duration, isKnown bool)
	GetRole() controlrpc.RoleStatus
	IsRefusingReads() bool
	IsGroupRolledBack() bool
	IsAwaitingBootstrap() bool
	ListAwaitedClusters() []topology.Site
	ListLostStates() []string
	ListLastingLinkFailures() []topology.NodeID
}

// Replication is the part of replication.Service that a Server uses.
type Replication interface {
	Repair(ctx context.Context, id topology.ShardID, key object.Key) error
	MeasureProgress(id topology.ShardID, counters []shard.EpochCounters) replication.Progress
	GetStatistics() replication.Statistics
}

// ServerOptions configures a Server.
type ServerOptions struct {
	Transport *transport.Transport
	Host      *multiraft.Host
	Control   Control
	Log       *segmentlog.Log
	Store     *rowstore.Store
	Now       func() time.Time

	GetCertificateExpiries func() map[string]time.Time
	GetEncryptionStatus    func() encryption.Status
	GetErasureStatus       func() erasure.Status
	GetProcessUsage        func() (cpuSeconds float64, memoryBytes, peakMemoryBytes uint64)

	// The remaining fields are nil on a witness.
	GetS3Statistics   func() s3.Statistics
	RestoreObject     func(context.Context, gateway.Restoration) (gateway.WriteResult, error)
	ListNotifications func(topology.ShardID) []notify.Status
	IsSpaceLow        func() bool
	Replication       Replication
	Disks             *disk.Set
	Fragments         *fragments.Service
}

// Server answers the requests of Clients. Its handlers read the row store and
// end with the transport, so close the transport before the store.
type Server struct {
	options ServerOptions
	history historyRecorder
}

// NewServer registers the handlers of this package.
func NewServer(options ServerOptions) *Server {
	s := &Server{options: options}
	// Nodes may call the methods that their consoles need, none of which changes anything.
	transport.HandleJSON(options.Transport, methodGetReport, transport.AccessAll, s.getReport)
	transport.HandleJSON(options.Transport, methodReadHistory, transport.AccessAll, s.history.readSamples)
	transport.HandleJSON(options.Transport, methodListBuckets, transport.AccessAll, s.listBuckets)
	transport.HandleJSON(options.Transport, methodListStrictBuckets, transport.AccessAll, s.listStrictBuckets)
	handleShardWithAccess(s, methodGetRecord, transport.AccessAll, func(_ context.Context, led ledShard, key object.Key) (*object.Record, error) {
		return led.GetRecord(key)
	})
	s.handleDrainList()
	transport.HandleJSON(options.Transport, operator.MethodReadReplica, transport.AccessOperator, s.readReplica)
	transport.HandleJSON(options.Transport, operator.MethodCountUnreadableCopies, transport.AccessOperator, s.countUnreadableCopies)
	transport.HandleJSON(options.Transport, operator.MethodCountUnreadableHeld, transport.AccessOperator, s.countUnreadableHeld)
	transport.HandleAction(options.Transport, methodRestoreObject, restoreAction, s.restoreObject)
	transport.HandleJSON(options.Transport, methodCheckRestoration, transport.AccessOperator, s.checkRestoration)
	handleShard(s, methodDigestRange, func(ctx context.Context, led ledShard, keys keyRange) (*rangeDigest, error) {
		return digestRange(ctx, led, keys)
	})
	handleShard(s, methodListRange, func(ctx context.Context, led ledShard, request listRequest) ([]recordSummary, error) {
		return listRange(ctx, led, request)
	})
	s.handleRecordings()
	handleShardWithAccess(s, methodReadUsage, transport.AccessAll, readUsagePage)
	handleShardWithAccess(s, methodReadUploadUsage, transport.AccessNodes, s.readUploadUsagePage)
	handleShardAction(s, methodRepairKey, "repair_keys", func(ctx context.Context, led ledShard, key object.Key) (struct{}, error) {
		return struct{}{}, options.Replication.Repair(ctx, led.id, key)
	})
	s.handleBodyChecks()
	return s
}

// ledShard is a shard that this node led at some time during the current
// request, with every write applied that was committed before the request.
type ledShard struct {
	*shard.Shard
	id topology.ShardID
}

// handleShard registers an operator's method that a shard's leader serves.
func handleShard[Input, Output any](s *Server, method transport.Method, handler func(context.Context, ledShard, Input) (Output, error)) {
	handleShardWithAccess(s, method, transport.AccessOperator, handler)
}

func handleShardWithAccess[Input, Output any](s *Server, method transport.Method, access transport.Access, handler func(context.Context, ledShard, Input) (Output, error)) {
	transport.HandleJSON(s.options.Transport, method, access, newShardHandler(s, handler))
}

// handleShardAction is handleShard for a method that changes something. It needs pki.RoleManage.
func handleShardAction[Input, Output any](s *Server, method transport.Method, name string, handler func(context.Context, ledShard, Input) (Output, error)) {
	action := transport.Action[shardRequest[Input]]{Name: name, Role: pki.RoleManage, IsRepetitive: true}
	transport.HandleAction(s.options.Transport, method, action, newShardHandler(s, handler))
}

func newShardHandler[Input, Output any](s *Server, handler func(context.Context, ledShard, Input) (Output, error)) func(context.Context, topology.NodeID, shardRequest[Input]) (Output, error) {
	return func(ctx context.Context, _ topology.NodeID, request shardRequest[Input]) (output Output, err error) {
		confirmed := confirmLeadership(ctx, s.options.Host.GetGroup(multiraft.GroupID(request.Shard)))
		if len(confirmed) == 0 {
			return output, errNotLeader
		}
		return handler(ctx, confirmed[0], request.Input)
	}
}

// confirmLeadership returns the shards among groups for which a quorum confirms
// this node's leadership before ctx ends. The state of a deposed leader or of an
// unfinished restore may be stale, and must not pass for an empty backlog. A new shard counts once it accepts writes.
func confirmLeadership(ctx context.Context, groups ...*multiraft.Group) []ledShard {
	results := make(chan ledShard, len(groups))
	pendingCount := 0
	for _, group := range groups {
		if group == nil || group.GetID().IsControl() || !group.GetStatus().IsLeader {
			continue
		}
		pendingCount++
		group.ReadIndex(func(err error) {
			replica := group.GetStateMachine().(*shard.Shard)
			if err != nil || group.IsNewShard() || !replica.IsReconciled(group.GetStatus().GetIncarnation()) {
				results <- ledShard{}
				return
			}
			results <- ledShard{Shard: replica, id: topology.ShardID(group.GetID())}
		})
	}
	var confirmed []ledShard
	for range pendingCount {
		select {
		case led := <-results:
			if led.Shard != nil {
				confirmed = append(confirmed, led)
			}
		case <-ctx.Done():
			return confirmed
		}
	}
	return confirmed
}

func (s *Server) getReport(ctx context.Context, _ topology.NodeID, request reportRequest) (*nodeReport, error) {
	shards, err := s.ListLedShards(ctx)
	if err != nil {
		return nil, err
	}
	report := &nodeReport{Role: s.options.Control.GetRole().Role, Usage: s.GetUsage(), Shards: shards, CompleteReplicas: s.listCompleteReplicas()}
	report.LostBodyGroups, report.ChecksPurgePolicy = s.options.Store.ListTablesWithLostBodies(), true
	report.Traffic = s.countTraffic()
	configuration := s.options.Control.GetConfiguration()
	report.Backlogs = control.GetBacklogs(s.options.Host.GetGroup(configuration.GetControlGroup()))
	report.LaggingReplicas, report.ControlGroup = s.listLaggingReplicas(), describeControlGroup(s.options.Host.GetGroup(configuration.GetControlGroup()))
	report.FailedLinks = s.options.Control.ListLastingLinkFailures()
	if request.KnownRevision == nil || getRevision(configuration).isAfter(*request.KnownRevision) {
		report.Deployment = describeDeployment(configuration)
	}
	return report, nil
}

// ListLedShards reports the shards for which a quorum confirms this node's leadership.
func (s *Server) ListLedShards(ctx context.Context) ([]ShardReport, error) {
	ctx, cancel := context.WithTimeout(ctx, reportConfirmationTimeout)
	defer cancel()
	var reports []ShardReport
	for _, led := range confirmLeadership(ctx, s.options.Host.ListGroups()...) {
		status, err := led.GetStatus()
		if err != nil {
			return nil, fmt.Errorf("read the status of shard %d: %w", led.id, err)
		}
		if status.ShippedCorrections {
			hasRemoval, err := led.MayHaveDeferredRemoval()
			if err != nil {
				return nil, fmt.Errorf("list the deferred removals of shard %d: %w", led.id, err)
			}
			status.ShippedCorrections = !hasRemoval
		}
		packs, err := s.describePacks(led)
		if err != nil {
			return nil, fmt.Errorf("read the pack table of shard %d: %w", led.id, err)
		}
		localUploads, err := led.ListLocalUploads(nil)
		if err != nil {
			return nil, fmt.Errorf("list the local uploads of shard %d: %w", led.id, err)
		}
		reports = append(reports, ShardReport{
			ID: led.id, Status: status, Packs: packs, HasLocalUploads: len(localUploads) > 0,
			Progress:          s.options.Replication.MeasureProgress(led.id, status.Counters),
			Notifications:     s.options.ListNotifications(led.id),
			BacklogAgeSeconds: status.GetBacklogAge(s.options.Now()).Seconds(),
		})
	}
	return reports, nil
}
