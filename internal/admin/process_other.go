//go:build !linux

package admin

import "syscall"

// getMemoryBytes returns only the peak: ru_maxrss, which macOS counts in bytes.
func getMemoryBytes(usage *syscall.Rusage) (current, peak uint64) { return 0, uint64(usage.Maxrss) }
