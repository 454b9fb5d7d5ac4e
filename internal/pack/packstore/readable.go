package packstore

import (
	"context"

	"github.com/epochstore/epochstore/internal/pack"
)

// IsReadable reports whether each data fragment of layout exists or can be decoded.
func (s *Store) IsReadable(ctx context.Context, layout *pack.Layout) bool {
	for offset := int64(0); offset < layout.Size; offset += layout.CellSize {
		if s.Read(ctx, layout, offset, make([]byte, 1)) != nil {
			return false
		}
	}
	return true
}
