package replication

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

func TestBlobLocksExcludeOnlyOverlappingTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		locks, start := blobLocks{held: map[object.BlobID]chan struct{}{}}, time.Now()
		var transfers sync.WaitGroup
		// A transfer holds its blobs for a minute.
		startTransfer := func(timeout, expectedWait time.Duration, expectedError error, blobs ...byte) {
			transfers.Go(func() {
				var parts []object.Part
				for _, blob := range blobs {
					parts = append(parts, object.Part{Blob: object.BlobID{blob}})
				}
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				unlock, err := locks.lockBlobs(ctx, parts)
				if !errors.Is(err, expectedError) || time.Since(start) != expectedWait {
					t.Errorf("lockBlobs(%v) returned %v after %v, expected %v after %v", blobs, err, time.Since(start), expectedError, expectedWait)
				}
				if err == nil {
					time.Sleep(time.Minute)
					unlock()
				}
			})
			synctest.Wait()
		}
		startTransfer(time.Hour, 0, nil, 1, 1)
		startTransfer(time.Hour, time.Minute, nil, 2, 1)
		startTransfer(time.Hour, 0, nil, 2) // The waiting transfer holds none of its blobs.
		startTransfer(time.Second, time.Second, context.DeadlineExceeded, 3, 2)
		if transfers.Wait(); len(locks.held) > 0 {
			t.Errorf("blobs %v are still locked", locks.held)
		}
	})
}
