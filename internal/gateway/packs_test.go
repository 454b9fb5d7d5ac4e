package gateway

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// startPackStore starts the pack store of a node, with one disk on files unless that is nil.
func (h *harness) startPackStore(endpoint *transport.Transport, files vfs.FS) *packstore.Store {
	node, logger, nodeScheduler := endpoint.GetSelf(), slog.New(slog.DiscardHandler), scheduler.New()
	options := disk.Options{Node: node, DeploymentID: "test", Now: time.Now, Scheduler: nodeScheduler, Logger: logger, GetReserveBytes: func(uint64) (uint64, uint64) { return 1, 1 }}
	options.FS = errorfs.Wrap(files, errorfs.InjectorFunc(func(errorfs.Op) error {
		if h.arePackDisksFailing.Load() {
			return errorfs.ErrInjected
		}
		return nil
	}))
	disks := disk.NewSet(options)
	if files != nil {
		require.Value(disks.Open("/packs", true))
	}
	store, members := packstore.New(packstore.Options{Transport: endpoint, Disks: disks, Scheduler: nodeScheduler, Logger: logger}), packstore.Members{RepairDelay: time.Hour}
	for _, id := range h.control.GetConfiguration().GetReplicas(node.GetSite(), 0) {
		members.Nodes = append(members.Nodes, topology.Node{ID: id, FailureDomain: id.String()})
	}
	store.SetMembers(members)
	h.t.Cleanup(func() {
		_ = endpoint.Close()
		store.Close()
		disks.Close()
	})
	return store
}

func TestLargeUploadBypassesLog(t *testing.T) {
	runHarness(t, func(h *harness) {
		data := makeData(2*maxUploadPackSize + object.ChunkSize/2)
		for name, expectedCount := range map[string]uint64{"spare memory": 3, "no spare memory": uint64(object.CountChunks(int64(len(data))))} {
			heldBytes := map[string]int64{"no spare memory": pipelineBudget}[name]
			held, _ := h.admission.pipelines.TryAcquire("", heldBytes)
			previousCount := h.packs.GetStatistics().WrittenPacks
			require.Value(h.putData(name, data, Condition{}))
			held.Release()
			if count := h.packs.GetStatistics().WrittenPacks - previousCount; count != expectedCount {
				t.Errorf("with %s the upload wrote %d packs, expected %d", name, count, expectedCount)
			}
			h.requireRange(name, data, 0, len(data))
		}

		held, _ := h.admission.readAhead.TryAcquire("", readAheadBudget)
		defer held.Release()
		h.requireRange("spare memory", data, object.ChunkSize-7, 3*streamBufferSize)
	})
}

func TestLargeUploadUsesLogWhilePackDisksFail(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.arePackDisksFailing.Store(true)
		data := makeData(3*object.ChunkSize + 100)
		require.Value(h.putData("key", data, Condition{}))
		h.requireRange("key", data, 0, len(data))
	})
}

func TestPhotosOfHotKeyBypassLog(t *testing.T) {
	runHarness(t, func(h *harness) {
		const uploadCount = 200
		h.writeDelay.Store(int64(10 * time.Millisecond))
		var uploads sync.WaitGroup
		var bodies sync.Map // By version.
		for index := range uploadCount {
			time.Sleep(5 * time.Millisecond)
			uploads.Go(func() {
				data := fmt.Append(makeData(200<<10), index)
				bodies.Store(require.Value(h.putData("hot", data, Condition{})).Version, data)
			})
		}
		uploads.Wait()
		if count := h.packs.GetStatistics().WrittenPacks; count < uploadCount/4 {
			t.Errorf("%d of %d uploads bypassed the log, expected at least a quarter", count, uploadCount)
		}
		latest, _ := bodies.Load(require.Value(h.HeadObject(h.ctx, h.bucket, "hot")).Content.Version)
		h.requireRange("hot", latest.([]byte), 0, len(latest.([]byte)))
	})
}

func TestRangeOfPackedInlineBodyReadsOnlyItsBytes(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.packTargets[topology.FindShard(h.bucket.makeKey("photo"), h.shardCount)].markLogCongested()
		data := makeData(object.ChunkSize)
		require.Value(h.putData("photo", data, Condition{}))
		for _, selected := range [][2]int64{{0, 0}, {0, 1}, {500_001, 4096}, {7, 200_000}, {object.ChunkSize - 1, 1}, {0, object.ChunkSize}} {
			offset, length, previousBytes := selected[0], selected[1], h.packs.GetStatistics().ReadBytes
			stored := require.Value(h.GetRange(h.ctx, h.bucket, "photo", object.CurrentVersionID, func(*object.Record) (int64, int64) { return offset, length }))
			if length < object.ChunkSize {
				if _, err := stored.OpenRange(h.ctx, 0, object.ChunkSize); err == nil {
					t.Errorf("the whole body was opened after %v was selected", selected)
				}
			}
			reader := require.Value(stored.OpenRange(h.ctx, offset, length))
			if !bytes.Equal(require.Value(io.ReadAll(reader)), data[offset:][:length]) {
				t.Errorf("range %v has the wrong bytes", selected)
			}
			require.NoError(t, reader.Close())
			if readBytes := h.packs.GetStatistics().ReadBytes - previousBytes; readBytes != uint64(length) {
				t.Errorf("range %v read %d bytes of the pack, expected %d", selected, readBytes, length)
			}
		}
	})
}
