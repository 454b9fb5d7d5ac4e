package devcluster

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// newProcessAttributes hides the terminal's signals from a node, and kills it when its supervisor
// exits, even if it is paused.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// setTimerSlack applies to the calling thread and to the processes that it starts.
func setTimerSlack(slack time.Duration) error {
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0))
}
