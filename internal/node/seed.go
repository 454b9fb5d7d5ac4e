package node

import (
	"context"
	"errors"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/topology"
)

// SeedReplicas adds the rows of getSeed to each shard replica of a stopped node, for benchmarks. It uses only FS, Config, ID, MasterKey and Logger of options.
func SeedReplicas(ctx context.Context, options Options, getSeed func(topology.ShardID) rowstore.Seed) (err error) {
	options.applyDefaults()
	data, err := unlockDataDirectory(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, data.Close()) }()
	rows := rowstore.Options{FS: data.files, Directory: data.files.PathJoin(data.path, rowDirectory), Logger: options.Logger}
	return rowstore.SeedTables(ctx, rows, func(tableID uint32) rowstore.Seed {
		if multiraft.GroupID(tableID).IsControl() {
			return nil
		}
		return getSeed(topology.ShardID(tableID))
	})
}
