package sender

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestUnitReadWaitsForItsLockUntilTheContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		worker := new(Service).NewWorker(new(peer.Session)) // It has no shard, so a read would panic.
		for _, lock := range worker.unitReadLocks {
			lock <- struct{}{}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := worker.readUnitExclusively(ctx, new(shard.Merge), shard.UnitQuery{}, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("readUnitExclusively returned %v, expected %v", err, context.DeadlineExceeded)
		}
		for index, lock := range worker.unitReadLocks {
			if len(lock) == 0 {
				t.Errorf("readUnitExclusively released lock %d, which it did not hold", index)
			}
		}
	})
}
