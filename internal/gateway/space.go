package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// spaceTimeout is how long a small write waits for space that is being freed.
const spaceTimeout = 3 * time.Second

// retryWhileSpaceIsPending repeats write for up to timeout.
func retryWhileSpaceIsPending(ctx context.Context, timeout time.Duration, write func() error) error {
	start := time.Now()
	for delay := 4 * minOverloadDelay; ; delay = min(2*delay, maxOverloadDelay) {
		err := write()
		if !errors.Is(err, shardrpc.ErrSpacePending) || errors.Is(err, ErrOutcomeUnknown) || time.Since(start) > timeout || wait.Sleep(ctx, delay) != nil {
			return err
		}
	}
}

// waitForPackSpace delays a pack of chunks while uploads are throttled. A refusal wastes the transfer so far, so it waits for up to overloadTimeout.
func (g *Gateway) waitForPackSpace(ctx context.Context) error {
	return retryWhileSpaceIsPending(ctx, overloadTimeout, func() error {
		if g.shouldDelayPack(false) {
			return shardrpc.ErrSpacePending
		}
		return nil
	})
}

// retryingStore repeats a pack that full disks have refused while their space is being freed.
type retryingStore struct{ gateway *Gateway }

// Write implements packwriter.Store.
func (s retryingStore) Write(ctx context.Context, id pack.ID, data []byte, strength pack.Strength) (layout pack.Layout, err error) {
	err = retryWhileSpaceIsPending(ctx, spaceTimeout, func() error {
		if layout, err = s.gateway.packs.Write(ctx, id, data, strength); errors.Is(err, packstore.ErrFull) && s.gateway.shouldDelayPack(true) {
			return shardrpc.ErrSpacePending
		}
		return err
	})
	return layout, err
}

// deleteRefusedPack frees the fragments of layout if err refused its commit for space. Such disks cannot wait for the collection of orphans.
func (g *Gateway) deleteRefusedPack(layout *pack.Layout, err error) {
	if errors.Is(err, shardrpc.ErrDiskFull) || errors.Is(err, shardrpc.ErrSpacePending) {
		g.packs.Delete(layout)
	}
}
