package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

// commit is a write that certainly took effect: it was acknowledged, or a read saw its version.
type commit struct {
	version   Version
	registers object.Registers // That it certainly set.
	known     object.Registers // Whose entry in values is known.
	values    Values
	// operation is the acknowledged write or, if isRevealed, the first read to end that saw the version.
	operation  *Operation
	isRevealed bool
	// isACLObserved says that a read has shown the ACL in values. See mayBeIntersected.
	isACLObserved bool
	// content is the content version that the edit found or, if isRevealed, that a read first showed with it.
	// The commit applies only to that content if isBound, and possibly so if mayBeBound.
	content             Version
	isBound, mayBeBound bool
	// issued holds the latest version of each register among this and the earlier unbound commits of the same cluster.
	issued Versions
	// issuedWithoutKeyEdits is issued without the commits for which mayBeKeyEdit is true.
	issuedWithoutKeyEdits Versions
}

func (c *commit) isDelete() bool { return !c.isRevealed && c.operation.Kind.IsDelete() }

func isSuccessfulRead(operation *Operation) bool {
	return !operation.Kind.IsWrite() && operation.Outcome == Succeeded
}

func compareCommitVersion(c commit, version Version) int { return cmp.Compare(c.version, version) }

// collectCommits fills commits and deletes, and checks that everything read has a write behind it.
func (c *keyChecker) collectCommits() {
	c.commits = c.commits[:0]
	for _, write := range c.answered {
		if write.IsAcknowledgedWrite() {
			registers := write.GetWrittenRegisters()
			c.commits = append(c.commits, commit{
				version: write.GetLatestVersion(), registers: registers, known: registers, values: write.Values, operation: write,
				content: write.Versions[ContentIndex], isBound: write.Kind.IsBound(), mayBeBound: write.Kind.IsBound(),
			})
		}
	}
	slices.SortFunc(c.commits, func(x, y commit) int { return cmp.Compare(x.version, y.version) })
	for _, read := range c.answered {
		if isSuccessfulRead(read) {
			c.attributeRead(read)
		}
	}
	c.matchRevealedCommits()

	c.deletes = c.deletes[:0]
	var issued, issuedWithoutKeyEdits [2]Versions // By the parity of the epoch.
	for index := range c.commits {
		current := &c.commits[index]
		if index > 0 && current.version == c.commits[index-1].version {
			c.addViolation(RuleVersionOrder, "%v has the version of %v", current.operation, c.commits[index-1].operation)
		}
		if current.isDelete() {
			c.deletes = append(c.deletes, current)
		}
		parity := current.version.GetEpoch() % 2
		if !current.mayBeBound {
			issued[parity].raiseRegisters(current.registers, current.version)
			if !current.mayBeKeyEdit() {
				issuedWithoutKeyEdits[parity].raiseRegisters(current.registers, current.version)
			}
		}
		current.issued, current.issuedWithoutKeyEdits = issued[parity], issuedWithoutKeyEdits[parity]
	}
}

func (v *Versions) raiseRegisters(registers object.Registers, version Version) {
	for index := range v {
		if registers.Has(1 << index) {
			v[index] = max(v[index], version)
		}
	}
}

// attributeRead finds the commit behind each register of read, and adds those that were not acknowledged.
func (c *keyChecker) attributeRead(read *Operation) {
	for index, version := range read.Versions {
		register := object.Registers(1) << index
		position, found := slices.BinarySearchFunc(c.commits, version, compareCommitVersion)
		if !found {
			c.commits = slices.Insert(c.commits, position, commit{version: version, operation: read, isRevealed: true, content: read.Versions[ContentIndex], mayBeBound: true})
		}
		source := &c.commits[position]
		if source.isRevealed {
			source.recordObservation(read, index)
		} else if index == ACLIndex && read.Observed.Has(register) && !c.showsEarlyRevocation(read, source) {
			c.recordObservedACL(source, read.Values[index])
		}
		if !source.registers.Has(register) || source.isDelete() || (!source.isRevealed && source.operation.Start > read.End) ||
			(read.Observed.Has(register) && read.Values[index] != source.values[index] && (index != ACLIndex || !c.showsEarlyRevocation(read, source))) {
			c.addViolation(RuleProvenance, "the %s register of %v does not come from %v", object.RegisterNames[index], read, source.operation)
			return
		}
		if source.isBound && source.content != read.Versions[ContentIndex] {
			c.addViolation(RuleBoundEdit, "%v shows %v with another content", read, source.operation)
			return
		}
	}
}

// recordObservation records what read shows about an unacknowledged commit in the register at index.
func (c *commit) recordObservation(read *Operation, index int) {
	register := object.Registers(1) << index
	c.registers |= register
	c.mayBeBound = c.mayBeBound && c.content == read.Versions[ContentIndex]
	if index == ContentIndex {
		c.registers = object.AllRegisters
	}
	if read.Observed.Has(register) && !c.known.Has(register) {
		c.known |= register
		c.values[index] = read.Values[index]
	}
	if read.End < c.operation.End {
		c.operation = read
	}
}

// canExplainCommit reports whether write can be the request behind a revealed commit.
func (c *keyChecker) canExplainCommit(write *Operation, revealed *commit) bool {
	for index, value := range revealed.values {
		if !revealed.known.Has(1<<index) || write.Values[index] == value {
			continue
		}
		if index != ACLIndex || value != PrivateACL || !c.mayRestateReplacedGrants(write) {
			return false
		}
	}
	if write.Kind.IsBound() && !revealed.mayBeBound {
		return false
	}
	return !write.Kind.IsDelete() && revealed.registers&^write.Kind.GetWrittenRegisters() == 0 && write.Start <= revealed.operation.End
}

// matchRevealedCommits gives each revealed commit its own write of unknown
// outcome, by augmenting paths. A commit without one is a refused write that took
// effect, a write that took effect twice, or data that nobody wrote.
func (c *keyChecker) matchRevealedCommits() {
	assigned := make([]*commit, len(c.unknown))
	visited := make([]bool, len(c.unknown))
	var assign func(*commit) bool
	assign = func(revealed *commit) bool {
		for index, write := range c.unknown {
			if !visited[index] && c.canExplainCommit(write, revealed) {
				visited[index] = true
				if assigned[index] == nil || assign(assigned[index]) {
					assigned[index] = revealed
					return true
				}
			}
		}
		return false
	}
	for index := range c.commits {
		revealed := &c.commits[index]
		if revealed.isRevealed {
			revealed.mayBeBound = slices.ContainsFunc(c.unknown, func(write *Operation) bool { return write.Kind.IsBound() && c.canExplainCommit(write, revealed) })
		}
		if clear(visited); !revealed.isRevealed || assign(revealed) {
			continue
		}
		if refusedIndex := slices.IndexFunc(c.refused, func(write *Operation) bool { return c.canExplainCommit(write, revealed) }); refusedIndex >= 0 {
			c.addViolation(RuleProvenance, "version %v in %v can come only from a refused write, such as %v", revealed.version, revealed.operation, c.refused[refusedIndex])
		} else {
			c.addViolation(RuleProvenance, "no write accounts for version %v in %v", revealed.version, revealed.operation)
		}
	}
}

// findCommit returns the commit with the given version, or nil.
func (c *keyChecker) findCommit(version Version) *commit {
	if position, found := slices.BinarySearchFunc(c.commits, version, compareCommitVersion); found {
		return &c.commits[position]
	}
	return nil
}

// hasUnknownDelete reports whether a delete of unknown outcome began by deadline.
// It can have any later version: a switchover forwards requests to the other cluster.
func (c *keyChecker) hasUnknownDelete(deadline time.Duration) bool {
	return slices.ContainsFunc(c.unknown, func(write *Operation) bool { return write.Kind.IsDelete() && write.Start <= deadline })
}
