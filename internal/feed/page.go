package feed

import (
	"fmt"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:vartuple PageHeader State Withholding
//msgp:ignore Page Log

// Vector is a version vector. It has one version for the writes of each cluster to one shard.
type Vector [2]object.Version

func getVectorIndex(cluster topology.Site) int { return int(cluster - topology.ClusterA) }

// Raise raises the element of cluster to version.
func (v *Vector) Raise(cluster topology.Site, version object.Version) {
	element := &v[getVectorIndex(cluster)]
	*element = object.MaxVersion(*element, version)
}

// Includes reports whether no element of other is above that of v.
func (v Vector) Includes(other Vector) bool { return !other[0].After(v[0]) && !other[1].After(v[1]) }

// State describes the feed of one bucket in one shard. Positions count its entries, and are local to the cluster.
type State struct {
	Bucket object.BucketID
	ID     uint64        // The catalog revision that enabled the feed.
	Owner  object.UserID // Of the bucket.
	// IsStopped says that the shard appends nothing. It removes the State with the last page.
	IsStopped bool
	// Invariant: Head <= Tail, and Start <= Tail. Pages below Start are of an earlier ID.
	Start, Head, Tail uint64
	// HeadBytes and TailBytes count the bytes of all entries below Head and Tail.
	HeadBytes, TailBytes uint64
	// Floor is at or above every write that the shard had applied at GetFirstPosition.
	Floor Vector
	// PurgeEnd is the position after the last purge. Those below ErasedEnd have been erased from earlier entries.
	PurgeEnd, ErasedEnd uint64
	Deliveries          []Delivery // It is replaced, never modified.
	// FloorRevision is the highest catalog revision that the shard had seen at GetFirstPosition.
	FloorRevision uint64
	// CombinesEntries says that a command appends one entry per record, with its final state. It needs release.VersionRecoveryRules.
	CombinesEntries bool
	Withholding     Withholding
}

// Withholding lasts from an edit of an unsettled key in a strict bucket until the end of the drain. The feed has no entries for provisional states meanwhile.
type Withholding struct {
	FirstEpoch, LastEpoch object.Epoch // Of those edits; zero if the feed withholds nothing.
	// Seen is that before the first edit. Cursors keep it, so that the other cluster repeats what this one has withheld.
	Seen Vector
}

// IsActive reports whether entries may be withheld.
func (w Withholding) IsActive() bool { return w.LastEpoch != 0 }

// IsReleasable reports whether w is active although every epoch before its edits is at or below drainedThrough.
func (w Withholding) IsReleasable(drainedThrough object.Epoch) bool {
	return w.IsActive() && w.LastEpoch <= drainedThrough+1
}

// IsProvisional reports whether entry shows an edit of w on content of an earlier epoch, which an undrained change may have replaced before that edit.
func (w Withholding) IsProvisional(entry *Entry) bool {
	return w.IsActive() && entry.Versions != nil && slices.ContainsFunc(entry.Versions[:], func(version object.Version) bool {
		return version.Epoch >= w.FirstEpoch && version.Epoch > entry.Content.Version.Epoch
	})
}

// LimitSeen returns the vector for a cursor that has read the entries of all writes through seen, except the withheld ones.
func (w Withholding) LimitSeen(seen Vector) Vector {
	if w.IsActive() {
		return w.Seen
	}
	return seen
}

// GetFirstPosition returns the position of the oldest entry that a consumer can read.
func (s *State) GetFirstPosition() uint64 { return max(s.Start, s.Head) }

// GetSize returns the bytes of the stored entries.
func (s *State) GetSize() uint64 { return s.TailBytes - s.HeadBytes }

// PageHeader describes the entries that one command appended to a feed.
type PageHeader struct {
	Start, End uint64 // Positions.
	EndBytes   uint64 // State.TailBytes at End.
	Time       int64  // Unix milliseconds.
	Revision   uint64 // The highest catalog revision that the shard had seen.
	// The shard had applied every write at or below Seen before Start, and none above Highest before End. Neither ever falls.
	Seen, Highest Vector
}

// Page is a PageHeader with its encoded entries.
type Page struct {
	PageHeader
	Entries []byte
}

// DecodePage returns a page that aliases value.
func DecodePage(value []byte) (page Page, err error) {
	page.Entries, err = page.UnmarshalMsg(value)
	return page, err
}

// VisitEntries passes the entries from position from on to visit, until that returns false.
func (p *Page) VisitEntries(from uint64, visit func(position uint64, entry *Entry) bool) (err error) {
	data := p.Entries
	for position := p.Start; position < p.End; position++ {
		var entry Entry
		if position < from {
			data, err = msgp.Skip(data)
		} else {
			data, err = entry.UnmarshalMsg(data)
		}
		if err != nil {
			return fmt.Errorf("decode the feed entry at position %d: %w", position, err)
		}
		if position >= from && !visit(position, &entry) {
			break
		}
	}
	return nil
}

// Log is the feed of one bucket in one shard, as of one moment.
type Log struct {
	State
	// TailSeen is PageHeader.Seen for a consumer that has read every entry.
	TailSeen Vector
	// ScanPages passes the pages that end after position from to visit, until that returns false.
	// A page is valid during the call. The first ones may have been trimmed since State was read.
	ScanPages func(from uint64, visit func(*Page) bool) error
}

// FindPosition returns the start of the first page that isAtOrAfter accepts, or Tail. It must accept every later page too.
func (l *Log) FindPosition(isAtOrAfter func(*PageHeader) bool) (uint64, error) {
	low, high := l.GetFirstPosition(), l.Tail
	for low < high {
		middle := low + (high-low)/2
		var header PageHeader
		err := l.ScanPages(middle, func(page *Page) bool {
			header = page.PageHeader
			return false
		})
		switch {
		case err != nil:
			return 0, err
		case header.End == 0 || header.Start > middle: // It has just been trimmed.
			return low, nil
		case isAtOrAfter(&header):
			high = header.Start
		default:
			low = header.End
		}
	}
	return low, nil
}
