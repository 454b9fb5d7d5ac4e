package simulation

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/maintenance/encryption"
	"github.com/epochstore/epochstore/internal/testutil/disksearch"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// waitUntilEncrypted returns once every file of every node is under the current master key of its site.
func (d *deployment) waitUntilEncrypted() {
	d.t.Helper()
	require.NoError(d.t, d.waitForStatus(func(status *admin.Status) error {
		for _, member := range status.Nodes {
			keyID := require.Value(d.masterKeys[member.ID.GetSite()].GetCurrentID())
			if !status.IsEncrypted || member.Encryption.State != encryption.StateEncrypted || member.Encryption.MasterKeyID != keyID {
				return fmt.Errorf("is_encrypted is %t and node %s has %+v, expected it to be encrypted under %s", status.IsEncrypted, member.ID, member.Encryption, keyID)
			}
		}
		return nil
	}))
}

// findPlaintext returns the files that hold one of traces without decryption, now or after a power loss.
func (d *deployment) findPlaintext(traces map[string][]byte) map[string][]string {
	paths := map[string][]string{}
	for _, m := range d.machines {
		for _, disk := range []vfs.FS{m.disk, m.disk.CrashClone(vfs.CrashCloneCfg{})} {
			files := require.Value(disksearch.ReadFiles(disk, "/"))
			for description, data := range traces {
				if found := files.FindPaths(data); len(found) > 0 {
					paths[description] = append(paths[description], found...)
				}
			}
		}
	}
	return paths
}

// makePowerLossTrap cuts the power of m at a random file operation from the first one whose path contains triggerPath.
func makePowerLossTrap(m *machine, random *rand.Rand, triggerPath string, maxOperationCount int32) func(*process, errorfs.Op) {
	var isTriggered atomic.Bool
	var remaining atomic.Int32
	remaining.Store(1 + random.Int32N(maxOperationCount))
	keptPercent := 50 * random.IntN(3)
	return func(p *process, operation errorfs.Op) {
		if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite || !strings.HasPrefix(operation.Path, m.getPath("")) {
			return
		}
		if strings.Contains(operation.Path, triggerPath) {
			isTriggered.Store(true)
		}
		isAppend := isLogSync(operation) || operation.Kind == errorfs.OpFileWriteAt
		if isTriggered.Load() && !isAppend && remaining.Add(-1) == 0 {
			p.crash(keptPercent)
		}
	}
}

// restartWithPowerLosses cuts the power of every machine while it stores a new data key, and then three times during its rewrite.
// changeKeys runs while the machines are stopped.
func (d *deployment) restartWithPowerLosses(random *rand.Rand, changeKeys func()) {
	for _, m := range d.machines {
		m.stop(0)
	}
	changeKeys()
	var machines sync.WaitGroup
	var powerLossCount atomic.Int32
	for _, m := range d.machines {
		random := rand.New(rand.NewPCG(random.Uint64(), 0))
		machines.Go(func() {
			for _, trap := range []func(*process, errorfs.Op){
				makePowerLossTrap(m, random, "identity.json", 8), makePowerLossTrap(m, random, "catalog-", 12),
				makePowerLossTrap(m, random, "/rows/", 40), makePowerLossTrap(m, random, "/rows/", 150),
			} {
				m.onFileOperation = trap
				m.start()
				select {
				case <-m.process.crashed:
					powerLossCount.Add(1)
				case <-time.After(5 * time.Second):
				}
				m.stop(50)
			}
			m.onFileOperation = nil
			m.start()
		})
	}
	machines.Wait()
	if count := int(powerLossCount.Load()); count < 2*len(d.machines) {
		d.t.Errorf("%d power losses interrupted a file operation, expected at least two for each of %d machines", count, len(d.machines))
	}
}

func TestSeededPowerLossesDuringAConversionAndARotation(t *testing.T) {
	runSeeds(t, max(1, *seedCount/3), func(t *testing.T, shape layout, random *rand.Rand) {
		shape.isUnencrypted, shape.hasAutomaticFailover, shape.repairDelay = true, false, control.DefaultRepairDelay
		d := startDeployment(t, shape)
		driver := d.newDriver(drawBodySize)
		f := &erasureFixture{deployment: d, clients: map[topology.Site]*s3client.Client{}, traces: map[string][]byte{"an access key": []byte(d.config.Root.AccessKey)}}
		f.createClients(0)
		addTracedObject := func(name string) {
			added := f.putObject(name, 2<<10)
			f.live, f.traces["the body of "+name] = append(f.live, added), added.body[:32]
			f.traceObject(added, true)
		}
		addTracedObject("packed-before-the-conversion")
		delete(f.traces, "the body of packed-before-the-conversion")
		require.NoError(t, d.waitUntilReplicated())
		f.runCompact() // It fills the lowest level of the index, and leaves an audit outbox.
		stopClients := startClients(driver, random)
		time.Sleep(2 * time.Second)
		addTracedObject("from-before-the-conversion")
		if found := d.findPlaintext(f.traces); len(found) != len(f.traces) {
			t.Fatalf("before the conversion, the search finds only %v", found)
		}

		d.restartWithPowerLosses(random, d.createMasterKeys)
		d.waitUntilEncrypted()
		if found := d.findPlaintext(f.traces); len(found) > 0 {
			t.Errorf("after the conversion, the disks hold %v", found)
		}

		heal := d.cutRoutes(isBetweenClusters) // The backlog is from before the rotation.
		time.Sleep(2 * time.Second)
		d.restartWithPowerLosses(random, func() {
			for _, keyFile := range d.masterKeys {
				require.Value(keyFile.Rotate())
			}
		})
		d.waitUntilEncrypted()
		for _, m := range d.machines {
			require.NoError(t, d.masterKeys[m.id.GetSite()].RemoveEarlierKeys())
			m.stop(0)
		}
		d.startStoppedMachines()
		heal()
		stopClients()
		d.checkHistory(driver)
		f.traces = nil
		f.requireTraces(false)
		for _, message := range []string{"salvaging the index", "skipping damaged records", "fetching the catalog", "the log ends before the index"} {
			if strings.Contains(d.logOutput.String(), message) {
				t.Errorf("a node has logged %q, although no file was damaged", message)
			}
		}
	})
}

func TestEncryptionIsRecordedOnlyOnceEveryMemberHasConverted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay, isUnencrypted: true})
		d.createMasterKeys()
		absent := d.listMachines(topology.ClusterB)[0]
		for _, m := range d.machines {
			if m.stop(0); m != absent {
				m.start()
			}
		}
		time.Sleep(recoveryTimeout)
		if status := require.Value(d.admin.GetStatus(t.Context())); status.IsEncrypted || status.Nodes[0].Encryption.State != encryption.StateEncrypted {
			t.Fatalf("is_encrypted is %t and a0 has %+v, expected only the running nodes to be encrypted", status.IsEncrypted, status.Nodes[0].Encryption)
		}
		absent.start()
		d.waitUntilEncrypted()
	})
}
