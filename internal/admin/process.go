package admin

import (
	"syscall"
	"time"
)

// getProcessUsage returns the CPU time and the peak resident memory of this process.
func getProcessUsage() (cpuSeconds float64, peakMemoryBytes uint64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(), getPeakMemoryBytes(&usage)
}
