package segmentlog

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/faultinject"
)

// testKeys is nil while the tests use plaintext segments.
var testKeys *encryptedfs.Keyring

// TestMain runs every test twice, so that both formats meet the same rules for torn and damaged records.
func TestMain(m *testing.M) {
	testKeys = new(encryptedfs.Keyring{}.WithNewKey())
	if status := m.Run(); status != 0 {
		os.Exit(status)
	}
	testKeys = nil
	m.Run()
}

func applyTestFormat(storage vfs.FS) vfs.FS {
	if testKeys == nil {
		return storage
	}
	return encryptedfs.New(storage, *testKeys)
}

func getContentOffset() int {
	if testKeys == nil {
		return 0
	}
	return encryptedfs.ContentOffset
}

func skipUnlessEncrypted(t *testing.T) {
	if testKeys == nil {
		t.Skip("the segments are not encrypted")
	}
}

// TestRecoveryDoesNotReuseTheKeystream compares a torn segment before and after its recovery.
func TestRecoveryDoesNotReuseTheKeystream(t *testing.T) {
	skipUnlessEncrypted(t)
	disk := vfs.NewCrashableMem()
	log := openLog(t, makeOptions(t, disk))
	log.Append(1, []byte("acknowledged"))
	require.NoError(t, log.WaitDurable())
	torn := log.Append(1, bytes.Repeat([]byte("torn"), pageSize))
	require.NoError(t, log.WaitDurable())
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	clear(getSegmentBytes(t, disk, 1)[pageSize:][:sectorSize])
	expected, tail := bytes.Clone(getSegmentBytes(t, disk, 1)), torn.Offset-recordHeaderSize

	recordHeader{recordType: recordEnd, durableOffset: tail}.encode((*[recordHeaderSize]byte)(expected[tail:]), log.salt, tail)
	for range 2 {
		if entries, err := openAndReplay(t, disk); err != nil || len(entries) != 1 {
			t.Fatalf("replayed %d entries with error %v, expected the first", len(entries), err)
		}
		if !bytes.Equal(getSegmentBytes(t, disk, 1), expected) {
			t.Fatal("the recovery has written something other than an end record in plaintext")
		}
	}
}

func TestLossOfOneEncryptionHeaderCostsNoRecord(t *testing.T) {
	skipUnlessEncrypted(t)
	original, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	log := openLog(t, makeOptions(t, original))
	appended := []entry{appendRandomEntry(log, random, 1000), appendRandomEntry(log, random, 1000)}
	require.NoError(t, log.WaitDurable())
	path := log.GetSegmentPath(1)
	for offset := 0; offset < encryptedfs.ContentOffset; offset += pageSize {
		zeroed := original.CrashClone(vfs.CrashCloneCfg{})
		clear(require.Value(zeroed.UnsafeGetFileDataBuffer(path))[offset:][:pageSize])
		unreadable := &faultinject.Disk{FS: original.CrashClone(vfs.CrashCloneCfg{}), Faults: new(faultinject.DiskFaults)}
		unreadable.Faults.FailReads(path, int64(offset))
		for name, disk := range map[string]vfs.FS{"zeroed": zeroed, "unreadable": unreadable} {
			if entries, err := openAndReplay(t, disk); err != nil || !slices.EqualFunc(entries, appended, isSameEntry) {
				t.Errorf("page at %d is %s: replayed %d entries with error %v, expected %d", offset, name, len(entries), err, len(appended))
			}
		}
	}
}

type discardingVisitor struct{}

func (discardingVisitor) VisitEntry(Entry) error { return nil }
func (discardingVisitor) VisitGap(cause error)   { panic(cause) }

// BenchmarkRestart opens and replays two segments from the page cache. Its first results are those of encrypted segments.
func BenchmarkRestart(b *testing.B) {
	for _, payloadSize := range []int{400, 4400, 100_000} {
		b.Run(fmt.Sprint(payloadSize), func(b *testing.B) {
			options := Options{FS: applyTestFormat(vfs.Default), Directory: b.TempDir(), OnFatal: func(err error) { b.Error(err) }}
			log, payload := openLog(b, options), make([]byte, payloadSize)
			for range min(131_072, 120<<20/payloadSize) {
				log.Append(1, payload)
			}
			require.NoError(b, log.WaitDurable())
			require.NoError(b, log.Close())
			for b.Loop() {
				log := require.Value(Open(options))
				require.NoError(b, errors.Join(log.Replay(1, discardingVisitor{}), log.Close(), options.FS.Remove(log.GetSegmentPath(log.firstNewSegment))))
			}
		})
	}
}
