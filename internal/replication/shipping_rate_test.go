package replication

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

var sweepsRates = flag.Bool("sweep-rates", false, "run TestSweepShippingRates")

// backlogShape describes a backlog of equal objects.
type backlogShape struct {
	bodySize    int
	isMultipart bool
	roundTrip   time.Duration
	isDrain     bool // Otherwise the primary ships it.
}

// measureShippingRate returns the objects a second that the protocol admits. Processors and disks take no virtual time.
func (h *harness) measureShippingRate(shape backlogShape, objectCount int) float64 {
	h.setRoundTrip(shape.roundTrip)
	h.writeVersion, h.uploadsBlobs = release.MaxClusterVersion, shape.isMultipart
	resume := h.suspendOffers(clusterA)
	h.uploadObjects("key", objectCount, shape.bodySize)
	if shape.isDrain {
		h.failOver()
	}
	h.network.Heal()
	time.Sleep(2 * time.Second)
	resume()
	start := time.Now()
	h.waitUntil("the backlog is empty", func() bool { return h.getBacklog(clusterA) == 0 })
	return float64(objectCount) / time.Since(start).Seconds()
}

// A shard's users can write a few thousand small objects a second, and tens of megabytes.
func TestBacklogOfSmallDeferredBodiesOutrunsItsUsers(t *testing.T) {
	for _, test := range []struct {
		backlogShape
		objectCount, minRate int
	}{
		{backlogShape{bodySize: 150 << 10, isMultipart: true, roundTrip: 10 * time.Millisecond}, 200, 200},
		{backlogShape{bodySize: 4 << 10, isMultipart: true, roundTrip: 10 * time.Millisecond}, 2500, 4000},
		{backlogShape{bodySize: 9 << 10, roundTrip: 10 * time.Millisecond}, 2500, 4000},
	} {
		t.Run(fmt.Sprintf("%+v", test.backlogShape), func(t *testing.T) {
			runHarness(t, func(h *harness) {
				if rate := h.measureShippingRate(test.backlogShape, test.objectCount); rate < float64(test.minRate) {
					t.Errorf("the backlog shipped at %.0f objects a second, expected at least %d", rate, test.minRate)
				}
			})
		})
	}
}

func TestSteadyRoundsDoNotWaitForAPack(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.linkRate.SetLimit(2 * object.ChunkSize)
		h.uploadObjects("photo", 40, object.ChunkSize)
		time.Sleep(2 * maxSteadyRoundAge)
		for index := range 5 {
			name := fmt.Sprint("thumbnail", index)
			h.requireShippedWithin(maxPackAge*4/5, name, h.uploadObject(name, thumbnailSize))
			time.Sleep(maxPackAge / 3)
		}
		h.finishDrain()
	})
}

// TestSweepShippingRates prints the table of journal/rate-cliffs.md.
func TestSweepShippingRates(t *testing.T) {
	if !*sweepsRates {
		t.Skip("it takes minutes, and needs -sweep-rates")
	}
	var shapes []backlogShape
	for _, roundTrip := range []time.Duration{time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond} {
		for _, isDrain := range []bool{false, true} {
			for _, size := range []int{0, 512, 4 << 10, 9 << 10, 32 << 10, 150 << 10, object.ChunkSize, 8 * object.ChunkSize} {
				shapes = append(shapes, backlogShape{size, false, roundTrip, isDrain})
			}
			for _, size := range []int{1 << 10, 9 << 10, 64 << 10, 150 << 10} {
				shapes = append(shapes, backlogShape{size, true, roundTrip, isDrain})
			}
		}
	}
	for _, shape := range shapes {
		t.Run(fmt.Sprintf("%+v", shape), func(t *testing.T) {
			runHarness(t, func(h *harness) {
				rate := h.measureShippingRate(shape, min(12000, (128<<20)/max(1, shape.bodySize)))
				t.Logf("%.0f objects/s, %.1f MB/s", rate, rate*float64(shape.bodySize)/1e6)
				h.requireConvergence()
			})
		})
	}
}
