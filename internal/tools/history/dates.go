package history

import (
	"slices"

	"github.com/epochstore/epochstore/internal/topology"
)

// checkDates compares each Last-Modified with the one that its cluster gave before, and
// the final one with every one that a primary gave.
func (c *keyChecker) checkDates() {
	var previous [topology.ClusterB + 1]*Operation
	for _, read := range c.answered {
		if read.LastModified == 0 {
			continue
		}
		if earlier := previous[read.Cluster]; earlier != nil && earlier.End < read.Start {
			c.checkDateOrder(earlier, read)
		}
		if previous[read.Cluster] = read; !read.IsFinal {
			continue
		}
		for _, earlier := range c.answered {
			if earlier.IsPrimary {
				c.checkDateOrder(earlier, read)
			}
		}
	}
}

// checkDateOrder checks that newer content has a later date, or the same if one epoch wrote both. A delete between
// the two exempts them: a tombstone's date is forgotten once the clock has passed it, and a clock may be set back.
func (c *keyChecker) checkDateOrder(earlier, later *Operation) {
	from, to := earlier.Versions[ContentIndex], later.Versions[ContentIndex]
	isSameEpoch := earlier.Versions[HeadersIndex].GetEpoch() == to.GetEpoch()
	if from >= to || earlier.LastModified < later.LastModified || earlier.LastModified == later.LastModified && isSameEpoch {
		return
	}
	if !c.hasUnknownDelete(later.End) && !slices.ContainsFunc(c.deletes, func(deletion *commit) bool { return from < deletion.version && deletion.version < to }) {
		c.addViolation(RuleLastModified, "%v has the date %d, but %v had %d", later, later.LastModified, earlier, earlier.LastModified)
	}
}
