package control

import (
	"hash/crc32"
	"slices"
	"time"
)

// maxRecentDeletions bounds the size that RecentDeletions adds to a Configuration.
const maxRecentDeletions = 1024

// RecentDeletions lists the deleted buckets whose objects may have had dates that are still
// ahead of some clock. A new bucket of the same name could give those dates for other bytes.
type RecentDeletions struct {
	Buckets []recentDeletion `json:"buckets,omitempty"`
	// EvictedDate is the highest LastDate of the entries that have left Buckets.
	EvictedDate int64 `json:"evicted_date,omitempty"`
}

type recentDeletion struct {
	NameHash uint32 `json:"hash"`
	LastDate int64  `json:"date"` // In Unix seconds. No object of the bucket had a later date.
}

// addBucket returns r with a bucket that was deleted at now, when the latest known date was latestDate. It does not modify r.
func (r RecentDeletions) addBucket(name string, latestDate int64, now time.Time) RecentDeletions {
	for len(r.Buckets) >= maxRecentDeletions || (len(r.Buckets) > 0 && hasEveryClockPassed(r.Buckets[0].LastDate, now)) {
		r.EvictedDate, r.Buckets = max(r.EvictedDate, r.Buckets[0].LastDate), r.Buckets[1:]
	}
	lastDate := max(latestDate, now.Add(lateDateMargin).Unix()) // The margin is for dates that no shard has recorded.
	r.Buckets = append(slices.Clip(r.Buckets), recentDeletion{NameHash: crc32.ChecksumIEEE([]byte(name)), LastDate: lastDate})
	return r
}

// findLastDate returns Bucket.PredecessorDate for a new bucket, even if that date has passed, because a clock can return to it.
func (r RecentDeletions) findLastDate(name string) int64 {
	lastDate, nameHash := r.EvictedDate, crc32.ChecksumIEEE([]byte(name))
	for _, deletion := range r.Buckets {
		if deletion.NameHash == nameHash {
			lastDate = max(lastDate, deletion.LastDate)
		}
	}
	return lastDate
}

func hasEveryClockPassed(seconds int64, now time.Time) bool {
	return seconds < now.Add(-clockOffsetMargin).Unix()
}
