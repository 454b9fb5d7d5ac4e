package control

import (
	"slices"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

// LostChanges holds what a node knows of a replaced control group, and the new group may not.
type LostChanges struct {
	RecoverBuckets
	Deletions              *RecoverDeletions `json:",omitempty"`
	CertificateRevocations []pki.Revocation  `json:",omitempty"`
	AuditEntries           []AuditEntry      `json:",omitempty"`
}

// findSharedRevision returns the last CatalogRevision in the history of both c and next, which is of a later generation.
func (c *Configuration) findSharedRevision(next *Configuration) uint64 {
	for generation, fork := range c.Forks {
		if fork != next.Forks[generation] { // Each cluster was forced without the other's knowledge.
			return min(fork, next.Forks[generation], c.CatalogRevision)
		}
	}
	return min(next.Forks[len(c.Forks)], c.CatalogRevision)
}

// hasDivergedFrom reports whether next is of a later generation that lacks changes to the catalog of c.
func (c *Configuration) hasDivergedFrom(next *Configuration) bool {
	return len(next.Forks) > len(c.Forks) && c.CatalogRevision > c.findSharedRevision(next)
}

// FindLostChanges returns what a node would lose by replacing c with next.
func (c *Configuration) FindLostChanges(next *Configuration) LostChanges {
	lost := LostChanges{RecoverBuckets: c.FindLostBuckets(next)}
	if c.hasDivergedFrom(next) && next.ClusterVersion >= release.VersionKeyUnits {
		lost.SharedRevision, lost.Deletions = c.findSharedRevision(next), new(c.findLostDeletions(next))
		lost.CertificateRevocations = c.CertificateRevocations
		for row := range c.iterateChanges(rowPosition{Revision: lost.SharedRevision + 1}) {
			if row.AuditEntry != nil {
				lost.AuditEntries = append(lost.AuditEntries, *row.AuditEntry)
			}
		}
	}
	return lost
}

// ListCommands splits l into commands that fit a log entry even if every bucket has the largest settings.
func (l LostChanges) ListCommands() (commands []Command) {
	const bucketBatchSize, auditBatchSize = 4, 32
	if len(l.CertificateRevocations) > 0 {
		commands = append(commands, RevokeCertificates{l.CertificateRevocations})
	}
	if len(l.RevokedKeyIDs) > 0 {
		commands = append(commands, RecoverBuckets{Generation: l.Generation, RevokedKeyIDs: l.RevokedKeyIDs})
	}
	for buckets := range slices.Chunk(l.Buckets, bucketBatchSize) {
		batch := RecoverBuckets{Generation: l.Generation, SharedRevision: l.SharedRevision, Buckets: buckets, Owners: map[object.UserID]*User{}}
		for _, bucket := range buckets {
			batch.Owners[bucket.Owner] = l.Owners[bucket.Owner]
		}
		commands = append(commands, batch)
	}
	if l.Deletions != nil {
		commands = append(commands, *l.Deletions)
	}
	for entries := range slices.Chunk(l.AuditEntries, auditBatchSize) {
		commands = append(commands, RecoverAuditLog{entries})
	}
	return commands
}
