package main

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// kernelTimerSlack is Linux's default. Any other value is the operator's choice, such as by TimerSlackNSec.
	kernelTimerSlack = 50 * time.Microsecond
	// nodeTimerSlack is how late the kernel may end a timed wait. The Go runtime polls with sleeps of 3 and 20 µs, whose
	// wake-ups cost a seventh of a write's CPU time. Go's own timers have this resolution anyway (journal/write-path.md).
	nodeTimerSlack = time.Millisecond
)

// raiseTimerSlack gives every thread nodeTimerSlack, if it can. It may execute the program again, so it must precede any other effect.
// The caller must be locked to the first thread.
func raiseTimerSlack() {
	if getTimerSlack() != kernelTimerSlack {
		return
	}
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(nodeTimerSlack), 0); errno != syscall.ENOTSUP {
		return
	}
	// A build with cgo cannot reach its other threads, but those of a new image inherit the value of this one.
	path, err := os.Executable()
	if err == nil && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(nodeTimerSlack), 0, 0, 0) == nil && getTimerSlack() == nodeTimerSlack {
		_ = syscall.Exec(path, os.Args, os.Environ()) //nolint:gosec // It is this program. After a failure, the node only uses more CPU time.
	}
}

// getTimerSlack returns that of the calling thread, or zero if it is unknown.
func getTimerSlack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(nanoseconds)
}
