package history

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// maxDateSharingInterval is one second, plus a step of the wall clock that is too small to detect.
const maxDateSharingInterval = 1200 * time.Millisecond

// checkDates compares each Last-Modified with the one that its cluster gave before, and
// the final one with every one that either cluster gave. It also checks each 304.
func (c *keyChecker) checkDates() {
	readsByDate := map[uint32][]*Operation{}
	for _, read := range c.answered {
		readsByDate[read.LastModified] = append(readsByDate[read.LastModified], read)
	}
	var previous [topology.ClusterB + 1]*Operation
	for _, read := range c.answered {
		if read.LastModified == 0 {
			continue
		}
		if read.ValidatedDate != 0 {
			c.checkValidatedDate(read, readsByDate[read.ValidatedDate])
		}
		if earlier := previous[read.Cluster]; earlier != nil && earlier.End < read.Start && isDateKnownToIssuer(earlier, read) {
			c.checkDateOrder(earlier, read)
		}
		if previous[read.Cluster] = read; !read.IsFinal {
			continue
		}
		for _, earlier := range c.answered {
			c.checkDateOrder(earlier, read)
		}
	}
}

// checkValidatedDate checks that none of the reads that returned the date before revalidation had another content. It has no exemption.
func (c *keyChecker) checkValidatedDate(revalidation *Operation, reads []*Operation) {
	for _, read := range reads {
		if read.End < revalidation.Start && read.Versions[ContentIndex] != revalidation.Versions[ContentIndex] {
			c.addViolation(RuleLastModified, "%v got 304 for the date %d of %v", revalidation, read.LastModified, read)
			return
		}
	}
}

// isDateKnownToIssuer reports whether the cluster that dated later had seen the date of
// earlier. Otherwise later may have a date that never validates, until the primary replaces it.
func isDateKnownToIssuer(earlier, later *Operation) bool {
	writerEpoch := later.Versions[ContentIndex].GetEpoch()
	// A shard that has written in the primary's epoch replaces the date of drained content in the merge itself.
	isDatedByPrimary := later.IsPrimary && max(writerEpoch, slices.Max(earlier.Versions[:]).GetEpoch()) == later.Epoch
	return isDatedByPrimary || (earlier.Versions[ContentIndex].GetEpoch() == writerEpoch && (earlier.Epoch == writerEpoch || later.Epoch == writerEpoch))
}

// checkDateOrder checks that newer content has a later date, or the same if one epoch gave both within a second.
func (c *keyChecker) checkDateOrder(earlier, later *Operation) {
	from, to := earlier.Versions[ContentIndex], later.Versions[ContentIndex]
	if from >= to || earlier.LastModified < later.LastModified || (earlier.LastModified == later.LastModified && c.mayShareDate(earlier, to)) {
		return
	}
	if !c.options.LosesDeletedDates || (!c.hasUnknownDelete(later.End) && !slices.ContainsFunc(c.deletes, func(deletion *commit) bool { return from < deletion.version && deletion.version < to })) {
		c.addViolation(RuleLastModified, "%v has the date %d, but %v had %d", later, later.LastModified, earlier, earlier.LastModified)
	}
}

func (c *keyChecker) mayShareDate(read *Operation, overwrite Version) bool {
	index, found := slices.BinarySearchFunc(c.commits, overwrite, compareCommitVersion)
	isLate := found && !c.commits[index].isRevealed && c.commits[index].operation.Start-read.End > maxDateSharingInterval
	return read.Versions[HeadersIndex].GetEpoch() == overwrite.GetEpoch() && !isLate
}
