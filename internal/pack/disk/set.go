package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// responseTimeout bounds the wait for a disk when it is opened or closed.
	responseTimeout = 5 * time.Second
	// normalSyncDuration is the sync duration up to which disks are chosen by free space alone.
	normalSyncDuration = 50 * time.Millisecond
)

var (
	// ErrFull reports that every disk in service has reached its reserve.
	ErrFull = errors.New("the pack disks are full")
	// ErrOverloaded reports that a disk has maxOperationCount operations in progress.
	ErrOverloaded = errors.New("the pack disk has too many operations in progress")
	// ErrNoDisk reports that every disk is missing, failed or retiring.
	ErrNoDisk = errors.New("no pack disk is in service")
)

// Options configures a Set. Every field but ClaimDisk is required.
type Options struct {
	FS           vfs.FS
	Node         topology.NodeID
	DeploymentID string
	ShardCount   int
	// ScrubDeadline is the longest time for which a fragment goes unverified.
	ScrubDeadline time.Duration
	Now           func() time.Time // The wall clock.
	// GetReserveBytes returns the space that fragments leave free on a file system of totalBytes,
	// and the part of it that remains even for an Allocation that may use the reserve.
	GetReserveBytes func(totalBytes uint64) (reserveBytes, floorBytes uint64)
	// ClaimDisk runs before a disk is attached. Its error keeps the disk out of service and unchanged until the next check.
	ClaimDisk func(id topology.DiskID, directory string, hasFragments bool) error
	Scheduler *scheduler.Scheduler
	Logger    *slog.Logger
}

// Set holds the pack disks of a node. It is safe for concurrent use.
type Set struct {
	options     Options
	retiringIDs atomic.Pointer[[]topology.DiskID]
	attachments attachmentTable

	mutex    sync.Mutex
	disks    []*Disk // Copy-on-write.
	monitors map[*Disk]monitor
	isClosed bool
}

type monitor struct {
	stop    context.CancelFunc
	stopped chan struct{}
}

// NewSet returns a set without disks.
func NewSet(options Options) *Set {
	return &Set{options: options, monitors: map[*Disk]monitor{}, attachments: attachmentTable{owners: map[topology.DiskID]*Disk{}}}
}

// Open adds the disk in directory, unless the set has it, invalidates its inventory, and returns why it is out of service. Such
// a disk stays in the set and enters service when it works. If mayFormat is set, an empty
// directory becomes a new disk; otherwise it is taken for a mount point without its disk.
func (s *Set) Open(directory string, mayFormat bool) (*Disk, error) {
	d, request := s.addDisk(directory), checkRequest{mayFormat: mayFormat, isOpening: true, result: make(chan error, 1)}
	timeout, err := time.After(responseTimeout), errOpening
	select {
	case d.requests <- request:
		select {
		case err = <-request.result:
		case <-timeout:
		}
	case <-timeout:
	}
	if err != nil {
		return d, fmt.Errorf("pack directory %s: %w", directory, err)
	}
	return d, nil
}

func (s *Set) addDisk(directory string) *Disk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if d := findDirectory(s.disks, directory); d != nil {
		return d
	}
	d := &Disk{
		options: &s.options, fs: s.options.FS, directory: directory, resource: s.options.Scheduler.NewDisk(), retiringIDs: &s.retiringIDs,
		attachments: &s.attachments, requests: make(chan checkRequest), probeNow: make(chan struct{}, 1), health: health{failure: errOpening},
	}
	if !s.isClosed {
		ctx, stop := context.WithCancel(context.Background())
		stopped := make(chan struct{})
		s.disks, s.monitors[d] = append(slices.Clip(s.disks), d), monitor{stop, stopped}
		go func() {
			defer close(stopped)
			var scrubbing sync.WaitGroup
			scrubbing.Go(func() { d.runScrubber(ctx) })
			d.runMonitor(ctx)
			scrubbing.Wait()
		}()
	}
	return d
}

// SetRetiring names the disks that refuse new fragments. They need not be mounted yet.
func (s *Set) SetRetiring(ids []topology.DiskID) { s.retiringIDs.Store(&ids) }

// Remove takes d out of the set and releases its directory, so that it can be unmounted.
// It also removes the other paths to the disk, which would otherwise attach it again.
func (s *Set) Remove(d *Disk) {
	for _, other := range s.List() {
		if other != d && other.isDuplicateOf(d) {
			s.removeDirectory(other)
		}
	}
	s.removeDirectory(d)
}

func (s *Set) removeDirectory(d *Disk) {
	s.mutex.Lock()
	running, found := s.monitors[d]
	delete(s.monitors, d)
	s.disks = slices.DeleteFunc(slices.Clone(s.disks), func(other *Disk) bool { return other == d })
	s.mutex.Unlock()
	if found {
		running.stop()
		select {
		case <-running.stopped:
		case <-time.After(responseTimeout):
		}
	}
}

// Close removes every disk.
func (s *Set) Close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	for _, d := range s.List() {
		s.Remove(d)
	}
}

// List returns the disks. The caller must not modify the result.
func (s *Set) List() []*Disk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.disks
}

// Find returns the disk with the given ID, or nil. If it has been in several directories, the attached one has priority.
func (s *Set) Find(id topology.DiskID) *Disk {
	owner := s.attachments.findOwner(id)
	for _, d := range s.List() {
		if id != 0 && d.GetID() == id && (owner == nil || owner == d) {
			return d
		}
	}
	return nil
}

// FindDirectory returns the disk in directory, or nil.
func (s *Set) FindDirectory(directory string) *Disk { return findDirectory(s.List(), directory) }

func findDirectory(disks []*Disk, directory string) *Disk {
	if index := slices.IndexFunc(disks, func(d *Disk) bool { return d.directory == directory }); index >= 0 {
		return disks[index]
	}
	return nil
}

// ListStatuses returns the status of each disk.
func (s *Set) ListStatuses() (statuses []Status) {
	for _, d := range s.List() {
		statuses = append(statuses, d.GetStatus())
	}
	slices.SortFunc(statuses, func(x, y Status) int { return cmp.Compare(x.Directory, y.Directory) })
	return statuses
}

// Allocation describes a new fragment.
type Allocation struct {
	Size uint64
	Disk topology.DiskID // Zero permits any disk.
	// MayUseReserve is set for a write that frees more space than it takes.
	MayUseReserve bool
	// KeepsHeadroom is set for a write that must leave GetHeadroomBytes available.
	KeepsHeadroom bool
}

// GetHeadroomBytes returns the space above the reserve that repair leaves to uploads on a disk of totalBytes.
// A tenth of a large disk would leave packs degraded beside far more free space than their repair needs.
func GetHeadroomBytes(totalBytes uint64) uint64 {
	return min(totalBytes/10, max(10<<30, totalBytes/100))
}

// Allocate chooses a disk at random, weighted by free space and against slow syncs. The
// caller must call release when its Write has returned.
func (s *Set) Allocate(request Allocation) (chosen *Disk, release func(), err error) {
	err = ErrNoDisk
	lowestKey := math.Inf(1)
	for _, d := range s.List() {
		d.lowerFreeSpace()
		status := d.GetStatus()
		switch {
		case request.Disk != 0 && status.ID != request.Disk:
		case status.State == StateFull && (!request.MayUseReserve || status.usableBytes < request.Size):
			err = ErrFull
		case status.State != StateFull && !status.State.IsWritable():
		case request.KeepsHeadroom && status.AvailableBytes < GetHeadroomBytes(status.TotalBytes)+request.Size:
			err = ErrFull
		case status.writerCount >= maxOperationCount:
			err = ErrOverloaded
		default:
			slowness := max(status.SyncSeconds/normalSyncDuration.Seconds(), 1)
			if key := rand.ExpFloat64() * slowness * slowness / float64(status.AvailableBytes+1); key < lowestKey {
				chosen, lowestKey = d, key
			}
		}
	}
	if chosen == nil {
		return nil, nil, err
	}
	chosen.mutex.Lock()
	defer chosen.mutex.Unlock()
	if chosen.isRetiring() {
		return nil, nil, ErrNoDisk
	}
	if chosen.health.writerCount >= maxOperationCount {
		return nil, nil, ErrOverloaded
	}
	chosen.health.writerCount++
	chosen.health.availableBytes -= min(chosen.health.availableBytes, request.Size)
	chosen.health.usableBytes -= min(chosen.health.usableBytes, request.Size)
	return chosen, func() { chosen.updateHealth(func(h *health) { h.writerCount-- }) }, nil
}
