package object

// Clients validate cached and partly downloaded bodies by Last-Modified, in whole
// seconds. So each content of a key gets a later second than the one before,
// whatever the writers' clocks say. Only overwrites within one second share a date.

const (
	millisecondsPerSecond = 1000
	// MaxDateLead bounds, in milliseconds, how far Last-Modified is ahead of its
	// writer's clock. It is the clock offset at which S3 refuses a signature. Without
	// it, one write under a wrong clock would set the key's dates for good.
	MaxDateLead = 15 * 60 * millisecondsPerSecond
)

// GetLastModified returns Last-Modified in Unix milliseconds.
func (r *Record) GetLastModified() int64 { return max(r.Headers.ModifiedAt, r.MinModifiedAt) }

// AdvanceLastModified sets the date of r, whose headers a write to previous has replaced.
func (r *Record) AdvanceLastModified(previous *Record) {
	now, before, date := r.Headers.ModifiedAt, previous.Headers.ModifiedAt, previous.GetLastModified()
	switch {
	case previous.Headers.Version.Epoch == r.Headers.Version.Epoch && before-millisecondsPerSecond < now && now < getNextSecond(before):
		// A hot key's date advances no faster than the clock, even if its writes arrive out of order.
		r.Headers.ModifiedAt = max(now, before)
	case date != 0:
		date = getNextSecond(date)
	}
	r.setMinModifiedAt(min(date, now+MaxDateLead))
}

// MergeLastModified sets the date of r, which is Merge(local, remote). It is in a
// later second than that of a replaced content, unless one epoch wrote both that
// date and the content of r, in which case AdvanceLastModified has ordered them.
//
// During a drain, an earlier merge may have raised the date of the replaced content, without its writer's
// knowledge. The other cluster cannot derive the result then, and mustShip is set. Overwrites of currentEpoch
// within one second are exempt, or the clusters would raise the date of a hot key in turns.
func (r *Record) MergeLastModified(local, remote *Record, currentEpoch Epoch) (mustShip bool) {
	var latest int64
	for _, source := range [...]*Record{local, remote} {
		date := source.GetLastModified()
		if date != 0 && source.Content.Version != r.Content.Version {
			wasRaised := source.MinModifiedAt != 0
			isInOtherSecond := getNextSecond(source.Headers.ModifiedAt) != getNextSecond(r.Headers.ModifiedAt)
			if source.Headers.Version.Epoch != r.Content.Version.Epoch || wasRaised && (r.Content.Version.Epoch < currentEpoch || isInOtherSecond) {
				date, mustShip = getNextSecond(date), wasRaised
			}
		}
		latest = max(latest, date)
	}
	if clock := max(local.Headers.ModifiedAt, remote.Headers.ModifiedAt); clock != 0 {
		latest = min(latest, clock+MaxDateLead)
	}
	if r.Headers.Version == local.Headers.Version { // Only a new write can lower the date.
		latest = max(latest, local.MinModifiedAt)
	}
	if r.Headers.Version == remote.Headers.Version {
		latest = max(latest, remote.MinModifiedAt)
	}
	r.setMinModifiedAt(latest)
	return mustShip && latest > max(local.GetLastModified(), remote.GetLastModified())
}

func (r *Record) setMinModifiedAt(date int64) {
	if r.MinModifiedAt = 0; date > r.Headers.ModifiedAt {
		r.MinModifiedAt = date
	}
}

// IsDateAhead reports whether a write at now, in Unix milliseconds, needs r to get a later date than r has.
func (r *Record) IsDateAhead(now int64) bool {
	date := r.GetLastModified()
	return date != 0 && now < getNextSecond(date) && date <= now+MaxDateLead
}

// getNextSecond returns the start of the second after date.
func getNextSecond(date int64) int64 {
	return date - date%millisecondsPerSecond + millisecondsPerSecond
}
