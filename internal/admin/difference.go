package admin

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// DifferenceKind says why two records of one key differ.
type DifferenceKind string

// The kinds of difference, from the least to the most severe.
const (
	// DifferenceUnshipped is a change from before the verification that is still
	// in a backlog. Replication resolves it.
	DifferenceUnshipped DifferenceKind = "unshipped"
	// DifferenceDiverged is a change that its issuer counts as shipped, and that
	// one cluster lacks. Only a repair resolves it.
	DifferenceDiverged DifferenceKind = "diverged"
	// DifferenceMissing is an object that counts as shipped, and of which one cluster
	// has no record. Either its upload was lost there, or its deletion was lost in
	// the other cluster and the tombstone collected. Only the operator can tell.
	DifferenceMissing DifferenceKind = "missing"
	// DifferenceConflicting is one version with two values. Only a new write resolves it.
	DifferenceConflicting DifferenceKind = "conflicting"
)

// versionBounds holds two versions of one cluster's shard, both read before any record.
type versionBounds struct {
	started object.Version // The last version issued before the verification began.
	shipped object.Version
}

// recordPair holds the summaries of one key, in the order of topology.Clusters.
// A missing record is the zero summary.
type recordPair [2]recordSummary

// pairDifference is the result of comparing a recordPair. Its zero value is agreement.
type pairDifference struct {
	kind      DifferenceKind
	registers object.Registers
	isNewer   [2]bool // Whether each cluster has a register that the other lacks.
}

// classifyDifference compares two records that were read at different times while writes
// continue. A version issued since the verification began is no difference while its issuer holds it,
// because it has yet to ship. If only the other cluster holds it, the issuer may have been read
// too early, so it counts only if earlier, a previous reading of the key, has it too.
func (p recordPair) classifyDifference(bounds map[topology.Site]versionBounds, earlier recordPair) pairDifference {
	var result pairDifference
	if !p[0].IsVisible && !p[1].IsVisible {
		return result
	}
	for index := range object.RegisterCount {
		if p[0].Hashes[index] == p[1].Hashes[index] {
			continue
		}
		newer := 0
		if p[1].getHashedVersion(index).After(p[0].getHashedVersion(index)) {
			newer = 1
		}
		if p[newer].Bound.Has(1<<index) && p[1-newer].Versions[0].After(p[newer].Versions[0]) {
			newer = 1 - newer // The newer content cancels the bound edit.
		}
		higher := p[newer].getHashedVersion(index)
		issuer := bounds[topology.GetOwner(higher.Epoch)]
		isLostByIssuer := topology.GetOwner(higher.Epoch) != topology.Clusters[newer] && !higher.After(earlier[newer].getHashedVersion(index))
		stable := object.MinVersion(bounds[topology.ClusterA].shipped, bounds[topology.ClusterB].shipped)
		isFinal := !(p[0].Derived | p[1].Derived).Has(1<<index) || !higher.After(stable)
		switch {
		case isFinal && higher == p[1-newer].getHashedVersion(index):
			result.kind = DifferenceConflicting
		case isFinal && (!higher.After(issuer.shipped) || isLostByIssuer):
			result.isNewer[newer] = true
			if result.kind != DifferenceConflicting {
				result.kind = DifferenceDiverged
			}
		case higher.After(issuer.started):
			continue
		case result.kind == "":
			result.kind = DifferenceUnshipped
		}
		result.registers |= 1 << index
	}
	if result.kind == DifferenceDiverged && (p[0].isAbsent() || p[1].isAbsent()) {
		result.kind = DifferenceMissing
	}
	return result
}

// getHashedVersion returns the version of the last write that Hashes[index] covers. An edit of a lock follows every earlier one.
func (s recordSummary) getHashedVersion(index int) object.Version {
	if 1<<index == object.ContentRegister {
		return object.MaxVersion(s.Versions[index], s.LockVersion)
	}
	return s.Versions[index]
}

func (s recordSummary) countObjects() int64 {
	if s.IsVisible {
		return 1
	}
	return 0
}

func (s recordSummary) isAbsent() bool { return s.Versions[0] == object.Version{} }

// formatVersions returns "absent", or the four versions as in x-epochstore-versions.
func (s recordSummary) formatVersions() string {
	if s.isAbsent() {
		return string(RecordAbsent)
	}
	var text []byte
	if !s.IsVisible {
		text = append(text, RecordDeleted+" "...)
	}
	for index, version := range s.Versions {
		if index > 0 {
			text = append(text, ',')
		}
		text = version.Append(text)
	}
	return string(text)
}
