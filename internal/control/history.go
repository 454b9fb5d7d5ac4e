package control

import (
	"slices"

	"github.com/epochstore/epochstore/internal/release"
)

// RevisionVector is a version vector: it holds, in ascending order, the last known revision of
// each generation of the control group. A revision divided by forcedRevisionGap is its generation.
type RevisionVector []uint64

func (v RevisionVector) includesRevision(revision uint64) bool {
	index, _ := slices.BinarySearch(v, revision)
	return index < len(v) && v[index]/forcedRevisionGap == revision/forcedRevisionGap
}

// addRevisions returns the union of v and revisions. It does not modify v.
func (v RevisionVector) addRevisions(revisions ...uint64) (union RevisionVector) {
	sorted := slices.Concat(v, revisions)
	slices.Sort(sorted)
	for index, revision := range sorted {
		if !sorted[index+1:].includesRevision(revision) {
			union = append(union, revision)
		}
	}
	return union
}

// getHistory returns the Revisions whose changes c reflects.
func (c *Configuration) getHistory() RevisionVector {
	return c.MergedRevisions.addRevisions(c.Revision)
}

// getCatalogHistory returns the CatalogRevisions whose new rows c has had. If it lacks such a row, the row was deleted.
func (c *Configuration) getCatalogHistory() RevisionVector {
	return c.MergedCatalogRevisions.addRevisions(c.Forks...).addRevisions(c.CatalogRevision)
}

// IncludesState reports whether a node loses nothing by replacing known with c, which is not older. Neither needs a Catalog.
func (c *Configuration) IncludesState(known *Configuration) bool {
	switch {
	case known.GetGeneration() == c.GetGeneration() || known.Revision <= InitialRevision:
		return true
	case known.ClusterVersion < release.VersionKeyUnits: // It has no ChangeRevisions, so only its catalog can be merged.
		return c.getCatalogHistory().includesRevision(known.CatalogRevision)
	}
	return c.getHistory().includesRevision(known.Revision)
}
