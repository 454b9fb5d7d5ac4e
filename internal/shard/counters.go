package shard

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple EpochCounters CounterUpdate

// MaxCountedEpochs is the number of epochs whose counters are kept. Those of an
// epoch with a backlog are always kept.
const MaxCountedEpochs = 8

// EpochCounters counts the dirty entries of one epoch: those still unshipped, and
// the results of the others. Epoch 0 counts the copy to a rebuilt peer.
type EpochCounters struct {
	Epoch             object.Epoch
	BacklogObjects    int64
	BacklogBytes      int64
	SettledObjects    int64
	SettledBytes      int64
	SupersededObjects int64    // Settled objects with a superseded register.
	Applied           [4]int64 // Per register, in the order of object.RegisterNames.
	Superseded        [4]int64
}

// CounterUpdate sums the results of dirty entries.
type CounterUpdate struct {
	Increments []EpochCounters // The backlog fields are unused.
	LegacyKeys []legacySupersededKey
}

func (u *CounterUpdate) addResult(epoch object.Epoch, size int64, result EntryResult) {
	increment := findOrInsertCounters(&u.Increments, epoch)
	increment.SettledObjects++
	increment.SettledBytes += size
	for index := range object.RegisterCount {
		increment.Applied[index] += int64(result.Applied >> index & 1)
		increment.Superseded[index] += int64(result.Superseded >> index & 1)
	}
	if result.Superseded != 0 {
		increment.SupersededObjects++
	}
}

func searchCounters(list []EpochCounters, epoch object.Epoch) (index int, found bool) {
	return slices.BinarySearchFunc(list, epoch, func(c EpochCounters, e object.Epoch) int { return cmp.Compare(c.Epoch, e) })
}

// findOrInsertCounters returns the counters of epoch in list, which is sorted by epoch.
func findOrInsertCounters(list *[]EpochCounters, epoch object.Epoch) *EpochCounters {
	index, found := searchCounters(*list, epoch)
	if !found {
		*list = slices.Insert(*list, index, EpochCounters{Epoch: epoch})
	}
	return &(*list)[index]
}

func (s *state) hasBacklog(epoch object.Epoch) bool {
	index, found := searchCounters(s.Counters, epoch)
	return found && s.Counters[index].BacklogObjects > 0
}

// getOrCreateCounters returns the counters of epoch, after evicting the oldest
// ones if there are too many.
func (tx *transaction) getOrCreateCounters(epoch object.Epoch) *EpochCounters {
	if list := tx.state.Counters; len(list) > MaxCountedEpochs && list[0].BacklogObjects == 0 && list[0].Epoch != epoch {
		tx.deleteLegacyKeys(&list[0])
		tx.state.Counters = slices.Delete(list, 0, 1)
	}
	return findOrInsertCounters(&tx.state.Counters, epoch)
}

func (tx *transaction) updateCounters(update *CounterUpdate) {
	for _, increment := range update.Increments {
		counters := tx.getOrCreateCounters(increment.Epoch)
		tx.storeLegacyKeys(counters, update.LegacyKeys)
		counters.BacklogObjects -= increment.SettledObjects
		counters.BacklogBytes -= increment.SettledBytes
		counters.SettledObjects += increment.SettledObjects
		counters.SettledBytes += increment.SettledBytes
		counters.SupersededObjects += increment.SupersededObjects
		for index := range object.RegisterCount {
			counters.Applied[index] += increment.Applied[index]
			counters.Superseded[index] += increment.Superseded[index]
		}
	}
}
