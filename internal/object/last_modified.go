package object

//msgp:vartuple Date
//msgp:ignore ClockReading

// Clients validate cached and partly downloaded bodies by Last-Modified, in whole seconds. Only the shard
// that holds an epoch issues dates. Each is for one content, stays with it in every merge, and is in a later
// second than the dates of all other contents that the shard has seen. Only a date that is marked IsShared is given to several contents,
// and it validates none of them.

const (
	millisecondsPerSecond = 1000
	// MaxDateLead bounds, in milliseconds, how far Last-Modified is ahead of its
	// issuer's clock. It is the clock offset at which S3 refuses a signature. Without
	// it, one write under a wrong clock would set the key's dates for good.
	MaxDateLead = 15 * 60 * millisecondsPerSecond
)

// Date is the Last-Modified of a record. Its times are in Unix milliseconds.
type Date struct {
	Time  int64
	Epoch Epoch // That issued Time.
	// Conflict is the latest date of another content of the key, or zero if that is in an earlier second than Time.
	Conflict int64
	// IsShared is set, from cluster version 3, if other contents may get the second of Time, or of Conflict in a purged record.
	IsShared bool
	// IsConflictFinal is set, from cluster version 3, if Conflict was over MaxDateLead after Time, and no later epoch than Epoch issued it.
	// No merge resolves it, because a new date would change the age of an unchanged object.
	IsConflictFinal bool
}

// ClockReading is a reading of a shard leader's wall clock.
type ClockReading struct {
	Time int64 // Unix milliseconds.
	// ClockID, unless zero, is equal in two readings only if their difference is the elapsed time.
	ClockID uint64
}

// GetDate returns the date of r.
func (r *Record) GetDate() Date {
	if r.ExplicitDate != nil {
		return *r.ExplicitDate
	}
	return Date{Time: r.Headers.ModifiedAt, Epoch: r.Headers.Version.Epoch}
}

// GetLastModified returns Last-Modified in Unix milliseconds.
func (r *Record) GetLastModified() int64 { return r.GetDate().Time }

// SetDate sets the date of r, whose headers must be final.
func (r *Record) SetDate(date Date) {
	if GetNextSecond(date.Conflict) <= date.Time {
		date.Conflict, date.IsConflictFinal = 0, false
	}
	if r.ExplicitDate = nil; date != r.GetDate() && max(date.GetLatest(), r.Headers.ModifiedAt) != 0 {
		r.ExplicitDate = new(date)
	}
}

// GetLatest returns the latest date of any content of the key.
func (d Date) GetLatest() int64 { return max(d.Time, d.Conflict) }

// IsAhead reports whether a write at now needs d to get a date in a later second.
func (d Date) IsAhead(now int64) bool {
	return now < GetNextSecond(d.GetLatest()) && !ExceedsDateLead(d.GetLatest(), now)
}

// DelaysCollection reports whether a tombstone with d stays until the clock, which shows now, has advanced.
func (d Date) DelaysCollection(now int64) bool {
	if d.IsConflictFinal {
		d.Conflict = 0
	}
	return d.IsAhead(now)
}

// ExceedsDateLead reports whether the second after date is more than MaxDateLead ahead of now.
func ExceedsDateLead(date, now int64) bool { return GetNextSecond(date) > now+MaxDateLead }

// IssueDate gives r the date now, or the second after previous if that is later.
// Beyond MaxDateLead, previous becomes a conflict instead.
func (r *Record) IssueDate(epoch Epoch, now, previous int64) {
	date := Date{Time: now, Epoch: epoch, Conflict: previous}
	if !ExceedsDateLead(previous, now) {
		date.Time = max(now, GetNextSecond(previous))
	}
	r.SetDate(date)
}

// IsWithinSecond reports whether the write at Headers.ModifiedAt, which made r from previous,
// was within one second of the write before it. One clock must have timed both.
func (r *Record) IsWithinSecond(previous *Record) bool {
	now, before, date := r.Headers.ModifiedAt, previous.Headers.ModifiedAt, previous.GetDate()
	return date.Conflict == 0 && date.Epoch == r.Headers.Version.Epoch && before-millisecondsPerSecond < now && now < GetNextSecond(before)
}

// ShareDate gives r the second of previous if IsWithinSecond holds. A hot key's date thus advances no faster than the clock.
func (r *Record) ShareDate(previous *Record) (isShared bool) {
	if !r.IsWithinSecond(previous) {
		return false
	}
	now, date := r.Headers.ModifiedAt, previous.GetDate()
	r.Headers.ModifiedAt = max(now, previous.Headers.ModifiedAt) // Concurrent writes can enter the log out of order.
	date.Time = max(now, date.Time)
	r.SetDate(date)
	return true
}

// MergeDates sets the date of r, which is Merge(local, remote), to the latest one that was issued for its content.
// The date of a replaced content becomes a conflict, unless the shard that wrote the content of r had issued it.
func (r *Record) MergeDates(local, remote *Record) {
	var merged Date
	var purged int64 // The shared date of a purged record.
	for _, source := range [...]*Record{local, remote} {
		date := source.GetDate()
		if date.Time == 0 && date.IsShared {
			purged = max(purged, date.Conflict)
		} else {
			merged.Conflict = max(merged.Conflict, date.Conflict)
		}
		switch isReplaced := source.Content.Version != r.Content.Version; {
		case isReplaced && date.Epoch != r.Content.Version.Epoch:
			merged.Conflict = max(merged.Conflict, date.Time)
		case !isReplaced && (date.Time > merged.Time || (date.Time == merged.Time && date.Epoch > merged.Epoch)):
			merged.Time, merged.Epoch, merged.IsShared = date.Time, date.Epoch, date.IsShared
		}
	}
	if !merged.IsShared || GetNextSecond(purged) != GetNextSecond(merged.Time) {
		merged.Conflict = max(merged.Conflict, purged)
	}
	if merged.Time == 0 { // A prefix tombstone has no date of its own.
		merged.Conflict = max(local.GetDate().GetLatest(), remote.GetDate().GetLatest())
		merged.IsShared = merged.Conflict != 0 && local.GetDate().mayShareSecond(merged.Conflict) && remote.GetDate().mayShareSecond(merged.Conflict)
	}
	for _, source := range [...]*Record{local, remote} {
		if date := source.GetDate(); date.IsConflictFinal && date.Conflict == merged.Conflict {
			merged.IsConflictFinal = merged.IsConflictFinal || merged.Time == 0 || source.Content.Version == r.Content.Version
		}
	}
	r.SetDate(merged)
}

// mayShareSecond reports whether d gives the second of latest, which is not before d, to no content that it validates.
func (d Date) mayShareSecond(latest int64) bool {
	return GetNextSecond(d.GetLatest()) <= latest || (d.IsShared && (d.Time == 0 || d.Conflict == 0))
}

// GetNextSecond returns the start of the second after date, in Unix milliseconds, or zero if date is zero.
func GetNextSecond(date int64) int64 {
	if date == 0 {
		return 0
	}
	return date - date%millisecondsPerSecond + millisecondsPerSecond
}
