package control

import (
	"slices"

	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// SeedPage is a log entry with part of the first state of a control group.
type SeedPage struct {
	// AttemptID is random. A page with IsRestart discards what other attempts have logged.
	AttemptID string `json:"attempt_id"`
	CatalogPage
}

// applySeedPage runs only while the group has no Configuration.
func (m *stateMachine) applySeedPage(batch *rowstore.Batch, page *SeedPage) error {
	if page.IsRestart {
		for row := range m.seedCatalog.iterateChanges(rowPosition{}) {
			batch.Delete([]byte(makeCatalogKey(row)))
		}
		m.seedCatalog, m.state.seedAttemptID = NewCatalog(), page.AttemptID
	}
	if page.AttemptID != m.state.seedAttemptID {
		return nil
	}
	m.seedCatalog.putRows(page.Rows...)
	if page.Configuration != nil {
		m.setLoadedConfiguration(page.Configuration)
	}
	return writeCatalogRows(batch, slices.Values(page.Rows))
}
