package simulation

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// Each key is overwritten in the period. Both clusters hold "late" and "timely", and only cluster a retains "superseded".
func TestUndoRevivesNoKeyThatWasDeletedAfterThePeriod(t *testing.T) {
	const b, offset = topology.ClusterB, 2 * control.HoldDuration
	runWithAndWithoutVersioning(t, func(f versionFixture) {
		f.putResource("late", "", "first")
		f.putResource("timely", "", "first")
		f.runFailback(func(topology.Site) { f.putResource("superseded", "", "first") }, func(topology.Site) {
			for _, key := range []string{"late", "timely", "superseded"} {
				f.putWithACL(b, s3client.Request{Key: key, Body: []byte("second")}, "private")
			}
		})
		f.deleteVersion(b, "timely", "")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		runWithClockOffset(f.machines, offset)
		f.client.ClockOffset = offset
		f.deleteVersion(b, "late", "")
		f.deleteVersion(b, "superseded", "")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		f.requireUndo(firstEpochUndo, "timely")
	})
}

// The first version of "contract" is removed in the period, and the second after it. For "control", the order is reversed.
func TestUndoRevivesNoKeyWhoseLastVersionWasRemovedAfterThePeriod(t *testing.T) {
	const b, offset = topology.ClusterB, 2 * control.HoldDuration
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		first := f.putWithACL(topology.ClusterA, s3client.Request{Key: "contract", Body: []byte("first")}, "private")
		noncurrent := f.putWithACL(topology.ClusterA, s3client.Request{Key: "control", Body: []byte("first")}, "private")
		current := f.putWithACL(topology.ClusterA, s3client.Request{Key: "control", Body: []byte("second")}, "private")
		f.runFailback(func(topology.Site) {}, func(topology.Site) {})
		second := f.putWithACL(b, s3client.Request{Key: "contract", Body: []byte("second")}, "private")
		f.deleteVersion(b, "contract", first)
		f.deleteVersion(b, "control", current)
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		runWithClockOffset(f.machines, offset)
		f.client.ClockOffset = offset
		f.deleteVersion(b, "contract", second)
		f.deleteVersion(b, "control", noncurrent)
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		f.requireUndo(firstEpochUndo, "control")
	})
}

func TestUndoRevivesNoKeyWithManyHeldVersionsWhoseLastWasRemovedAfterThePeriod(t *testing.T) {
	const b, offset, heldCount = topology.ClusterB, 2 * control.HoldDuration, 20
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		var versions []string
		for range heldCount {
			versions = append(versions, f.putWithACL(topology.ClusterA, s3client.Request{Key: "contract", Body: []byte("held")}, "private"))
		}
		f.runFailback(func(topology.Site) {}, func(topology.Site) {})
		last := f.putWithACL(b, s3client.Request{Key: "contract", Body: []byte("last")}, "private")
		for _, version := range versions {
			f.deleteVersion(b, "contract", version)
		}
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		runWithClockOffset(f.machines, offset)
		f.client.ClockOffset = offset
		f.deleteVersion(b, "contract", last)
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		require.Value(f.admin.UndoRemovals(f.t.Context(), firstEpochUndo, func(key admin.UndoneKey) error { return key.Error }))
		var violation error
		if f.sendToFirstNode(b, s3client.Request{Method: http.MethodHead, Bucket: "simulation", Key: "contract"}) == http.StatusOK {
			violation = errors.New("the undo revived a key that had content until after the hold period")
		}
		knownbug.ExpectFailure(f.t, "recovery11-02-many-copies", violation)
	})
}

// runUndoAfterShardRestore returns the content of "key" after an undo. The seed of cluster b predates an overwrite that shipped,
// and the unshipped writes of writeUnshipped and a delete follow that. The undo must restore "control", whose seed is current.
func runUndoAfterShardRestore(t *testing.T, writeUnshipped func(versionFixture)) (body string) {
	const a, b = topology.ClusterA, topology.ClusterB
	runVersionTest(t, func(f versionFixture) {
		f.putResource("key", "", "outdated")
		f.putResource("control", "", "current")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		time.Sleep(pastLease)
		revertDisks := f.backUpDisks(b)
		f.putResource("key", "", "current")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		heal := f.cutRoutes(isBetweenClusters)
		writeUnshipped(f)
		f.deleteVersion(a, "key", "")
		f.deleteVersion(a, "control", "")
		require.Value(f.operator.Failover(newRecoveryContext(f.t), b))
		revertDisks()
		heal()
		f.startAndRestoreShards(b)
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		require.Value(f.admin.UndoRemovals(f.t.Context(), firstEpochUndo, func(key admin.UndoneKey) error { return key.Error }))
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		f.requireStatus(b, s3client.Request{Method: http.MethodGet, Key: "control"}, http.StatusOK, "a read of the key whose seed was current")
		body = string(f.sendToNode(0, s3client.Request{Method: http.MethodGet, Key: "key"}).Body)
	})
	return body
}

func TestUndoAfterShardRestoreWritesNoContentOlderThanTheDeletedOne(t *testing.T) {
	if runUndoAfterShardRestore(t, func(versionFixture) {}) == "outdated" {
		t.Error("the undo restored content that an upload had replaced before the delete")
	}
}

func TestUndoAfterShardRestoreWritesNoContentOlderThanTheLastShippedOne(t *testing.T) {
	var violation error
	if runUndoAfterShardRestore(t, func(f versionFixture) { f.putResource("key", "", "unshipped") }) == "outdated" {
		violation = errors.New("the undo restored content that a shipped upload had replaced before the failover")
	}
	knownbug.ExpectFailure(t, "K-23-unshipped-upload", violation)
}
