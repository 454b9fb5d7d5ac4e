//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes hides the terminal's signals from a node. If the supervisor exits while the
// node is paused, the node's process group is orphaned and receives SIGHUP.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
