package replication

import (
	"context"

	"github.com/epochstore/epochstore/internal/scheduler"
)

// admitOffers waits until the primary's users allow offerCount further offers of a standby, in the class of ctx. The probes carry their slowdown.
func (w *worker) admitOffers(ctx context.Context, offerCount int) error {
	configuration, ledCount := w.options.GetConfiguration(), 0
	if configuration.GetPrimary() == w.cluster {
		return nil
	}
	for _, group := range w.options.Host.ListGroups() {
		if !group.GetID().IsControl() && group.GetStatus().IsLeader {
			ledCount++
		}
	}
	return w.options.Scheduler.AdmitOffers(ctx, scheduler.OfferBatch{
		OfferCount:      offerCount,
		LeadershipRatio: float64(ledCount*configuration.CountNodes(w.cluster)) / float64(configuration.GetShardCount()),
		MinRate:         configuration.Settings.MinDrainRate,
	})
}
