package node

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

func TestCorruptIndexFailsExactlyOneStart(t *testing.T) {
	corruption := errors.Join(fmt.Errorf("read a row: %w", rowstore.ErrDamaged), nil)
	for name, test := range map[string]struct {
		err                                 error
		isStarted                           bool
		failsStart, isFatal, failsNextStart bool
	}{
		"corruption during the start":    {err: corruption, failsStart: true},
		"corruption after the start":     {err: corruption, isStarted: true, isFatal: true, failsNextStart: true},
		"another error during the start": {err: io.ErrShortWrite, isFatal: true},
		"another error after the start":  {err: io.ErrShortWrite, isStarted: true, isFatal: true},
	} {
		t.Run(name, func(t *testing.T) {
			disk, isFatal := vfs.NewMem(), false
			if err := disk.MkdirAll(replicaDirectory, 0o700); err != nil {
				t.Fatal(err)
			}
			monitor := &corruptionMonitor{fileSystem: disk, path: corruptionFile, onFatal: func(error) { isFatal = true }}
			if !test.isStarted {
				monitor.handleFatalError(test.err)
			}
			failsStart := isDamage(monitor.finishStart())
			if test.isStarted {
				monitor.handleFatalError(test.err)
			}
			if failsNextStart := isDamage(monitor.checkPreviousRun()); failsStart != test.failsStart || isFatal != test.isFatal || failsNextStart != test.failsNextStart {
				t.Errorf("failsStart is %t, isFatal %t and failsNextStart %t, expected %+v", failsStart, isFatal, failsNextStart, test)
			}
		})
	}
}
