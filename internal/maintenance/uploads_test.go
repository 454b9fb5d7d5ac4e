package maintenance

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

// cleanupTimeout covers the abort of an upload, the removal of its parts and the dropping of their blobs.
const cleanupTimeout = 2*uploadInterval + releasedBlobTimeout + 3*blobInterval

var (
	videoKey  = object.Key{Bucket: 1, Name: "alice/video"}
	videoID   = object.UploadID{1}
	videoPart = object.Part{Blob: object.BlobID{1}, Size: 1, Number: 1}
)

// maintainedShard is a shard with one replica and a running Service. Its peer never ships.
type maintainedShard struct {
	*Leader
	service          *Service
	t                *testing.T
	sequence         uint64
	clockOffset      atomic.Int64 // Of every clock.
	leaderClockError atomic.Int64
	leaseEpoch       atomic.Uint32          // Zero without a lease.
	onAcquire        atomic.Pointer[func()] // Runs once, between a scan and the commit of its expiries.
	stableEpoch      atomic.Uint32
	configuration    atomic.Pointer[control.Configuration]
}

// startMaintainedShard returns a shard in epoch 1 on which videoPart is staged.
func startMaintainedShard(t *testing.T) *maintainedShard {
	node, files := topology.NewNodeID(topology.ClusterA, 0), vfs.NewMem()
	logger, onFatal := slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }
	log := require.Value(segmentlog.Open(segmentlog.Options{FS: files, Directory: "log", OnFatal: onFatal, SegmentSize: 1 << 20}))
	store := require.Value(rowstore.Open(rowstore.Options{FS: files, Directory: "index", Log: log, Logger: logger, OnFatal: onFatal, MemoryBytes: 4 << 20}))
	host := require.Value(multiraft.Open(multiraft.Options{
		Node: node, Log: log, Store: store, Transport: transporttest.NewNetwork(t, node).StartTransport(node), OnFatal: onFatal, Logger: logger,
		NewStateMachine: func(multiraft.GroupID) multiraft.StateMachine { return shard.New(node.GetSite()) },
	}))
	host.SetGroups([]multiraft.Assignment{{Replicas: []topology.NodeID{node}, InitialReplicas: []topology.NodeID{node}}})
	host.ConfirmWatermarks(nil)

	s := &maintainedShard{t: t}
	s.leaseEpoch.Store(1)
	s.setCatalog(1, control.Bucket{ID: videoKey.Bucket, Name: "videos"})
	service := Start(Options{
		Control:          s,
		ArePackDisksFull: func() bool { return false },
		IsFreeingUrgent:  func() bool { return false },
		NeedsEviction:    func(*multiraft.Group) bool { return false },
		Host:             host, GetConfiguration: s.configuration.Load, Scheduler: scheduler.New(), Logger: logger,
		GetStableVersion: func(topology.ShardID) (object.Version, error) {
			return object.Version{Epoch: object.Epoch(s.stableEpoch.Load())}, nil
		},
		Now: func() time.Time {
			return time.Now().Add(time.Duration(s.clockOffset.Load() + s.leaderClockError.Load()))
		},
	})
	t.Cleanup(func() {
		service.Close()
		host.Close()
		_, _ = store.Close(), log.Close()
	})
	time.Sleep(5 * time.Second) // For the election.
	s.service, s.Leader = service, service.runner.GetWorker(0).Leader
	chunk := make([]byte, videoPart.Size)
	require.Value(s.Propose(t.Context(), shard.EncodeCommand(&shard.StageChunk{Blob: videoPart.Blob, Anchor: videoPart.Blob, CRC: object.ComputeCRC(chunk)}, chunk)))
	return s
}

func (s *maintainedShard) setCatalog(revision uint64, buckets ...control.Bucket) {
	s.configuration.Store(&control.Configuration{Epoch: 1, ClusterVersion: release.MaxClusterVersion, CatalogRevision: revision, Catalog: control.NewCatalog(buckets...)})
}

func (s *maintainedShard) commitWrite(write shard.Write) {
	s.t.Helper()
	s.sequence++
	write.Request.Sequence, write.Epoch, write.Time, write.Key, write.UploadID = s.sequence, 1, time.Now().UnixMilli(), videoKey, &videoID
	if result := require.Value(s.Propose(s.t.Context(), shard.EncodeCommand(&write))).(shard.WriteResult); result.Status != shard.StatusApplied {
		s.t.Fatalf("operation %d gave status %d", write.Operation, result.Status)
	}
}

func (s *maintainedShard) requireChunkAfter(duration time.Duration, expected bool) {
	s.t.Helper()
	if time.Sleep(duration); require.Value(s.Shard.HasChunk(videoPart.Blob, 0)) != expected {
		s.t.Fatalf("after %v the shard has the chunk: %t, expected %t", duration, !expected, expected)
	}
}

func TestPartIsDroppedOnlyWhenNothingNeedsIt(t *testing.T) {
	for name, test := range map[string]struct {
		isKept bool
		change func(*maintainedShard)
	}{
		"nearly expired":   {true, func(s *maintainedShard) { s.clockOffset.Store(int64(uploadTimeout - time.Hour)) }},
		"expired":          {false, func(s *maintainedShard) { s.clockOffset.Store(int64(uploadTimeout)) }},
		"bucket deleted":   {false, func(s *maintainedShard) { s.setCatalog(2) }},
		"catalog is stale": {true, func(s *maintainedShard) { s.setCatalog(0) }},
		"purged":           {false, func(s *maintainedShard) { s.commitWrite(shard.Write{Operation: shard.OperationDeletePrefix}) }},
		"expired before the drain": {true, func(s *maintainedShard) {
			configuration := *s.configuration.Load()
			configuration.Epoch, configuration.Epochs = 3, []control.EpochRecord{{Epoch: 2, State: control.EpochUndrained}, {Epoch: 3, State: control.EpochActive}}
			s.configuration.Store(&configuration)
			require.Value(s.Propose(s.t.Context(), shard.EncodeCommand(&shard.AdvanceEpoch{Epoch: configuration.Epoch})))
			s.clockOffset.Store(int64(uploadTimeout))
		}},
		"completed": {true, func(s *maintainedShard) {
			s.commitWrite(shard.Write{Operation: shard.OperationPut, Record: &object.Record{Content: object.Content{Upload: &videoID, Size: videoPart.Size, Parts: []object.Part{videoPart}}}})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startMaintainedShard(t)
				s.commitWrite(shard.Write{Operation: shard.OperationCreateUpload, Record: new(object.Record)})
				s.commitWrite(shard.Write{Operation: shard.OperationPutPart, Part: &shard.UploadedPart{Part: videoPart}})
				test.change(s)
				s.requireChunkAfter(cleanupTimeout, test.isKept)
			})
		})
	}
}

func TestAbandonedBlobIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startMaintainedShard(t)
		s.requireChunkAfter(stagedBlobTimeout, true)
		s.requireChunkAfter(3*blobInterval, false)
	})
}

func TestReplacedBlobIsKeptWhileItIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startMaintainedShard(t)
		s.commitWrite(shard.Write{Operation: shard.OperationPut, Record: &object.Record{Content: object.Content{Size: videoPart.Size, Parts: []object.Part{videoPart}}}})
		s.commitWrite(shard.Write{Operation: shard.OperationDelete})
		for range 3 {
			time.Sleep(releasedBlobTimeout)
			if _, _, err := s.Shard.ReadChunk(t.Context(), videoPart.Blob, videoPart.Blob, 0, nil); err != nil {
				t.Fatal(err)
			}
		}
		s.requireChunkAfter(cleanupTimeout, false)
	})
}
