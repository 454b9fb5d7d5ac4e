package admin

import (
	"syscall"

	"github.com/prometheus/procfs"
)

// getPeakMemoryBytes reads VmHWM, because Linux carries ru_maxrss over from the
// parent across exec. It returns 0 if /proc is not mounted.
func getPeakMemoryBytes(*syscall.Rusage) uint64 {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus()
	return status.VmHWM
}
