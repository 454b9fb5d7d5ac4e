package control

import (
	"crypto/rand"
	"fmt"

	"github.com/epochstore/epochstore/internal/release"
)

// Empty control voters that start without any intact node begin a second history of
// the deployment. It repeats the revisions and bucket IDs of the first, so the two must never mix.

// unnamedHistoryID stands for the history of a deployment that began before release.VersionKeyUnits.
const unnamedHistoryID = "unnamed"

// WithNewHistory returns the state with which c seeds its control group. If c is an initial Configuration, that has a new HistoryID.
func (c *Configuration) WithNewHistory() *Configuration {
	if c.Revision != InitialRevision || c.ClusterVersion < release.VersionKeyUnits {
		return c
	}
	seed := *c
	seed.HistoryID = rand.Text()
	return &seed
}

// GetHistoryID returns the history of c. It is empty if c can join any: if
// it is an initial Configuration, or was forced from one and has merged no other.
func (c *Configuration) GetHistoryID() string {
	switch {
	case c.Revision <= InitialRevision:
		return ""
	case c.HistoryID != "":
		return c.HistoryID
	case len(c.Forks) > 0 && c.Forks[0] <= InitialRevision:
		return ""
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
