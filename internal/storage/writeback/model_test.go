package writeback

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

const (
	modelTreeCount = 3
	stepKey        = "step"
)

// modelState is the content of every tree. Its maps are immutable, and an absent tree is empty.
type modelState [modelTreeCount]map[string]string

// modelRun applies random operations to a store and to a model.
type modelRun struct {
	t      *testing.T
	random *rand.Rand
	store  *Store
	disk   *vfs.MemFS
	// history[n] is the state after n steps, and the metadata holds n.
	history     []modelState
	durableStep int
	// checks verify and close the snapshots and iterators that earlier steps opened.
	checks []func()

	crashMutex  sync.Mutex
	crashRandom *rand.Rand
	crashed     *vfs.MemFS // The disk after a power loss before a recent write.
}

// TestStoreMatchesModel covers flushes, compactions and filter builds in the background,
// and power losses in the middle of them.
func TestStoreMatchesModel(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := &modelRun{t: t, random: rand.New(rand.NewPCG(seed, 0)), crashRandom: rand.New(rand.NewPCG(seed, 1)), history: []modelState{{}}}
				r.open(vfs.NewCrashableMem())
				for range 1000 {
					r.runStep()
				}
				r.close()
			})
		})
	}
}

func (r *modelRun) open(disk *vfs.MemFS) {
	r.disk = disk
	r.store = openStore(r.t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		r.crashMutex.Lock()
		defer r.crashMutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && r.crashRandom.IntN(20) == 0 {
			r.crashed = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: r.crashRandom})
		}
		return nil
	})))
}

func (r *modelRun) close() {
	for _, check := range r.checks {
		check()
	}
	r.checks = nil
	require.NoError(r.t, r.store.Close())
}

// drawKey mixes a few hot keys, which are prefixes of each other, with many rare ones.
func (r *modelRun) drawKey() string {
	if r.random.IntN(3) == 0 {
		return "\x00\x00\xff\xff"[r.random.IntN(3):][:r.random.IntN(3)]
	}
	return strconv.Itoa(r.random.IntN(20_000) >> r.random.IntN(8))
}

func (r *modelRun) runStep() {
	state, id := r.history[len(r.history)-1], r.random.IntN(modelTreeCount)
	tree := r.store.OpenTree(TreeID(id))
	switch draw := r.random.IntN(1000); {
	case draw < 3:
		r.store.DropTree(TreeID(id))
		if _, _, err := tree.Get(nil, new([]byte)); !errors.Is(err, ErrClosed) {
			r.t.Fatalf("Get on a dropped tree: error = %v", err)
		}
		state[id] = nil
	case draw < 6:
		to := (id + 1) % modelTreeCount
		r.store.RenameTree(TreeID(id), TreeID(to))
		state[id], state[to] = nil, state[id]
	case draw < 20:
		r.losePower()
		return
	case draw < 40:
		require.NoError(r.t, r.store.Flush())
		r.durableStep = len(r.history) - 1
		r.takeCrashedDisk()
	case draw < 100:
		r.openReaders(tree, state[id])
	case draw < 200:
		time.Sleep(maxFlushPause * time.Duration(r.random.IntN(10)))
	default:
		state[id] = r.runBatch(tree, state[id])
	}
	r.history = append(r.history, state)
	r.store.SetMetadata(stepKey, fmt.Append(nil, len(r.history)-1))
	if len(r.checks) > 0 && r.random.IntN(10) == 0 {
		r.checks[0]()
		r.checks = r.checks[1:]
	}
}

// runBatch returns the rows after a batch that commits or aborts.
func (r *modelRun) runBatch(tree *Tree, committed map[string]string) map[string]string {
	pending, batch := map[string]string{}, tree.NewBatch()
	maps.Copy(pending, committed)
	for range 1 + r.random.IntN(2000)>>r.random.IntN(40) + r.random.IntN(10) {
		key := r.drawKey()
		switch draw := r.random.IntN(2000); {
		case draw < 400:
			batch.Delete([]byte(key))
			delete(pending, key)
		case draw == 400: // Around the size of a chunk.
			pending[key] = strings.Repeat("x", chunkSize-versionHeaderSize-1+r.random.IntN(3))
			batch.Set([]byte(key), []byte(pending[key]))
		default:
			pending[key] = fmt.Sprint(r.random.Uint64())[:draw%10]
			batch.Set([]byte(key), []byte(pending[key][:draw%10/2]), []byte(pending[key][draw%10/2:]))
		}
		key = r.drawKey()
		requireRow(r.t, batch.Get, key, pending)
		requireRow(r.t, tree.Get, key, committed)
	}
	if r.random.IntN(10) == 0 {
		batch.Abort()
		return committed
	}
	require.NoError(r.t, batch.Commit())
	return pending
}

// openReaders opens a snapshot and an iterator, which a later step compares with rows.
func (r *modelRun) openReaders(tree *Tree, rows map[string]string) {
	r.checkGetMany(tree, rows)
	lower, upper := r.drawKey(), r.drawKey()
	lower, upper = min(lower, upper), max(lower, upper)
	iterator, err := tree.NewIterator([]byte(lower), []byte(upper))
	require.NoError(r.t, err)
	snapshot, err := tree.NewSnapshot()
	require.NoError(r.t, err)
	r.checks = append(r.checks, func() {
		r.checkIterator(iterator, lower, upper, rows)
		r.checkRows(snapshot, rows)
		snapshot.Close()
	})
}

func (r *modelRun) checkGetMany(tree *Tree, rows map[string]string) {
	keys := make([][]byte, r.random.IntN(5000)>>r.random.IntN(10))
	actual, expected := map[int]string{}, map[int]string{}
	for index := range keys {
		keys[index] = []byte(r.drawKey())
		if value, exists := rows[string(keys[index])]; exists {
			expected[index] = value
		}
	}
	require.NoError(r.t, tree.GetMany(keys, func(index int, value []byte) { actual[index] = string(value) }))
	if !maps.Equal(actual, expected) {
		r.t.Fatalf("the %d results of GetMany differ from the %d expected", len(actual), len(expected))
	}
}

func (r *modelRun) checkIterator(iterator *Iterator, lower, upper string, rows map[string]string) {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(rows)), func(key string) bool { return key < lower || key >= upper })
	for range 10 {
		target := r.drawKey()
		index, _ := slices.BinarySearch(keys, target)
		isValid := iterator.SeekGE([]byte(target))
		for range 1 + r.random.IntN(20) {
			if isValid != (index < len(keys)) || (isValid && (string(iterator.Key()) != keys[index] || string(iterator.Value()) != rows[keys[index]])) {
				r.t.Fatalf("an iterator over [%q, %q) differs at index %d of %d, after a seek to %q", lower, upper, index, len(keys), target)
			}
			isValid, index = isValid && iterator.Next(), index+1
		}
	}
	require.NoError(r.t, iterator.Close())
}

func (r *modelRun) checkRows(source reader, rows map[string]string) {
	if actual := readAll(r.t, source); !maps.Equal(actual, rows) {
		r.t.Fatalf("the %d rows differ from the %d expected", len(actual), len(rows))
	}
	for key := range rows {
		requireRow(r.t, source.Get, key, rows)
	}
}

func (r *modelRun) takeCrashedDisk() *vfs.MemFS {
	r.crashMutex.Lock()
	defer r.crashMutex.Unlock()
	crashed := r.crashed
	r.crashed = nil
	return crashed
}

// losePower restarts the store, and checks that each tree is as it was after a step
// from the one that the metadata names on.
func (r *modelRun) losePower() {
	crashed := r.takeCrashedDisk()
	if crashed == nil {
		crashed = r.disk.CrashClone(vfs.CrashCloneCfg{})
	}
	r.close()
	r.takeCrashedDisk()
	r.open(crashed)

	encodedStep, _ := r.store.GetMetadata(stepKey)
	step, _ := strconv.Atoi(string(encodedStep)) // Zero before the first flush.
	if step < r.durableStep {
		r.t.Fatalf("the metadata is from step %d, but step %d was flushed", step, r.durableStep)
	}
	var recovered modelState
	for id := range recovered {
		tree := r.store.OpenTree(TreeID(id))
		recovered[id] = readAll(r.t, tree)
		if !slices.ContainsFunc(r.history[step:], func(state modelState) bool { return maps.Equal(state[id], recovered[id]) }) {
			r.t.Fatalf("the %d rows of tree %d match no step from %d on", len(recovered[id]), id, step)
		}
		r.checkRows(tree, recovered[id])
	}
	r.history, r.durableStep = append(r.history[:step], recovered), step
}
