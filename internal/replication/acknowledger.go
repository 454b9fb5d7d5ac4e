package replication

import (
	"context"
	"fmt"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// acknowledgeInterval bounds the work that a new leader repeats.
	acknowledgeInterval = 100 * time.Millisecond
	// maxAcknowledgeSize is the estimated encoded size after which an acknowledgement takes no further batch.
	maxAcknowledgeSize = 2 << 20
)

// acknowledger commits the answers to the batches of one round, in the order of the batches.
type acknowledger struct {
	*worker
	from   uint64 // Of the round.
	early  shard.AcknowledgeEarly
	final  shard.Acknowledge
	urgent bitset.BitSet // By offset from from: the entries that an early pass has left to be deferred with shard.PriorityUrgent.
}

// acknowledgeBatches clears the entries of r as their answers arrive.
func (w *worker) acknowledgeBatches(ctx context.Context, r *round) error {
	a, lastCommit := &acknowledger{worker: w, from: r.from, final: shard.Acknowledge{From: r.from}}, time.Now()
	for batch := range r.batches {
		select {
		case <-batch.answered:
		case <-ctx.Done():
			return ctx.Err()
		}
		commit := a.commitFinal
		if batch.pass != passFinal {
			a.addEarlyBatch(batch)
			commit = a.commitEarly
		} else if err := a.addFinalBatch(batch); err != nil {
			return err
		}
		if batch.end < r.to && time.Since(lastCommit) < acknowledgeInterval && a.early.Msgsize()+a.final.Msgsize() < maxAcknowledgeSize {
			continue
		}
		if err := commit(ctx); err != nil {
			return err
		}
		lastCommit = time.Now()
	}
	return nil
}

// visitAnswers passes each entry of an answered batch to onSettled or to onDeferred. The record is nil if it has been collected.
func (w *worker) visitAnswers(batch *offerBatch, onSettled func(*shard.DirtyEntry, *object.Record, shard.EntryResult), onDeferred func(shard.DeferredEntry)) {
	for _, deferred := range batch.deferred {
		onDeferred(deferred)
	}
	for _, entry := range batch.missing {
		onSettled(entry, nil, shard.EntryResult{})
	}
	for index, entry := range batch.entries {
		if entry == nil {
			continue
		}
		record, outcome := &batch.merge.Offers[index].Record, batch.outcomes[index]
		if outcome.IsSettled() {
			onSettled(entry, record, w.Shard.ComputeResult(entry, record, outcome))
			continue
		}
		deferred := deferEntry(entry, record)
		if outcome.NeedsLowerVersions() && record.Content.Deleted { // A removal needs only further offers.
			deferred.Priority = shard.PriorityUrgent
		}
		onDeferred(deferred)
	}
}

func (a *acknowledger) addEarlyBatch(batch *offerBatch) {
	if batch.pass == passRecords {
		a.early.CorrectedEnd = batch.end
	}
	a.visitAnswers(batch, a.early.AddResult, func(deferred shard.DeferredEntry) {
		a.urgent.SetTo(uint(deferred.Entry.Position-a.from), deferred.Priority == shard.PriorityUrgent)
	})
}

func (a *acknowledger) commitEarly(ctx context.Context) error {
	command := a.early
	if a.early = (shard.AcknowledgeEarly{}); len(command.Entries) == 0 && command.CorrectedEnd == 0 {
		return nil
	}
	return a.Commit(ctx, &command)
}

// addFinalBatch extends a.final over an answered batch. The results of the early passes have been committed.
func (a *acknowledger) addFinalBatch(batch *offerBatch) error {
	a.final.To = batch.end
	a.visitAnswers(batch, func(entry *shard.DirtyEntry, record *object.Record, result shard.EntryResult) {
		a.final.AddResult(entry, result)
		a.final.AddOffered(entry.Position, a.getOfferedVersions(record))
	}, a.addDeferred)
	if len(batch.skipped) == 0 {
		return nil
	}
	results, err := a.Shard.ReadEarlyResults(batch.skipped[0].Position, batch.end)
	if err != nil {
		return err
	}
	for _, entry := range batch.skipped {
		if result, found := results.Find(entry.Position); found {
			a.final.AddEarlyResult(entry, result)
		} else if a.urgent.Test(uint(entry.Position - a.from)) {
			a.addDeferred(shard.DeferredEntry{Priority: shard.PriorityUrgent, Entry: *entry})
		} else {
			a.addDeferred(deferEntry(entry, nil))
		}
	}
	return nil
}

func (a *acknowledger) commitFinal(ctx context.Context) error {
	if err := a.Commit(ctx, &a.final); err != nil {
		return err
	}
	if head, _, _ := a.Shard.GetDirtyRange(); head != a.final.To {
		return fmt.Errorf("the dirty list starts at position %d after the acknowledgement of [%d, %d)", head, a.final.From, a.final.To)
	}
	for _, deferred := range a.final.Deferred {
		wait.Notify(a.deferredWake[deferred.Priority])
	}
	a.final = shard.Acknowledge{From: a.final.To}
	return nil
}

// getOfferedVersions returns nil if record is nil, or if a replica could be too old to use the result.
func (w *worker) getOfferedVersions(record *object.Record) *object.Versions {
	if record == nil || w.options.GetConfiguration().ClusterVersion < release.VersionKeyUnits {
		return nil
	}
	return new(record.GetVersions())
}

// addDeferred makes a.final defer an entry, or clear it if an earlier one stands for its changes.
func (a *acknowledger) addDeferred(deferred shard.DeferredEntry) {
	if into := a.shipments.coalesceEntry(a.Shard.HasDeferred, &deferred); into != 0 {
		a.final.AddCoalesced(&deferred.Entry, into)
	} else {
		a.final.AddDeferred(deferred)
	}
}

// deferEntry chooses the priority of entry. Its record is nil if that could not be read.
func deferEntry(entry *shard.DirtyEntry, record *object.Record) shard.DeferredEntry {
	if record != nil && record.ACL.Version.After(record.Content.Version) {
		return shard.DeferredEntry{Priority: shard.PriorityUrgent, Entry: *entry}
	}
	return shard.DeferredEntry{Priority: shard.PriorityNormal, Entry: *entry}
}
