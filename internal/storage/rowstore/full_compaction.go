package rowstore

import (
	"context"
	"fmt"
)

// GetRetentionFloor returns the last value of SetRetentionFloor.
func (s *Store) GetRetentionFloor() uint32 { return s.retentionFloor.Load() }

// CompactLog removes every segment below the retention floor, whatever its live share.
func (s *Store) CompactLog(ctx context.Context) error {
	if err := s.waitUntilBodiesListed(ctx); err != nil {
		return err
	}
	return s.compactor.RemoveAll(ctx)
}

// CompactIndex rewrites the index without its deleted and overwritten rows.
func (s *Store) CompactIndex(ctx context.Context) error {
	if space := s.log.GetSpace(); space.AvailableBytes < space.IndexBytes {
		return fmt.Errorf("rewriting the index needs %d free bytes, and the disk has %d", space.IndexBytes, space.AvailableBytes)
	}
	return s.trees.Compact(ctx)
}
