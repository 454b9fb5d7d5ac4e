package disk

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	checkInterval = time.Second
	// A disk is slow if its syncs take slowSyncDuration, and has failed if none ends, or another operation blocks, for stallTimeout.
	slowSyncDuration = time.Second
	stallTimeout     = time.Minute
	probeFile        = "probe"
	// unknownCapacity is assumed for a file system that does not report its size.
	unknownCapacity = 1 << 40
)

var (
	errOpening = errors.New("it has not answered since the node started")
	errStalled = errors.New("an operation has been blocked for " + stallTimeout.String())
)

// State summarizes the health of a disk.
type State string

// The states. Only a healthy or slow disk receives new fragments.
const (
	StateHealthy  State = "healthy"
	StateSlow     State = "slow"
	StateFull     State = "full"
	StateRetiring State = "retiring"
	StateFailed   State = "failed"
	StateMissing  State = "missing" // The directory has no stamp.
	// StateUnreachable describes a disk whose node does not answer.
	StateUnreachable State = "unreachable"
)

// IsLost reports whether the fragments of a disk in state s must be rebuilt from others.
func (s State) IsLost() bool { return s == StateFailed || s == StateMissing }

// IsWritable reports whether a disk in state s receives new fragments.
func (s State) IsWritable() bool { return s == StateHealthy || s == StateSlow }

// Status describes a disk. Its counters start with the process.
type Status struct {
	ID         topology.DiskID `json:"id"`
	Directory  string          `json:"directory"`
	State      State           `json:"state"`
	Error      string          `json:"error,omitempty"`
	TotalBytes uint64          `json:"total_bytes"`
	// AvailableBytes is the free space above the reserve.
	AvailableBytes   uint64  `json:"available_bytes"`
	SyncSeconds      float64 `json:"sync_seconds"` // A moving average.
	ReadBytes        uint64  `json:"read_bytes"`
	WrittenBytes     uint64  `json:"written_bytes"`
	DamagedFragments uint64  `json:"damaged_fragments"`
	// IsInventoried is set once the shards know of every fragment that the disk has found absent or damaged.
	IsInventoried bool `json:"is_inventoried"`
	// InventoryGeneration is the generation of the pack tables with which the disk was last compared. It is zero
	// until the first inventory after the disk has entered service, and on a node of release 1.1.0.
	InventoryGeneration uint64     `json:"inventory_generation"`
	Scrub               ScrubState `json:"scrub"`

	// DeficitBytes is the part of the reserve that is in use.
	DeficitBytes uint64       `json:"-"`
	DeviceID     vfs.DeviceID `json:"-"`

	usableBytes uint64
	writerCount int
}

// health is the mutable state of a Disk.
type health struct {
	id                         topology.DiskID
	failure                    error
	inventoryGeneration        uint64
	invalidationCount          uint64
	totalBytes, availableBytes uint64
	usableBytes                uint64 // The free space above the floor of the reserve.
	deficitBytes               uint64
	deviceID                   vfs.DeviceID
	damageCount                uint64
	scrub                      ScrubState
	unlistedDirectory          string // The last directory of a shard that could not be listed. The probe tries it again.

	writerCount  int
	syncCount    int       // In progress.
	syncProgress time.Time // When a sync last ended, or the first one in progress began.
	syncDuration time.Duration
}

// getStallDuration returns the time for which all syncs, or any other operation, have been blocked. It needs d.mutex.
func (d *Disk) getStallDuration() time.Duration {
	duration := d.operations.getOldestAge()
	if d.health.syncCount > 0 {
		duration = max(duration, time.Since(d.health.syncProgress))
	}
	return duration
}

// GetStatus returns the current state of the disk without touching it.
func (d *Disk) GetStatus() Status {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	h := &d.health
	stallDuration, failure := d.getStallDuration(), h.failure
	if stallDuration >= stallTimeout {
		failure = errStalled
	}
	status := Status{
		ID: h.id, Directory: d.directory, State: StateHealthy,
		TotalBytes: h.totalBytes, AvailableBytes: h.availableBytes, SyncSeconds: max(h.syncDuration, stallDuration).Seconds(),
		ReadBytes: d.readBytes.Load(), WrittenBytes: d.writtenBytes.Load(), DamagedFragments: h.damageCount, Scrub: h.scrub,
		IsInventoried: h.inventoryGeneration != 0 && len(d.unreported) == 0, InventoryGeneration: h.inventoryGeneration,
		DeficitBytes: h.deficitBytes, DeviceID: h.deviceID, usableBytes: h.usableBytes, writerCount: h.writerCount,
	}
	switch {
	case errors.Is(failure, errNoStamp) || errors.Is(failure, fs.ErrNotExist):
		status.State, status.Error = StateMissing, failure.Error()
	case failure != nil:
		status.State, status.Error = StateFailed, failure.Error()
	case d.isRetiring():
		status.State = StateRetiring
	case h.availableBytes == 0:
		status.State = StateFull
	case status.SyncSeconds >= slowSyncDuration.Seconds():
		status.State = StateSlow
	}
	return status
}

func (d *Disk) updateHealth(update func(*health)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	update(&d.health)
}

// isRetiring needs d.mutex.
func (d *Disk) isRetiring() bool {
	ids := d.retiringIDs.Load()
	return ids != nil && slices.Contains(*ids, d.health.id)
}

// MarkInventoried records that disk id was compared with every pack table of generation. invalidationCount is
// the result of GetInvalidationCount before the comparison. The record holds until that number rises.
func (d *Disk) MarkInventoried(id topology.DiskID, generation, invalidationCount uint64) {
	d.updateHealth(func(h *health) {
		if h.id == id && h.invalidationCount == invalidationCount {
			h.inventoryGeneration = generation
		}
	})
}

// IsSealed reports whether the disk is retiring and no write is in progress, so that it gains no fragment.
func (d *Disk) IsSealed() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isRetiring() && d.health.writerCount == 0
}

func (d *Disk) measureSync(sync func() error) error {
	start := time.Now()
	d.updateHealth(func(h *health) {
		if h.syncCount++; h.syncCount == 1 {
			h.syncProgress = start
		}
	})
	defer d.updateHealth(func(h *health) {
		h.syncCount--
		h.syncProgress = time.Now()
		h.syncDuration += (time.Since(start) - h.syncDuration) / 4
	})
	return d.observeError(sync())
}

// observeWriteError returns err. One error does not fail the disk, but makes the monitor test it.
func (d *Disk) observeWriteError(err error) error {
	if err != nil {
		wait.Notify(d.probeNow)
	}
	return err
}

// observeError is observeWriteError for an operation whose file need not exist.
func (d *Disk) observeError(err error) error {
	_ = d.observeWriteError(ignoreNotExist(err))
	return err
}

// checkRequest asks the monitor to check the disk now.
type checkRequest struct {
	mayFormat bool
	isOpening bool       // The operator may have changed the files, so the disk needs an inventory.
	result    chan error // Of capacity 1.
}

// runMonitor checks the disk until ctx ends. It alone opens the directory, so a
// disk that blocks delays nothing else.
func (d *Disk) runMonitor(ctx context.Context) {
	defer d.unlockDirectory()
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	var failure error
	for {
		request, needsProbe := checkRequest{result: make(chan error, 1)}, failure != nil
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case request = <-d.requests:
		case <-d.probeNow:
			needsProbe = true
		}
		usage, err := d.checkDirectory(request.mayFormat, needsProbe)
		reserveBytes, floorBytes := d.options.GetReserveBytes(usage.TotalBytes)
		d.updateHealth(func(h *health) {
			if err != nil || h.failure != nil || request.isOpening {
				h.invalidateInventory()
			}
			h.failure = err
			h.totalBytes, h.availableBytes = usage.TotalBytes, usage.AvailBytes-min(usage.AvailBytes, reserveBytes)
			h.usableBytes, h.deficitBytes = usage.AvailBytes-min(usage.AvailBytes, floorBytes), reserveBytes-min(usage.AvailBytes, reserveBytes)
			h.syncDuration -= h.syncDuration / 8 // A disk that is avoided gets no new samples.
		})
		if err != nil && failure == nil {
			d.options.Logger.Error("pack disk is out of service", "directory", d.directory, "error", err.Error())
		} else if err == nil && failure != nil {
			d.options.Logger.Info("pack disk is in service", "directory", d.directory, "disk", d.GetID())
		}
		failure = err
		request.result <- err
	}
}

func (d *Disk) checkDirectory(mayFormat, needsProbe bool) (vfs.DiskUsage, error) {
	defer d.operations.endOperation(d.operations.beginOperation())
	id, err := d.readStamp()
	if errors.Is(err, errNoStamp) && mayFormat {
		id, err = d.formatDirectory()
	}
	if err == nil && (id != d.GetID() || d.lock == nil || d.isDirectoryReplaced()) {
		err = d.attachDirectory(id)
	}
	if err == nil && needsProbe {
		err = cmp.Or(d.retryListing(), d.createSubdirectories(), atomicfile.Write(d.fs, d.fs.PathJoin(d.directory, incomingDirectory, probeFile), make([]byte, blockSize)))
		if errors.Is(err, syscall.ENOSPC) {
			err = nil // A full disk has not lost its fragments.
		}
	}
	if err != nil {
		d.unlockDirectory() // An open file would prevent the unmounting of the disk.
		return vfs.DiskUsage{}, err
	}
	d.checkLatestFragment()
	if info, err := d.fs.Stat(d.directory); err == nil {
		d.updateHealth(func(h *health) { h.deviceID = info.DeviceID() })
	}
	usage, _ := d.fs.GetDiskUsage(d.directory)
	return cmp.Or(usage, vfs.DiskUsage{TotalBytes: unknownCapacity, AvailBytes: unknownCapacity}), nil
}

// retryListing fails the disk while the fragments of a shard can be neither inventoried nor scrubbed.
func (d *Disk) retryListing() error {
	d.mutex.Lock()
	directory := d.health.unlistedDirectory
	d.mutex.Unlock()
	if directory == "" {
		return nil
	}
	_, err := d.fs.List(directory)
	return ignoreNotExist(err)
}
