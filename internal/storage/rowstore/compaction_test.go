package rowstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/storage/compaction"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

const testScrubDeadline = time.Hour

// checkpoint does what the Raft host does to release the log.
func (r *replica) checkpoint() {
	r.log.AppendBody(make([]byte, testSegmentSize)) // Fills a segment, so the next append starts another.
	segment := r.log.AppendBody(nil).Segment
	require.NoError(r.t, r.store.Flush())
	r.store.SetRetentionFloor(segment)
}

func (r *replica) compact() {
	r.checkpoint()
	time.Sleep(compaction.IdleCycleInterval + 2*compaction.PollInterval)
}

// putSparseRows writes rows between dead bytes, so that their segments are
// worth emptying.
func (r *replica) putSparseRows(rows map[string]string) {
	for key, value := range rows {
		r.putRows(map[string]string{key: value})
		r.log.AppendBody(make([]byte, 3000))
	}
}

func TestDiskUseLevelsOffUnderOverwrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, liveBytes = 300, 300 * 1010
		r := newReplica(t)
		random := rand.New(rand.NewPCG(1, 0))
		rows := makeRows(0, rowCount, "first")
		r.putRows(rows)
		for round := range 150 {
			changes := makeRows(random.IntN(rowCount-50), 50, fmt.Sprint(round))
			r.putRows(changes)
			maps.Copy(rows, changes)
			r.checkpoint()
			time.Sleep(compaction.PollInterval)
			if size := r.log.GetStatistics().SizeBytes; size > 3*liveBytes {
				t.Fatalf("round %d: the log has %d bytes for %d live bytes", round, size, liveBytes)
			}
		}
		r.requireRows(rows)

		batch := r.table.NewBatch()
		for key := range rows {
			batch.Delete([]byte(key))
		}
		require.NoError(t, batch.Commit())
		r.compact()
		if count := r.log.GetStatistics().SegmentCount; count != 1 {
			t.Errorf("%d segments remain after deleting every row", count)
		}
	})
}

func TestCompactionCopiesMoreAsSpaceRunsOut(t *testing.T) {
	for _, test := range []struct {
		availableBytes  uint64
		deadBytesPerRow int
		isCompacted     bool
	}{
		{1 << 30, 5000, true}, {1 << 30, 2000, false},
		{150_000, 2000, true}, {150_000, 500, false},
		{80_000, 500, true}, {80_000, 0, false},
		{1000, 2000, false}, // The copies would not fit.
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newReplica(t)
			r.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: test.availableBytes, TotalBytes: 540_000}) // The reserve is 90,000 bytes.
			rows := makeRows(0, 60, "v1")
			for key, value := range rows {
				r.putRows(map[string]string{key: value})
				r.log.AppendBody(make([]byte, test.deadBytesPerRow))
			}
			r.compact()
			r.requireRows(rows)
			if relocatedBytes := r.store.GetStatistics().RelocatedBytes; (relocatedBytes > 0) != test.isCompacted {
				t.Errorf("%+v: relocated %d bytes", test, relocatedBytes)
			}
		})
	}
}

func (r *replica) putOneByteBodies(rowCount, deadBytesPerRow int) {
	batch, body := r.table.NewBatch(), []byte("x")
	for index := range rowCount {
		batch.Set(fmt.Append(nil, index), nil, Body{Location: r.log.Append(1, body), CRC: object.ComputeCRC(body)})
		r.log.AppendBody(make([]byte, deadBytesPerRow))
	}
	require.NoError(r.t, batch.Commit())
}

func TestCompactionSkipsSegmentsOfLiveSmallBodies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t)
		r.putOneByteBodies(4000, 0)
		r.compact()
		if count := r.store.GetStatistics().RelocatedBytes; count > 0 {
			t.Errorf("%d bodies were relocated, expected none", count)
		}
	})
}

// occupyScheduler makes the replica serve users, with every processor for elastic work taken, for duration.
func (r *replica) occupyScheduler(duration time.Duration) {
	nodeScheduler, end := r.store.options.Scheduler, time.Now().Add(duration)
	nodeScheduler.ObserveUserRequest()
	for range runtime.GOMAXPROCS(0) {
		go func() {
			_ = nodeScheduler.RunSlice(scheduler.WithClass(context.Background(), scheduler.ClassRepair), func() error {
				for ; time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
					nodeScheduler.ObserveUserRequest()
				}
				return nil
			})
		}()
	}
	synctest.Wait()
}

func TestCompactionYieldsToUsersUnlessSpaceIsShort(t *testing.T) {
	for availableBytes, isExpectedToYield := range map[uint64]bool{1 << 30: true, 150_000: false, 80_000: false} {
		synctest.Test(t, func(t *testing.T) {
			r := newReplica(t)
			r.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: availableBytes, TotalBytes: 540_000})
			r.putOneByteBodies(60, 6000)
			r.occupyScheduler(2 * compaction.IdleCycleInterval)
			r.compact()
			if count := r.store.GetStatistics().RelocatedBytes; (count == 0) != isExpectedToYield {
				t.Errorf("with %d bytes available, %d bodies were relocated while the scheduler was occupied", availableBytes, count)
			}
			time.Sleep(2 * compaction.IdleCycleInterval)
			if r.store.GetStatistics().RelocatedBytes == 0 {
				t.Errorf("with %d bytes available, no body was relocated on an idle node", availableBytes)
			}
		})
	}
}

func TestCompactionWaitsForADrainUnlessSpaceIsShort(t *testing.T) {
	for _, observeBacklog := range []func(*scheduler.Scheduler){(*scheduler.Scheduler).ObserveDrain, (*scheduler.Scheduler).ObserveShipping} {
		for availableBytes, isExpectedToWait := range map[uint64]bool{1 << 30: true, 150_000: false, 80_000: false} {
			synctest.Test(t, func(t *testing.T) {
				r := newReplica(t)
				r.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: availableBytes, TotalBytes: 540_000})
				r.putOneByteBodies(60, 6000)
				r.checkpoint()
				for end := time.Now().Add(2 * compaction.IdleCycleInterval); time.Now().Before(end); time.Sleep(time.Second) {
					observeBacklog(r.store.options.Scheduler)
				}
				if count := r.store.GetStatistics().RelocatedBytes; (count == 0) != isExpectedToWait {
					t.Errorf("with %d bytes available, %d bodies were relocated during a drain", availableBytes, count)
				}
				if time.Sleep(compaction.IdleCycleInterval); r.store.GetStatistics().RelocatedBytes == 0 {
					t.Errorf("with %d bytes available, no body was relocated after the drain", availableBytes)
				}
			})
		}
	}
}

func TestSmallBodiesAreRelocatedInShortBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, syncLatency = 4000, 10 * time.Millisecond
		disk := vfs.NewCrashableMem()
		r := openReplica(t, disk, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && disk.PathDir(operation.Path) == "/log" {
				time.Sleep(syncLatency)
			}
			return nil
		})))
		r.putOneByteBodies(rowCount, 0)
		tree := r.table.active.Load()
		relocated := make(chan error)
		go func() {
			relocated <- r.store.scanBodies(t.Context(), tree, func(page []KeyedRow) error { return r.table.relocateBodies(t.Context(), tree, page) })
		}()
		time.Sleep(syncLatency / 2)
		if count := r.store.GetStatistics().RelocatedBytes; count != relocationBatchRowCount {
			t.Errorf("%d of %d bodies were relocated before the first sync, expected %d", count, rowCount, relocationBatchRowCount)
		}
		require.NoError(t, <-relocated)
	})
}

func TestScrubYieldsToUsers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 2*scanPageRowCount + 1
		r := newReplica(t)
		r.putOneByteBodies(rowCount, 0)
		r.occupyScheduler(90 * time.Second)
		r.store.RequestScrub()
		for minute, expected := range []uint64{0, rowCount} {
			time.Sleep(time.Minute)
			if count := r.store.GetStatistics().ScrubbedBytes; count != expected {
				t.Errorf("%d bodies were scrubbed after %d minutes, expected %d", count, minute+1, expected)
			}
		}
	})
}

func TestLostBodyIsFoundAgainAfterRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t)
		r.putSparseRows(makeRows(0, 10, "v1"))
		r.corruptBody("key-00003")
		time.Sleep(testScrubDeadline)
		require.NoError(t, r.store.Flush())
		crashed := r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 0))})
		restarted := openReplica(t, crashed, crashed)
		time.Sleep(time.Minute)
		if count := restarted.store.CountLostBodies(); count != 1 {
			t.Errorf("CountLostBodies = %d a minute after the restart, expected 1", count)
		}
	})
}

func TestReadFollowsRelocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t)
		r.putSparseRows(map[string]string{"kept": "same", "replaced": "same"})
		kept, replaced := r.getBody("kept"), r.getBody("replaced")
		r.putSparseRows(map[string]string{"replaced": "same"})
		r.compact()

		if r.getBody("kept").Location == kept.Location {
			t.Fatal("the body was not relocated")
		}
		if data, err := r.table.ReadBody([]byte("kept"), kept, nil); err != nil || !bytes.Equal(data, makeBody("same")) {
			t.Errorf("ReadBody at the old location: wrong bytes or error %v", err)
		}
		// An equal length and CRC must not be taken for the same body.
		if _, err := r.table.ReadBody([]byte("replaced"), replaced, nil); !errors.Is(err, ErrBodyReplaced) {
			t.Errorf("ReadBody of a replaced body: error = %v", err)
		}
	})
}

func TestCompactionFindsBodyMovedBehindItsScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		var r *replica
		moveBody := sync.OnceFunc(func() {
			batch := r.table.NewBatch()
			row, _, err := batch.Get([]byte("z"))
			batch.Delete([]byte("z"))
			batch.Set([]byte("a"), row.Value, row.Body)
			require.NoError(t, errors.Join(err, batch.Commit()))
		})
		// The compactor's first read of a segment follows its scan of the rows.
		r = openReplica(t, disk, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Path == "/log/0000000001.log" {
				moveBody()
			}
			return nil
		})))
		r.putSparseRows(map[string]string{"z": "moved"})
		r.log.AppendBody(make([]byte, 2*testSegmentSize))
		require.NoError(t, r.log.WaitDurable()) // The next sync evicts the body from the log's cache.
		r.compact()
		if r.store.GetStatistics().RemovedSegmentCount == 0 {
			t.Fatal("no segment was removed")
		}
		r.requireRows(map[string]string{"a": "moved"})
	})
}

func TestPowerLossAtEveryStepOfCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		var mutex sync.Mutex
		var crashes []*vfs.MemFS
		random := rand.New(rand.NewPCG(1, 0))
		r := openReplica(t, disk, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if crashes != nil && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
			}
			return nil
		})))
		rows := makeRows(0, 50, "v1")
		r.putSparseRows(rows)
		r.checkpoint()
		mutex.Lock()
		crashes = []*vfs.MemFS{}
		mutex.Unlock()
		time.Sleep(2 * compaction.PollInterval)
		if r.store.GetStatistics().RemovedSegmentCount == 0 {
			t.Fatal("no segment was removed")
		}
		r.checkpoint() // Creates a segment, which makes the removals durable.
		r.close()

		for _, crashed := range crashes {
			restarted := openReplica(t, crashed, crashed)
			restarted.requireRows(rows)
			restarted.close()
		}
	})
}

func TestCorruptBodyIsRepairedAndNeverServed(t *testing.T) {
	const key = "key-00003"
	for name, detectCorruption := range map[string]func(*replica){
		"read":       func(r *replica) { _, _ = r.table.ReadBody([]byte(key), r.getBody(key), nil) },
		"compaction": (*replica).compact,
		"scrub":      func(*replica) { time.Sleep(testScrubDeadline) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				rows := makeRows(0, 10, "v1")
				r, corruptPeer, stalePeer, healthyPeer := newReplica(t), newReplica(t), newReplica(t), newReplica(t)
				for _, replica := range []*replica{r, corruptPeer, healthyPeer} {
					replica.putSparseRows(rows)
				}
				stalePeer.putRows(makeRows(0, 10, "v0"))
				r.corruptBody(key)
				corruptPeer.corruptBody(key)

				r.setPeers(corruptPeer, stalePeer)
				detectCorruption(r)
				if _, err := r.table.ReadBody([]byte(key), r.getBody(key), nil); !errors.Is(err, ErrBodyCorrupt) {
					t.Fatalf("ReadBody without a good copy: error = %v", err)
				}

				r.setPeers(corruptPeer, stalePeer, healthyPeer)
				detectCorruption(r)
				r.setPeers()
				r.requireRows(rows)
				if count := r.store.GetStatistics().RepairedBodyCount; count != 1 {
					t.Errorf("RepairedBodyCount = %d", count)
				}
			})
		})
	}
}
