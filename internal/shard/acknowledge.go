package shard

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:vartuple Acknowledge EntryResult CoalescedEntry OfferedEntry

// EntryResult says what became of the registers that a dirty entry stood for.
type EntryResult struct {
	Applied, Superseded object.Registers
}

// ResultOverwritten means that the peer's later writes arrived first and replaced every change,
// and that nothing shows which registers had changed. That is the case for a delete.
var ResultOverwritten = EntryResult{Superseded: object.ContentRegister}

func (r EntryResult) needsRetention() bool { return r.Superseded != 0 && r != ResultOverwritten }

func (r EntryResult) encode() byte { return byte(r.Applied | r.Superseded<<object.RegisterCount) }

func decodeEntryResult(encoded byte) EntryResult {
	return EntryResult{Applied: object.Registers(encoded) & object.AllRegisters, Superseded: object.Registers(encoded >> object.RegisterCount)}
}

// GetEpoch returns the epoch of the entry's changes, or zero for an entry that MarkForCopy added.
func (e *DirtyEntry) GetEpoch() object.Epoch { return e.OldestChange.Version.Epoch }

// FindChanges returns the registers of record that the entry stands for. The answer
// selects bodies to attach and feeds the drain report; convergence never depends on it. An edit of the lock counts as one of the headers.
func (e *DirtyEntry) FindChanges(record *object.Record) object.Registers {
	if e.GetEpoch() == 0 {
		return object.AllRegisters
	}
	var changed object.Registers
	for index, version := range record.GetVersions() {
		if e.includesVersion(version) {
			changed |= 1 << index
		}
	}
	if lock := record.Content.Lock; lock != nil && (e.includesVersion(lock.RetentionVersion) || e.includesVersion(lock.LegalHoldVersion)) {
		changed |= object.HeadersRegister
	}
	return changed
}

func (e *DirtyEntry) includesVersion(version object.Version) bool {
	return topology.GetOwner(version.Epoch) == topology.GetOwner(e.GetEpoch()) && !e.OldestChange.Version.After(version)
}

// ComputeResult says what became of the entry's changes, given the peer's answer to
// the offer of record. record is nil if it has been collected.
func (s *Shard) ComputeResult(entry *DirtyEntry, record *object.Record, outcome Outcome) EntryResult {
	if record == nil {
		return EntryResult{}
	}
	changed := entry.FindChanges(record)
	applied := changed &^ outcome.GetSuperseded()
	if entry.Key.GetNamespace() == object.NamespaceKeyEdits {
		return EntryResult{Applied: applied, Superseded: changed &^ applied}
	}
	// The record no longer shows the changes that the peer's writes have replaced here.
	if changed.Has(object.ContentRegister) || entry.Size > 0 {
		changed = object.AllRegisters
	} else if changed |= s.findOverwrittenChanges(entry, record); changed == 0 {
		return ResultOverwritten
	}
	if (changed &^ applied).Has(object.ContentRegister) && s.wasAppliedEarly(entry) {
		applied = changed
	}
	return EntryResult{Applied: applied, Superseded: changed &^ applied}
}

// findOverwrittenChanges returns the registers of entry that only a retained copy still shows.
// They merely feed the drain report, so it omits those that cannot be read.
func (s *Shard) findOverwrittenChanges(entry *DirtyEntry, record *object.Record) (overwritten object.Registers) {
	if record.GetLatestVersion().Epoch <= entry.GetEpoch() {
		return 0
	}
	key := entry.Key.GetObjectKey()
	page, _ := s.ListRetained(entry.GetEpoch(), KeyFilter{Bucket: key.Bucket, Prefix: key.Name + "\x00"}, nil)
	for _, retained := range page.Keys {
		if retained.Key == entry.Key {
			overwritten |= retained.FindSupersededSince(entry.OldestChange.Version)
		}
	}
	return overwritten
}

// Acknowledge clears the claimed entries in [From, To). The peer has durably
// merged the record of each, as read after the claim, unless the entry is in
// Deferred or Coalesced. Once no claimed entry remains, it claims all the others. It
// has no result, and no effect unless From is the head of the list and EarlyCount is the number of early results in the range.
type Acknowledge struct {
	From, To uint64
	// AddDeferred, AddResult and AddCoalesced set the other fields.
	Deferred  []DeferredEntry
	Counters  CounterUpdate
	Results   []byte // An EntryResult for each position from From on; zero if it has none.
	Coalesced []CoalescedEntry
	// FirstDeferred is the oldest change of Deferred, or zero in a command of release 1.0.0.
	FirstDeferred object.Version
	Offered       []OfferedEntry // Set by AddOffered.
	EarlyCount    uint64         // The number of calls of AddEarlyResult.
	// ClaimsAll claims the other entries although claimed ones remain. It needs release.VersionSettledKeys.
	ClaimsAll bool
}

// GetClusterVersion implements release.VersionedCommand.
func (a *Acknowledge) GetClusterVersion() release.ClusterVersion {
	if a.ClaimsAll || a.EarlyCount > 0 {
		return release.VersionSettledKeys
	}
	return release.VersionInitial
}

// OfferedEntry holds the versions of the record that was offered for the superseded entry at Position.
type OfferedEntry struct {
	Position uint64
	Versions object.Versions
}

// AddOffered follows AddResult. offered is nil before release.VersionKeyUnits.
func (a *Acknowledge) AddOffered(position uint64, offered *object.Versions) {
	if offered != nil && decodeEntryResult(a.Results[position-a.From]).Superseded != 0 {
		a.Offered = append(a.Offered, OfferedEntry{Position: position, Versions: *offered})
	}
}

// CoalescedEntry says that the deferred entry at Into also stands for the changes of the entry at Position.
type CoalescedEntry struct {
	Key            object.Key
	Position, Into uint64
}

// AddResult records a result of Shard.ComputeResult.
func (a *Acknowledge) AddResult(entry *DirtyEntry, result EntryResult) {
	a.Counters.addResult(entry.GetEpoch(), entry.Size, result)
	a.setResult(entry, result)
}

// AddEarlyResult repeats the result that AcknowledgeEarly has recorded and counted, for the drain log.
func (a *Acknowledge) AddEarlyResult(entry *DirtyEntry, result EntryResult) {
	findOrInsertCounters(&a.Counters.Increments, entry.GetEpoch())
	a.setResult(entry, result)
	a.EarlyCount++
}

func (a *Acknowledge) setResult(entry *DirtyEntry, result EntryResult) {
	index := int(entry.Position - a.From)
	if index >= len(a.Results) {
		a.Results = append(a.Results, make([]byte, index+1-len(a.Results))...)
	}
	a.Results[index] = result.encode()
}

// AddDeferred defers an entry. Entries may be added in any order.
func (a *Acknowledge) AddDeferred(deferred DeferredEntry) {
	if oldest := deferred.Entry.OldestChange.Version; len(a.Deferred) == 0 || a.FirstDeferred.After(oldest) {
		a.FirstDeferred = oldest
	}
	a.Deferred = append(a.Deferred, deferred)
}

// AddCoalesced clears entry because the deferred entry at position into, which has
// the same key and epoch, will ship its changes.
func (a *Acknowledge) AddCoalesced(entry *DirtyEntry, into uint64) {
	a.Counters.addResult(entry.GetEpoch(), entry.Size, EntryResult{})
	a.Coalesced = append(a.Coalesced, CoalescedEntry{Key: entry.Key, Position: entry.Position, Into: into})
}

func (a *Acknowledge) apply(tx *transaction) (any, error) {
	state := &tx.state
	if a.From != state.Dirty.Head || a.To < a.From || a.To > state.Claimed || uint64(len(a.Results)) > a.To-a.From {
		return nil, nil
	}
	early, err := tx.getView().readEarlyResults(a.From, a.To)
	if err != nil || early.countResults() != a.EarlyCount { // An AcknowledgeEarly can commit after its proposer stopped waiting.
		return nil, err
	}
	if state.DeferredCount == 0 {
		state.FirstDeferred = a.FirstDeferred
	}
	for index := range a.Deferred {
		tx.addDeferred(&a.Deferred[index])
	}
	for _, coalesced := range a.Coalesced {
		if err := tx.moveDirtyPosition(coalesced); err != nil {
			return nil, err
		}
	}
	tx.updateCounters(&a.Counters)
	tx.savePage(&tx.buffers.dirtyPage)
	if err := a.retainSupersededEntries(tx, early); err != nil {
		return nil, err
	}
	tx.logAcknowledged(a)
	tx.deleteDirtyPages(a.From, a.To)
	tx.deleteEarlyResults(a.To)
	state.Dirty.Head = a.To
	if a.To == state.Claimed || a.ClaimsAll {
		state.Claimed = state.Dirty.Tail
	}
	if a.To == a.From || state.Dirty.isEmpty() {
		return nil, nil
	}
	oldest, err := tx.readDirtyEntry(a.To)
	state.OldestDirty = oldest.OldestChange
	return nil, err
}

// moveDirtyPosition keeps a record's DirtyPosition at the entry that will ship its changes.
func (tx *transaction) moveDirtyPosition(coalesced CoalescedEntry) error {
	row := &tx.buffers.row
	err := row.loadStored(tx.batch, coalesced.Key)
	if err == nil && row.DirtyPosition == coalesced.Position {
		row.DirtyPosition = coalesced.Into
		tx.setRow(row.rowKey, &row.storedRecord, row.body)
	}
	return err
}

func (a *Acknowledge) retainSupersededEntries(tx *transaction, early EarlyResults) (err error) {
	var page []DirtyEntry // From a superseded entry to the end of its page.
	offered := make(map[uint64]*object.Versions, len(a.Offered))
	for _, entry := range a.Offered {
		offered[entry.Position] = &entry.Versions
	}
	for index, encoded := range a.Results {
		result, position := decodeEntryResult(encoded), a.From+uint64(index)
		if _, isEarly := early.Find(position); isEarly || !result.needsRetention() {
			continue
		}
		if len(page) == 0 || page[len(page)-1].Position < position {
			if page, err = readQueue[DirtyEntry](tx.batch, prefixDirty, position, min(getPageStart(position)+queuePageLength, a.To)); err != nil {
				return err
			}
		}
		if err := tx.retainSuperseded(&page[position-page[0].Position], result.Superseded, offered[position]); err != nil {
			return err
		}
	}
	return nil
}
