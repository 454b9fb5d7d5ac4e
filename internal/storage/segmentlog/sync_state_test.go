package segmentlog

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestSyncStateShowsABlockedOperationButNoWaitForSpace(t *testing.T) {
	for name, test := range map[string]struct {
		kind           errorfs.OpKind
		err            error // If nil, the operation blocks.
		expectsBlocked bool
	}{
		"write":    {kind: errorfs.OpFileWriteAt, expectsBlocked: true},
		"create":   {kind: errorfs.OpCreate, expectsBlocked: true},
		"rename":   {kind: errorfs.OpRename, expectsBlocked: true},
		"no space": {kind: errorfs.OpFileWriteAt, err: syscall.ENOSPC},
	} {
		synctest.Test(t, func(t *testing.T) {
			var isFaulty atomic.Bool
			log := openLog(t, makeOptions(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				for operation.Kind == test.kind && isFaulty.Load() {
					if test.err != nil {
						return test.err
					}
					time.Sleep(time.Second)
				}
				return nil
			}))))
			isFaulty.Store(true)
			defer isFaulty.Store(false)
			log.Append(1, make([]byte, testSegmentSize/2))
			log.Append(1, make([]byte, testSegmentSize/2))
			log.Sync(func() {})
			time.Sleep(time.Second)
			previousCount, _ := log.GetSyncState()
			time.Sleep(time.Second)
			if count, isSyncing := log.GetSyncState(); (isSyncing && count == previousCount) != test.expectsBlocked {
				t.Errorf("%s: GetSyncState = %d, %t after a count of %d, expected a blocked commit: %t", name, count, isSyncing, previousCount, test.expectsBlocked)
			}
		})
	}
}
