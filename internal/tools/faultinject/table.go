// Package faultinject applies network and clock faults inside the nodes of a development cluster.
//
// The supervisor and every node map one file, the Table, into memory. A change is therefore in force
// in all nodes when its setter returns, including paused nodes and nodes that start later.
package faultinject

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochstore/epochstore/internal/topology"
)

const (
	siteCount    = topology.Witness + 1
	maxNodeCount = 256 // Of one site.
)

// link is the state of the traffic in one direction between two sites.
type link struct {
	rateLimit
	isCut atomic.Bool
	delay atomic.Int64 // Nanoseconds.
}

type sharedState struct {
	links        [siteCount][siteCount]link // By sender, then receiver.
	clockOffsets [siteCount]atomic.Int64
	nodeDelays   [siteCount][maxNodeCount]atomic.Int64 // Nanoseconds.
	disks        [siteCount][maxNodeCount]DiskFaults
}

// Table holds the active faults.
type Table struct {
	memory []byte
	state  *sharedState
}

// OpenTable maps the file at path. A new file has no faults.
func OpenTable(path string) (*Table, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const size = unsafe.Sizeof(sharedState{})
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return &Table{memory: memory, state: (*sharedState)(unsafe.Pointer(&memory[0]))}, nil
}

// Close unmaps the table. Neither it nor a Network that uses it may be used afterwards.
func (t *Table) Close() error { return unix.Munmap(t.memory) }

// Cut discards all traffic that site from sends to site to.
func (t *Table) Cut(from, to topology.Site) { t.state.links[from][to].isCut.Store(true) }

func (t *Table) isCut(from, to topology.Site) bool { return t.state.links[from][to].isCut.Load() }

// Heal ends every cut.
func (t *Table) Heal() {
	for from := range siteCount {
		for to := range siteCount {
			t.state.links[from][to].isCut.Store(false)
		}
	}
}

// SetDelay delays the traffic that site from sends to site to.
func (t *Table) SetDelay(from, to topology.Site, delay time.Duration) {
	t.state.links[from][to].delay.Store(int64(delay))
}

// SetNodeDelay delays the traffic that node id sends to any other node.
func (t *Table) SetNodeDelay(id topology.NodeID, delay time.Duration) {
	t.getNodeDelay(id).Store(int64(delay))
}

func (t *Table) getNodeDelay(id topology.NodeID) *atomic.Int64 {
	return &t.state.nodeDelays[id.GetSite()][id.GetIndex()]
}

// SetRate caps the total traffic that all nodes of site from send to site to. Zero removes the cap.
func (t *Table) SetRate(from, to topology.Site, bytesPerSecond int64) {
	t.state.links[from][to].setRate(bytesPerSecond)
}

// SetClockOffset shifts the wall clock of site. Monotonic clocks are unaffected.
func (t *Table) SetClockOffset(site topology.Site, offset time.Duration) {
	t.state.clockOffsets[site].Store(int64(offset))
}

// GetTime returns the wall clock time at site.
func (t *Table) GetTime(site topology.Site) time.Time {
	return time.Now().Round(0).Add(time.Duration(t.state.clockOffsets[site].Load()))
}

// GetDiskFaults returns the faults of the file system of node id.
func (t *Table) GetDiskFaults(id topology.NodeID) *DiskFaults {
	return &t.state.disks[id.GetSite()][id.GetIndex()]
}
