package rowstore

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/storage/compaction"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

var errLinkDown = errors.New("link is down")

// importFrom imports export over a link that fails after maxCallCount calls.
func (r *replica) importFrom(export *Export, maxCallCount int32) (*Import, error) {
	var callCount atomic.Int32
	return r.table.Import(r.t.Context(), func(_ context.Context, request []byte) ([]byte, error) {
		if callCount.Add(1) > maxCallCount {
			return nil, errLinkDown
		}
		return export.Serve(request)
	})
}

func (r *replica) newExport() *Export {
	export := r.table.NewExport()
	r.t.Cleanup(export.Close)
	return export
}

func sumBodyBytes(rows map[string]string) (size uint64) {
	for _, value := range rows {
		size += uint64(len(makeBody(value)))
	}
	return size
}

func TestImportCopiesOnlyMissingBodiesAndResumes(t *testing.T) {
	source, target := newReplica(t), newReplica(t)
	shared, missing := makeRows(0, 500, "shared"), makeRows(500, 3000, strings.Repeat("long", 100))
	source.putRows(shared)
	source.putRows(missing)
	previous := makeRows(3400, 200, "obsolete")
	maps.Copy(previous, shared)
	target.putRows(previous)

	if _, err := target.importFrom(source.newExport(), 4); !errors.Is(err, errLinkDown) {
		t.Fatalf("interrupted import: error = %v", err)
	}
	firstAttemptBytes := target.store.GetStatistics().ImportedBodyBytes
	if firstAttemptBytes == 0 {
		t.Fatal("the interrupted import copied nothing")
	}
	require.NoError(t, target.store.Flush())
	target = target.losePower()
	target.requireRows(previous)

	// The second export lacks a row that the first attempt has staged.
	batch := source.table.NewBatch()
	batch.Delete([]byte("key-00001"))
	require.NoError(t, batch.Commit())
	imported, err := target.importFrom(source.newExport(), 100)
	require.NoError(t, err)
	target.requireRows(previous)
	require.NoError(t, imported.Commit())
	target.requireRows(source.readRows())
	if total := firstAttemptBytes + target.store.GetStatistics().ImportedBodyBytes; total != sumBodyBytes(missing) {
		t.Errorf("copied %d body bytes, expected %d", total, sumBodyBytes(missing))
	}

	require.NoError(t, target.store.Flush())
	target.losePower().requireRows(source.readRows())
}

func TestExportAndImportSurviveCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, target := newReplica(t), newReplica(t)
		exported := makeRows(0, 100, "exported")
		source.putRows(exported)
		target.putSparseRows(makeRows(0, 50, "exported"))
		export := source.newExport()
		source.putRows(makeRows(0, 100, "later"))
		source.compact()

		imported, err := target.importFrom(export, 100)
		require.NoError(t, err)
		target.compact()
		require.NoError(t, imported.Commit())
		target.requireRows(exported)

		export.Close()
		time.Sleep(2 * compaction.PollInterval)
		if source.store.GetStatistics().RemovedSegmentCount == 0 || target.store.GetStatistics().RemovedSegmentCount == 0 {
			t.Error("a replica removed no segment")
		}
	})
}

func TestSupersededImportChangesNothingAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, target := newReplica(t), newReplica(t)
		source.putRows(makeRows(0, 100, "v1"))
		first, err := target.importFrom(source.newExport(), 100)
		require.NoError(t, err)
		second, err := target.importFrom(source.newExport(), 100)
		require.NoError(t, err)
		if err := first.Commit(); !errors.Is(err, errImportCanceled) {
			t.Errorf("Commit of a superseded import: error = %v", err)
		}
		second.Abort()
		target.requireRows(nil)

		time.Sleep(stagingLifetime + time.Second)
		target.compact()
		if count := target.log.GetStatistics().SegmentCount; count != 1 {
			t.Errorf("%d segments remain after the staged rows expired", count)
		}
	})
}

func TestReadersNeverSeePartialImport(t *testing.T) {
	source, target := newReplica(t), newReplica(t)
	rows := makeRows(0, 3, "v1")
	source.putRows(rows)
	target.putRows(rows)
	export := source.newExport()
	var isDone atomic.Bool
	go func() {
		defer isDone.Store(true)
		for range 200 {
			imported, err := target.importFrom(export, 100)
			if err != nil || imported.Commit() != nil {
				t.Errorf("import failed: %v", err)
			}
		}
	}()
	for !isDone.Load() {
		if target.getBody("key-00001").IsEmpty() || len(target.readRows()) != len(rows) {
			t.Error("a reader missed a row")
		}
	}
}
