package main

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
)

func TestVerifyPrintsProgressOncePerInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		printProgress := newVerifyProgressPrinter(&output)
		for second := range int64(12) {
			printProgress(admin.VerifyProgress{ObjectCount: 1000 * second, ExpectedObjectCount: 8000, FinishedShardCount: int(second / 6), ShardCount: 2})
			time.Sleep(time.Second)
		}
		const expected = "5s: compared 5,000 objects (62%), finished 0 of 2 shards\n10s: compared 10,000 objects (100%), finished 1 of 2 shards\n"
		if output.String() != expected {
			t.Errorf("printed %q, expected %q", output.String(), expected)
		}
	})
}
