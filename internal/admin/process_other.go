//go:build !linux

package admin

import "syscall"

// getPeakMemoryBytes returns ru_maxrss, which macOS counts in bytes.
func getPeakMemoryBytes(usage *syscall.Rusage) uint64 { return uint64(usage.Maxrss) }
