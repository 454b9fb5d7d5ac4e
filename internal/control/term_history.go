package control

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/release"
)

// Voters that start on block snapshots commit revisions whose numbers an absent node already has. They do so in
// later Raft terms, because every start without a leader skips terms. So the term of a revision tells the two apart.

// maxTermStartCount bounds Configuration.TermStarts. A node whose revision precedes all of them is not checked.
const maxTermStartCount = 32

// TermStart is the first Revision that an entry of a Raft term created.
type TermStart struct {
	Term     uint64 `json:"term"`
	Revision uint64 `json:"revision"`
}

// recordTerm records that an entry of term has created c, which is not yet published.
func (c *Configuration) recordTerm(term uint64) {
	if c.GetTerm() != term {
		c.TermStarts = append(c.TermStarts, TermStart{Term: term, Revision: c.Revision})
		c.TermStarts = c.TermStarts[max(len(c.TermStarts)-maxTermStartCount, 0):]
	}
}

// GetTerm returns the term of Revision, or zero if it is unknown.
func (c *Configuration) GetTerm() uint64 { return c.findTerm(c.Revision) }

func (c *Configuration) findTerm(revision uint64) uint64 {
	for _, start := range slices.Backward(c.TermStarts) {
		if start.Revision <= revision {
			return start.Term
		}
	}
	return 0
}

// ContradictsRevision reports whether the log of c has created revision in another term than term, which is zero if unknown.
func (c *Configuration) ContradictsRevision(revision, term uint64) bool {
	ownTerm := c.findTerm(revision)
	return revision <= c.Revision && term != 0 && ownTerm != 0 && ownTerm != term
}

// HasDivergedFrom reports whether c, which is not older than known, lacks changes of known because their control group was rolled back.
func (c *Configuration) HasDivergedFrom(known *Configuration) bool {
	return c.ContradictsRevision(known.Revision, known.GetTerm()) && c.GetLogID() != "" && c.GetLogID() == known.GetLogID()
}

// AdvanceRevision changes nothing but the Revision, so that a node with a diverged copy of the same Revision adopts the group's.
type AdvanceRevision struct{}

// GetClusterVersion implements release.VersionedCommand.
func (AdvanceRevision) GetClusterVersion() release.ClusterVersion { return release.VersionSettledKeys }

func (AdvanceRevision) apply(*Configuration, time.Time) error { return nil }
