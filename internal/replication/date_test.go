package replication

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestWrongClockOfTheSenderDatesNoObject(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.failOver()
		now := time.Now().UnixMilli()
		offer := shard.Offer{Key: makeKey("photo")}
		offer.Record.SetVersions(object.AllRegisters, object.Version{Epoch: 1, Sequence: 1})
		offer.Record.SetDate(object.Date{Time: now, Epoch: 1, Conflict: now})
		merge := &shard.Merge{Epoch: 2, Time: time.Now().AddDate(1, 0, 0).UnixMilli(), Offers: []shard.Offer{offer}}
		_, err := h.getWorker(clusterB).receiveOffers(h.t.Context(), &header{}, shard.EncodeCommand(merge))
		h.requireNoError(err)
		if date, expected := h.readObject(clusterB, "photo").Record.GetLastModified(), object.GetNextSecond(now); date != expected {
			h.t.Errorf("the date is %d, expected %d", date, expected)
		}
	})
}
