package main

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/node"
)

// slowNode is a stoppableNode whose shutdown phases take the given durations.
type slowNode struct {
	requestDuration, closeDuration time.Duration
	closeError                     error
	testDone                       <-chan struct{}
}

func (n slowNode) FinishRequests(ctx context.Context) { _ = wait.Sleep(ctx, n.requestDuration) }

func (n slowNode) HandOffAndClose(context.Context) error {
	select {
	case <-time.After(n.closeDuration):
	case <-n.testDone:
	}
	return n.closeError
}

func TestShutdownEndsWhenCloseBlocks(t *testing.T) {
	for name, test := range map[string]struct {
		running          slowNode
		expectedDuration time.Duration
		expectedError    error
	}{
		"slow close":    {slowNode{closeDuration: 59 * time.Second}, 59 * time.Second, nil},
		"failed close":  {slowNode{closeError: io.ErrShortWrite}, 0, io.ErrShortWrite},
		"long transfer": {slowNode{requestDuration: 14 * time.Minute, closeDuration: time.Second}, 14*time.Minute + time.Second, nil},
		"blocked close": {slowNode{requestDuration: time.Second, closeDuration: time.Hour}, 61 * time.Second, errShutdownTimeout},
		"blocked request and close": {
			slowNode{requestDuration: time.Hour, closeDuration: time.Hour}, node.ShutdownTimeout + 25*time.Second, errShutdownTimeout,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				test.running.testDone = t.Context().Done()
				start := time.Now()
				err := shutDownNode(t.Context(), test.running)
				if elapsed := time.Since(start); !errors.Is(err, test.expectedError) || elapsed != test.expectedDuration {
					t.Errorf("returned %v after %v, expected %v after %v", err, elapsed, test.expectedError, test.expectedDuration)
				}
			})
		})
	}
}

func TestStopEndsABlockedStart(t *testing.T) {
	const stopDelay = 10 * time.Minute
	for name, test := range map[string]struct {
		startDuration, expectedDuration time.Duration
		expectedError                   error
	}{
		"slow start":           {5 * time.Minute, 5 * time.Minute, nil},
		"start after the stop": {stopDelay + time.Second, stopDelay + time.Second, nil},
		"blocked start":        {time.Hour, stopDelay + closeTimeout, errShutdownTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), stopDelay)
				defer cancel()
				startedAt := time.Now()
				_, err := startNodeWithStopTimeout(ctx, func() (*node.Node, error) { return nil, wait.Sleep(t.Context(), test.startDuration) })
				if elapsed := time.Since(startedAt); !errors.Is(err, test.expectedError) || elapsed != test.expectedDuration {
					t.Errorf("returned %v after %v, expected %v after %v", err, elapsed, test.expectedError, test.expectedDuration)
				}
			})
		})
	}
}
