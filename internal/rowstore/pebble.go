package rowstore

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/segmentlog"
)

// openPebble opens the database with settings for point reads and small writes
// at the lowest CPU cost; journal/row-store.md has the measurements.
func openPebble(options Options, reportFatal func(error)) (*pebble.DB, error) {
	pebbleOptions := &pebble.Options{
		FS:                          writeAheadFS{FS: options.FS, log: options.Log},
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		DisableWAL:                  true,
		CacheSize:                   int64(options.MemoryBytes - options.MemoryBytes/rowCacheMemoryDivisor - options.MemoryBytes/keyFilterMemoryDivisor),
		MemTableSize:                uint64(options.MemoryBytes / memtableMemoryDivisor),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       16,
		L0StopWritesThreshold:       200,
		LBaseMaxBytes:               256 << 20,
		FlushSplitBytes:             64 << 20,
		Logger:                      pebbleLogger{options.Logger},
		EventListener: &pebble.EventListener{
			BackgroundError: reportFatal,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { reportFatal(info.Details) },
		},
	}
	pebbleOptions.TargetFileSizes[0] = 32 << 20
	pebbleOptions.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	pebbleOptions.Levels[0].IndexBlockSize = 64 << 10
	pebbleOptions.Experimental.ReadSamplingMultiplier = -1
	pebbleOptions.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return pebble.Open(options.Directory, pebbleOptions)
}

// flushCategory is the write category of the files that a memtable flush creates.
const flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"

// flushRetryDelay slows Pebble, which repeats a failed flush without a pause until it is closed.
const flushRetryDelay = 100 * time.Millisecond

// writeAheadFS enforces the write-ahead rule: a memtable reaches the disk only
// after the log bytes that its rows refer to or derive from.
type writeAheadFS struct {
	vfs.FS
	log *segmentlog.Log
}

func (f writeAheadFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == flushCategory {
		if err := f.log.WaitDurable(); err != nil {
			time.Sleep(flushRetryDelay)
			return nil, err
		}
	}
	return f.FS.Create(name, category)
}

func (f writeAheadFS) Unwrap() vfs.FS { return f.FS }

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when it cannot continue safely.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic("pebble: " + fmt.Sprintf(format, arguments...))
}

// getValue returns a copy of the value at fullKey.
func getValue(reader pebble.Reader, fullKey []byte) (value []byte, found bool, err error) {
	value, closer, err := reader.Get(fullKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, err
	}
	value = bytes.Clone(value)
	return value, true, closer.Close()
}

func getRow(reader pebble.Reader, fullKey []byte) (Row, bool, error) {
	encoded, found, err := getValue(reader, fullKey)
	if !found {
		return Row{}, false, err
	}
	return decodeRow(encoded), true, err
}

// scanRange calls visit for each key in [lower, upper) until it returns false.
// The arguments of visit are valid only during the call.
func scanRange(reader pebble.Reader, lower, upper []byte, visit func(key, value []byte) bool) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return iterator.Close()
}
