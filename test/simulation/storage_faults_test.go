package simulation

import (
	"errors"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/tools/chaos"
)

// The reserve of a disk of diskBytes.
const diskBytes, reserveBytes = 1 << 30, 128 << 20

func (m *machine) setAvailableBytes(byteCount uint64) {
	m.deployment.logEvent("the disk of %s has %d bytes available", m.id, byteCount)
	m.disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: byteCount})
}

// fillDisks takes some disks to any level of shortage.
func (i *injector) fillDisks() {
	for _, m := range i.drawMachines(3) {
		m.setAvailableBytes(i.random.Uint64N(reserveBytes >> i.random.IntN(6)))
		defer m.setAvailableBytes(diskBytes / 2)
	}
	i.sleepRandomly()
}

// exhaustDisks fails every write to the log and the index of some nodes, which must wait for space.
func (i *injector) exhaustDisks() {
	for _, m := range i.drawMachines(3) {
		i.logEvent("fail the writes of %s with ENOSPC", m.id)
		m.process.trap.Store(new(func(operation errorfs.Op) error {
			if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) && strings.Contains(operation.Path, "/replicas/") {
				return syscall.ENOSPC
			}
			return nil
		}))
		defer m.process.trap.Store(nil)
	}
	i.sleepRandomly()
}

func (m *machine) getPath(name string) string {
	return m.disk.PathJoin(m.deployment.config.GetDataDirectory(m.id), name)
}

// listFiles returns the sorted paths that end with suffix in a directory of the node.
func (m *machine) listFiles(directory, suffix string) (paths []string) {
	names, _ := m.disk.List(m.getPath(directory)) // A node that has run has created it.
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, m.disk.PathJoin(m.getPath(directory), name))
		}
	}
	return paths
}

// damagePage damages a byte of the content of a file on a stopped machine, and in one of four encrypted files also a copy of the header.
// A uniform offset would mostly fall into the header's padding in a small file, where it has no effect.
func (i *injector) damagePage(m *machine, path string) {
	data, err := m.disk.UnsafeGetFileDataBuffer(path)
	if err != nil {
		return
	}
	info, err := m.openDataFiles(m.disk).Stat(path)
	if err != nil || info.Size() == 0 {
		return
	}
	damageByte := func(offset int) {
		if i.random.IntN(2) == 0 {
			data[offset] ^= 0xff
		} else {
			m.diskFaults.FailReads(path, int64(offset))
		}
	}
	contentOffset := len(data) - int(info.Size())
	damageByte(contentOffset + i.random.IntN(int(info.Size())))
	if contentOffset > 0 && i.random.IntN(4) == 0 {
		damageByte(i.random.IntN(2) * contentOffset / 2)
	}
}

// damageLog damages some segments of one node.
func (i *injector) damageLog() {
	m := i.drawMachines(1)[0]
	i.damageDisk(m, "damage the log on", func() {
		paths := m.listFiles(node.LogDirectory, ".log")
		for _, index := range i.random.Perm(len(paths))[:1+i.random.IntN(len(paths))] {
			i.damagePage(m, paths[index])
		}
	})
}

// damageIndex damages an sstable, and leaves the marker with which a node that has read it exits.
func (i *injector) damageIndex() {
	m := i.drawMachines(1)[0]
	i.damageDisk(m, "damage the index on", func() {
		if paths := m.listFiles("replicas/rows", ".sst"); len(paths) > 0 {
			i.damagePage(m, paths[i.random.IntN(len(paths))])
		}
		if err := atomicfile.Write(m.disk, m.getPath("replicas/CORRUPT"), nil); err != nil {
			i.t.Error(err)
		}
	})
}

// corruptCluster damages different recent entries on every node of a cluster at once.
func (i *injector) corruptCluster() {
	machines := i.listMachines(i.findPrimary())
	err := i.waitUntilReplicated()
	if err == nil {
		for _, m := range machines {
			m.process.crash(0)
		}
		for index, m := range machines {
			m.stop(0)
			locations, corruptError := chaos.CorruptEntries(m.openDataFiles(m.disk), m.getPath(node.LogDirectory), index, len(machines), i.random)
			i.logEvent("corrupt %v on %s", locations, m.id)
			err = errors.Join(err, corruptError)
			m.start()
		}
		i.interruptRecovery(machines[i.random.IntN(len(machines))])
		err = errors.Join(err, i.waitUntilReplicated())
	}
	if err != nil {
		i.t.Errorf("corrupt the cluster of %s: %v", machines[0].id, err)
	}
}
