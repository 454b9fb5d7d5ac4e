package history

import (
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/topology"
)

// replayCommits is the oracle: one store that executes the commits in version
// order. It returns the versions that the store ends with, and whether it holds a body.
func (c *keyChecker) replayCommits() (versions Versions, isPresent bool) {
	hasUnknownUpload := slices.ContainsFunc(c.unknown, func(write *Operation) bool { return write.Kind.IsUpload() })
	for index := range c.commits {
		current := &c.commits[index]
		switch {
		case current.registers.Has(1 << ContentIndex):
			isPresent = !current.isDelete()
		case !isPresent && !hasUnknownUpload && versions[ContentIndex].GetEpoch() == current.version.GetEpoch():
			// After a delete in an older epoch, the editing cluster may not have known of it.
			c.addViolation(RuleLinearizability, "%v edited the object deleted at %v", current.operation, versions[ContentIndex])
		}
		// Whether an unacknowledged edit was bound shows only in whether it outlived its content.
		if !current.mayBeBound || current.content == versions[ContentIndex] {
			versions.raiseRegisters(current.registers, current.version)
		}
	}
	return versions, isPresent
}

// checkFinalState compares the final reads with the oracle. attributeRead has
// already compared the values under these versions with what was written.
func (c *keyChecker) checkFinalState() {
	expected, isPresent := c.replayCommits()
	var finalReads [topology.ClusterB + 1]*Operation
	for _, read := range c.answered {
		if !read.IsFinal {
			continue
		}
		finalReads[read.Cluster] = read
		switch {
		case read.Outcome == NotFound:
			if isPresent && !c.hasUnknownDelete(math.MaxInt64) {
				c.addViolation(RuleFinalState, "%v: expected versions %v", read, expected)
			}
		case !isPresent:
			c.addViolation(RuleFinalState, "%v: expected the delete at %v", read, expected[ContentIndex])
		case read.Versions != expected:
			c.addViolation(RuleFinalState, "%v: expected versions %v", read, expected)
		}
	}
	readA, readB := finalReads[topology.ClusterA], finalReads[topology.ClusterB]
	if readA == nil || readB == nil {
		if !c.options.SkipFinalState && len(c.commits)+len(c.unknown)+len(c.refused) > 0 {
			c.addViolation(RuleFinalState, "the key has no final read on both clusters")
		}
		return
	}
	c.report.FinalKeyCount++
	if readA.Outcome != readB.Outcome {
		c.addViolation(RuleFinalState, "%v differs from %v", readA, readB)
	}
}
