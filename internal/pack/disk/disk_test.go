package disk

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

const testScrubDeadline = 20 * time.Minute

func newTestOptions(fileSystem vfs.FS) Options {
	return Options{
		FS: fileSystem, Node: topology.NewNodeID(topology.ClusterA, 0), DeploymentID: "test", ShardCount: 2,
		ScrubDeadline: testScrubDeadline, Now: time.Now, GetReserveBytes: func(uint64) (uint64, uint64) { return 1000, 0 },
		Scheduler: scheduler.New(), Logger: slog.New(slog.DiscardHandler),
	}
}

func openSet(t *testing.T, fileSystem vfs.FS, directories ...string) *Set {
	t.Helper()
	set := NewSet(newTestOptions(fileSystem))
	t.Cleanup(set.Close)
	for _, directory := range directories {
		_, err := set.Open(directory, true)
		require.NoError(t, err)
	}
	return set
}

func newFragmentID(number uint64) pack.FragmentID {
	return pack.FragmentID{Pack: pack.ID{Shard: topology.ShardID(number % 2), Incarnation: 17, Number: number}, Reservation: number, Encoding: 0xabc}
}

func writeFragment(d *Disk, id pack.FragmentID, size int) ([]byte, error) {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	remaining := bytes.NewBuffer(data)
	return data, d.Write(context.Background(), id, int64(size), func() ([]byte, error) { return remaining.Next(PieceSize), nil })
}

func readRange(d *Disk, id pack.FragmentID, offset, size int) (data []byte, err error) {
	err = d.Read(context.Background(), id, int64(offset), size, func(parts ...[]byte) { data = slices.Concat(parts...) })
	return data, err
}

// drawSize favors the boundaries of blocks.
func drawSize(t *rapid.T) int {
	return max(1, rapid.IntRange(0, 40).Draw(t, "blocks")*blockDataSize+rapid.IntRange(-1, 100).Draw(t, "bytes"))
}

func TestAnyRangeReadsBack(t *testing.T) {
	d, id := openSet(t, vfs.Default, t.TempDir()).List()[0], newFragmentID(1)
	rapid.Check(t, func(t *rapid.T) {
		data, err := writeFragment(d, id, drawSize(t))
		require.NoError(t, errors.Join(err, d.Verify(context.Background(), id)))
		start := rapid.IntRange(0, len(data)-1).Draw(t, "start")
		end := rapid.IntRange(start+1, len(data)).Draw(t, "end")
		if actual, err := readRange(d, id, start, end-start); err != nil || !bytes.Equal(actual, data[start:end]) {
			t.Fatalf("the range differs; error: %v", err)
		}
		if _, err := readRange(d, id, start, len(data)-start+1); err == nil || errors.Is(err, ErrDamaged) {
			t.Fatalf("a read past the end returned %v", err)
		}
	})
	if ids, err := d.ListFragments(t.Context(), id.Pack.Shard); err != nil || !slices.Equal(ids, []pack.FragmentID{id}) {
		t.Fatalf("ListFragments = %v, %v, expected %v", ids, err, id)
	}
	require.NoError(t, d.Delete(t.Context(), id))
	if _, err := readRange(d, id, 0, 1); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("a read of a deleted fragment returned %v", err)
	}
}

func TestAnyDamageIsDetected(t *testing.T) {
	d, id := openSet(t, vfs.NewMem(), "/disk").List()[0], newFragmentID(1)
	rapid.Check(t, func(t *rapid.T) {
		source, kind := id, rapid.SampledFrom([]string{"inverted bit", "truncation", "another fragment"}).Draw(t, "kind")
		if kind == "another fragment" {
			source.Index++
		}
		_, err := writeFragment(d, source, drawSize(t))
		require.NoError(t, err)
		content, err := atomicfile.Read(d.fs, d.getFragmentPath(source))
		require.NoError(t, err)
		switch offset := rapid.IntRange(0, len(content)-1).Draw(t, "offset"); kind {
		case "inverted bit":
			content[offset] ^= 1
		case "truncation":
			content = content[:offset-offset%rapid.SampledFrom([]int{1, blockSize}).Draw(t, "alignment")]
		}
		require.NoError(t, atomicfile.Write(d.fs, d.getFragmentPath(id), content))
		d.ClearDamage(id)
		if err := d.Verify(context.Background(), id); !errors.Is(err, ErrDamaged) || !slices.Contains(d.ListDamaged(), id) {
			t.Fatalf("Verify = %v, and ListDamaged = %v", err, d.ListDamaged())
		}
	})
}
