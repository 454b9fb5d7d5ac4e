package admin

import (
	"syscall"
	"time"
)

// GetProcessUsage returns the CPU time and the current and peak resident memory of this process.
func GetProcessUsage() (cpuSeconds float64, memoryBytes, peakMemoryBytes uint64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	memoryBytes, peakMemoryBytes = getMemoryBytes(&usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(), memoryBytes, peakMemoryBytes
}
