package multiraft

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

// openDisk passes the log and the row store of a stopped node to use.
func (c *testCluster) openDisk(id topology.NodeID, use func(Options)) {
	disk := c.nodes[id].disk
	log, err := segmentlog.Open(segmentlog.Options{FS: disk, Directory: "log", OnFatal: c.check, SegmentSize: testSegmentBytes})
	c.check(err)
	store, err := rowstore.Open(rowstore.Options{FS: disk, Directory: "rows", Log: log, OnFatal: c.check, MemoryBytes: 4 << 20})
	c.check(err)
	use(Options{Log: log, Store: store})
	c.check(errors.Join(log.WaitDurable(), store.Close(), log.Close()))
}

// inspectDisk replays the disk of a stopped node and passes its replica to inspect.
func (c *testCluster) inspectDisk(id topology.NodeID, inspect func(*segmentlog.Log, *storedReplica, EntryID)) {
	c.openDisk(id, func(options Options) {
		start, err := loadReplayStart(options.Log, options.Store)
		c.check(err)
		replicas, err := replayLog(options, start)
		c.check(err)
		applied, _, err := loadAppliedState(options.Store.OpenTable(uint32(c.assignment.ID)))
		c.check(err)
		inspect(options.Log, replicas[c.assignment.ID], applied.entry)
	})
}

func TestEntriesAfterAnInterruptedSnapshotInstallSurviveACrash(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.write(3)
		time.Sleep(time.Minute) // A checkpoint flushes the table.
		c.crash(node2)
		// A crash between the flush of a snapshot and its recordReset can leave an
		// uncommitted entry of an older term at the snapshot's index.
		c.inspectDisk(node2, func(log *segmentlog.Log, stored *storedReplica, applied EntryID) {
			writer := recordWriter{log: log}
			writer.writeEntry(&replica{group: &Group{}, hardState: stored.hardState}, &raftpb.Entry{Term: applied.Term - 1, Index: applied.Index})
		})
		c.start(node2)
		c.write(1)
		c.reportWatermarks()
		c.crash(node2)

		watermark := c.nodes[node2].watermarks[c.assignment.ID]
		c.inspectDisk(node2, func(_ *segmentlog.Log, stored *storedReplica, applied EntryID) {
			stored.reconcileWithTable(applied)
			if last := stored.log.getLast(); !applied.isBefore(watermark) || last.isBefore(watermark) {
				t.Errorf("the table ends at %v and the log at %v, expected only the log to hold the acknowledged entry %v", applied, last, watermark)
			}
		})
	})
}
