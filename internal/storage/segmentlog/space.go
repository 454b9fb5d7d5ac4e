package segmentlog

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	spaceCheckInterval     = 100 * time.Millisecond
	maxDefaultReserveBytes = 2 << 30
)

// GetReserveBytes returns the reserve on a file system of totalBytes. A configured value of zero selects the default.
func GetReserveBytes(configured, totalBytes uint64) uint64 {
	return cmp.Or(configured, min(totalBytes/20, maxDefaultReserveBytes))
}

// spaceMonitor caches the free space of the log's file system. It measures on
// demand, so an idle log costs nothing.
type spaceMonitor struct {
	fs           vfs.FS
	directory    string
	reserveBytes uint64 // Zero selects the default.

	checkedAt      atomic.Pointer[time.Time]
	availableBytes atomic.Uint64
	freeBytes      atomic.Uint64 // Beyond the reserve.
	isFull         atomic.Bool
}

func (m *spaceMonitor) isBelowReserve() bool {
	if checkedAt := m.checkedAt.Load(); checkedAt == nil || time.Since(*checkedAt) >= spaceCheckInterval {
		m.refresh()
	}
	return m.isFull.Load()
}

// refresh measures the free space. A file system that cannot report it keeps
// its previous state.
func (m *spaceMonitor) refresh() {
	m.checkedAt.Store(new(time.Now()))
	usage, err := m.fs.GetDiskUsage(m.directory)
	if err != nil {
		return
	}
	m.availableBytes.Store(usage.AvailBytes)
	reserveBytes := GetReserveBytes(m.reserveBytes, usage.TotalBytes)
	m.freeBytes.Store(usage.AvailBytes - min(usage.AvailBytes, reserveBytes))
	m.isFull.Store(usage.AvailBytes < reserveBytes)
}
