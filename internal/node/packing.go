package node

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packing"
	"github.com/epochstore/epochstore/internal/topology"
)

func (n *Node) startPacking() error {
	findLogDisk, err := n.newLogDiskFinder()
	if err != nil {
		return err
	}
	n.packing = packing.Start(packing.Options{
		GetCompactedBytes: n.store.GetCompactedBytes,
		FindLogDisk:       findLogDisk,
		Node:              n.options.ID,
		Host:              n.host,
		Log:               n.log,
		Packs:             n.packs,
		Scheduler:         n.scheduler,
		GetConfiguration:  n.control.GetConfiguration,
		Now:               n.options.Now,
		PackAge:           time.Duration(n.options.Config.PackAgeSeconds) * time.Second,
		Logger:            n.options.Logger,
	})
	n.stopLater(n.packing.Close)
	action := transport.Action[topology.ShardID]{Name: "compact_shards", Role: pki.RoleManage, IsRepetitive: true}
	transport.HandleAction(n.transport, operator.MethodCompactShard, action, n.handleCompactShard)
	return nil
}

// packReader reads through the node's pack store, which starts after the replicas are opened.
type packReader struct{ node *Node }

// Read implements pack.Reader.
func (r packReader) Read(ctx context.Context, layout *pack.Layout, offset int64, target []byte) error {
	return r.node.packs.Read(ctx, layout, offset, target)
}
