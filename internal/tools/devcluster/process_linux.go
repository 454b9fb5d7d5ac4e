package devcluster

import "syscall"

// newProcessAttributes hides the terminal's signals from a node, and kills it when its supervisor
// exits, even if it is paused.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
