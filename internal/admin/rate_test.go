package admin

import (
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/replication"
	"github.com/epochstore/epochstore/internal/s3"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestTimeLeftFollowsTheNetShrinkage(t *testing.T) {
	for name, test := range map[string]struct {
		objects, bytes int64
		shrinkage      replication.Rate
		expected       float64 // Negative if unknown.
	}{
		"draining":               {800, 800, replication.Rate{Objects: 100, Bytes: 100}, 8},
		"bytes are slower":       {500, 900, replication.Rate{Objects: 250, Bytes: 50}, 18},
		"new changes":            {900, 900, replication.Rate{Objects: 50, Bytes: 50}, 18},
		"growing":                {1100, 1100, replication.Rate{Objects: -50, Bytes: -50}, -1},
		"empty":                  {0, 0, replication.Rate{Objects: 500, Bytes: 500}, 0},
		"only chunks ship":       {6, 120e6, replication.Rate{Bytes: 2e6}, 60},
		"no content has shipped": {6, 120e6, replication.Rate{Objects: 200}, -1},
		"only deletes":           {1000, 0, replication.Rate{Objects: 100}, 10},
	} {
		report := ShardReport{
			Status:   shard.Status{Counters: []shard.EpochCounters{{Epoch: 1, BacklogObjects: test.objects, BacklogBytes: test.bytes}}},
			Progress: replication.Progress{Epochs: map[object.Epoch]replication.EpochProgress{1: {Shipping: replication.Rate{Objects: 300}, Shrinkage: test.shrinkage}}},
		}
		backlog := measureBacklog(map[topology.ShardID]shardState{0: {ShardReport: report}}, 1)
		secondsLeft := -1.0
		if backlog.SecondsLeft != nil {
			secondsLeft = *backlog.SecondsLeft
		}
		if math.Abs(secondsLeft-test.expected) > 0.02 || *backlog.ObjectsPerSecond != 300 {
			t.Errorf("%s: %v s left at %v objects/s, expected %v s at 300", name, secondsLeft, *backlog.ObjectsPerSecond, test.expected)
		}
	}
}

func TestShippingStateIgnoresShardsWithoutABacklog(t *testing.T) {
	for expected, progress := range map[ShippingState]replication.Progress{
		ShippingActive:  {Epochs: map[object.Epoch]replication.EpochProgress{1: {IdleDuration: stallTimeout - 1}}},
		ShippingStalled: {Epochs: map[object.Epoch]replication.EpochProgress{1: {IdleDuration: stallTimeout}}},
		ShippingBlocked: {PeerSilence: replication.PeerSilenceLimit},
	} {
		backlog := measureBacklog(map[topology.ShardID]shardState{
			0: {ShardReport: ShardReport{Status: shard.Status{Counters: []shard.EpochCounters{{Epoch: 1, BacklogObjects: 1}}}, Progress: progress}},
			1: {ShardReport: ShardReport{Status: shard.Status{Counters: []shard.EpochCounters{{Epoch: 1}}}}},
		}, 1)
		if backlog.Shipping != expected {
			t.Errorf("the state is %s, expected %s", backlog.Shipping, expected)
		}
	}
}

func TestQuantilesInterpolateWithinABucket(t *testing.T) {
	var counts latencyCounts
	counts[0], counts[3] = 98, 2
	rate := counts.getRate(4)
	expectedP50, expectedP99 := s3.LatencyBounds[0].Seconds()*50/98, (s3.LatencyBounds[2]+s3.LatencyBounds[3]).Seconds()/2
	if rate.PerSecond != 25 || math.Abs(*rate.P50Seconds-expectedP50) > 1e-9 || math.Abs(*rate.P99Seconds-expectedP99) > 1e-9 {
		t.Errorf("%v/s with p50 %v and p99 %v, expected 25/s, %v and %v", rate.PerSecond, *rate.P50Seconds, *rate.P99Seconds, expectedP50, expectedP99)
	}
}
