package feedrpc

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// Retention is the age at which an entry is deleted.
	Retention = 7 * 24 * time.Hour
	// diskShareDivisor limits the entries of all feeds on a node to a tenth of its data disk, before compression.
	diskShareDivisor = 10
	// trimLength is the number of pages that one command deletes.
	trimLength = 256
)

// trimFeeds deletes the entries that are too old, that exceed the shard's share of the disk, or whose feed has ended.
func (w *worker) trimFeeds(ctx context.Context) error {
	states := w.Shard.ListFeeds()
	if !slices.ContainsFunc(states, func(state feed.State) bool { return state.Head < state.Tail }) {
		return nil
	}
	var expiryTime int64 // Without the majority's clock, only the size counts.
	if now, err := w.options.Control.ReadMajorityTime(ctx); err == nil {
		expiryTime = now.Earliest.Add(-Retention).UnixMilli()
	}
	sizes, shardLimit := make([]uint64, len(states)), uint64(math.MaxUint64)
	for index, state := range states {
		sizes[index] = state.GetSize()
	}
	if diskSize := w.options.GetDiskSize(); diskSize > 0 {
		shardLimit = diskSize / diskShareDivisor / uint64(max(1, len(w.options.Host.ListGroups())))
	}
	sizeLimit := computeSizeLimit(sizes, shardLimit)
	for _, state := range states {
		for hasMore := true; hasMore; {
			var command *shard.TrimFeed
			err := w.options.Scheduler.RunSlice(ctx, func() (err error) {
				command, hasMore, err = planTrim(w.Shard.OpenFeed(state.Bucket), expiryTime, sizeLimit)
				return err
			})
			if err == nil && command.End > 0 {
				err = w.Commit(ctx, command)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// computeSizeLimit returns the highest limit per feed under which sizes sum to at most total, so that a busy bucket cannot evict a quiet one.
func computeSizeLimit(sizes []uint64, total uint64) uint64 {
	slices.Sort(sizes)
	for index, size := range sizes {
		if share := total / uint64(len(sizes)-index); size > share {
			return share
		}
		total -= size
	}
	return math.MaxUint64
}

// planTrim returns a command whose End is zero if no page is due.
func planTrim(log feed.Log, expiryTime int64, sizeLimit uint64) (command *shard.TrimFeed, hasMore bool, err error) {
	command = &shard.TrimFeed{Bucket: log.Bucket}
	if log.Head == log.Tail {
		return command, false, nil
	}
	size, pageCount := log.GetSize(), 0
	err = log.ScanPages(log.Head, func(page *feed.Page) bool {
		if page.End > log.Tail || (!log.IsStopped && page.End > log.Start && page.Time >= expiryTime && size <= sizeLimit) {
			return false
		}
		command.End, size = page.End, log.TailBytes-page.EndBytes
		pageCount++
		return pageCount < trimLength
	})
	return command, pageCount == trimLength, err
}
