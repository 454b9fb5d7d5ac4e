package admin

import (
	"syscall"

	"github.com/prometheus/procfs"
)

// getMemoryBytes reads VmHWM as the peak, because Linux carries ru_maxrss over from the
// parent across exec. It returns 0 if /proc is not mounted.
func getMemoryBytes(*syscall.Rusage) (current, peak uint64) {
	process, err := procfs.Self()
	if err != nil {
		return 0, 0
	}
	status, _ := process.NewStatus()
	return status.VmRSS, status.VmHWM
}
