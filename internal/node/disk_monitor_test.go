package node

import (
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestDiskMonitorSuspendsOnlyWhileTheDiskIsBlocked(t *testing.T) {
	const faultDuration, slowDuration = 10 * stallTimeout, stallTimeout - 2*stallCheckInterval
	for name, test := range map[string]struct {
		operationDuration time.Duration // Of each operation of a probe.
		writeError        error
		syncDuration      time.Duration // Of each sync of the log. Zero is an idle log.
		noSpaceDuration   time.Duration // Of a save of the control configuration.
		expected          []bool
	}{
		"idle":                    {},
		"full":                    {writeError: syscall.ENOSPC},
		"slow":                    {operationDuration: slowDuration},
		"slow log, queued probe":  {operationDuration: faultDuration, syncDuration: slowDuration},
		"blocked probe":           {operationDuration: faultDuration, expected: []bool{true, false}},
		"no space, below timeout": {noSpaceDuration: spaceTimeout - stallCheckInterval},
		"no space":                {noSpaceDuration: spaceTimeout + 2*stallCheckInterval, expected: []bool{true, false}},
		"no space ends first":     {noSpaceDuration: 2 * stallTimeout, syncDuration: faultDuration, expected: []bool{true, false}},
		"blocked log ends first":  {noSpaceDuration: 2 * faultDuration, syncDuration: faultDuration, expected: []bool{true}},
		"blocked log":             {syncDuration: faultDuration, expected: []bool{true, false}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startedAt := time.Now()
				var mutex sync.Mutex
				var actual []bool
				monitor := &diskMonitor{
					path: "/probe", logger: slog.New(slog.DiscardHandler),
					fileSystem: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
						time.Sleep(min(test.operationDuration, faultDuration-time.Since(startedAt)))
						if operation.Kind == errorfs.OpFileWriteAt {
							return test.writeError
						}
						return nil
					})),
					getSyncState: func() (uint64, bool) {
						if elapsed := time.Since(startedAt); test.syncDuration > 0 {
							return uint64(elapsed / test.syncDuration), elapsed < faultDuration
						}
						return 0, false
					},
					getSpaceWait: func() time.Duration {
						if elapsed := time.Since(startedAt); elapsed < test.noSpaceDuration {
							return elapsed
						}
						return 0
					},
					setSuspended: func(isSuspended bool) {
						mutex.Lock()
						defer mutex.Unlock()
						actual = append(actual, isSuspended)
					},
				}
				stop := monitor.start()
				time.Sleep(faultDuration + 2*stallCheckInterval)
				stop()
				if !slices.Equal(actual, test.expected) {
					t.Errorf("setSuspended received %v, expected %v", actual, test.expected)
				}
			})
		})
	}
}
