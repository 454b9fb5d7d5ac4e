package node

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestDamageIsRecordedWhenItsReaderFailsFirst(t *testing.T) {
	const rowCount = 3000
	disk, ignoreError := vfs.NewMem(), func(error) {}
	log := require.Value(segmentlog.Open(segmentlog.Options{FS: disk, Directory: "/log", OnFatal: ignoreError}))
	defer log.Close()
	options := rowstore.Options{FS: disk, Directory: "/rows", Log: log, OnFatal: ignoreError}
	store := require.Value(rowstore.Open(options))
	batch := store.OpenTable(1).NewBatch()
	for index := range rowCount {
		batch.Set(fmt.Append(nil, index), make([]byte, 200), rowstore.Body{})
	}
	require.NoError(t, errors.Join(batch.Commit(), store.Flush(), store.Close()))
	for _, name := range require.Value(disk.List("/rows")) {
		if strings.HasSuffix(name, ".sst") {
			data := require.Value(disk.UnsafeGetFileDataBuffer("/rows/" + name))
			data[len(data)/2] ^= 0xff
		}
	}

	store = require.Value(rowstore.Open(options))
	defer store.Close()
	monitor := &corruptionMonitor{fileSystem: disk, path: "/CORRUPT", onFatal: ignoreError}
	monitor.store.Store(store)
	require.NoError(t, monitor.finishStart())
	var readError error
	for index := 0; index < rowCount && readError == nil; index++ {
		_, _, readError = store.OpenTable(1).Get(fmt.Append(nil, index))
	}
	if readError == nil {
		t.Fatal("no read found the damaged block")
	}
	if err := monitor.attachDamage(readError); !isDamage(err) {
		t.Errorf("a start that fails with %v would not salvage the index", err)
	}
	monitor.handleFatalError(readError)
	if err := monitor.checkPreviousRun(); !isDamage(err) {
		t.Errorf("checkPreviousRun = %v after the fatal error %v, expected ErrDamaged", err, readError)
	}
}
