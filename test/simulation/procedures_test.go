package simulation

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/disksearch"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// procedureRun is a deployment under load on which the operator runs procedures. None of
// them destroys the last copy of a write, so the history must show no loss.
type procedureRun struct {
	*injector
	driver      *workload.Driver
	stopClients func()
}

// TestSeededProcedures runs two different procedures. Consecutive seeds begin with each one in turn.
func TestSeededProcedures(t *testing.T) {
	procedures := []func(*procedureRun){
		(*procedureRun).removeNodes, (*procedureRun).retireDisks, (*procedureRun).restoreStandby, (*procedureRun).restoreUnshippedWrites,
		(*procedureRun).rebuildStandby, (*procedureRun).compactDeletedObject, (*procedureRun).forceFailoverWithBacklog, (*procedureRun).recoverControl,
	}
	count := uint64(len(procedures))
	runSeeds(t, max(min(*seedCount, count), *seedCount/5), func(t *testing.T, shape layout, random *rand.Rand) {
		shape.nodeCount, shape.spareCount, shape.diskCount = 3+random.IntN(4), placement.ReplicaCount+1, 2
		p := &procedureRun{injector: &injector{deployment: startDeployment(t, shape), shape: shape, random: random}}
		p.driver = p.newDriver(func(write history.Value) int {
			if write%200 == 1 {
				return object.ChunkSize + 1
			}
			return drawBodySize(write)
		})
		defer func() { p.stopClients() }()
		for _, index := range []uint64{shape.diskSeed, shape.diskSeed + 1 + random.Uint64N(count-1)} {
			p.startLoad()
			time.Sleep(drawDuration(random, 2*time.Second, pastLease))
			procedures[index%count](p)
			p.stopClients()
			for range 2 { // The second claim comes at the end of a repair.
				p.requireFullStrength()
				p.replaceMissingDisks()
			}
			require.NoError(t, p.waitUntilReplicated())
		}
		p.checkHistory(p.driver)
	})
}

// startLoad runs clients for at most faultDuration, because a procedure may wait for minutes.
func (p *procedureRun) startLoad() {
	p.stopClients = startClients(p.driver, p.random)
	time.AfterFunc(faultDuration, p.stopClients)
}

// replaceMissingDisks formats the empty directories of the disks that are in use.
func (p *procedureRun) replaceMissingDisks() {
	require.NoError(p.t, p.waitForStatus(func(*admin.Status) error {
		ctx := newRecoveryContext(p.t)
		configuration, err := p.operator.Refresh(ctx)
		for index := 0; err == nil && index < len(configuration.Disks); index++ {
			if d := configuration.Disks[index]; d.State == control.DiskActive {
				_, err = p.operator.AddDisk(ctx, d.ID.GetNode(), d.Directory)
			}
		}
		return err
	}))
}

func (i *injector) shuffleMachines(site topology.Site) []*machine {
	machines := i.listMachines(site)
	i.random.Shuffle(len(machines), func(x, y int) { machines[x], machines[y] = machines[y], machines[x] })
	return machines
}

// drawCluster returns the standby, or more often the primary once it has the only copies of some writes. heal ends that.
func (p *procedureRun) drawCluster() (site topology.Site, heal func()) {
	if p.random.IntN(4) == 0 {
		return p.findPrimary().GetPeer(), func() {}
	}
	heal = p.cutRoutes(isBetweenClusters)
	time.Sleep(pastLease)
	return p.findPrimary(), heal
}

func (p *procedureRun) waitForDrainedStandby() topology.Site {
	require.NoError(p.t, p.waitForStatus(checkStandbyIsDrained))
	return p.findPrimary().GetPeer()
}

func (p *procedureRun) startSpares(site topology.Site, count int) (nodes []topology.Node) {
	for range count {
		index := slices.IndexFunc(p.spares, func(m *machine) bool { return m.id.GetSite() == site })
		m := p.spares[index]
		p.spares, p.machines = slices.Delete(p.spares, index, index+1), append(p.machines, m)
		m.start()
		nodes = append(nodes, require.Value(p.config.FindNode(m.id)).GetTopology())
	}
	return nodes
}

func (p *procedureRun) discardMachines(machines []*machine) {
	wipeMachines(machines)
	p.machines = slices.DeleteFunc(p.machines, func(m *machine) bool { return slices.Contains(machines, m) })
}

// removeNodes removes up to three nodes, of which one may be destroyed, and may add one.
func (p *procedureRun) removeNodes() {
	site, heal := p.drawCluster()
	defer heal()
	members := p.shuffleMachines(site)
	rollback := p.prepareRollback(members)
	added := p.startSpares(site, max(p.random.IntN(2), placement.ReplicaCount+1-len(members)))
	leaving := members[:1+p.random.IntN(min(3, len(members)+len(added)-placement.ReplicaCount))]
	var removed []topology.NodeID
	for _, m := range leaving {
		m.isLeaving.Store(true)
		removed = append(removed, m.id)
	}
	if rollback == nil && p.random.IntN(2) == 0 {
		wipeMachines(leaving[:1])
	}
	p.runInterrupted(fmt.Sprint("node remove ", removed), site, rollback, func(ctx context.Context, o *operator.Operator) error {
		if err := o.ChangeNodes(ctx, added, removed); err != nil {
			return err
		}
		if _, err := o.WaitUntilNodesEvacuated(ctx, removed, false); err != nil {
			return err
		}
		_, err := o.WaitUntilSettled(ctx)
		if err == nil {
			p.isolate(leaving)
		}
		return err
	})
	p.discardMachines(leaving)
}

// retireDisks retires the first pack disk of up to three nodes.
func (p *procedureRun) retireDisks() {
	site, heal := p.drawCluster()
	defer heal()
	members := p.shuffleMachines(site)
	rollback, owners := p.prepareRollback(members), members[:1+p.random.IntN(3)]
	status := require.Value(p.admin.GetStatus(p.t.Context()))
	var ids []topology.DiskID
	for _, m := range owners {
		ids = append(ids, listDiskIDs(status, m.id)[0])
	}
	p.runInterrupted(fmt.Sprint("disk retire ", ids), site, rollback, func(ctx context.Context, o *operator.Operator) (err error) {
		for _, id := range ids {
			err = errors.Join(err, o.RetireDisk(ctx, id))
		}
		for index := 0; err == nil && index < len(ids); index++ {
			_, err = o.WaitUntilDiskRetired(ctx, ids[index], false)
		}
		return err
	})
	for _, m := range owners {
		m.removeDurably(m.listPackDirectories()[0])
	}
}

// prepareDiskLoss copies the disks of machines. The returned function stops
// them, and leaves each with that copy, with empty disks or with only its pack disks.
func (p *procedureRun) prepareDiskLoss(machines []*machine) (loseDisks func()) {
	var backups []*vfs.MemFS
	for _, m := range machines {
		backups = append(backups, m.disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	time.Sleep(2 * pastLease) // The nodes report later watermarks, and packs are rewritten.
	return func() {
		for index, m := range machines {
			m.stop(0)
			switch p.random.IntN(3) {
			case 0:
				p.logEvent("roll back the disks of %s", m.id)
				m.disk = backups[index]
			case 1:
				p.logEvent("wipe the disks of %s", m.id)
				m.disk = vfs.NewCrashableMem()
			default:
				p.logEvent("wipe the data directory of %s", m.id)
				m.removeDurably(p.config.DataDirectory)
			}
		}
	}
}

func (p *procedureRun) runRestore(site topology.Site, writeOff bool) {
	p.runInterrupted("shard restore", site, nil, func(ctx context.Context, o *operator.Operator) error {
		_, err := o.RestoreShards(ctx, site, nil, writeOff)
		if errors.Is(err, control.ErrRetainedCopies) {
			_, err = o.RestoreShards(ctx, site, nil, true)
		}
		if err == nil {
			_, err = o.WaitUntilRestored(ctx, site)
		}
		return err
	})
}

// restoreStandby destroys the disks of all but one node, which has been down while packs were rebuilt and reclaimed.
func (p *procedureRun) restoreStandby() {
	site := p.waitForDrainedStandby()
	members := p.shuffleMachines(site)
	members[0].stop(0)
	p.prepareDiskLoss(members[1:])()
	p.startStoppedMachines()
	p.replaceMissingDisks()
	p.runRestore(site, false)
}

// restoreUnshippedWrites destroys the disks of two nodes of the primary. Another replica has each unshipped write.
func (p *procedureRun) restoreUnshippedWrites() {
	site := p.waitForDrainedStandby().GetPeer()
	heal := p.cutRoutes(isBetweenClusters)
	loseDisks := p.prepareDiskLoss(p.shuffleMachines(site)[:2])
	p.stopClients()
	time.Sleep(pastLease)
	require.NoError(p.t, p.waitUntilReplicated())
	loseDisks()
	heal()
	p.startStoppedMachines()
	p.replaceMissingDisks()
	// A write-off gives up the writes of a replica that is down, so the faults begin after it.
	restored, err := p.operator.RestoreShards(newRecoveryContext(p.t), site, nil, true)
	p.logEvent("the restore of shards %v began with error %v", restored, err)
	require.NoError(p.t, err)
	p.startLoad()
	p.runRestore(site, true)
}

// rebuildStandby replaces the standby, whose old nodes return meanwhile.
func (p *procedureRun) rebuildStandby() {
	site := p.waitForDrainedStandby()
	lost := p.listMachines(site)
	for _, m := range lost {
		m.isLeaving.Store(true)
		m.stop(p.drawKeptPercent())
	}
	// A witness that stops before the control leader has reported the loss cannot be confirmed without the lost cluster. Nothing else may need a forced failover.
	var hasWitnessStoppedWithCluster atomic.Bool
	witness := p.listMachines(topology.Witness)[0].process
	time.AfterFunc(time.Second, func() { hasWitnessStoppedWithCluster.Store(witness.hasCrashed()) })
	hasForced := false
	nodes := p.startSpares(site, placement.ReplicaCount)
	startOldNodes := func(i *injector) {
		if configuration, err := i.operator.Refresh(newRecoveryContext(i.t)); err == nil && configuration.IsRetired(lost[0].id) {
			i.startStoppedMachines()
		}
	}
	p.runInterrupted("rebuild", site, startOldNodes, func(ctx context.Context, o *operator.Operator) error {
		err := o.Rebuild(ctx, site, nodes, false)
		isBlocked := p.isUndisturbed && errors.Is(err, control.ErrUnavailable) // During a fault, the group may yet elect a leader.
		if isBlocked && hasWitnessStoppedWithCluster.Load() && p.hasProblemDetail(formatForceCommand(site)) {
			hasForced = true
			p.t.Logf("the witness stopped together with cluster %s, so the rebuild needs a forced failover", site)
			if err = p.forceFailoverWithout(ctx, o, site, nodes); err == nil {
				err = o.Rebuild(ctx, site, nodes, false)
			}
		}
		// The epochs that a forced failover skips count as undrained. They have no write, which the history checks.
		if errors.Is(err, control.ErrRetainedCopies) || (hasForced && errors.Is(err, control.ErrUndrained)) {
			err = o.Rebuild(ctx, site, nodes, true)
		}
		if err == nil {
			_, err = o.WaitUntil(ctx, func(c *control.Configuration) bool { return !c.Clusters[site].Rebuilding })
		}
		return err
	})
	p.discardMachines(lost)
}

// forceFailoverWithout forces the peer of lost. replacements are in the file, and have never been members.
func (p *procedureRun) forceFailoverWithout(ctx context.Context, o *operator.Operator, lost topology.Site, replacements []topology.Node) error {
	unused := p.listSpareIDs()
	for _, node := range replacements {
		unused = append(unused, node.ID)
	}
	return runAcceptingState(operator.ForkOptions{Unused: unused}, func(options operator.ForkOptions) error {
		_, err := o.ForceFailover(ctx, lost.GetPeer(), options)
		return err
	})
}

// sendToPrimary repeats request until it succeeds, and returns the epoch of the response.
func (p *procedureRun) sendToPrimary(request s3client.Request) (epoch object.Epoch) {
	request.Bucket = "simulation"
	require.NoError(p.t, p.waitForStatus(func(status *admin.Status) error {
		endpoint := p.config.GetEndpoints(status.Primary)[p.listMachines(status.Primary)[0].id.GetIndex()]
		client, response := require.Value(s3client.New(endpoint, p.makeWorkloadOptions("", nil).Client)), new(s3client.Response)
		defer client.CloseIdleConnections()
		if err := client.Do(&request, response); err != nil {
			return err
		}
		if err := response.CheckStatus(); err != nil {
			return err
		}
		epoch = object.Epoch(require.Value(strconv.ParseUint(string(response.Header.Peek("x-epochstore-epoch")), 10, 32)))
		return nil
	}))
	return epoch
}

// compactDeletedObject searches every file for an object that was deleted before a successful compaction.
// If a failover overtakes the delete, the object must instead be a held copy, and a purge must erase that.
func (p *procedureRun) compactDeletedObject() {
	text := cryptorand.Text()
	uploadEpoch := p.sendToPrimary(s3client.Request{Method: http.MethodPut, Key: "deleted", Headers: []s3client.Header{{Name: "x-amz-meta-caption", Value: text}}, Body: []byte(text)})
	require.Value(p.admin.Verify(newRecoveryContext(p.t), admin.VerifyOptions{})) // It ships, so no failover retains a copy.
	rollback := p.prepareRollback(p.machines)
	deleteEpoch := p.sendToPrimary(s3client.Request{Method: http.MethodDelete, Key: "deleted"})
	if rollback != nil {
		rollback(p.injector)
	}
	compact := func(ctx context.Context, o *operator.Operator) error {
		_, err := o.Compact(ctx)
		return err
	}
	p.runInterrupted("compact", p.findPrimary(), nil, compact)
	paths := p.findPaths(text)
	if len(paths) > 0 && p.isHeld("deleted", uploadEpoch, deleteEpoch) {
		p.t.Logf("a failover has left a held copy in %v", paths)
		p.sendToPrimary(s3client.Request{Method: http.MethodDelete, Key: "deleted", Query: "purge="})
		p.runInterrupted("compact", p.findPrimary(), nil, compact)
		paths = p.findPaths(text)
	}
	if len(paths) > 0 {
		p.t.Errorf("compact succeeded, but the deleted object remains in %v", paths)
	}
}

// findPaths returns the durable files of all machines that contain text.
func (p *procedureRun) findPaths(text string) (paths []string) {
	for _, m := range p.machines {
		paths = append(paths, require.Value(disksearch.ReadFiles(m.openDataFiles(m.disk.CrashClone(vfs.CrashCloneCfg{})), "/")).FindPaths([]byte(text))...)
	}
	return paths
}

// isHeld reports whether a failover has ended an epoch from uploadEpoch through deleteEpoch, and "drain undo" would restore key.
func (p *procedureRun) isHeld(key string, uploadEpoch, deleteEpoch object.Epoch) bool {
	require.NoError(p.t, p.waitForStatus(checkStandbyIsDrained))
	records := require.Value(p.operator.Refresh(newRecoveryContext(p.t))).Epochs
	return slices.ContainsFunc(records, func(record control.EpochRecord) bool {
		if record.Epoch < uploadEpoch || record.Epoch > deleteEpoch || len(control.SelectHoldPeriods(records, record.Epoch)) == 0 {
			return false
		}
		request := admin.UndoRequest{Epoch: record.Epoch, Bucket: "simulation", Prefix: key, IsDryRun: true}
		return require.Value(p.admin.UndoRemovals(newRecoveryContext(p.t), request, func(admin.UndoneKey) error { return nil })).RestoredCount == 1
	})
}

// forceFailoverWithBacklog loses the primary and the witness, of which one node may return with old disks.
func (p *procedureRun) forceFailoverWithBacklog() {
	survivor := p.waitForDrainedStandby()
	lost := slices.Concat(p.listMachines(survivor.GetPeer()), p.listMachines(topology.Witness))
	heal := p.cutRoutes(isBetweenClusters)
	rollback := p.prepareRollback(p.machines)
	p.sleepRandomly()
	for _, m := range lost {
		m.stop(p.drawKeptPercent())
	}
	heal()
	p.runInterrupted("failover --force", survivor, rollback, func(ctx context.Context, o *operator.Operator) error {
		return runAcceptingState(operator.ForkOptions{Unused: p.listSpareIDs()}, func(options operator.ForkOptions) error {
			_, err := o.ForceFailover(ctx, survivor, options)
			return err
		})
	})
	p.sleepRandomly()
	p.startStoppedMachines()
}

// recoverControl destroys the data directory of one control voter at each site.
func (p *procedureRun) recoverControl() {
	voters := require.Value(p.operator.WaitUntilSettled(newRecoveryContext(p.t))).Voters
	for _, site := range []topology.Site{topology.ClusterA, topology.ClusterB, topology.Witness} {
		for _, m := range p.shuffleMachines(site) {
			if slices.Contains(voters, m.id) {
				m.stop(0)
				p.logEvent("wipe the data directory of %s", m.id)
				m.removeDurably(p.config.DataDirectory)
				break
			}
		}
	}
	p.startStoppedMachines()
	p.runInterrupted("control recover", p.findPrimary(), nil, func(ctx context.Context, o *operator.Operator) error {
		return runAcceptingState(operator.ForkOptions{Unused: p.listSpareIDs()}, func(options operator.ForkOptions) error {
			if _, err := o.RecoverControlGroup(ctx, options); !errors.Is(err, operator.ErrHasQuorum) {
				return err
			}
			return nil
		})
	})
}

// checkStandbyIsDrained returns nil if the primary has all writes of the standby, and chaos.CheckReplicated accepts status.
func checkStandbyIsDrained(status *admin.Status) error {
	if status.Pending != nil || len(status.UndrainedEpochs) > 0 {
		return errors.New("an epoch is pending or undrained")
	}
	return chaos.CheckReplicated(status)
}

// requireFullStrength tests that claim of the status. It cuts the link, so that no body can be healed, destroys pack disks and reads every body.
func (p *procedureRun) requireFullStrength() {
	const toleratedNodeCount = 2
	require.NoError(p.t, p.waitUntilReplicated())
	defer p.cutRoutes(isBetweenClusters)()
	require.NoError(p.t, p.waitUntilReplicated()) // A drain may have written another pack.
	for _, site := range topology.Clusters {
		for _, m := range p.shuffleMachines(site)[:toleratedNodeCount] {
			p.logEvent("destroy the pack disks of %s", m.id)
			for _, directory := range m.listPackDirectories() {
				m.removeDurably(directory)
			}
		}
	}
	var result *admin.VerifyResult
	require.NoError(p.t, p.waitForStatus(func(*admin.Status) (err error) { // It fails until the nodes have noticed their loss.
		result, err = p.admin.Verify(newRecoveryContext(p.t), admin.VerifyOptions{Bodies: true, ShippingTimeout: time.Millisecond})
		return err
	}))
	if result.Bodies.CopyCount == 0 || result.Bodies.UnreadableCount > 0 {
		p.t.Fatalf("the status claimed full strength, but without the pack disks of %d nodes the bodies are %+v", toleratedNodeCount, result.Bodies)
	}
}
