package history

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// checkSelfCopies checks that a self-copy leaves the ACL register alone exactly if it restates grants.
func (c *keyChecker) checkSelfCopies() {
	var previous *commit // The last one that set the ACL.
	for index := range c.commits {
		current := &c.commits[index]
		write, acl := current.operation, current.operation.Values[ACLIndex]
		switch {
		case current.isRevealed || !write.Kind.IsSelfCopy():
		case write.hasKeptACL():
			kept := c.findCommit(write.Versions[ACLIndex])
			isKeptKnown := kept != nil && kept.known.Has(object.ACLRegister)
			mayKeep := !isKeptKnown || c.mayKeepACL(write, kept.values[ACLIndex]) || (c.mayBeIntersected(kept) && c.mayKeepACL(write, PrivateACL))
			if acl == 0 || !mayKeep {
				c.addViolation(RuleSelfCopy, "%v left an ACL whose grants it does not restate", write)
			}
		case acl == 0 || previous == nil || previous.isRevealed || previous.mayBeBound || previous.version.GetEpoch() != current.version.GetEpoch():
			// It grants nothing, or the ACL that it found is not certain.
		case slices.ContainsFunc(c.unknown, func(other *Operation) bool { return other.Start <= write.End }):
		case previous.values[ACLIndex] == acl && !c.mayBeIntersected(previous):
			c.addViolation(RuleSelfCopy, "%v wrote the grants of %v again", write, previous.operation)
		case current.values[ACLIndex] != acl && (previous.values[ACLIndex] == PrivateACL || previous.values[ACLIndex] == acl):
			c.addViolation(RuleSelfCopy, "%v wrote a private ACL, although it revokes no grant of %v", write, previous.operation)
		}
		if current.registers.Has(object.ACLRegister) {
			previous = current
		}
	}
}

// checkAbsentKeyEdits checks that no upload of an older epoch reaches a cluster after that has
// refused an edit of the key as absent.
func (c *keyChecker) checkAbsentKeyEdits() {
	var refusals [topology.ClusterB + 1]*Operation // The first of each cluster's latest epoch.
	for _, operation := range c.answered {
		switch refusal := refusals[operation.Cluster]; {
		case operation.Outcome == NotFound && operation.Kind.canEditAbsentKey() && !operation.IsDrained:
			if refusal == nil || operation.Epoch > refusal.Epoch {
				refusals[operation.Cluster] = operation
			}
		case refusal != nil && isSuccessfulRead(operation) && operation.Start > refusal.End && operation.Versions[ContentIndex].GetEpoch() < refusal.Epoch:
			c.addViolation(RuleAbsentKeyEdit, "%v shows an older upload that %v should have edited", operation, refusal)
			return
		}
	}
}
