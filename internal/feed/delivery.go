package feed

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:vartuple Delivery

// Delivery is the progress of one notification target in one shard. The primary logs it in both clusters.
type Delivery struct {
	Target   string
	Revision uint64       // See notification.Rule. A Delivery for other rules has another.
	Epoch    object.Epoch // In which the primary recorded it.
	// These are as in ShardCursor.
	Cluster      topology.Site
	Incarnations uint64
	Position     Position
}

// FindDelivery returns the zero Delivery if target has none.
func (s *State) FindDelivery(target string) Delivery {
	if index := slices.IndexFunc(s.Deliveries, func(stored Delivery) bool { return stored.Target == target }); index >= 0 {
		return s.Deliveries[index]
	}
	return Delivery{}
}

// RecordDelivery stores delivery, unless it is a delayed one of an earlier primary or of earlier rules.
func (s *State) RecordDelivery(delivery Delivery) {
	if stored := s.FindDelivery(delivery.Target); delivery.Revision > stored.Revision || (delivery.Revision == stored.Revision && delivery.Epoch >= stored.Epoch) {
		s.Deliveries = append(slices.DeleteFunc(slices.Clone(s.Deliveries), func(other Delivery) bool { return other.Target == delivery.Target }), delivery)
	}
}
