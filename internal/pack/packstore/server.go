package packstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

var (
	errClosed = errors.New("the pack store is closed")
	// errRangeLost reports a failure that a repetition of the read would have too.
	errRangeLost = transport.NewError(601, "the range is absent or damaged")
)

// serveRequest runs serve on a goroutine, and answers request if serve fails.
func (s *Store) serveRequest(request *transport.Request, serve func() error) {
	isStarted := s.startGoroutine(func() {
		if err := serve(); err != nil {
			request.ReplyError(err)
		}
	})
	if !isStarted {
		request.ReplyError(errClosed)
	}
}

// newContext returns a context with a class that a peer has named.
func (s *Store) newContext(class scheduler.Class) context.Context {
	return scheduler.WithClass(s.context, min(class, scheduler.ClassCount-1))
}

func (s *Store) findDisk(id topology.DiskID) (*disk.Disk, error) {
	if d := s.options.Disks.Find(id); d != nil {
		return d, nil
	}
	return nil, fmt.Errorf("disk %s is not attached", id)
}

func (s *Store) handleRead(request *transport.Request) {
	s.serveRequest(request, func() error {
		var read readRequest
		if _, err := read.UnmarshalMsg(request.Payload); err != nil {
			return err
		}
		d, err := s.findDisk(read.Disk)
		if err != nil {
			return err
		}
		start := time.Now()
		err = d.Read(s.newContext(read.Class), read.Fragment, read.Offset, read.Size, func(parts ...[]byte) {
			request.Reply(append(parts, binary.LittleEndian.AppendUint64(nil, uint64(time.Since(start))))...)
		})
		if errors.Is(err, fs.ErrNotExist) && d.CheckAttached(read.Disk) == nil {
			d.RecordAbsence(read.Fragment) // The shard ignores it if the reader's layout was out of date.
		} else if !errors.Is(err, disk.ErrDamaged) || errors.Is(err, fs.ErrPermission) { // A salvage must not give up an intact file.
			return err
		}
		return fmt.Errorf("%w: %w", errRangeLost, err)
	})
}

func (s *Store) handleDelete(request *transport.Request) {
	s.serveRequest(request, func() error {
		var deletion deleteRequest
		if _, err := deletion.UnmarshalMsg(request.Payload); err != nil {
			return err
		}
		d, err := s.findDisk(deletion.Disk)
		if err != nil {
			return err
		}
		return d.Delete(s.newContext(scheduler.ClassIngest), deletion.Fragment)
	})
}

func (s *Store) handleReport(request *transport.Request) {
	var report nodeReport
	if space := s.spaceReport.Load(); space != nil {
		report.Space = *space
	}
	for _, d := range s.options.Disks.List() {
		if status := d.GetStatus(); !status.State.IsLost() {
			report.Disks = append(report.Disks, diskReport{
				ID: status.ID, Directory: status.Directory, IsRetiring: status.State == disk.StateRetiring,
				TotalBytes: status.TotalBytes, AvailableBytes: status.AvailableBytes, InventoryGeneration: status.InventoryGeneration, DeficitBytes: status.DeficitBytes,
			})
		}
	}
	request.Reply(codec.Encode(&report))
}
