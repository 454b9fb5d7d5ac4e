// Package wait suspends and wakes goroutines.
package wait

import (
	"context"
	"time"
)

// Sleep waits for duration. It returns the error of ctx if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Notify makes signal, a channel of capacity 1, ready to receive. It never blocks.
func Notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
