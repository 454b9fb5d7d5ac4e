package node

import (
	"context"
	"errors"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/topology"
)

// SeedReplicas adds the rows of getSeed to each shard replica of a stopped node, for benchmarks. It uses only FS, Config, ID and Logger of options.
func SeedReplicas(ctx context.Context, options Options, getSeed func(topology.ShardID) rowstore.Seed) (err error) {
	directory := options.Config.GetDataDirectory(options.ID)
	lock, err := openDataDirectory(options.FS, directory, options.getIdentity())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	rows := rowstore.Options{FS: options.FS, Directory: options.FS.PathJoin(directory, rowDirectory), Logger: options.Logger}
	return rowstore.SeedTables(ctx, rows, func(tableID uint32) rowstore.Seed {
		if multiraft.GroupID(tableID).IsControl() {
			return nil
		}
		return getSeed(topology.ShardID(tableID))
	})
}
