package scheduler

import (
	"context"
	"time"
)

// Traffic is a kind of message on the link to the other cluster.
type Traffic uint8

// The kinds of traffic.
const (
	TrafficRecords      Traffic = iota // Offers without a body, such as deletes and revocations.
	TrafficSmallBodies                 // Offers that carry the bodies of small objects.
	TrafficUrgentBodies                // Bodies for which a permission edit or a pull waits.
	TrafficOtherBodies
	trafficCount = iota
)

// byteCosts gives the three kinds of bodies the shares 4:4:1 of a full link.
var byteCosts = [trafficCount]int64{TrafficSmallBodies: 1, TrafficUrgentBodies: 1, TrafficOtherBodies: 4}

// getQueueClass returns the class in which t waits. ClassUser would not wait.
func (t Traffic) getQueueClass() Class { return ClassUrgent + Class(t) }

// Link is the Resource of the connections to the other cluster. TrafficRecords precedes the bodies, except that
// one piece of those follows priorityRatio messages. The kinds of bodies share the rest by bytes, so that none starves.
type Link struct {
	resource         *Resource
	observeRoundTrip func(time.Duration)

	// These are guarded by the mutex of resource.
	// finishTimes holds the virtual time at which each kind's last piece ends. It advances by byteCosts per byte.
	finishTimes [trafficCount]int64
	// virtualTime is the start of the latest piece. No later piece starts before it, so an idle kind saves no credit.
	virtualTime    int64
	overtakenCount int // The messages of TrafficRecords that have overtaken the waiting bodies.
	recentMinimum  RecentMinimum
}

// NewLink returns an idle link. observeRoundTrip receives the round trip of each whole piece, and must not call the link.
func (s *Scheduler) NewLink(observeRoundTrip func(time.Duration)) *Link {
	l := &Link{resource: s.NewResource(), observeRoundTrip: observeRoundTrip}
	l.resource.policy, l.resource.filterRoundTrip = l, l.filterRoundTripLocked
	return l
}

// filterRoundTripLocked returns the round trip that the window follows after a piece of byteCount bytes.
func (l *Link) filterRoundTripLocked(roundTrip, returnDelay time.Duration, byteCount int64) time.Duration {
	if byteCount >= minWindow/2 {
		l.observeRoundTrip(roundTrip)
	}
	roundTrip += min(l.resource.returnDelay, l.resource.baseRoundTrip/returnDelayDivisor) - returnDelay
	return l.recentMinimum.AddSample(roundTrip, filteredRoundTripCount*l.resource.baseRoundTrip)
}

// BeginTransfer is Resource.BeginTransfer for a message of the given traffic. It ignores the class of ctx.
func (l *Link) BeginTransfer(ctx context.Context, traffic Traffic, byteCount int64) (*Transfer, error) {
	return l.resource.BeginTransfer(WithClass(ctx, traffic.getQueueClass()), byteCount)
}

func (l *Link) selectClass(waiting *Queue[*operation]) Class {
	next := TrafficRecords
	for traffic := TrafficSmallBodies; traffic < trafficCount; traffic++ {
		isEarlier := next == TrafficRecords || l.getStartTime(traffic) < l.getStartTime(next)
		if isEarlier && waiting.hasItem(traffic.getQueueClass()) {
			next = traffic
		}
	}
	if next != TrafficRecords && waiting.hasItem(TrafficRecords.getQueueClass()) && l.overtakenCount < priorityRatio {
		l.overtakenCount++
		next = TrafficRecords
	}
	return next.getQueueClass()
}

func (l *Link) recordStart(class Class, byteCount int64) {
	if traffic := Traffic(class - ClassUrgent); traffic != TrafficRecords {
		l.virtualTime, l.overtakenCount = l.getStartTime(traffic), 0
		l.finishTimes[traffic] = l.virtualTime + byteCount*byteCosts[traffic]
	}
}

func (l *Link) getStartTime(traffic Traffic) int64 { return max(l.finishTimes[traffic], l.virtualTime) }
