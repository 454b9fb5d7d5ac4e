package replication

import (
	"context"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/pack/packstore"
)

const (
	// refusalProbeInterval separates a shard's retries while all of them fail.
	refusalProbeInterval = 500 * time.Millisecond
	// permitsPerSuccess lets the retries regain their full rate within a few attempts.
	permitsPerSuccess = 4
	// minPacedRefusalCount exempts a shipment that has only lost a race.
	minPacedRefusalCount = 2
)

// refusalPacer limits the retries of all of a shard's content that the peer has refused, as it does on full disks.
// A backoff for each object would still send thousands of bodies in every period. It is safe for concurrent use.
type refusalPacer struct {
	turn     chan struct{} // Held by the first waiter.
	permits  chan struct{}
	probedAt time.Time // Guarded by turn.
}

func newRefusalPacer() refusalPacer {
	return refusalPacer{turn: make(chan struct{}, 1), permits: make(chan struct{}, maxShipmentsInFlight)}
}

// isRefusal reports whether err means that the peer has received content and not stored it.
func isRefusal(err error) bool {
	return errors.Is(err, errContentRefused) || errors.Is(err, errDiskFull) || errors.Is(err, packstore.ErrFull)
}

// waitForRetry waits until a shipment that the peer has refused refusalCount times in a row may be repeated.
func (p *refusalPacer) waitForRetry(ctx context.Context, refusalCount int) error {
	if refusalCount < minPacedRefusalCount {
		return nil
	}
	if err := wait.AcquireSlot(ctx, p.turn); err != nil {
		return err
	}
	defer func() { <-p.turn }()
	select {
	case <-p.permits:
	case <-time.After(refusalProbeInterval - time.Since(p.probedAt)):
		p.probedAt = time.Now()
	case <-ctx.Done():
	}
	return ctx.Err()
}

// recordSuccess follows the shipment of content that had been refused refusalCount times in a row.
func (p *refusalPacer) recordSuccess(refusalCount int) {
	for index := 0; refusalCount >= minPacedRefusalCount && index < permitsPerSuccess; index++ {
		wait.Notify(p.permits)
	}
}
