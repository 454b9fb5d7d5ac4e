package simulation

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/disksearch"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// tracedObject has a random text in each of its parts.
type tracedObject struct {
	name, metadata, tag string
	body                []byte
}

// erasureFixture is a deployment of one shard.
type erasureFixture struct {
	*deployment
	clients map[topology.Site]*s3client.Client
	live    []tracedObject
	traces  map[string][]byte // What must leave the disks, by description.
}

func startErasureFixture(t *testing.T) *erasureFixture {
	d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
	d.newDriver(drawBodySize)
	f := &erasureFixture{deployment: d, clients: map[topology.Site]*s3client.Client{}, traces: map[string][]byte{}}
	f.createClients(0)
	return f
}

func (f *erasureFixture) createClients(clockOffset time.Duration) {
	options := f.makeWorkloadOptions("", nil).Client
	options.ClockOffset = clockOffset
	for _, site := range topology.Clusters {
		f.clients[site] = require.Value(s3client.New(f.config.GetEndpoints(site)[0], options))
	}
}

func (f *erasureFixture) sendRequest(site topology.Site, request s3client.Request) []byte {
	var response s3client.Response
	request.Bucket = "simulation"
	defer f.clients[site].CloseIdleConnections() // The node may restart.
	require.NoError(f.t, f.clients[site].Do(&request, &response))
	require.NoError(f.t, response.CheckStatus())
	return response.Body
}

func (f *erasureFixture) putObject(name string, size int) tracedObject {
	o := tracedObject{name: name, metadata: rand.Text(), tag: rand.Text(), body: make([]byte, size)}
	rand.Read(o.body)
	headers := []s3client.Header{{Name: "x-amz-meta-caption", Value: o.metadata}, {Name: "x-amz-tagging", Value: "album=" + o.tag}}
	f.sendRequest(f.findPrimary(), s3client.Request{Method: http.MethodPut, Key: name, Headers: headers, Body: o.body})
	return o
}

func (f *erasureFixture) traceObject(o tracedObject, includesName bool) {
	prefix := fmt.Sprintf("object %s of %d bytes: ", o.name, len(o.body))
	f.traces[prefix+"metadata"], f.traces[prefix+"tag"] = []byte(o.metadata), []byte(o.tag)
	if includesName {
		f.traces[prefix+"name"] = []byte(o.name)
	}
}

// traceKeys reads a copy of the index of m. It traces the keys of all chunks, of the bodies of objects, and of the manifests that name those.
func (f *erasureFixture) traceKeys(m *machine, objects []tracedObject) {
	disk, onFatal := m.openDataFiles(m.disk.CrashClone(vfs.CrashCloneCfg{})), func(err error) { f.t.Error(err) }
	log, err := segmentlog.Open(segmentlog.Options{FS: disk, Directory: m.getPath(node.LogDirectory), OnFatal: onFatal})
	require.NoError(f.t, err)
	defer log.Close()
	store, err := rowstore.Open(rowstore.Options{FS: disk, Directory: m.getPath("replicas/rows"), Log: log, OnFatal: onFatal, MemoryBytes: nodeMemoryBytes})
	require.NoError(f.t, err)
	defer store.Close()
	replica := shard.New(m.id.GetSite())
	require.NoError(f.t, replica.Load(store.OpenTable(0)))
	bodies, _, err := replica.ListPackedBodies(nil, 1000)
	require.NoError(f.t, err)

	namingPacks := map[uint64]bool{}
	for _, body := range bodies {
		isNamed := slices.ContainsFunc(objects, func(o tracedObject) bool { return bytes.HasSuffix(body.Key, []byte(o.name)) })
		if _, isChunk := body.Key.GetBlob(); isChunk || isNamed {
			f.traces[fmt.Sprintf("the key of row %q on %s", body.Key, m.id)] = body.Body.Packed.Key[:]
			namingPacks[body.Body.Packed.Pack] = namingPacks[body.Body.Packed.Pack] || isNamed
		}
	}
	if len(namingPacks) == 0 {
		f.t.Fatalf("node %s has no packed body to trace", m.id)
	}
	require.NoError(f.t, replica.ScanPackUsages(0, func(usage *shard.PackUsage) bool {
		if namingPacks[usage.Number] {
			f.traces[fmt.Sprintf("the key of manifest %d on %s", usage.Number, m.id)] = usage.Manifest.Key[:]
		}
		return true
	}))
}

// deleteObjects deletes and overwrites objects in the log, and in a pack that stays too full to be rewritten.
func (f *erasureFixture) deleteObjects() {
	f.live = []tracedObject{f.putObject(rand.Text(), 500<<10)}
	deleted, overwritten := []tracedObject{f.putObject(rand.Text(), 1<<10), f.putObject(rand.Text(), 1200<<10)}, f.putObject(rand.Text(), 2<<10)
	require.NoError(f.t, f.waitUntilReplicated())
	f.runCompact()
	for _, site := range topology.Clusters {
		f.traceKeys(f.listMachines(site)[0], append(deleted, overwritten))
	}

	unpacked := f.putObject(rand.Text(), 3<<10)
	f.traces["a body in the log"] = unpacked.body[:32]
	f.live = append(f.live, f.putObject(overwritten.name, 100))
	f.traceObject(overwritten, false)
	time.Sleep(time.Second) // Cluster b gets both uploads.
	for _, o := range append(deleted, unpacked) {
		f.sendRequest(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: o.name})
		f.traceObject(o, true)
	}
	f.requireTraces(true)
}

func (f *erasureFixture) runCompact() {
	_, err := f.operator.Compact(f.t.Context())
	require.NoError(f.t, err)
}

func (f *erasureFixture) requireTraces(areExpected bool) {
	f.t.Helper()
	paths := map[string][]string{}
	for _, m := range f.machines {
		files, err := disksearch.ReadFiles(m.openDataFiles(m.disk), "/")
		require.NoError(f.t, err)
		for description, data := range f.traces {
			paths[description] = append(paths[description], files.FindPaths(data)...)
		}
	}
	for description, found := range paths {
		if areExpected && len(found) == 0 {
			f.t.Errorf("the search does not find %s before its erasure", description)
		} else if !areExpected && len(found) > 0 {
			f.t.Errorf("%s is not erased from %v", description, found)
		}
	}
	for _, site := range topology.Clusters {
		for _, o := range f.live {
			if !bytes.Equal(f.sendRequest(site, s3client.Request{Method: http.MethodGet, Key: o.name}), o.body) {
				f.t.Errorf("cluster %s returned a wrong body for the live object %s", site, o.name)
			}
		}
	}
}

func runErasureTest(t *testing.T, test func(*erasureFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(startErasureFixture(t)) })
}

func TestCompactErasesDeletedObjects(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		f.deleteObjects()
		m := f.machines[0]
		require.NoError(f.t, m.disk.MkdirAll(m.getPath("corrupt-files"), 0o700))
		require.NoError(f.t, atomicfile.Write(m.disk, m.getPath("corrupt-files/segment"), f.traces["a body in the log"]))
		require.NoError(f.t, atomicfile.SyncDirectory(m.disk, m.getPath("")))
		f.runCompact()
		f.requireTraces(false)
		for _, m := range f.machines { // A file whose removal was not synced would reappear.
			m.stop(0)
			m.start()
		}
		require.NoError(f.t, f.waitUntilReplicated())
		f.requireTraces(false)
	})
}

func TestIdleClustersEraseWithinTheDeadlineDespiteRestart(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		const deadline = control.MinErasureDeadline
		_, err := f.operator.Submit(f.t.Context(), control.ChangeSettings{ErasureDeadline: new(deadline)})
		require.NoError(f.t, err)
		f.deleteObjects()
		time.Sleep(deadline * 2 / 5)
		f.machines[1].stop(0)
		f.machines[1].start()
		time.Sleep(deadline / 5)
		f.requireTraces(false)
	})
}

func TestCompactHurriesAPeriodicPassThatAwaitsCheckpoints(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		const passCheckInterval, maxDuration = 10 * time.Second, 5 * time.Second
		f.putObject(rand.Text(), 1<<10)
		for _, m := range f.machines {
			m.clockOffset.Store(int64(control.DefaultErasureDeadline / 2))
		}
		time.Sleep(passCheckInterval)
		start := time.Now()
		if f.runCompact(); time.Since(start) > maxDuration {
			f.t.Errorf("compact took %v during a periodic pass, expected at most %v", time.Since(start), maxDuration)
		}
	})
}

func TestSupersededObjectIsErasedOnlyAfterItsRetention(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		heal := f.cutRoutes(func(r route) bool { return r.isBetweenSites() && r.to.GetSite() == r.from.GetSite().GetPeer() })
		superseded := f.putObject(rand.Text(), 1<<10)
		f.traceObject(superseded, true)
		_, err := f.operator.Failover(f.t.Context(), topology.ClusterB)
		require.NoError(f.t, err)
		f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: superseded.name})
		heal()
		require.NoError(f.t, f.waitUntilReplicated())
		f.runCompact()
		f.requireTraces(true)

		_, err = f.operator.Submit(f.t.Context(), control.ChangeSettings{Retention: new(time.Second)})
		require.NoError(f.t, err)
		time.Sleep(5 * time.Second)
		f.runCompact()
		f.requireTraces(false)
	})
}

func TestPackIsRewrittenAfterItsManifestIsTrimmedOrLost(t *testing.T) {
	for name, isLost := range map[string]bool{"trimmed": false, "lost": true} {
		t.Run(name, func(t *testing.T) {
			runErasureTest(t, func(f *erasureFixture) {
				f.deleteObjects()
				var earlier []string
				for _, m := range f.listMachines(topology.ClusterA) {
					earlier = append(earlier, m.listFragmentFiles()...)
				}
				f.runCompact()
				for _, m := range f.listMachines(topology.ClusterA) {
					m.stop(0)
					for _, path := range m.listFragmentFiles() {
						if isLost && !slices.Contains(earlier, path) {
							require.NoError(f.t, m.disk.Remove(path))
						}
					}
					m.start()
				}
				time.Sleep(30 * time.Second) // Cluster b heals the lost bodies.
				if results, err := f.operator.Compact(f.t.Context()); err != nil || results[0].PackCount != 1 {
					f.t.Errorf("compact returned %+v and %v, expected one merged pack in cluster a", results, err)
				}
				f.requireTraces(false)
			})
		})
	}
}

func TestStatusReportsOverdueErasure(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		requireOverdue := func(expected bool) {
			f.t.Helper()
			status, err := f.admin.GetStatus(f.t.Context())
			require.NoError(f.t, err)
			if slices.ContainsFunc(status.Problems, func(p problem.Problem) bool { return p.Kind == problem.ErasureOverdue }) != expected {
				f.t.Errorf("the problems are %+v, expected ErasureOverdue: %t", status.Problems, expected)
			}
		}
		requireOverdue(false)
		for _, m := range f.machines {
			m.clockOffset.Store(int64(control.DefaultErasureDeadline))
		}
		requireOverdue(true)
		f.runCompact()
		requireOverdue(false)
	})
}
