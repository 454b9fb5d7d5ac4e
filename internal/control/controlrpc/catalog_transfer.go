package controlrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

const catalogPageTimeout = 2 * time.Second

// adoptFrom is Adopt for a Configuration whose Catalog, or a later one, source has.
func (r *Remote) adoptFrom(ctx context.Context, source topology.NodeID, configuration *control.Configuration) error {
	if r.lacksCatalog(configuration) {
		if err := r.checkBeforeTransfer(configuration); err != nil {
			return err
		}
		if !r.GetConfiguration().IsMember(source) {
			r.onUnknownSource(configuration)
		}
		if err := r.fetchCatalog(ctx, source, configuration); errors.Is(err, errNoSpace) {
			return err
		} else if err != nil {
			return fmt.Errorf("%w: fetch the catalog from node %s: %s", control.ErrUnavailable, source, err.Error())
		}
	}
	return r.adoptConfiguration(source, configuration)
}

// checkBeforeTransfer lets a node act on a forced failover without waiting for its catalog.
func (r *Remote) checkBeforeTransfer(configuration *control.Configuration) error {
	if configuration.GetGeneration() <= r.GetConfiguration().GetGeneration() {
		return nil
	}
	defer r.lockAdoption()()
	if err := r.GetConfiguration().CheckHistory(configuration); err != nil {
		return err
	}
	return r.checkAdoptable(configuration)
}

// lacksCatalog reports whether r must fetch rows to adopt configuration, which may be nil.
func (r *Remote) lacksCatalog(configuration *control.Configuration) bool {
	known := r.GetConfiguration()
	return configuration != nil && configuration.Revision > known.Revision && known.Catalog != nil &&
		configuration.CheckFormat() == nil && r.attachCatalog(known, configuration) == nil
}

// attachCatalog returns next with its Catalog, or nil if known cannot supply that.
func (r *Remote) attachCatalog(known, next *control.Configuration) *control.Configuration {
	switch {
	case next.Catalog != nil || known.Catalog == nil:
		return next
	case known.SharesCatalog(next):
		return next.WithCatalog(known.Catalog)
	case next.IsRetired(r.transport.GetSelf()): // It learns that it must stop, but gets no further row.
		stale := next.WithCatalog(known.Catalog)
		stale.CatalogRevision = known.CatalogRevision
		return stale
	}
	return nil
}

// fetchCatalog adopts the Configuration of source, unless a concurrent call makes that
// unnecessary for target. If a page does not arrive, the next call continues the transfer.
func (r *Remote) fetchCatalog(ctx context.Context, source topology.NodeID, target *control.Configuration) error {
	if err := r.transferLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.transferLock.Release(1)
	for r.lacksCatalog(target) {
		r.prepareTransfer(target)
		page, err := r.fetchPage(ctx, source, r.transfer.Cursor)
		if err != nil {
			return err
		}
		fetched, err := r.transfer.AddPage(page)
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

// prepareTransfer starts a transfer, unless the incomplete one can continue towards target. The caller holds transferLock.
func (r *Remote) prepareTransfer(target *control.Configuration) {
	known := r.GetConfiguration()
	isDiverged := target.HasDivergedFrom(known)
	if isDiverged != r.isTransferDiverged {
		r.transfer, r.isTransferDiverged = nil, isDiverged
	}
	switch {
	case isDiverged: // No known row is valid, and the two CatalogRevisions are not comparable.
		r.transfer = cmp.Or(r.transfer, new(control.CatalogTransfer))
	case r.transfer == nil || r.transfer.SourceRevision < known.CatalogRevision:
		r.transfer = control.NewCatalogTransfer(known)
	}
}

func (r *Remote) fetchPage(ctx context.Context, source topology.NodeID, cursor control.CatalogCursor) (control.CatalogPage, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogPageTimeout)
	defer cancel()
	return transport.CallJSON[control.CatalogPage](ctx, r.transport, source, transport.LaneControl, methodFetchCatalog, cursor)
}

// DownloadCatalog is Refresh for an operator who needs every row of the Catalog.
func (r *Remote) DownloadCatalog(ctx context.Context) (*control.Configuration, error) {
	if _, err := r.Refresh(ctx); err != nil {
		return nil, err
	}
	for transfer := new(control.CatalogTransfer); ; {
		page, err := r.fetchPage(ctx, topology.NodeID(r.leader.Load()), transfer.Cursor)
		if err != nil {
			return nil, fmt.Errorf("fetch the catalog: %w", err)
		}
		if fetched, err := transfer.AddPage(page); fetched != nil || err != nil {
			return fetched, err
		}
	}
}

func (c *Client) handleFetchCatalog(ctx context.Context, _ topology.NodeID, cursor control.CatalogCursor) (control.CatalogPage, error) {
	configuration := c.GetConfiguration()
	// The leader announces what its replica has applied, which it may not have adopted yet.
	if applied := c.applied.Load(); applied != nil && applied.Revision >= configuration.Revision {
		configuration = applied
	} else if configuration.IsRetired(c.self) {
		return control.CatalogPage{}, ErrRetired
	}
	if configuration.HasPlaintextSecrets() {
		if err := c.transport.RequireRole(ctx, pki.RoleManage, "read_plaintext_secrets", ""); err != nil {
			return control.CatalogPage{}, err
		}
	}
	return configuration.ReadCatalogPage(cursor, control.CatalogPageSize), nil
}
