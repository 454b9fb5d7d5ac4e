package shardrpc

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	testListNodeCount = 40
	testListInterval  = testListNodeCount * listIntervalPerNode
)

var errUnreadablePrefix = errors.New("the prefix is unreadable")

// newTestBatcher answers each query after roundTrip with its prefix and the time at which its batch was sent.
func newTestBatcher(roundTrip time.Duration, batchCount *atomic.Int64) *listBatcher {
	return &listBatcher{
		countNodes: func() int { return testListNodeCount },
		collectRounds: func(ctx context.Context, queries []ListQuery) (rounds []listRound, err error) {
			batchCount.Add(1)
			if len(queries) > maxListBatchLength {
				return nil, ErrOverloaded
			}
			for _, query := range queries {
				if query.Prefix == "unreadable" {
					err = errUnreadablePrefix
				}
				entry := ListEntry{Position: ListPosition{Name: query.Prefix}, Time: time.Now().UnixNano()}
				rounds = append(rounds, listRound{pages: []nodePage{{Entries: []ListEntry{entry}}}})
			}
			select {
			case <-time.After(roundTrip):
				return rounds, err
			case <-ctx.Done():
				return nil, ErrUnavailable
			}
		},
	}
}

func checkBatchedListing(t *testing.T, batcher *listBatcher, prefix string, maxDuration time.Duration) {
	start := time.Now()
	round, err := batcher.collectRound(t.Context(), ListQuery{Prefix: prefix})
	if err != nil {
		t.Errorf("listing of %q failed: %v", prefix, err)
		return
	}
	if entry := round.pages[0].Entries[0]; entry.Position.Name != prefix || entry.Time < start.UnixNano() {
		t.Errorf("listing of %q at %d got the page of %q as of %d", prefix, start.UnixNano(), entry.Position.Name, entry.Time)
	}
	if duration := time.Since(start); duration > maxDuration {
		t.Errorf("listing of %q took %v, expected at most %v", prefix, duration, maxDuration)
	}
}

func TestConcurrentListingsShareRequests(t *testing.T) {
	const listingCount = 800
	for _, test := range []struct {
		gap, roundTrip time.Duration
		maxBatchCount  int64
	}{
		{testListInterval / 8, 2 * time.Millisecond, listingCount/8 + 2},
		{testListInterval / 8, time.Second, listingCount/8 + 2},
		{time.Microsecond, 2 * time.Millisecond, listingCount/maxListBatchLength + 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			var batchCount atomic.Int64
			var listings sync.WaitGroup
			batcher := newTestBatcher(test.roundTrip, &batchCount)
			for index := range listingCount {
				listings.Go(func() { checkBatchedListing(t, batcher, strconv.Itoa(index), testListInterval+test.roundTrip) })
				time.Sleep(test.gap)
			}
			if listings.Wait(); batchCount.Load() > test.maxBatchCount {
				t.Errorf("listings %v apart took %d batches, expected at most %d", test.gap, batchCount.Load(), test.maxBatchCount)
			}
		})
	}
}

func TestSequentialListingsDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batcher := newTestBatcher(time.Millisecond, new(atomic.Int64))
		for index := range 5 {
			checkBatchedListing(t, batcher, strconv.Itoa(index), time.Millisecond)
		}
	})
}

func TestFailedOrCanceledListingDoesNotAffectItsBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batcher := newTestBatcher(time.Second, new(atomic.Int64))
		var listings sync.WaitGroup
		defer listings.Wait()
		listings.Go(func() { checkBatchedListing(t, batcher, "first", time.Second) })
		synctest.Wait()
		for _, test := range []struct {
			prefix   string
			timeout  time.Duration
			expected error
		}{{"unsent", time.Millisecond, context.DeadlineExceeded}, {"sent", time.Second / 2, context.DeadlineExceeded}, {"unreadable", time.Minute, errUnreadablePrefix}} {
			listings.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
				defer cancel()
				if _, err := batcher.collectRound(ctx, ListQuery{Prefix: test.prefix}); !errors.Is(err, test.expected) {
					t.Errorf("listing of %q returned %v, expected %v", test.prefix, err, test.expected)
				}
			})
			synctest.Wait()
		}
		checkBatchedListing(t, batcher, "last", 3*time.Second)
	})
}

func TestSlowRepliesFillBatches(t *testing.T) {
	const listingCount, roundTrip = 3200, 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var batchCount atomic.Int64
		var listings sync.WaitGroup
		batcher := newTestBatcher(roundTrip, &batchCount)
		for index := range listingCount {
			listings.Go(func() {
				checkBatchedListing(t, batcher, strconv.Itoa(index), roundTrip+maxListIntervalFactor*testListInterval)
			})
			time.Sleep(testListInterval / 4)
		}
		if listings.Wait(); batchCount.Load() > listingCount/14 {
			t.Errorf("%d listings took %d batches, expected at most %d", listingCount, batchCount.Load(), listingCount/14)
		}
	})
}
