package control

import (
	"crypto/rand"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/release"
)

// If all initial nodes start on empty disks, they begin a second history of
// the deployment. It repeats the revisions and bucket IDs of the first, so the two must never mix.

// unnamedHistoryID stands for the history of a deployment that began before release.VersionKeyUnits.
const unnamedHistoryID = "unnamed"

// WithNewHistory returns the state with which c seeds its control group. If c is an initial Configuration, that has a new HistoryID.
func (c *Configuration) WithNewHistory(now time.Time) *Configuration {
	if c.Revision != InitialRevision || c.ClusterVersion < release.VersionKeyUnits {
		return c
	}
	seed := *c
	seed.HistoryID, seed.HistoryStartedAt = rand.Text(), now.UTC()
	return &seed
}

// GetHistoryID returns the history of c. It is empty for an initial Configuration, which can join any.
func (c *Configuration) GetHistoryID() string {
	switch {
	case c.Revision <= InitialRevision:
		return ""
	case c.HistoryID != "":
		return c.HistoryID
	}
	return unnamedHistoryID
}

// CheckHistory returns an error if c and other belong to different histories.
func (c *Configuration) CheckHistory(other *Configuration) error {
	if own, foreign := c.GetHistoryID(), other.GetHistoryID(); own != "" && foreign != "" && own != foreign {
		return fmt.Errorf("%w: the control state of revision %d has history %s, expected %s", ErrUnavailable, other.Revision, foreign, own)
	}
	return nil
}
