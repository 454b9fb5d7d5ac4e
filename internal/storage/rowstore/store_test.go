package rowstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

const (
	testSegmentSize = 32 << 10
	testTableID     = 7
)

// replica is a store with one table.
type replica struct {
	t     testing.TB
	disk  *vfs.MemFS
	log   *segmentlog.Log
	store *Store
	table *Table
	close func()
}

func newReplica(t testing.TB) *replica {
	disk := vfs.NewCrashableMem()
	return openReplica(t, disk, disk)
}

// openReplica opens a store on fs, which is disk or wraps it.
func openReplica(t testing.TB, disk *vfs.MemFS, fs vfs.FS) *replica {
	onFatal := func(err error) { t.Errorf("OnFatal: %v", err) }
	log, err := segmentlog.Open(segmentlog.Options{FS: fs, Directory: "/log", SegmentSize: testSegmentSize, OnFatal: onFatal})
	require.NoError(t, err)
	store, err := Open(Options{ScrubDeadline: testScrubDeadline, FS: fs, Directory: "/rows", Log: log, MemoryBytes: 3 << 20, OnFatal: onFatal})
	require.NoError(t, err)
	r := &replica{t: t, disk: disk, log: log, store: store, table: store.OpenTable(testTableID)}
	r.close = sync.OnceFunc(func() { require.NoError(t, errors.Join(store.Close(), log.Close())) })
	t.Cleanup(r.close)
	return r
}

// losePower returns the replica as it restarts after losing all unsynced writes.
func (r *replica) losePower() *replica {
	disk := r.disk.CrashClone(vfs.CrashCloneCfg{})
	r.close()
	return openReplica(r.t, disk, disk)
}

// makeBody returns the body that belongs to a row's value.
func makeBody(value string) []byte { return bytes.Repeat([]byte(value), 1+1000/len(value)) }

func (r *replica) setRow(batch *Batch, key, value string) {
	body := makeBody(value)
	batch.Set([]byte(key), []byte(value), Body{Location: r.log.Append(1, body), CRC: object.ComputeCRC(body)})
}

func (r *replica) putRows(rows map[string]string) {
	batch := r.table.NewBatch()
	for key, value := range rows {
		r.setRow(batch, key, value)
	}
	require.NoError(r.t, batch.Commit())
}

func makeRows(first, count int, version string) map[string]string {
	rows := map[string]string{}
	for index := first; index < first+count; index++ {
		rows[fmt.Sprintf("key-%05d", index)] = fmt.Sprintf("%s-%05d;", version, index)
	}
	return rows
}

func (r *replica) getBody(key string) Body {
	row, _, err := r.table.Get([]byte(key))
	require.NoError(r.t, err)
	return row.Body
}

// readRows returns all rows after checking that each has the body of its value.
func (r *replica) readRows() map[string]string {
	r.t.Helper()
	iterator, err := r.table.NewIterator(nil, nil)
	require.NoError(r.t, err)
	rows := map[string]string{}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		row := iterator.Row()
		rows[string(iterator.Key())] = string(row.Value)
		if body, err := r.table.ReadBody(iterator.Key(), row.Body, nil); err != nil || !bytes.Equal(body, makeBody(string(row.Value))) {
			r.t.Errorf("row %q has a wrong body or error %v", iterator.Key(), err)
		}
	}
	require.NoError(r.t, iterator.Close())
	return rows
}

func (r *replica) requireRows(expected map[string]string) {
	r.t.Helper()
	if rows := r.readRows(); !maps.Equal(rows, expected) {
		r.t.Fatalf("the table's %d rows differ from the %d expected: %.200s", len(rows), len(expected), fmt.Sprint(rows))
	}
}

// corruptBody overwrites a byte of a body on disk, after moving it out of the log's cache.
func (r *replica) corruptBody(key string) {
	for range 2 {
		r.log.AppendBody(make([]byte, 2*testSegmentSize))
		require.NoError(r.t, r.log.WaitDurable())
	}
	location := r.getBody(key).Location
	file, err := r.disk.OpenReadWrite(fmt.Sprintf("/log/%010d.log", location.Segment), vfs.WriteCategoryUnspecified)
	require.NoError(r.t, err)
	_, err = file.WriteAt([]byte{0}, int64(location.Offset+location.Length/2))
	require.NoError(r.t, errors.Join(err, file.Close()))
}

func (r *replica) setPeers(peers ...*replica) {
	r.store.GetBodySources().SetReplicaFetcher(func(_ context.Context, _ uint32, request []byte, accept func([]byte) bool) {
		for _, peer := range peers {
			if reply, err := peer.table.ServeBody(request, func(_, _ uint32) []byte { return nil }); err == nil && accept(reply) {
				return
			}
		}
	})
}

func TestTablesMatchModel(t *testing.T) {
	r := newReplica(t)
	neighbor := r.store.OpenTable(testTableID + 1)
	batch := neighbor.NewBatch()
	batch.Set(nil, []byte("neighbor"), Body{})
	require.NoError(t, batch.Commit())

	random := rand.New(rand.NewPCG(1, 0))
	getRandomKey := func() string { return string([]byte{0, 1, 0xff, 0xff}[random.IntN(3):][:random.IntN(3)]) }
	committed := map[string]string{}
	for range 1000 {
		pending, batch := maps.Clone(committed), r.table.NewBatch()
		for range 4 {
			switch key := getRandomKey(); random.IntN(8) {
			case 0, 1:
				batch.Delete([]byte(key))
				delete(pending, key)
			default:
				pending[key] = fmt.Sprint(random.Uint32())
				r.setRow(batch, key, pending[key])
			}
			key := getRandomKey()
			if row, _, err := batch.Get([]byte(key)); err != nil || string(row.Value) != pending[key] {
				t.Fatalf("Batch.Get(%q) = %q, %v; expected %q", key, row.Value, err, pending[key])
			}
			if row, _, err := r.table.Get([]byte(key)); err != nil || string(row.Value) != committed[key] {
				t.Fatalf("Table.Get(%q) = %q, %v; expected %q", key, row.Value, err, committed[key])
			}
		}
		if random.IntN(5) == 0 {
			batch.Abort()
		} else {
			require.NoError(t, batch.Commit())
			committed = pending
		}
		r.requireRows(committed)
	}

	r.store.DropTable(testTableID)
	if _, _, err := r.table.Get(nil); !errors.Is(err, ErrClosed) {
		t.Errorf("Get on a dropped table: error = %v", err)
	}
	r.table = r.store.OpenTable(testTableID)
	r.requireRows(nil)
	if row, _, err := neighbor.Get(nil); err != nil || string(row.Value) != "neighbor" {
		t.Errorf("the neighboring table's row = %q, %v", row.Value, err)
	}
}

func TestFlushMakesRowsAndMetadataDurable(t *testing.T) {
	r := newReplica(t)
	rows := makeRows(0, 10, "flushed")
	r.putRows(rows)
	r.store.SetMetadata("name", []byte("value"))
	require.NoError(t, r.store.Flush())
	r.putRows(makeRows(5, 10, "unflushed"))

	r = r.losePower()
	r.requireRows(rows)
	if value, _ := r.store.GetMetadata("name"); string(value) != "value" {
		t.Errorf("GetMetadata = %q", value)
	}
}

func TestFlushReturnsAfterFailedFsync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if strings.HasSuffix(operation.Path, ".sst") && operation.Kind == errorfs.OpFileSyncData && isFailing.Load() {
				return errorfs.ErrInjected
			}
			return nil
		}))
		fatal := make(chan error, 1)
		onFatal := func(err error) { fatal <- err }
		log, err := segmentlog.Open(segmentlog.Options{FS: fs, Directory: "/log", OnFatal: onFatal})
		require.NoError(t, err)
		store, err := Open(Options{ScrubDeadline: testScrubDeadline, FS: fs, Directory: "/rows", Log: log, MemoryBytes: 3 << 20, OnFatal: onFatal})
		require.NoError(t, err)
		isFailing.Store(true)
		if err := store.Flush(); !errors.Is(err, errorfs.ErrInjected) || !errors.Is(<-fatal, errorfs.ErrInjected) {
			t.Errorf("Flush = %v; expected the injected error from it and from OnFatal", err)
		}
		require.NoError(t, errors.Join(store.Close(), log.Close()))
	})
}

func TestRowsNeverReachDiskBeforeTheirBodies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t)
		rows := makeRows(0, 10, "v1")
		r.putRows(rows)
		for range 10 { // Fills the memtables, so that they are flushed without a call of Flush.
			batch := r.store.OpenTable(testTableID + 1).NewBatch()
			batch.Set(nil, make([]byte, 1<<20), Body{})
			require.NoError(t, batch.Commit())
		}
		r.losePower().requireRows(rows)
	})
}
