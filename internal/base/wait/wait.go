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

// AcquireSlot takes one slot of a counting semaphore, or returns the error of ctx. Receiving from slots releases it.
func AcquireSlot(ctx context.Context, slots chan<- struct{}) error {
	select {
	case slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ForCallback runs start and returns the error that it passes to done, or that of ctx if ctx ends first.
func ForCallback(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	start(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
