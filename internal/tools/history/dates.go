package history

import "slices"

// checkDates checks that the final Last-Modified is not before any date that a primary gave for another
// content, and equal only if one epoch wrote both. A key that was ever deleted is exempt: its
// dates are forgotten once the clock has passed them, and a clock may then be set back.
func (c *keyChecker) checkDates() {
	if len(c.deletes) > 0 || slices.ContainsFunc(c.unknown, func(write *Operation) bool { return write.Kind.IsDelete() }) {
		return
	}
	for _, final := range c.answered {
		if !final.IsFinal || final.LastModified == 0 {
			continue
		}
		content := final.Versions[ContentIndex]
		for _, read := range c.answered {
			isSameEpoch := read.Versions[HeadersIndex].GetEpoch() == content.GetEpoch()
			if read.IsPrimary && read.Versions[ContentIndex] != content &&
				(read.LastModified > final.LastModified || read.LastModified == final.LastModified && !isSameEpoch) {
				c.addViolation(RuleLastModified, "%v has the date %d, but %v had %d", final, final.LastModified, read, read.LastModified)
				return
			}
		}
	}
}
