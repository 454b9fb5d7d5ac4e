package feed

import (
	"cmp"
	"strings"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple Position Query Change Batch

// maxSkippedEntries bounds the entries outside Query.Prefix that one read examines.
const maxSkippedEntries = 4096

// Position is a consumer's progress in one shard.
type Position struct {
	Index uint64 // Of the next entry, on the cluster that issued the Position.
	// Seen lets the other cluster resume: the entries below Index reflect every write at or below it.
	Seen Vector
}

// Start selects where a Query begins.
type Start uint8

// The values of Query.Start.
const (
	StartOldest     Start = iota
	StartTail             // The batch has no changes.
	StartAtIndex          // At Position.Index.
	StartAfterSeen        // At the first entry that Position.Seen does not include.
	StartAtRevision       // At the first entry that followed the catalog revision in Position.Index.
)

// Query selects entries of one shard.
type Query struct {
	Bucket   object.BucketID
	FeedID   uint64
	Start    Start
	Position Position
	Prefix   string
	// A batch ends once it has reached either limit.
	MaxCount, MaxBytes int
	IsVersioned        bool // The shard must look up which version is current.
}

// Gap says why a Batch does not continue from the Query's position. It then starts at the oldest entry, unless it has passed a KindLost.
type Gap uint8

// The values of Batch.Gap.
const (
	GapNone    Gap = iota
	GapExpired     // The retention has removed entries that the consumer needs.
	GapMissing     // The shard never had them, or has lost them.
)

// Change is an Entry as it is delivered.
type Change struct {
	Entry    Entry
	Time     int64  // See PageHeader.
	Revision uint64 // See PageHeader.
	// IsLatest says that, when the change was read, the key had no higher version.
	IsLatest bool
	// ShippedIncarnation is that of the peer that has the record, or zero. Only an inventory sets it.
	ShippedIncarnation uint64
}

// Batch is the result of a Query.
type Batch struct {
	Changes  []Change
	Start    uint64 // The index at which the read began.
	Next     Position
	Gap      Gap
	LagCount uint64 // The number of entries from Next on.
	Revision uint64 // The highest catalog revision that the shard has seen.
	// Withholding is that of the feed. LagCount omits the withheld entries.
	Withholding Withholding
}

// ReadBatch answers query.
func (l *Log) ReadBatch(query *Query) (batch Batch, err error) {
	if batch.Next.Index, batch.Gap, err = l.findStart(query); err != nil {
		return batch, err
	}
	batch.Start, batch.Withholding = batch.Next.Index, l.Withholding
	next, byteCount, skippedCount, hasLostEntry := &batch.Next, 0, 0, false
	hasRoom := func() bool {
		return len(batch.Changes) < query.MaxCount && byteCount < query.MaxBytes && skippedCount < maxSkippedEntries
	}
	if next.Index < l.Tail {
		scanError := l.ScanPages(next.Index, func(page *Page) bool {
			if page.Start > next.Index { // Only the first page can follow a gap, because the scan reads one moment.
				next.Index, batch.Gap = page.Start, GapExpired
			}
			if next.Seen = page.Seen; page.Start >= l.Tail || !hasRoom() {
				return false
			}
			err = page.VisitEntries(next.Index, func(position uint64, entry *Entry) bool {
				if next.Index = position + 1; query.selectsEntry(entry) {
					entry.Owner = cmp.Or(entry.Owner, l.Owner)
					batch.Changes = append(batch.Changes, Change{Entry: *entry, Time: page.Time, Revision: page.Revision, IsLatest: true})
					byteCount += entry.Msgsize()
				} else {
					skippedCount, hasLostEntry = skippedCount+1, hasLostEntry || entry.Kind == KindLost
				}
				return hasRoom()
			})
			return err == nil && next.Index == page.End
		})
		err = cmp.Or(err, scanError)
	}
	if next.Index == l.Tail {
		next.Seen = l.Withholding.LimitSeen(l.TailSeen)
	}
	if query.Start == StartOldest {
		batch.Gap = GapNone
	}
	if hasLostEntry {
		batch.Gap = cmp.Or(batch.Gap, GapMissing)
	}
	batch.LagCount = l.Tail - min(next.Index, l.Tail)
	return batch, err
}

func (l *Log) findStart(query *Query) (index uint64, gap Gap, err error) {
	first, position := l.GetFirstPosition(), &query.Position
	switch query.Start {
	case StartTail:
		return l.Tail, GapNone, nil
	case StartAtIndex:
		switch {
		case position.Index > l.Tail:
			return first, GapMissing, nil
		case position.Index < first:
			return first, GapExpired, nil
		}
		return position.Index, GapNone, nil
	case StartAfterSeen:
		switch {
		case position.Seen.Includes(l.Floor):
			index, err = l.FindPosition(func(page *PageHeader) bool { return !position.Seen.Includes(page.Highest) })
			return index, GapNone, err
		case l.Head > l.Start:
			return first, GapExpired, nil
		}
		return first, GapMissing, nil
	case StartAtRevision:
		index, err = l.FindPosition(func(page *PageHeader) bool { return page.Revision >= position.Index })
		return index, GapNone, err
	}
	return first, GapNone, nil
}

// selectsEntry accepts the keys under q.Prefix, and the purges that cover any such key.
func (q *Query) selectsEntry(entry *Entry) bool {
	if isBlank := entry.IsBlank(); isBlank || q.Prefix == "" {
		return !isBlank
	}
	name := entry.Key.GetObjectKey().Name
	return strings.HasPrefix(name, q.Prefix) || (entry.Kind == KindPurge && strings.HasPrefix(q.Prefix, name))
}
