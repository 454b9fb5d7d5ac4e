package admin

import (
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// findEpochRecord returns the record of epoch. If a forced failover skipped
// that number, it returns the record of the same cluster that stands for it.
func (d *deployment) findEpochRecord(epoch object.Epoch) (record control.EpochRecord, found bool) {
	index := slices.IndexFunc(d.Epochs, func(record control.EpochRecord) bool { return record.Epoch >= epoch })
	switch {
	case index >= 0 && d.Epochs[index].Epoch == epoch:
		return d.Epochs[index], true
	case index < 2 || d.Epochs[index-1].Reason != control.ReasonSkipped:
		return control.EpochRecord{}, false
	case topology.GetOwner(d.Epochs[index-1].Epoch) == topology.GetOwner(epoch):
		return d.Epochs[index-1], true
	}
	return d.Epochs[index-2], true
}

// listCoveredEpochs returns the other epochs for which the record of epoch stands, and in which the shards have counted changes.
func (s *snapshot) listCoveredEpochs(epoch object.Epoch) (covered []object.Epoch) {
	for _, counted := range slices.Sorted(maps.Keys(sumCounters(s.shards[topology.GetOwner(epoch)]))) {
		if record, found := s.deployment.findEpochRecord(counted); found && record.Epoch == epoch && counted != epoch {
			covered = append(covered, counted)
		}
	}
	return covered
}
