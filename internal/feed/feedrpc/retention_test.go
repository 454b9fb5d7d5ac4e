package feedrpc

import (
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/feed"
)

func TestBusyFeedCannotEvictAQuietOne(t *testing.T) {
	for total, expected := range map[uint64]uint64{2000: math.MaxUint64, 1000: 690, 400: 195, 15: 5} {
		if limit := computeSizeLimit([]uint64{1000, 10, 300}, total); limit != expected {
			t.Errorf("a total of %d gives each feed the limit %d, expected %d", total, limit, expected)
		}
	}
}

func TestTrimStopsAtTheFirstPageWithinBothLimits(t *testing.T) {
	const pageCount, pageSize = 10, 100
	log := feed.Log{State: feed.State{Tail: pageCount, TailBytes: pageCount * pageSize}, ScanPages: func(from uint64, visit func(*feed.Page) bool) error {
		for ; from < pageCount; from++ {
			if !visit(&feed.Page{PageHeader: feed.PageHeader{Start: from, End: from + 1, EndBytes: (from + 1) * pageSize, Time: int64(from)}}) {
				break
			}
		}
		return nil
	}}
	for _, test := range []struct {
		expiryTime          int64
		sizeLimit, expected uint64
	}{{0, 1000, 0}, {3, 1000, 3}, {3, 450, 6}, {0, 0, 10}} {
		if command, hasMore, err := planTrim(log, test.expiryTime, test.sizeLimit); command.End != test.expected || hasMore || err != nil {
			t.Errorf("%+v trims to %d with hasMore %v and error %v", test, command.End, hasMore, err)
		}
	}
}
