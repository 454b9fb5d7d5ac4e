package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

// minCellSize gives even the small packs of a simulation several data fragments.
const minCellSize = 1 << 10

func listMountPoints(diskCount int) (mountPoints []string) {
	for index := range diskCount {
		mountPoints = append(mountPoints, fmt.Sprint("/disk", index))
	}
	return mountPoints
}

func (m *machine) createMountPoints() {
	if _, err := m.disk.GetDiskUsage("/"); err != nil { // No replica would move to a disk without a size.
		m.setAvailableBytes(diskBytes / 2)
	}
	for _, mountPoint := range m.deployment.config.PackDirectories {
		if _, err := m.disk.Stat(mountPoint); err == nil {
			continue
		}
		// A MemFS has no mounts, so the node's empty subdirectory stands for a blank disk.
		if err := segmentlog.CreateDirectory(m.disk, m.deployment.config.GetPackDirectory(m.id, mountPoint)); err != nil {
			m.deployment.t.Error(err)
		}
	}
}

func (m *machine) listPackDirectories() []string {
	member, _ := m.deployment.config.FindNode(m.id)
	return m.deployment.config.ListPackDirectories(member)
}

func (m *machine) listFragmentFiles() (paths []string) {
	for _, directory := range m.listPackDirectories() {
		for shard := range m.deployment.config.ShardCount {
			directory := m.disk.PathJoin(directory, disk.FragmentDirectory, fmt.Sprint(shard))
			names, _ := m.disk.List(directory) // It exists only once it has had a fragment.
			for _, name := range names {
				paths = append(paths, m.disk.PathJoin(directory, name))
			}
		}
	}
	slices.Sort(paths)
	return paths
}

func isFragmentSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, "/incoming/")
}

// failPackDisk makes every operation on a pack disk of a running node fail.
func (m *machine) failPackDisk(directory string) {
	m.deployment.logEvent("fail %s", directory)
	m.process.trap.Store(new(func(operation errorfs.Op) error {
		if strings.HasPrefix(operation.Path, directory) {
			return syscall.EIO
		}
		return nil
	}))
}

// replacePackDisk ends failPackDisk with an empty disk.
func (m *machine) replacePackDisk(directory string) error {
	d := m.deployment
	d.logEvent("replace %s", directory)
	if err := m.disk.RemoveAll(directory); err != nil {
		return err
	}
	m.process.trap.Store(nil)
	return d.waitForStatus(func(*admin.Status) error {
		ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
		defer cancel()
		_, err := d.operator.AddDisk(ctx, m.id, directory)
		return err
	})
}

// corruptFragmentFiles inverts a byte in every fragment of a running node, and scrubs its disks.
func (m *machine) corruptFragmentFiles() error {
	d := m.deployment
	d.logEvent("corrupt the fragments of %s", m.id)
	for _, path := range m.listFragmentFiles() {
		if file, err := m.disk.OpenReadWrite(path, ""); err == nil {
			first := make([]byte, 1)
			_, _ = file.ReadAt(first, 0)
			_, _ = file.WriteAt([]byte{^first[0]}, 0)
			_ = file.Close()
		}
	}
	return d.waitForStatus(func(status *admin.Status) error {
		ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
		defer cancel()
		_, err := d.operator.ScrubDisks(ctx, listDiskIDs(status, m.id))
		return err
	})
}

func listDiskIDs(status *admin.Status, node topology.NodeID) (ids []topology.DiskID) {
	for _, d := range status.Nodes[slices.IndexFunc(status.Nodes, func(n admin.NodeStatus) bool { return n.ID == node })].Disks {
		ids = append(ids, d.ID)
	}
	return ids
}

func (i *injector) drawPackDisk() (m *machine, directory string) {
	machines := i.listMachines(topology.Clusters[i.random.IntN(2)])
	m = machines[i.random.IntN(len(machines))]
	directories := m.listPackDirectories()
	return m, directories[i.random.IntN(len(directories))]
}

// interruptPackDisk fails a disk, which then returns with its files.
func (i *injector) interruptPackDisk() {
	m, directory := i.drawPackDisk()
	m.failPackDisk(directory)
	i.sleepRandomly()
	m.process.trap.Store(nil)
}

func (i *injector) destroyPackDisk() {
	m, directory := i.drawPackDisk()
	i.damagePacks(func() error {
		m.failPackDisk(directory)
		i.sleepRandomly()
		return m.replacePackDisk(directory)
	})
}

func (i *injector) corruptFragments() {
	m, _ := i.drawPackDisk()
	i.damagePacks(m.corruptFragmentFiles)
}

// damagePacks begins and ends with every pack at full strength.
func (d *deployment) damagePacks(damage func() error) {
	for _, step := range []func() error{d.waitUntilReplicated, damage, d.waitUntilReplicated} {
		if err := step(); err != nil {
			d.t.Errorf("damage a pack disk at %v: %v", time.Now(), err)
			return
		}
	}
}
