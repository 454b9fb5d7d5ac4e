package devcluster

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/tools/archive"
	"github.com/epochstore/epochstore/internal/topology"
)

// concurrentSeedCount bounds the nodes whose indexes are open in this process.
const concurrentSeedCount = 6

func makeSeedFault(isVersioned bool) applyFunc {
	return func(ctx context.Context, c *Cluster, arguments []string) error {
		objects, err := archive.ParseArguments(arguments[0], arguments[1], arguments[2])
		if err != nil {
			return err
		}
		objects.IsVersioned = isVersioned
		return c.seedArchive(ctx, objects)
	}
}

func (c *Cluster) seedArchive(ctx context.Context, objects archive.Archive) error {
	ids := c.ListNodes(topology.Clusters[:]...)
	for _, id := range ids {
		if c.getRunningProcess(id) != nil {
			return fmt.Errorf("node %s is running, expected both clusters to be stopped", id)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentSeedCount)
	for _, id := range ids {
		group.Go(func() error {
			return objects.SeedNode(ctx, node.Options{FS: NominalFS{vfs.Default}, Config: c.GetConfig(), ID: id, Logger: slog.New(slog.DiscardHandler)})
		})
	}
	return group.Wait()
}
