package control

import (
	"context"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// No message carries a Catalog with its Configuration. A node that hears of a newer
// CatalogRevision fetches the rows that changed, in pages, from the node that told it.
// A row that changes during the transfer moves behind the cursor, so the pages add
// up to the catalog that the source has when it sends the last one.

const (
	// catalogPageSize bounds the delay that a page causes on the control lane.
	catalogPageSize    = 256 << 10
	catalogPageTimeout = 2 * time.Second
)

// catalogCursor is the request of methodFetchCatalog.
type catalogCursor struct {
	Lineage string `json:"lineage"`
	// Base is the CatalogRevision after which the receiver needs every tombstone.
	Base     uint64      `json:"base"`
	Position rowPosition `json:"position"` // Of the first row to send.
}

// catalogPage is the response of methodFetchCatalog.
type catalogPage struct {
	// IsRestart means that the source cannot continue the cursor, and sends all rows from the first.
	IsRestart       bool           `json:"is_restart,omitempty"`
	CatalogRevision uint64         `json:"catalog_revision"` // Of the source.
	Rows            []*catalogRow  `json:"rows"`
	Next            catalogCursor  `json:"next"`
	Configuration   *Configuration `json:"configuration,omitempty"` // Set on the last page.
	RowCount        int            `json:"row_count"`               // Of the source's catalog.
}

// getLineage identifies the control group whose log orders the catalog's revisions. It is
// empty for an initial Configuration, which each node derives from its own file.
func (c *Configuration) getLineage() string {
	if c.Revision <= initialRevision {
		return ""
	}
	return fmt.Sprint(c.Forks, c.InitialVoters)
}

// sharesCatalog reports whether the Catalog of c is also that of next.
func (c *Configuration) sharesCatalog(next *Configuration) bool {
	if forkCount := len(next.Forks) - len(c.Forks); forkCount > 0 {
		return next.Forks[len(c.Forks)] == c.CatalogRevision && next.CatalogRevision == c.CatalogRevision+uint64(forkCount)*forcedRevisionGap
	}
	return c.CatalogRevision == next.CatalogRevision && c.getLineage() == next.getLineage()
}

// readCatalogPage returns the rows at cursor, up to about sizeLimit bytes.
func (c *Configuration) readCatalogPage(cursor catalogCursor, sizeLimit int) catalogPage {
	page := catalogPage{CatalogRevision: c.CatalogRevision, Next: cursor, RowCount: c.countRows()}
	if lineage := c.getLineage(); lineage == "" || lineage != cursor.Lineage || cursor.Base < c.historyStart {
		page.IsRestart, page.Next = true, catalogCursor{Lineage: lineage, Base: c.CatalogRevision}
	}
	for row := range c.iterateChanges(page.Next.Position) {
		if sizeLimit <= 0 {
			page.Next.Position = row.rowPosition
			return page
		}
		if !row.isTombstone() || row.Revision > page.Next.Base {
			page.Rows = append(page.Rows, row)
			sizeLimit -= row.estimateSize()
		}
	}
	page.Configuration = c
	return page
}

// catalogTransfer assembles a Catalog from pages, which may come from several sources.
type catalogTransfer struct {
	catalog        *Catalog
	cursor         catalogCursor
	sourceRevision uint64 // The CatalogRevision of the last page.
}

func newCatalogTransfer(known *Configuration) *catalogTransfer {
	return &catalogTransfer{
		catalog:        known.cloneCatalog(),
		cursor:         catalogCursor{Lineage: known.getLineage(), Base: known.CatalogRevision, Position: rowPosition{Revision: known.CatalogRevision + 1}},
		sourceRevision: known.CatalogRevision,
	}
}

// addPage returns the source's Configuration, with its Catalog, after the last page.
// The transfer cannot continue after that, nor after an error.
func (t *catalogTransfer) addPage(page catalogPage) (*Configuration, error) {
	if page.IsRestart {
		t.catalog = NewCatalog()
		t.catalog.historyStart = page.Next.Base
	} else if page.CatalogRevision < t.sourceRevision {
		return nil, fmt.Errorf("the source has catalog revision %d, expected at least %d", page.CatalogRevision, t.sourceRevision)
	}
	if err := checkRowKinds(page.Rows...); err != nil {
		return nil, err
	}
	t.catalog.putRows(page.Rows...)
	t.cursor, t.sourceRevision = page.Next, page.CatalogRevision
	switch {
	case page.Configuration == nil:
		return nil, nil
	case t.catalog.countRows() != page.RowCount: // Two sources may order the rows of format 1 differently.
		return nil, fmt.Errorf("the fetched catalog has %d rows, expected %d", t.catalog.countRows(), page.RowCount)
	}
	return page.Configuration.withCatalog(t.catalog), nil
}

func checkRowKinds(rows ...*catalogRow) error {
	for _, row := range rows {
		if row.Kind >= rowKindCount {
			return fmt.Errorf("catalog row %q has the unknown kind %d", row.Name, row.Kind)
		}
	}
	return nil
}

func (c *Configuration) withCatalog(catalog *Catalog) *Configuration {
	complete := *c
	complete.Catalog = catalog
	return &complete
}

// adoptFrom is Adopt for a Configuration whose Catalog, or a later one, source has.
func (r *Remote) adoptFrom(ctx context.Context, source topology.NodeID, configuration *Configuration) error {
	if r.lacksCatalog(configuration) {
		if err := r.fetchCatalog(ctx, source, configuration); err != nil {
			return fmt.Errorf("%w: fetch the catalog from node %s: %s", ErrUnavailable, source, err.Error())
		}
	}
	return r.adoptConfiguration(source, configuration)
}

// lacksCatalog reports whether r must fetch rows to adopt configuration, which may be nil.
func (r *Remote) lacksCatalog(configuration *Configuration) bool {
	known := r.GetConfiguration()
	return configuration != nil && configuration.Revision > known.Revision && known.Catalog != nil &&
		configuration.checkFormat() == nil && r.attachCatalog(known, configuration) == nil
}

// attachCatalog returns next with its Catalog, or nil if known cannot supply that.
func (r *Remote) attachCatalog(known, next *Configuration) *Configuration {
	switch {
	case next.Catalog != nil || known.Catalog == nil:
		return next
	case known.sharesCatalog(next):
		return next.withCatalog(known.Catalog)
	case next.IsRetired(r.transport.GetSelf()): // It learns that it must stop, but gets no further row.
		stale := next.withCatalog(known.Catalog)
		stale.CatalogRevision = known.CatalogRevision
		return stale
	}
	return nil
}

// fetchCatalog adopts the Configuration of source, unless a concurrent call makes that
// unnecessary for target. If a page does not arrive, the next call continues the transfer.
func (r *Remote) fetchCatalog(ctx context.Context, source topology.NodeID, target *Configuration) error {
	if err := r.transferLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.transferLock.Release(1)
	for r.lacksCatalog(target) {
		if known := r.GetConfiguration(); r.transfer == nil || r.transfer.sourceRevision < known.CatalogRevision {
			r.transfer = newCatalogTransfer(known)
		}
		page, err := r.fetchPage(ctx, source, r.transfer.cursor)
		if err != nil {
			return err
		}
		fetched, err := r.transfer.addPage(page)
		if err != nil {
			r.transfer = nil
			return err
		}
		if fetched != nil {
			r.transfer = nil
			return r.adoptConfiguration(source, fetched)
		}
	}
	return nil
}

func (r *Remote) fetchPage(ctx context.Context, source topology.NodeID, cursor catalogCursor) (catalogPage, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogPageTimeout)
	defer cancel()
	return transport.CallJSON[catalogPage](ctx, r.transport, source, transport.LaneControl, methodFetchCatalog, cursor)
}

// DownloadCatalog is Refresh for an operator who needs every row of the Catalog.
func (r *Remote) DownloadCatalog(ctx context.Context) (*Configuration, error) {
	if _, err := r.Refresh(ctx); err != nil {
		return nil, err
	}
	for transfer := new(catalogTransfer); ; {
		page, err := r.fetchPage(ctx, topology.NodeID(r.leader.Load()), transfer.cursor)
		if err != nil {
			return nil, fmt.Errorf("fetch the catalog: %w", err)
		}
		if fetched, err := transfer.addPage(page); fetched != nil || err != nil {
			return fetched, err
		}
	}
}

func (c *Client) handleFetchCatalog(_ context.Context, _ topology.NodeID, cursor catalogCursor) (catalogPage, error) {
	configuration := c.GetConfiguration()
	// The leader announces what its replica has applied, which it may not have adopted yet.
	if applied := c.applied.Load(); applied != nil && applied.Revision >= configuration.Revision {
		configuration = applied
	} else if configuration.IsRetired(c.self) {
		return catalogPage{}, ErrRetired
	}
	return configuration.readCatalogPage(cursor, catalogPageSize), nil
}
