package history

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// floor is a lower bound on the state of a key, with the operations that prove it.
type floor struct {
	versions Versions
	proofs   [object.RegisterCount]*Operation
	// edits holds the versions of bound edits. They are a bound only for the content in versions.
	edits Versions
	// isPresent is set if the content at the bound is a body, so that only a later delete explains an absence.
	isPresent bool
}

func newFloor(versions Versions, proof *Operation, isPresent bool) floor {
	return floor{versions: versions, proofs: [...]*Operation{proof, proof, proof, proof}, isPresent: isPresent}
}

// newObjectFloor returns the floor that a successful read or write proves.
func (c *keyChecker) newObjectFloor(operation *Operation) floor {
	kind := operation.Kind
	proved := newFloor(operation.Versions, operation, !kind.IsWrite() || kind.IsUpload() || kind.IsBound())
	for index, version := range operation.Versions {
		if version <= operation.Versions[ContentIndex] {
			continue
		}
		if source := c.findCommit(version); source == nil || source.mayBeBound {
			proved.versions[index] = 0
			if proved.isPresent {
				proved.edits[index] = version
			}
		}
	}
	return proved
}

func (f *floor) raiseTo(other *floor) {
	if other.versions[ContentIndex] > f.versions[ContentIndex] {
		f.isPresent, f.edits = other.isPresent, other.edits
	} else if other.versions[ContentIndex] == f.versions[ContentIndex] {
		f.isPresent = f.isPresent || other.isPresent
		for index, version := range other.edits {
			f.edits[index] = max(f.edits[index], version)
		}
	}
	for index, version := range other.versions {
		if version > f.versions[index] {
			f.versions[index], f.proofs[index] = version, other.proofs[index]
		}
	}
}

// completion is what an operation proves about its cluster from its End on.
type completion struct {
	operation *Operation
	floor     floor
}

// checkRealTimeOrder sweeps over the answers in time and keeps, for each cluster,
// the floor that the operations ended so far have proved. An operation that
// begins later must respect the floor of its own cluster, and that of the other
// cluster too if it is a write, or a read from a primary that has drained or pulled the key.
func (c *keyChecker) checkRealTimeOrder() {
	var floors [topology.ClusterB + 1]floor
	c.completions = c.completions[:0]
	for _, operation := range c.answered {
		c.completions = slices.DeleteFunc(c.completions, func(pending completion) bool {
			hasEnded := pending.operation.End < operation.Start
			if hasEnded {
				floors[pending.operation.Cluster].raiseTo(&pending.floor)
			}
			return hasEnded
		})
		bound := floors[operation.Cluster]
		if operation.IsAcknowledgedWrite() || (operation.IsPrimary && (operation.IsDrained || operation.Pull == PullMerged)) {
			bound.raiseTo(&floors[operation.Cluster.GetPeer()])
		} else if c.options.OnStaleRead != nil && operation.IsPrimary && !operation.Kind.IsWrite() {
			c.reportIfStale(operation, bound, &floors[operation.Cluster.GetPeer()])
		}
		var proved floor
		switch {
		case operation.Outcome == NotFound:
			proved = c.checkAbsence(operation, &bound)
		case operation.Kind.IsWrite():
			c.checkWriteOrder(operation, &bound)
			proved = c.newObjectFloor(operation)
		default:
			c.checkRead(operation, &bound)
			proved = c.newObjectFloor(operation)
		}
		c.completions = append(c.completions, completion{operation, proved})
	}
}

// reportIfStale calls Options.OnStaleRead unless read respects peer as well as bound.
func (c *keyChecker) reportIfStale(read *Operation, bound floor, peer *floor) {
	bound.raiseTo(peer)
	if read.Outcome == NotFound {
		if _, isExplained := c.explainAbsence(read, &bound); !isExplained {
			c.options.OnStaleRead(read, bound.proofs[ContentIndex])
		}
		return
	}
	for index, version := range read.Versions {
		if version < bound.versions[index] {
			missedContents := [object.RegisterCount]*Operation{ContentIndex: bound.proofs[ContentIndex]}
			c.options.OnStaleRead(read, missedContents[index])
			return
		}
	}
}

func (c *keyChecker) checkWriteOrder(write *Operation, bound *floor) {
	for index, version := range bound.versions {
		// The floor that an absence proves is a bound, which the version of a concurrent write may equal.
		proof := bound.proofs[index]
		if version > write.GetLatestVersion() || (version == write.GetLatestVersion() && proof.Versions[index] == version) {
			c.addViolation(RuleVersionOrder, "%v is not ordered after %v", write, proof)
			return
		}
		if bound.edits[index] >= write.GetLatestVersion() {
			c.addViolation(RuleVersionOrder, "%v is not ordered after the bound edit %v", write, bound.edits[index])
			return
		}
	}
}

func (c *keyChecker) checkRead(read *Operation, bound *floor) {
	for index, version := range read.Versions {
		if version < bound.versions[index] {
			c.addViolation(RuleFreshness, "the %s register of %v is behind %v", object.RegisterNames[index], read, bound.proofs[index])
			return
		}
		if version < bound.edits[index] && read.Versions[ContentIndex] == bound.versions[ContentIndex] {
			c.addViolation(RuleFreshness, "the %s register of %v is behind the bound edit %v", object.RegisterNames[index], read, bound.edits[index])
			return
		}
	}
	// A record travels whole, so a read that shows a write shows all earlier writes of the same cluster.
	for _, version := range read.Versions {
		position, found := slices.BinarySearchFunc(c.commits, version, compareCommitVersion)
		if !found {
			return
		}
		shown := &c.commits[position]
		required := shown.issued
		if c.showsEarlyRevocation(read, shown) {
			required = shown.issuedWithoutKeyEdits
		}
		for index, issued := range required {
			if read.Versions[index] < issued {
				c.addViolation(RuleAtomicity, "%v shows version %v without the %s register of version %v", read, version, object.RegisterNames[index], issued)
				return
			}
		}
	}
}

func (c *keyChecker) checkAbsence(operation *Operation, bound *floor) floor {
	proved, isExplained := c.explainAbsence(operation, bound)
	if !isExplained {
		c.addViolation(RuleFreshness, "no delete explains %v after %v", operation, bound.proofs[ContentIndex])
	}
	return proved
}

// explainAbsence finds the lowest delete that explains why operation found no object, and returns the floor that this proves.
func (c *keyChecker) explainAbsence(operation *Operation, bound *floor) (proved floor, isExplained bool) {
	content := bound.versions[ContentIndex]
	if !bound.isPresent {
		return floor{}, true
	}
	if c.hasUnknownDelete(operation.End) {
		return newFloor(Versions{ContentIndex: content + 1}, operation, false), true
	}
	position, _ := slices.BinarySearchFunc(c.deletes, content, func(deletion *commit, version Version) int {
		return cmp.Compare(deletion.version, version)
	})
	for _, deletion := range c.deletes[position:] {
		if deletion.operation.Start <= operation.End {
			return newFloor(deletion.operation.Versions, operation, false), true
		}
	}
	return floor{}, false
}
