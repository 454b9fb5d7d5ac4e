package simulation

import (
	"bytes"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

var firstEpochUndo = admin.UndoRequest{Epoch: 1, Bucket: "simulation"}

// requireUndo runs request, and checks the keys that it restores.
func (d *deployment) requireUndo(request admin.UndoRequest, expectedKeys ...string) {
	d.t.Helper()
	var keys []string
	_, err := d.admin.UndoRemovals(d.t.Context(), request, func(key admin.UndoneKey) error {
		keys = append(keys, key.Key)
		return key.Error
	})
	if slices.Sort(keys); err != nil || !slices.Equal(keys, expectedKeys) {
		d.t.Fatalf("the undo %+v restored %q with error %v, expected %q", request, keys, err, expectedKeys)
	}
}

// requireBody checks the object on both clusters, once they agree. An empty body stands for no object.
func (f versionFixture) requireBody(key, expected string) {
	f.t.Helper()
	require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
	for _, site := range topology.Clusters {
		request := s3client.Request{Method: http.MethodGet, Key: key}
		if expected == "" {
			f.requireStatus(site, request, http.StatusNotFound, "a read of "+key)
		} else if body := f.requireStatus(site, request, http.StatusOK, "a read of "+key).Body; !bytes.Equal(body, []byte(expected)) {
			f.t.Fatalf("key %q has the body %.40q on cluster %s, expected %.40q", key, body, site, expected)
		}
	}
}

func runWithAndWithoutVersioning(t *testing.T, test func(versionFixture)) {
	t.Run("unversioned", func(t *testing.T) { runVersionTest(t, test) })
	t.Run("versioned", func(t *testing.T) {
		runVersionTest(t, func(f versionFixture) {
			f.enableVersioning()
			test(f)
		})
	})
}

// "restic prune" deletes the packs to which no listed index refers.
func TestUndoRestoresTheTargetOfAnUnshippedReference(t *testing.T) {
	runWithAndWithoutVersioning(t, func(f versionFixture) {
		f.putResource("pack", "", "content")
		f.runFailback(func(topology.Site) { f.putResource("index", "", "pack") }, func(b topology.Site) {
			listing := f.requireStatus(b, s3client.Request{Method: http.MethodGet}, http.StatusOK, "the listing")
			if !strings.Contains(string(listing.Body), "<Key>index</Key>") {
				f.deleteVersion(b, "pack", "")
			}
		})
		f.requireUndo(firstEpochUndo, "pack")
		f.requireBody("pack", "content")
	})
}

// "restic backup" uploads no pack that the repository already has.
func TestUndoRestoresWhatAnUnshippedGarbageCollectionDeleted(t *testing.T) {
	runWithAndWithoutVersioning(t, func(f versionFixture) {
		f.putResource("pack", "", "content")
		f.runFailback(func(a topology.Site) { f.deleteVersion(a, "pack", "") }, func(b topology.Site) {
			listing := f.requireStatus(b, s3client.Request{Method: http.MethodGet}, http.StatusOK, "the listing")
			if !strings.Contains(string(listing.Body), "<Key>pack</Key>") {
				f.putWithACL(b, s3client.Request{Key: "pack", Body: []byte("content")}, "private")
			}
			f.putWithACL(b, s3client.Request{Key: "snapshot", Body: []byte("pack")}, "private")
		})
		f.requireUndo(firstEpochUndo, "pack")
		f.requireBody("pack", "content")
	})
}

// "mc mv" keeps only as many bytes as its listing gave, and then deletes the source. The drain may end before or after that.
func TestUndoRestoresTheWholeSourceOfAMove(t *testing.T) {
	runWithAndWithoutVersioning(t, func(f versionFixture) {
		overwrite := strings.Repeat(rand.Text(), object.ChunkSize/20) // It has blobs.
		for _, key := range []string{"early", "late"} {
			f.putResource(key, "", "old")
		}
		f.runFailback(func(topology.Site) {
			f.putResource("early", "", overwrite)
			f.putResource("late", "", overwrite)
		}, func(b topology.Site) { f.deleteVersion(b, "early", "") })
		f.deleteVersion(topology.ClusterB, "late", "")
		time.Sleep(2 * time.Minute) // Unreferenced blobs are dropped.
		f.requireUndo(firstEpochUndo, "early", "late")
		f.requireBody("early", overwrite)
		f.requireBody("late", overwrite)
	})
}

func TestUndoRestoresOnlyWhatWasDeletedInItsPeriodAndPrefix(t *testing.T) {
	runWithAndWithoutVersioning(t, func(f versionFixture) {
		for _, key := range []string{"in/deleted", "in/earlier", "in/overwritten", "in/purged", "outside"} {
			f.putWithACL(topology.ClusterA, s3client.Request{Key: key, Body: []byte("old")}, "public-read")
		}
		f.deleteVersion(topology.ClusterA, "in/earlier", "")
		f.runFailback(func(topology.Site) {}, func(b topology.Site) {
			f.putWithACL(b, s3client.Request{Key: "in/overwritten", Body: []byte("new")}, "private")
			f.putWithACL(b, s3client.Request{Key: "in/temporary", Body: []byte("new")}, "private")
			for _, key := range []string{"in/deleted", "in/earlier", "in/purged", "in/temporary", "outside"} {
				f.deleteVersion(b, key, "")
			}
			if _, err := f.admin.UndoRemovals(f.t.Context(), firstEpochUndo, nil); err == nil || !strings.Contains(err.Error(), "undrained") {
				f.t.Errorf("an undo before the drain returned %v, expected a refusal", err)
			}
		})
		f.cutRoutes(isBetweenClusters) // Cluster a keeps its copy of the purged object.
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: "in/purged", Query: "purge="}, http.StatusOK, "the purge")
		request := admin.UndoRequest{Epoch: 1, Bucket: "simulation", Prefix: "in/", IsDryRun: true}
		f.requireUndo(request, "in/deleted")
		request.IsDryRun = false
		f.requireUndo(request, "in/deleted")
		f.requireUndo(request)
		f.otherUser.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodGet, Key: "in/deleted"}, http.StatusForbidden, "a stranger's read")
	})
}

func TestInterruptedUndoContinues(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		keys := strings.Split("abcdefghijklmnopqrstuvwxyz", "")
		for _, key := range keys {
			f.putResource(key, "", "body of "+key)
		}
		f.runFailback(func(a topology.Site) {
			for _, key := range keys {
				f.deleteVersion(a, key, "")
			}
		}, func(topology.Site) {})
		errInterrupted := errors.New("interrupted")
		if _, err := f.admin.UndoRemovals(f.t.Context(), firstEpochUndo, func(admin.UndoneKey) error { return errInterrupted }); !errors.Is(err, errInterrupted) {
			f.t.Fatalf("the first undo returned %v, expected %v", err, errInterrupted)
		}
		summary := require.Value(f.admin.UndoRemovals(f.t.Context(), firstEpochUndo, func(key admin.UndoneKey) error { return key.Error }))
		if summary.RestoredCount == 0 || summary.SkippedCount == 0 {
			f.t.Errorf("the second undo returned %+v, expected it to skip some keys and restore the others", summary)
		}
		for _, key := range keys {
			f.requireBody(key, "body of "+key)
		}
	})
}

func TestRemovedVersionsAndOverwrittenObjectsCanBeRestored(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.putResource("overwritten", "", "null version")
		f.enableVersioning()
		removed := f.putWithACL(topology.ClusterA, s3client.Request{Key: "removed", Body: []byte("only version")}, "private")
		f.putResource("overwritten", "", "current")
		f.runFailback(func(a topology.Site) { f.deleteVersion(a, "removed", removed) }, func(b topology.Site) { f.deleteVersion(b, "overwritten", "versionId=null") })
		f.requireUndo(firstEpochUndo, "removed")
		f.requireBody("removed", "only version")
		require.Value(f.admin.RestoreHeldCopy(f.t.Context(), gateway.Restoration{Bucket: "simulation", Key: "overwritten", Epoch: 1, VersionID: "null", NewKey: "restored"}))
		f.requireBody("restored", "null version")
		f.requireBody("overwritten", "current")
	})
}

// The second failover makes the delete drain into a cluster that is the standby by then.
func TestUndoCoversRemovalsAfterASecondFailover(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		for _, key := range []string{"first", "second", "third"} {
			f.putResource(key, "", key)
		}
		f.runFailback(func(a topology.Site) { f.deleteVersion(a, "first", "") }, func(b topology.Site) {
			f.deleteVersion(b, "second", "")
			require.Value(f.operator.Failover(f.t.Context(), topology.ClusterA))
			f.deleteVersion(topology.ClusterA, "third", "")
		})
		f.requireUndo(firstEpochUndo, "first", "second", "third")
		f.requireBody("third", "third")
	})
}

func (d *deployment) countHeldCopies(site topology.Site) (count int64) {
	for _, bucket := range require.Value(d.admin.GetDrainReport(d.t.Context(), 1, 0)).Held.Buckets {
		if bucket.Cluster == site && bucket.Bucket == "simulation" {
			count += bucket.Objects
		}
	}
	return count
}

func TestHeldCopiesAreReportedAndErasedAtTheEndOfTheRetention(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		const retention = 3 * time.Minute
		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{Retention: new(retention)}))
		packed, late := f.putObject(rand.Text(), 2<<10), f.putObject(rand.Text(), 1<<10)
		f.live = []tracedObject{f.putObject(rand.Text(), 500<<10)}
		require.NoError(f.t, f.waitUntilReplicated())
		f.runCompact()
		unpacked := f.putObject(rand.Text(), 3<<10)
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		for _, o := range []tracedObject{packed, unpacked} {
			f.traceObject(o, true)
			f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: o.name})
		}
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		f.runCompact()
		restoration := gateway.Restoration{Bucket: "simulation", Key: packed.name, Epoch: 1, NewKey: "restored"}
		require.Value(f.admin.RestoreHeldCopy(f.t.Context(), restoration))
		if !bytes.Equal(f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodGet, Key: "restored"}), packed.body) {
			f.t.Error("the restored object has another body than the deleted one")
		}
		f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: "restored"})
		report := require.Value(f.admin.GetDrainReport(f.t.Context(), 1, 0))
		if f.countHeldCopies(topology.ClusterA) != 2 || f.countHeldCopies(topology.ClusterB) != 2 || !report.Held.ExpiresAt.Equal(report.DrainedAt.Add(retention)) {
			f.t.Errorf("the report has %+v after a drain at %v, expected 2 copies in each cluster for %v", report.Held, report.DrainedAt, retention)
		}

		time.Sleep(time.Until(report.Held.ExpiresAt) + time.Minute)
		f.traceObject(late, true)
		f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: late.name})
		f.runCompact()
		f.requireTraces(false)
	})
}

func TestSwitchoverHoldsNothing(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		deleted := f.putObject(rand.Text(), 1<<10)
		require.Value(f.operator.Switchover(f.t.Context(), topology.ClusterB))
		f.traceObject(deleted, true)
		f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: deleted.name})
		f.runCompact()
		f.requireTraces(false)
	})
}

// The survivor also retains what it deletes in case it has missed that versioning was enabled. That copy ends with the drain.
func TestUndoAfterAForcedFailover(t *testing.T) {
	for name, isVersioned := range map[string]bool{"missed versioning": true, "unversioned": false} {
		t.Run(name, func(t *testing.T) {
			runVersionTest(t, func(f versionFixture) {
				for _, key := range []string{"drained", "overwritten", "stale"} {
					f.putResource(key, "", key)
				}
				require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
				heal, startSites := f.forceFailoverPast(func() {
					if isVersioned {
						f.enableVersioning()
					}
					f.deleteVersion(topology.ClusterA, "drained", "")
					f.putResource("overwritten", "", "unshipped")
				})
				f.deleteVersion(topology.ClusterB, "overwritten", "")
				f.deleteVersion(topology.ClusterB, "stale", "")
				heal()
				startSites()
				require.NoError(f.t, f.waitUntilDrained())
				time.Sleep(pastLease)
				f.requireUndo(firstEpochUndo, "drained", "overwritten", "stale")
				f.requireBody("drained", "drained")
				f.requireBody("overwritten", "unshipped")
				f.requireBody("stale", "stale")
			})
		})
	}
}

func TestDeleteIsHeldUntilADayAfterTheDrain(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		f.putObject("early", 1<<10)
		f.putObject("late", 1<<10)
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		for index, key := range []string{"early", "late"} {
			offset := control.HoldDuration - time.Hour + time.Duration(index)*2*time.Hour
			runWithClockOffset(f.machines, offset)
			f.createClients(offset)
			f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: key})
			require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		}
		f.requireUndo(firstEpochUndo, "early")
	})
}

// The replica holds one object that is purged while it is away, and misses the deletes of two others, of which one is purged too.
func TestRestoreFromOldReplicaNeedsNoWriteOffForHeldCopiesAndKeepsNoPurgedOne(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		const a, b = topology.ClusterA, topology.ClusterB
		early, late := f.putObject("ann/"+rand.Text(), 1<<10), f.putObject("ann/"+rand.Text(), 1<<10)
		f.putObject("held", 1<<10)
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		require.Value(f.operator.Failover(f.t.Context(), b))
		f.sendRequest(b, s3client.Request{Method: http.MethodDelete, Key: early.name})
		require.NoError(f.t, f.waitUntilReplicated())
		f.runCompact()

		nodes := f.listMachines(a)
		nodes[0].stop(0)
		time.Sleep(pastLease)
		for _, key := range []string{late.name, "held"} {
			f.sendRequest(b, s3client.Request{Method: http.MethodDelete, Key: key})
		}
		f.sendRequest(b, s3client.Request{Method: http.MethodDelete, Key: "ann/", Query: "purge="})
		time.Sleep(10 * time.Second) // Both clusters collect the prefix tombstone.
		for _, m := range nodes[1:] {
			m.stop(0)
			m.disk = vfs.NewCrashableMem()
		}
		for _, m := range nodes {
			m.start()
		}
		require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), a, nil, false))
		require.Value(f.operator.WaitUntilRestored(newRecoveryContext(f.t), a))
		require.NoError(f.t, f.waitUntilReplicated())

		f.requireUndo(firstEpochUndo, "held")
		f.runCompact()
		f.traceObject(early, true)
		f.traceObject(late, true)
		f.requireTraces(false)
	})
}
