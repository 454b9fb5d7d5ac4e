package faultinject

import (
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// PageSize is the unit in which a file becomes unreadable.
const PageSize = 4 << 10

// DiskFaults holds the faults of one node's file system. The zero value has none.
type DiskFaults struct {
	capacityBytes atomic.Int64 // Zero is unlimited.
	syncDelay     atomic.Int64 // Nanoseconds.
	writeRate     rateLimit

	unreadableFile atomic.Uint64 // A result of hashFileName.
	unreadablePage atomic.Int64

	failsLogSync atomic.Bool
	// The range that the failed fsync left only in the page cache, and that nothing has written since.
	cachedStart, cachedEnd atomic.Int64
}

func hashFileName(path string) uint64 { return xxh3.HashString(filepath.Base(path)) }

// SetCapacity makes a write fail with ENOSPC if the node's files would occupy more than byteCount. Zero removes the limit.
func (d *DiskFaults) SetCapacity(byteCount int64) { d.capacityBytes.Store(byteCount) }

// SetSyncDelay prolongs each fdatasync by delay.
func (d *DiskFaults) SetSyncDelay(delay time.Duration) { d.syncDelay.Store(int64(delay)) }

// SetWriteRate makes each sync wait until its bytes, and those of earlier syncs of any file, have passed at bytesPerSecond. Zero removes the cap.
func (d *DiskFaults) SetWriteRate(bytesPerSecond int64) { d.writeRate.setRate(bytesPerSecond) }

// FailReads makes the page at offset of the file at path fail with EIO. It replaces the previous page; an empty path selects none.
func (d *DiskFaults) FailReads(path string, offset int64) {
	d.unreadablePage.Store(offset / PageSize)
	d.unreadableFile.Store(hashFileName(path))
}

// FailLogSync makes the next fsync of a log segment fail as it does on Linux: the data stays
// readable, and later fsyncs succeed without writing it.
func (d *DiskFaults) FailLogSync() { d.failsLogSync.Store(true) }

// CountVolatileBytes returns how much of the data of the failed fsync is still only in the page cache.
func (d *DiskFaults) CountVolatileBytes() int64 {
	return max(0, d.cachedEnd.Load()-d.cachedStart.Load())
}

// Disk is a file system that applies Faults. Its capacity counts the files under Directory.
type Disk struct {
	vfs.FS
	Faults    *DiskFaults
	Directory string

	usedBytes atomic.Int64 // The last measurement, plus the growth since.
}

// Create implements vfs.FS.
func (d *Disk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.clearUnreadablePage(path)
	file, err := d.FS.Create(path, category)
	return d.wrapFile(path, file, err)
}

// Link implements vfs.FS.
func (d *Disk) Link(source, path string) error {
	d.clearUnreadablePage(path)
	return d.FS.Link(source, path)
}

// clearUnreadablePage keeps a new file at path from inheriting the fault of an older one with the same name.
func (d *Disk) clearUnreadablePage(path string) {
	d.Faults.unreadableFile.CompareAndSwap(hashFileName(path), 0)
}

// Open implements vfs.FS.
func (d *Disk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(path, options...)
	return d.wrapFile(path, file, err)
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category, options...)
	return d.wrapFile(path, file, err)
}

func (d *Disk) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &diskFile{File: file, disk: d, path: path, nameHash: hashFileName(path)}, nil
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	capacity := d.Faults.capacityBytes.Load()
	if capacity == 0 {
		return d.FS.GetDiskUsage(path)
	}
	used := min(d.MeasureUsage(), capacity)
	return vfs.DiskUsage{TotalBytes: uint64(capacity), UsedBytes: uint64(used), AvailBytes: uint64(capacity - used)}, nil
}

// MeasureUsage returns the space that the files under Directory occupy.
func (d *Disk) MeasureUsage() int64 {
	used := d.measureTree(d.Directory)
	d.usedBytes.Store(used)
	return used
}

// measureTree ignores errors, because the node removes files meanwhile.
func (d *Disk) measureTree(path string) (byteCount int64) {
	info, err := d.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return getAllocatedBytes(info)
	}
	names, _ := d.List(path)
	for _, name := range names {
		byteCount += d.measureTree(d.PathJoin(path, name))
	}
	return byteCount
}

func getAllocatedBytes(info fs.FileInfo) int64 {
	if status, isReal := info.Sys().(*syscall.Stat_t); isReal {
		return status.Blocks * 512
	}
	return info.Size()
}

type diskFile struct {
	vfs.File
	disk     *Disk
	path     string
	nameHash uint64

	writeOffset          int64
	dirtyStart, dirtyEnd int64        // The range of WriteAt since the last SyncData.
	unqueuedBytes        atomic.Int64 // Written since the last startWriteback.
	writebackEnd         atomic.Int64 // Unix nanoseconds.
}

func (f *diskFile) newError(operation string, cause syscall.Errno) error {
	return &fs.PathError{Op: operation, Path: f.path, Err: cause}
}

// allocateThrough charges the disk for extending the file to size.
func (f *diskFile) allocateThrough(size int64) error {
	capacity := f.disk.Faults.capacityBytes.Load()
	if capacity == 0 {
		return nil
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	growth := size - getAllocatedBytes(info)
	if growth > 0 && f.disk.usedBytes.Add(growth) > capacity {
		if f.disk.MeasureUsage()+growth > capacity {
			return f.newError("write", syscall.ENOSPC)
		}
		f.disk.usedBytes.Add(growth)
	}
	return nil
}

func (f *diskFile) overlapsUnreadablePage(offset int64, length int) bool {
	faults := f.disk.Faults
	start := faults.unreadablePage.Load() * PageSize
	return faults.unreadableFile.Load() == f.nameHash && offset < start+PageSize && offset+int64(length) > start
}

func (f *diskFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.overlapsUnreadablePage(offset, len(data)) {
		return 0, f.newError("read", syscall.EIO)
	}
	return f.File.ReadAt(data, offset)
}

func (f *diskFile) Preallocate(offset, length int64) error {
	if err := f.allocateThrough(offset + length); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

func (f *diskFile) Write(data []byte) (int, error) {
	if err := f.allocateThrough(f.writeOffset + int64(len(data))); err != nil {
		return 0, err
	}
	f.writeOffset += int64(len(data))
	f.unqueuedBytes.Add(int64(len(data)))
	return f.File.Write(data)
}

func (f *diskFile) WriteAt(data []byte, offset int64) (int, error) {
	end := offset + int64(len(data))
	if f.overlapsUnreadablePage(offset, len(data)) { // The kernel reads a page before it modifies a part of it.
		return 0, f.newError("write", syscall.EIO)
	}
	if err := f.allocateThrough(end); err != nil {
		return 0, err
	}
	if offset != f.dirtyEnd {
		f.dirtyStart = offset
	}
	f.dirtyEnd = end
	f.unqueuedBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

// startWriteback queues the file's new bytes for the capped disk.
func (f *diskFile) startWriteback() {
	if byteCount := f.unqueuedBytes.Swap(0); byteCount > 0 {
		f.writebackEnd.Store(f.disk.Faults.writeRate.reserve(int(byteCount), time.Now()).UnixNano())
	}
}

func (f *diskFile) waitForWriteback() { time.Sleep(time.Until(time.Unix(0, f.writebackEnd.Load()))) }

// SyncTo waits for the file's earlier writeback and only starts the next, as it does on Linux.
func (f *diskFile) SyncTo(length int64) (isFullSync bool, err error) {
	f.waitForWriteback()
	f.startWriteback()
	if isFullSync, err = f.File.SyncTo(length); isFullSync {
		f.waitForWriteback()
	}
	return isFullSync, err
}

func (f *diskFile) Sync() error {
	f.startWriteback()
	f.waitForWriteback()
	return f.File.Sync()
}

func (f *diskFile) SyncData() error {
	faults, start, end := f.disk.Faults, f.dirtyStart, f.dirtyEnd
	f.dirtyStart = end
	if start < end && strings.HasSuffix(filepath.Dir(f.path), "/log") && faults.failsLogSync.Swap(false) {
		faults.cachedStart.Store(start)
		faults.cachedEnd.Store(end)
		return f.newError("fdatasync", syscall.EIO)
	}
	// A segment is created under a temporary name, so only a recovery writes to a path that ends in ".log".
	if cachedStart := faults.cachedStart.Load(); filepath.Ext(f.path) == ".log" && start <= cachedStart && end > cachedStart {
		faults.cachedStart.Store(end)
	}
	f.startWriteback()
	f.waitForWriteback()
	time.Sleep(time.Duration(faults.syncDelay.Load()))
	return f.File.SyncData()
}
