package simulation

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// fillDiskWhileFragmentsExist leaves m availableBytes, which is no room for a body, until its present fragments are deleted.
func (m *machine) fillDiskWhileFragmentsExist(availableBytes uint64) {
	ctx, paths := m.deployment.t.Context(), m.listFragmentFiles()
	m.setAvailableBytes(availableBytes)
	go func() {
		for wait.Sleep(ctx, time.Second) == nil {
			if !slices.ContainsFunc(m.listFragmentFiles(), func(path string) bool { return slices.Contains(paths, path) }) {
				m.setAvailableBytes(diskBytes / 2)
				return
			}
		}
	}()
}

func checkPrimaryHasShipped(status *admin.Status) error {
	if count := status.Clusters[status.Primary].BacklogObjects; count == nil || *count > 0 {
		return fmt.Errorf("the backlog of cluster %s is not empty", status.Primary)
	}
	return nil
}

// lowSpaceBytes leaves a pack disk room for uploads, but less than its headroom.
const lowSpaceBytes = reserveBytes + diskBytes/10

// packReserveBytes is the available space at which a pack disk refuses uploads.
const packReserveBytes = reserveBytes + diskBytes/20

// waitForRemedy returns once the status has a problem of kind at cluster a whose action includes remedy.
func (f *erasureFixture) waitForRemedy(kind problem.Kind, remedy string) {
	f.t.Helper()
	require.NoError(f.t, f.waitForStatus(func(status *admin.Status) error {
		isExpected := func(found problem.Problem) bool {
			return found.Kind == kind && found.Site == topology.ClusterA && strings.Contains(found.Action, remedy)
		}
		if !slices.ContainsFunc(status.Problems, isExpected) {
			return fmt.Errorf("the problems are %+v, expected %s with %q", status.Problems, kind, remedy)
		}
		return nil
	}))
}

func TestSupersededCopiesAreReportedBeforeTheyFillTheDisks(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		f.createRetainedCopy()
		f.setPackDiskSpace(lowSpaceBytes)
		f.waitForRemedy(problem.CopiesFillDisks, "settings --retention")
		if problems := require.Value(f.admin.GetStatus(f.t.Context())).Problems; len(problems) != 1 {
			f.t.Errorf("the problems are %+v, expected no full disk yet", problems)
		}
	})
}

// A superseded upload may be the only copy of something that nobody has seen, so only the operator gives it up.
func TestDisksFullOfSupersededCopiesLoseNothingAndNameTheRemedy(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		heal := f.cutRoutes(isBetweenClusters)
		video := f.putObject("video", object.ChunkSize+1)
		for _, m := range f.listMachines(topology.ClusterA) {
			m.fillDiskWhileFragmentsExist(reserveBytes / 4)
		}
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: "video"})
		replacement := f.putObject("replacement", object.ChunkSize+1)
		heal()
		time.Sleep(2 * time.Minute)
		f.waitForRemedy(problem.CopiesFillDisks, "settings --retention")
		require.Value(f.admin.RestoreObject(f.t.Context(), gateway.Restoration{Bucket: "simulation", Key: "video", Epoch: 1, NewKey: "restored"}))
		if !bytes.Equal(f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodGet, Key: "restored"}), video.body) {
			f.t.Error("the restored object has another body than the superseded one")
		}

		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{Retention: new(time.Second)}))
		require.NoError(f.t, f.waitForStatus(checkPrimaryHasShipped))
		f.cutRoutes(isBetweenClusters) // Cluster a must answer from its own disks.
		if !bytes.Equal(f.sendRequest(topology.ClusterA, s3client.Request{Method: http.MethodGet, Key: "replacement"}), replacement.body) {
			f.t.Error("cluster a has another body than the replacement's")
		}
	})
}

func TestHeldCopiesLeaveRoomForLiveObjects(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		f.putObject("video", object.ChunkSize+1)
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		for _, m := range f.listMachines(topology.ClusterA) {
			m.fillDiskWhileFragmentsExist(reserveBytes - object.ChunkSize/2)
		}
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: "video"})
		f.putObject("replacement", object.ChunkSize+1)
		require.NoError(f.t, f.waitForStatus(checkPrimaryHasShipped))
		f.waitForRemedy(problem.HeldCopiesEvicted, "drain undo")
	})
}

// holdCopies makes both clusters hold a copy of 1 KiB for each of keys, the last key's first. Cluster a is the primary afterwards.
func (f *erasureFixture) holdCopies(keys []string) {
	for _, key := range keys {
		f.putObject(key, 1<<10)
	}
	require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
	require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
	require.Value(f.operator.Switchover(f.t.Context(), topology.ClusterA))
	for _, key := range slices.Backward(keys) {
		f.sendRequest(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: key})
	}
	require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
}

func TestLowSpaceEvictsHeldCopiesStepByStep(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		keys := strings.Split("abcdefgh", "")
		f.holdCopies(keys)
		f.setPackDiskSpace(packReserveBytes)
		f.waitForRemedy(problem.HeldCopiesEvicted, "drain undo")
		f.setPackDiskSpace(diskBytes / 2)
		f.putObject("live", object.ChunkSize+1)
		time.Sleep(2 * time.Minute)
		if a, b := f.countHeldCopies(topology.ClusterA), f.countHeldCopies(topology.ClusterB); a != 7 || b != 8 {
			f.t.Errorf("cluster a holds %d copies and cluster b %d, expected 7 and 8", a, b)
		}
		f.requireUndo(firstEpochUndo, keys...) // Cluster b supplies the evicted one.
	})
}

func TestLowSpaceKeepsHeldCopiesThatCannotRelieveIt(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		keys := strings.Split("abcdefgh", "")
		f.holdCopies(keys)
		f.setPackDiskSpace(lowSpaceBytes)
		for _, m := range f.listMachines(topology.ClusterA) {
			m.logAvailableBytes.Store(reserveBytes * 3 / 2)
		}
		time.Sleep(2 * time.Minute)
		if count := f.countHeldCopies(topology.ClusterA); count != int64(len(keys)) {
			f.t.Errorf("cluster a holds %d copies while it accepts uploads, expected %d", count, len(keys))
		}
		for situation, setSpace := range map[string]func(){
			"while live objects fit":                   func() { f.setPackDiskSpace(packReserveBytes + 1<<10) },
			"although they cannot free the pack disks": func() { f.setPackDiskSpace(packReserveBytes - 1<<20) },
			"although they cannot free the log disks": func() {
				f.setPackDiskSpace(diskBytes / 2)
				f.listMachines(topology.ClusterA)[1].logAvailableBytes.Store(reserveBytes / 4)
			},
		} {
			setSpace()
			time.Sleep(30 * time.Second)
			if count := f.countHeldCopies(topology.ClusterA); count != int64(len(keys)) {
				f.t.Fatalf("cluster a has evicted %d of %d copies %s", int64(len(keys))-count, len(keys), situation)
			}
		}
		f.setPackDiskSpace(packReserveBytes)
		f.waitForRemedy(problem.HeldCopiesEvicted, "drain undo")
	})
}

// An undo stores each body again. Here that leaves cluster a without room until the first fragments are deleted.
func TestUndoThatFillsTheDisksEvictsNoneOfItsSources(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		f.putObject("restored", object.ChunkSize+1)
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		for _, m := range f.listMachines(topology.ClusterA) {
			m.fillDiskWhileFragmentsExist(reserveBytes / 4)
		}
		f.setPackDiskSpace(diskBytes / 2)
		f.putObject("remaining", object.ChunkSize+1)
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		for _, key := range []string{"remaining", "restored"} {
			f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: key})
		}
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		f.requireUndo(admin.UndoRequest{Epoch: 1, Bucket: "simulation", Prefix: "restored"}, "restored")
		require.NoError(f.t, f.waitUntilReplicated())
		f.setPackDiskSpace(packReserveBytes)
		time.Sleep(5 * time.Minute)
		report := require.Value(f.admin.GetDrainReport(f.t.Context(), 1, 0))
		if heldCount, evictedCount := f.countHeldCopies(topology.ClusterA), report.Held.EvictedCopies[topology.ClusterA]; heldCount != 1 || evictedCount != 0 {
			f.t.Errorf("cluster a holds %d copies and has evicted %d, expected 1 and 0", heldCount, evictedCount)
		}
		f.requireUndo(firstEpochUndo, "remaining")
	})
}

// The shard has no redundant copy, like one that a running undo has yet to reach.
func TestUndoPausesTheEvictionForALimitedTime(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		f.putObject("held", 1<<10)
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: "held"})
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		f.requireUndo(admin.UndoRequest{Epoch: 1, Bucket: "simulation", Prefix: "other"})
		f.setPackDiskSpace(packReserveBytes)
		time.Sleep(shard.EvictionPause - 10*time.Second)
		if count := f.countHeldCopies(topology.ClusterA); count != 1 {
			f.t.Errorf("cluster a holds %d copies during the pause, expected 1", count)
		}
		f.waitForRemedy(problem.HeldCopiesEvicted, "drain undo")
	})
}
