package node

import (
	"context"

	"github.com/epochstore/epochstore/internal/storage/pack"
)

// packReader reads through the node's pack store, which starts after the replicas are opened.
type packReader struct{ node *Node }

// Read implements pack.Reader.
func (r packReader) Read(ctx context.Context, layout *pack.Layout, offset int64, target []byte) error {
	return r.node.packs.Read(ctx, layout, offset, target)
}
