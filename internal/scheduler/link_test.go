package scheduler

import (
	"math"
	"testing"
)

// sendOverFullLink starts messageCount messages while each kind in sizes always has one waiting, and returns the bytes of each kind.
func sendOverFullLink(link *Link, sizes map[Traffic]int64, messageCount int) (sentBytes [trafficCount]int64) {
	var waiting Queue[*operation]
	for traffic := range sizes {
		waiting.Push(traffic.getQueueClass(), new(operation))
	}
	for range messageCount {
		class := link.selectClass(&waiting)
		traffic := Traffic(class - ClassUrgent)
		link.recordStart(class, sizes[traffic])
		sentBytes[traffic] += sizes[traffic]
	}
	return sentBytes
}

func TestLinkSharesBytesWhateverTheMessageSizes(t *testing.T) {
	link := new(Link)
	sendOverFullLink(link, map[Traffic]int64{TrafficSmallBodies: 4 << 10}, 10_000) // The idle kinds save no credit meanwhile.
	sent := sendOverFullLink(link, map[Traffic]int64{TrafficSmallBodies: 4 << 10, TrafficUrgentBodies: 64 << 10, TrafficOtherBodies: 16 << 10}, 10_000)
	for _, traffic := range []Traffic{TrafficSmallBodies, TrafficUrgentBodies} {
		if ratio := float64(sent[traffic]) / float64(sent[TrafficOtherBodies]); math.Abs(ratio-4) > 0.1 {
			t.Errorf("traffic %d got %.2f times the bytes of TrafficOtherBodies, expected 4", traffic, ratio)
		}
	}
}

func TestRecordsPrecedeBodiesWithoutStarvingThem(t *testing.T) {
	sizes, link := map[Traffic]int64{TrafficRecords: 1, TrafficUrgentBodies: 1}, new(Link)
	if sent := sendOverFullLink(link, sizes, priorityRatio); sent[TrafficUrgentBodies] != 0 {
		t.Errorf("%d of the first %d messages are bodies, expected none", sent[TrafficUrgentBodies], priorityRatio)
	}
	if sent := sendOverFullLink(link, sizes, 1); sent[TrafficUrgentBodies] != 1 {
		t.Errorf("message %d is not a body", priorityRatio+1)
	}
}
