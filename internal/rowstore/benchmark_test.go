package rowstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/segmentlog"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkApply imitates a shard replica. A write reads and replaces a record,
// adds a queue entry and replaces a session; a batch of 16 also replaces two
// state rows. Half of the keys are new. cpu-ns/op includes Pebble's background
// work, so compare runs with the same -benchtime, such as 2000000x.
func BenchmarkApply(b *testing.B) {
	const tableCount, batchSize, writesPerFlush = 3, 16, 128 << 10
	directory, onFatal := b.TempDir(), func(err error) { b.Error(err) }
	log, err := segmentlog.Open(segmentlog.Options{FS: vfs.Default, Directory: filepath.Join(directory, "log"), OnFatal: onFatal})
	requireNoError(b, err)
	store, err := Open(Options{FS: vfs.Default, Directory: filepath.Join(directory, "rows"), Log: log, OnFatal: onFatal})
	requireNoError(b, err)
	defer func() { requireNoError(b, errors.Join(store.Close(), log.Close())) }()

	random := rand.New(rand.NewPCG(1, 0))
	hotKeys := rand.NewZipf(random, 1.01, 1, 100_000)
	value, key := make([]byte, 160), []byte(nil)
	start := getProcessCPUTime(b)
	for write := 0; write < b.N; {
		table, err := store.OpenTable(random.Uint32N(tableCount))
		requireNoError(b, err)
		batch := table.NewBatch()
		for range batchSize {
			number := hotKeys.Uint64() * 0x9e3779b97f4a7c15
			if write++; write%2 == 0 {
				number = random.Uint64()
			}
			key = fmt.Appendf(key[:0], "o00000001photos/%016x.jpg", number)
			_, _, err := batch.Get(key)
			requireNoError(b, err)
			batch.Set(key, value, Body{Location: segmentlog.Location{Segment: 1, Length: 1}})
			batch.Set(binary.BigEndian.AppendUint64(append(key[:0], 'd'), uint64(write)), value[:60], Body{})
			batch.Set(binary.BigEndian.AppendUint64(append(key[:0], 's'), random.Uint64N(20)), value[:50], Body{})
		}
		batch.Set([]byte("S"), value, Body{})
		batch.Set([]byte{0}, value[:30], Body{})
		requireNoError(b, batch.Commit())
		if write%writesPerFlush == 0 {
			requireNoError(b, store.Flush())
		}
	}
	b.ReportMetric(float64(getProcessCPUTime(b)-start)/float64(b.N), "cpu-ns/op")
}
