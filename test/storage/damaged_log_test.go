package storage

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
	"github.com/epochstore/epochstore/internal/topology"
)

const unshippedCount, unshippedBodySize = 100, 3000

func makeUnshippedKey(index int) string { return fmt.Sprintf("unshipped-%03d", index) }

// stopWithUnshippedObjects leaves the only copies of unshippedCount objects in the logs of cluster a.
func (f *fixture) stopWithUnshippedObjects() {
	f.CutLink()
	for index := range unshippedCount {
		f.RequireNoError(f.putObject(makeUnshippedKey(index), makeBody(index, unshippedBodySize)))
	}
	f.WaitUntil("every replica has the last object", func() bool {
		return len(f.findSegments(makeBody(unshippedCount-1, unshippedBodySize))) == len(f.nodes)
	})
	f.StopCluster(topology.ClusterA)
}

// requireUnshippedObjectsDrain starts cluster a, and reads every object from both clusters.
func (f *fixture) requireUnshippedObjectsDrain() {
	f.HealLink()
	f.BootCluster(topology.ClusterA)
	f.WaitUntilHealthy()
	f.WaitUntilDrained()
	for _, cluster := range topology.Clusters {
		f.client = f.NewClient(f.GetEndpoints(cluster)[0])
		for index := range unshippedCount {
			f.requireContent(f.openObject(makeUnshippedKey(index)), makeBody(index, unshippedBodySize))
		}
	}
}

func TestUnshippedObjectsSurviveDamagedBodiesOnEveryNode(t *testing.T) {
	f := startFixture(t, 0)
	f.stopWithUnshippedObjects()
	for index := range unshippedCount {
		f.corruptBody(f.nodes[index%len(f.nodes)], makeBody(index, unshippedBodySize))
	}
	f.requireUnshippedObjectsDrain()
	if count := f.countLogLines(f.nodes[0], "skipping damaged records"); count > 0 {
		t.Errorf("%d damaged bodies cost their whole records", count)
	}
}

func TestUnshippedObjectsSurviveDamagedCommandsOnEveryNode(t *testing.T) {
	f := startFixture(t, 0)
	f.stopWithUnshippedObjects()
	for index := range unshippedCount {
		f.corruptBody(f.nodes[index%len(f.nodes)], []byte(makeUnshippedKey(index)))
	}
	f.requireUnshippedObjectsDrain()
}

func TestUnshippedObjectsSurviveAnUnreadablePageOnEveryNode(t *testing.T) {
	f := startFixture(t, 0)
	f.stopWithUnshippedObjects()
	for index, node := range f.nodes {
		f.visitSegments(node, func(path string, content []byte) {
			if offset := bytes.Index(content, makeBody(unshippedCount-1-30*index, unshippedBodySize)); offset >= 0 {
				f.GetFileSystem(node).Faults.FailReads(path, int64(encryptedfs.ContentOffset+offset+unshippedBodySize))
			}
		})
	}
	f.requireUnshippedObjectsDrain()
	if f.countLogLines(f.nodes[0], "skipping damaged records") == 0 {
		t.Error("the node did not report the unreadable page")
	}
}

func TestNodeWithUnreadableIndexPageRecoversFromPeers(t *testing.T) {
	checkIndexRecovery(t, func(f *fixture, node topology.NodeID, paths []string) {
		f.GetFileSystem(node).Faults.FailReads(paths[0], encryptedfs.ContentOffset)
	})
}

func TestRestartAfterFailedFsyncDoesNotTrustThePageCache(t *testing.T) {
	f := startFixture(t, 0)
	failing, keyCount := f.nodes[1], 0 // The client uses node 0.
	disk := f.GetFileSystem(failing)
	disk.Directory = f.GetSegmentDirectory(failing)
	usedBytes := disk.MeasureUsage()
	for range 3 {
		disk.Faults.FailLogSync()
		f.WaitUntil("the node has exited", func() bool {
			f.RequireNoError(f.putObject(fmt.Sprint(keyCount), makeBody(keyCount, 1000)))
			keyCount++
			return f.FindCrashes() != nil
		})
		if report := f.FindCrashes().Error(); !strings.Contains(report, "fdatasync") || disk.Faults.CountVolatileBytes() == 0 {
			t.Fatalf("the node did not exit after a failed fsync: %s", report)
		}
		f.RequireNoError(f.StartNode(failing))
		f.WaitUntilHealthy()
		if count := disk.Faults.CountVolatileBytes(); count > 0 {
			t.Fatalf("the node votes with %d bytes of its log only in the page cache", count)
		}
	}
	if growth := disk.MeasureUsage() - usedBytes; growth > 1<<20 {
		t.Errorf("three restarts added %d bytes to the log", growth)
	}
}
