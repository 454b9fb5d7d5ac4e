package maintenance

import (
	"context"
	"errors"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
)

// ErrCatalogBehind means that the node's catalog is older than a tombstone, so it may lack the import that needs it.
var ErrCatalogBehind = errors.New("the node's catalog is older than the shard's changes")

// planCollection returns the only kind of command that may collect tombstones: one that spares those of open imports.
// The shard must have applied every tombstone through stable before configuration was read. now is in Unix milliseconds.
func (l *Leader) planCollection(configuration *control.Configuration, stable object.Version, now int64, limit uint64) (*shard.CollectTombstones, error) {
	if configuration.ClusterVersion >= release.VersionSettledKeys && configuration.CatalogRevision < l.Shard.GetRevision() {
		return nil, ErrCatalogBehind
	}
	return &shard.CollectTombstones{
		Stable: stable, Time: now, Limit: limit, ClusterVersion: configuration.ClusterVersion,
		ImportingBuckets: configuration.ListImportingBuckets(), ImportRevision: configuration.ImportRevision,
	}, nil
}

// RaiseStableVersion commits stable, which may collect one tombstone. Its parameters are those of planCollection.
func (l *Leader) RaiseStableVersion(ctx context.Context, configuration *control.Configuration, stable object.Version, now int64) error {
	command, err := l.planCollection(configuration, stable, now, 1)
	if err != nil {
		return err
	}
	return l.Commit(ctx, command)
}
