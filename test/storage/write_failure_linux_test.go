package storage

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// TestFailedLogWriteStopsNode makes the kernel refuse to grow one node's log.
// The simulation covers a failed fsync, which takes the same path.
func TestFailedLogWriteStopsNode(t *testing.T) {
	const maxFileSize, bodySize, keyCount = 1 << 20, 100 << 10, 20
	f := startFixture(t, 0)
	failing := f.nodes[1] // The client uses node 0.
	f.RequireNoError(unix.Prlimit(f.GetPID(failing), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxFileSize, Max: maxFileSize}, nil))
	for index := range keyCount {
		f.RequireNoError(f.putObject(fmt.Sprint(index), makeBody(index, bodySize)))
	}
	f.WaitUntil("the node has exited", func() bool { return f.FindCrashes() != nil })
	if report := f.FindCrashes().Error(); !strings.Contains(report, "write segment") {
		t.Errorf("the node's log does not name the failure: %s", report)
	}

	f.RequireNoError(f.StartNode(failing))
	f.WaitUntilHealthy()
	f.KillNode(f.nodes[2]) // Reads now need the node that failed.
	for index := range keyCount {
		f.requireContent(f.openObject(fmt.Sprint(index)), makeBody(index, bodySize))
	}
}
