package feed

import (
	"cmp"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:ignore ErasureScan purge

// erasureStepLength is the number of entries that one step of an ErasureScan reads, in about a millisecond.
const erasureStepLength = 1024

// ErasureScan finds the entries that later purges have deleted. It first reads the purges that are not erased yet, and then the entries before them.
type ErasureScan struct {
	log          Log
	next         uint64
	hasAllPurges bool
	purges       map[string]purge // By prefix.
	lengths      map[int]struct{} // Of the prefixes.
}

type purge struct {
	position uint64
	version  object.Version
}

// NewErasureScan returns a scan of the entries below log.PurgeEnd.
func NewErasureScan(log Log) *ErasureScan {
	return &ErasureScan{log: log, next: log.ErasedEnd, purges: map[string]purge{}, lengths: map[int]struct{}{}}
}

// FindPurged returns the next positions to erase, in ascending order, and whether they are the last.
func (s *ErasureScan) FindPurged() (positions []uint64, isLast bool, err error) {
	from := max(s.next, s.log.Head)
	s.next = min(from+erasureStepLength, s.log.PurgeEnd)
	scanError := s.log.ScanPages(from, func(page *Page) bool {
		err = page.VisitEntries(from, func(position uint64, entry *Entry) bool {
			switch {
			case position >= s.next:
				return false
			case s.hasAllPurges && s.isPurged(position, entry):
				positions = append(positions, position)
			case !s.hasAllPurges && entry.Kind == KindPurge:
				s.purges[entry.Key.Name], s.lengths[len(entry.Key.Name)] = purge{position, entry.Content.Version}, struct{}{}
			}
			return true
		})
		return err == nil && page.End < s.next
	})
	if s.next == s.log.PurgeEnd {
		isLast, s.hasAllPurges, s.next = s.hasAllPurges, true, 0
	}
	return positions, isLast, cmp.Or(err, scanError)
}

// isPurged reports whether a later entry is a purge that has the effect of entry, or undoes it.
func (s *ErasureScan) isPurged(position uint64, entry *Entry) bool {
	name := entry.Key.GetObjectKey().Name
	for length := range s.lengths {
		if length > len(name) {
			continue
		}
		if found := s.purges[name[:length]]; found.position > position && !entry.Content.GetOrigin().After(found.version) {
			return true
		}
	}
	return false
}
