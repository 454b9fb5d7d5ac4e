package replication

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/scheduler"
)

// admitOffers waits until the primary's users allow offerCount further offers of a standby, in the class of ctx. The probes carry their slowdown.
func (w *worker) admitOffers(ctx context.Context, offerCount int) error {
	configuration := w.options.GetConfiguration()
	if configuration.GetPrimary() == w.cluster {
		return nil
	}
	return w.options.Scheduler.AdmitOffers(ctx, scheduler.OfferBatch{
		OfferCount:      offerCount,
		LeadershipRatio: w.computeLeadershipRatio(configuration),
		MinRate:         configuration.Settings.MinDrainRate,
	})
}

// computeLeadershipRatio returns the number of shards that the node leads, divided by its cluster's mean.
func (s *Service) computeLeadershipRatio(configuration *control.Configuration) float64 {
	ledCount := 0
	for _, group := range s.options.Host.ListGroups() {
		if !group.GetID().IsControl() && group.GetStatus().IsLeader {
			ledCount++
		}
	}
	return float64(ledCount*configuration.CountNodes(s.cluster)) / float64(configuration.GetShardCount())
}

// maxRoundIntervalFactor bounds what a drain adds to the replication lag of the primary's own writes.
const maxRoundIntervalFactor = 4

// getRoundInterval lengthens the primary's rounds while a drain delays its users. Each round costs a commit in both clusters.
func (w *worker) getRoundInterval() time.Duration {
	return time.Duration(float64(roundInterval) * min(w.options.Scheduler.GetDrainSlowdown(), maxRoundIntervalFactor))
}
