package control

import "fmt"

// No message carries a Catalog with its Configuration. A node that learns of a newer
// CatalogRevision fetches the rows that changed, in pages, from the node that told it.
// A row that changes during the transfer moves behind the cursor, so the pages add
// up to the catalog that the source has when it sends the last one.

// CatalogPageSize bounds the delay that a page causes on the control lane.
const CatalogPageSize = 256 << 10

// CatalogCursor requests a CatalogPage.
type CatalogCursor struct {
	Lineage string `json:"lineage"`
	// Base is the CatalogRevision after which the receiver needs every tombstone.
	Base     uint64      `json:"base"`
	Position rowPosition `json:"position"` // Of the first row to send.
}

// CatalogPage holds the rows at a CatalogCursor.
type CatalogPage struct {
	// IsRestart means that the source cannot continue the cursor, and sends all rows from the first.
	IsRestart       bool           `json:"is_restart,omitempty"`
	CatalogRevision uint64         `json:"catalog_revision"` // Of the source.
	Rows            []*catalogRow  `json:"rows"`
	Next            CatalogCursor  `json:"next"`
	Configuration   *Configuration `json:"configuration,omitempty"` // Set on the last page.
	RowCount        int            `json:"row_count"`               // Of the source's catalog.
}

// getLineage identifies the control group whose log orders the catalog's revisions. It is
// empty for an initial Configuration, which each node derives from its own file.
func (c *Configuration) getLineage() string {
	if c.Revision <= InitialRevision {
		return ""
	}
	return fmt.Sprint(c.Forks, c.InitialVoters)
}

// SharesCatalog reports whether the Catalog of c is also that of next.
func (c *Configuration) SharesCatalog(next *Configuration) bool {
	if forkCount := len(next.Forks) - len(c.Forks); forkCount > 0 {
		return next.Forks[len(c.Forks)] == c.CatalogRevision && next.CatalogRevision == c.CatalogRevision+uint64(forkCount)*forcedRevisionGap
	}
	return c.CatalogRevision == next.CatalogRevision && c.getLineage() == next.getLineage() && !next.HasDivergedFrom(c)
}

// ReadCatalogPage returns the rows at cursor, up to about sizeLimit bytes.
func (c *Configuration) ReadCatalogPage(cursor CatalogCursor, sizeLimit int) CatalogPage {
	page := CatalogPage{CatalogRevision: c.CatalogRevision, Next: cursor, RowCount: c.countRows()}
	if lineage := c.getLineage(); lineage == "" || lineage != cursor.Lineage || cursor.Base < c.historyStart {
		page.IsRestart, page.Next = true, CatalogCursor{Lineage: lineage, Base: c.CatalogRevision}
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

// CatalogTransfer assembles a Catalog from pages, which may come from several sources.
type CatalogTransfer struct {
	catalog        *Catalog
	Cursor         CatalogCursor
	SourceRevision uint64 // The CatalogRevision of the last page.
}

// NewCatalogTransfer returns a transfer of the changes since known. The zero CatalogTransfer fetches every row.
func NewCatalogTransfer(known *Configuration) *CatalogTransfer {
	return &CatalogTransfer{
		catalog:        known.cloneCatalog(),
		Cursor:         CatalogCursor{Lineage: known.getLineage(), Base: known.CatalogRevision, Position: rowPosition{Revision: known.CatalogRevision + 1}},
		SourceRevision: known.CatalogRevision,
	}
}

// AddPage returns the source's Configuration, with its Catalog, after the last page.
// The transfer cannot continue after that, nor after an error.
func (t *CatalogTransfer) AddPage(page CatalogPage) (*Configuration, error) {
	if page.IsRestart {
		t.catalog = NewCatalog()
		t.catalog.historyStart = page.Next.Base
	} else if page.CatalogRevision < t.SourceRevision {
		return nil, fmt.Errorf("the source has catalog revision %d, expected at least %d", page.CatalogRevision, t.SourceRevision)
	}
	if err := checkRowKinds(page.Rows...); err != nil {
		return nil, err
	}
	t.catalog.putRows(page.Rows...)
	t.Cursor, t.SourceRevision = page.Next, page.CatalogRevision
	switch {
	case page.Configuration == nil:
		return nil, nil
	case t.catalog.countRows() != page.RowCount: // Two sources may order the rows of format 1 differently.
		return nil, fmt.Errorf("the fetched catalog has %d rows, expected %d", t.catalog.countRows(), page.RowCount)
	}
	return page.Configuration.WithCatalog(t.catalog), nil
}

func checkRowKinds(rows ...*catalogRow) error {
	for _, row := range rows {
		if row.Kind >= rowKindCount {
			return fmt.Errorf("catalog row %q has the unknown kind %d", row.Name, row.Kind)
		}
	}
	return nil
}

// WithCatalog returns a shallow copy of c that has catalog.
func (c *Configuration) WithCatalog(catalog *Catalog) *Configuration {
	complete := *c
	complete.Catalog = catalog
	return &complete
}
