package rowstore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/compaction"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func (r *replica) listLogBodies() map[string]Body {
	bodies := map[string]Body{}
	require.NoError(r.t, r.table.WalkLogBodies(r.t.Context(), func(rows []KeyedRow) error {
		for _, row := range rows {
			bodies[string(row.Key)] = row.Body
		}
		return nil
	}))
	return bodies
}

func makePackedBody(number uint64) Body {
	return NewPackedBody(pack.Extent{Pack: number, Offset: 2, Length: 3, CRC: 4, Key: pack.Key{5, 15: 6}})
}

func TestBodyListsMatchModel(t *testing.T) {
	r, random, expected := newReplica(t), rand.New(rand.NewPCG(1, 0)), map[string]Body{}
	for round := range 400 {
		batch := r.table.NewBatch()
		for range random.IntN(60) {
			key, otherKey := fmt.Sprint("key-", random.IntN(200)), fmt.Sprint("key-", random.IntN(200))
			row, _, err := batch.Get([]byte(key))
			require.NoError(t, err)
			switch random.IntN(6) {
			case 0:
				batch.Delete([]byte(key))
			case 1:
				batch.Set([]byte(key), nil, makePackedBody(1))
			case 2: // An edit.
				batch.Set([]byte(key), []byte("edited"), row.Body)
			case 3: // A move.
				batch.Delete([]byte(key))
				batch.Set([]byte(otherKey), nil, row.Body)
			default:
				r.setRow(batch, key, "new")
			}
			for _, changed := range []string{key, otherKey} {
				row, _, err = batch.Get([]byte(changed))
				require.NoError(t, err)
				if expected[changed] = row.Body; !row.Body.IsInLog() {
					delete(expected, changed)
				}
			}
		}
		require.NoError(t, batch.Commit())
		if random.IntN(3) > 0 {
			continue
		}
		if listed := r.listLogBodies(); !maps.Equal(listed, expected) {
			t.Fatalf("round %d: the walk found %d bodies that differ from the %d in the log", round, len(listed), len(expected))
		}
	}
}

func TestSegmentsOfPackedBodiesAreRemovedWithoutCopying(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, rows := newReplica(t), makeRows(0, 60, "v1")
		r.putRows(rows)
		r.compact()
		batch := r.table.NewBatch()
		for key := range rows {
			batch.Set([]byte(key), nil, makePackedBody(1<<50))
		}
		require.NoError(t, batch.Commit())
		time.Sleep(2 * compaction.PollInterval)
		if count, copied := r.log.GetStatistics().SegmentCount, r.store.GetStatistics().RelocatedBytes; count != 1 || copied > 0 {
			t.Errorf("%d segments remain and %d bytes were copied, expected 1 and 0", count, copied)
		}
		if body := r.losePower().getBody("key-00007"); body != makePackedBody(1<<50) {
			t.Errorf("after a power loss, the body is %+v", body)
		}
	})
}

func TestBodiesWithoutEntriesAreListedBeforeCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, rows := newReplica(t), makeRows(0, 100, "v1")
		batch := r.table.NewBatch()
		for key, value := range rows { // As release 63c24dd wrote them.
			body := Body{Location: r.log.Append(1, makeBody(value)), CRC: object.ComputeCRC(makeBody(value))}
			batch.rows.Set([]byte(key), appendRowHeader(nil, body), []byte(value))
		}
		require.NoError(t, batch.Commit())
		r.store.SetMetadata(areBodiesListedKey, nil)
		require.NoError(t, r.store.Flush())

		r = r.losePower()
		r.compact()
		r.requireRows(rows)
		if count := len(r.listLogBodies()); count != len(rows) {
			t.Errorf("%d bodies are listed, expected %d", count, len(rows))
		}
	})
}

func TestImportCopiesPackedBodiesAsReferences(t *testing.T) {
	source, target := newReplica(t), newReplica(t)
	source.putRows(makeRows(0, 10, "v1"))
	target.putRows(makeRows(0, 5, "v1"))
	batch := source.table.NewBatch()
	batch.Set([]byte("key-00001"), []byte("v1-00001;"), makePackedBody(9))
	require.NoError(t, batch.Commit())

	imported, err := target.importFrom(source.newExport(), 100)
	require.NoError(t, err)
	require.NoError(t, imported.Commit())
	if body, count := target.getBody("key-00001"), len(target.listLogBodies()); body != makePackedBody(9) || count != 9 {
		t.Errorf("the packed body is %+v and %d bodies are in the log, expected 9", body, count)
	}
}
