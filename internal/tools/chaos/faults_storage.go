package chaos

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/tools/faultinject"
	"github.com/epochstore/epochstore/internal/topology"
)

// fillDisks leaves some running nodes of a cluster little or no free space.
func (i *injection) fillDisks() {
	nodes := i.shuffleNodes(i.drawCluster())
	for _, node := range nodes[:1+i.random.IntN(len(nodes))] {
		disk, availableBytes := i.cluster.GetFileSystem(node), i.random.Int64N(3)*i.random.Int64N(8<<20)
		i.logEvent("leave %d bytes on the disk of %s", availableBytes, node)
		disk.Faults.SetCapacity(disk.MeasureUsage() + availableBytes)
		defer disk.Faults.SetCapacity(0)
	}
	i.sleepBetween(2*time.Second, 5*time.Second)
}

// failLogPage returns a node with an unreadable page in its newest segment. The page stays unreadable.
func (i *injection) failLogPage() {
	i.damageDisk(func(node topology.NodeID) error {
		i.kill(node)
		paths, _ := filepath.Glob(filepath.Join(i.cluster.GetSegmentDirectory(node), "*.log")) // The pattern is valid.
		newest := paths[len(paths)-1]
		info, err := os.Stat(newest)
		if err == nil {
			offset := i.random.Int64N(info.Size())
			i.logEvent("make offset %d of %s unreadable", offset, newest)
			i.cluster.GetFileSystem(node).Faults.FailReads(newest, offset)
		}
		return err
	})
}

func (i *injection) corruptCluster() {
	nodes := i.shuffleNodes(i.drawCluster())
	if i.recordError(i.waitUntilReplicated(i.ctx)); i.err != nil {
		return
	}
	i.kill(nodes...)
	for index, node := range nodes {
		files, err := i.cluster.OpenDataFiles(node)
		if i.recordError(err); err != nil {
			continue
		}
		locations, err := CorruptEntries(files, i.cluster.GetSegmentDirectory(node), index, len(nodes), i.random)
		i.logEvent("corrupt %v on %s", locations, node)
		i.recordError(err)
	}
	i.start(nodes...)
	i.recordError(i.waitUntilReplicated(i.ctx))
}

// CorruptEntries inverts a byte in a few recent entries of a stopped node's log, and returns their locations.
// It divides the entries among nodeCount nodes by their content, so no two values of nodeIndex damage the same one.
func CorruptEntries(fileSystem vfs.FS, directory string, nodeIndex, nodeCount int, random *rand.Rand) (damaged []segmentlog.Location, err error) {
	const damagedCount, recentCount = 4, 100
	// The last entries may have reached no other replica.
	const unreplicatedCount = 8
	log, err := segmentlog.Open(segmentlog.Options{FS: fileSystem, Directory: directory, OnFatal: func(error) {}})
	if err != nil {
		return nil, err
	}
	selector := &entrySelector{nodeIndex: uint32(nodeIndex), nodeCount: uint32(nodeCount)}
	if err := errors.Join(log.Replay(0, selector), log.Close()); err != nil {
		return nil, err
	}
	candidates := selector.locations[max(0, len(selector.locations)-recentCount):max(0, len(selector.locations)-unreplicatedCount)]
	for _, index := range random.Perm(len(candidates))[:min(damagedCount, len(candidates))] {
		location := candidates[index]
		// Half of the offsets fall among the fields that precede any body.
		offset := location.Offset + random.Uint32N([]uint32{sharedSuffixLength, location.Length}[random.IntN(2)])
		damaged, err = append(damaged, location), errors.Join(err, faultinject.FlipBits(fileSystem, log.GetSegmentPath(location.Segment), int(offset), 0xff))
	}
	return damaged, err
}

// sharedSuffixLength is a number of bytes with which a record of twice that length ends on every replica.
const sharedSuffixLength = 32

// entrySelector collects the locations of one node's share of the entries.
type entrySelector struct {
	nodeIndex, nodeCount uint32
	locations            []segmentlog.Location
}

func (s *entrySelector) VisitEntry(entry segmentlog.Entry) error {
	if start := len(entry.Payload) - sharedSuffixLength; start >= sharedSuffixLength && object.ComputeCRC(entry.Payload[start:])%s.nodeCount == s.nodeIndex {
		s.locations = append(s.locations, entry.Location)
	}
	return nil
}

func (*entrySelector) VisitGap(error) {}
