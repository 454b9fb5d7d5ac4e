package shard

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple drainLogRow DrainedKey
//msgp:ignore DrainLogPage KeyFilter

// An epoch's drain log holds the result of each of its dirty entries that was cleared
// after the epoch had ended. Steady replication logs nothing. An Acknowledge logs one
// byte per entry, and leaves the pages of the dirty list in the table to supply the keys.

// maxDrainLogPageLength bounds the results in one row, and roughly those that one read decodes.
const maxDrainLogPageLength = 2048

// DrainedKey is the result of one dirty entry.
type DrainedKey struct {
	Key     object.Key
	Since   object.Version // Of the entry's oldest change.
	Result  EntryResult
	Content ContentChange
}

// drainLogRow holds either the Results of consecutive entries, as in Acknowledge, or
// the Keys of deferred entries, whose pages may have been deleted before the epoch ended.
type drainLogRow struct {
	From    uint64
	Results []byte
	Keys    []DrainedKey
}

func makeDrainLogKey(epoch object.Epoch, index uint64) []byte {
	return binary.BigEndian.AppendUint64(appendPositionKey(nil, prefixDrainLog, uint64(epoch)), index)
}

func (s *state) hasEnded(epoch object.Epoch) bool { return epoch > 0 && epoch < s.Version.Epoch }

func (tx *transaction) appendToDrainLog(epoch object.Epoch, row *drainLogRow) {
	retention := tx.extendRetention(epoch)
	tx.setValue(makeDrainLogKey(epoch, retention.Log.Tail), row)
	retention.Log.Tail++
	if len(row.Results) > 0 {
		if retention.Entries.isEmpty() {
			retention.Entries.Head = row.From
		}
		retention.Entries.Tail = row.From + uint64(len(row.Results))
	}
}

func (tx *transaction) logAcknowledged(a *Acknowledge) {
	for _, increment := range a.Counters.Increments {
		if !tx.state.hasEnded(increment.Epoch) {
			continue
		}
		from := a.From
		for results := range slices.Chunk(a.Results, maxDrainLogPageLength) {
			tx.appendToDrainLog(increment.Epoch, &drainLogRow{From: from, Results: results})
			from += uint64(len(results))
		}
	}
}

// logSettled logs keys, whose epochs have ended and are those of update.
func (tx *transaction) logSettled(update *CounterUpdate, keys []DrainedKey) {
	for _, increment := range update.Increments {
		selected := slices.DeleteFunc(slices.Clone(keys), func(key DrainedKey) bool { return key.Since.Epoch != increment.Epoch })
		if len(selected) > 0 {
			tx.appendToDrainLog(increment.Epoch, &drainLogRow{Keys: selected})
		}
	}
}

// isInDrainLog reports whether a drain log refers to a dirty entry in [from, to).
func (s *state) isInDrainLog(from, to uint64) bool {
	return slices.ContainsFunc(s.Retention, func(r epochRetention) bool { return max(from, r.Entries.Head) < min(to, r.Entries.Tail) })
}

// deleteDirtyPages deletes the pages from that of position from on that end at or
// before position to, except those that a drain log needs.
func (tx *transaction) deleteDirtyPages(from, to uint64) {
	for start := getPageStart(from); start+queuePageLength <= to; start += queuePageLength {
		if !tx.state.isInDrainLog(start, start+queuePageLength) {
			tx.batch.Delete(tx.makePositionKey(prefixDirty, start))
		}
	}
}

// deleteOldestLogRow deletes the first row of a drain log, if any, and the pages that only it needs.
func (tx *transaction) deleteOldestLogRow(retention *epochRetention) error {
	if retention.Log.isEmpty() {
		return nil
	}
	var row drainLogRow
	rowKey := makeDrainLogKey(retention.Epoch, retention.Log.Head)
	if _, err := getValue(tx.batch, rowKey, &row); err != nil {
		return err
	}
	tx.batch.Delete(rowKey)
	retention.Log.Head++
	if len(row.Results) > 0 {
		from, to := retention.Entries.Head, row.From+uint64(len(row.Results))
		retention.Entries.Head = to
		tx.deleteDirtyPages(from, min(getPageStart(to-1)+queuePageLength, tx.state.Dirty.Head))
	}
	return nil
}

// KeyFilter selects the keys of one bucket that start with a prefix. The zero KeyFilter selects all.
type KeyFilter struct {
	Bucket         object.BucketID
	Prefix         string
	OnlySuperseded bool
}

// matchesKey accepts objects under the prefix, and prefix tombstones that cover any such object.
func (f KeyFilter) matchesKey(key object.Key) bool {
	isPrefix, target := key.GetNamespace() == object.NamespacePrefixes, key.GetObjectKey()
	return (key.IsObjectOrVersion() || isPrefix) && (f.Bucket == 0 || f.Bucket == target.Bucket) &&
		(strings.HasPrefix(target.Name, f.Prefix) || (isPrefix && strings.HasPrefix(f.Prefix, target.Name)))
}

// DrainLogPage is a part of a drain log. A key can occur more than once in a log.
type DrainLogPage struct {
	Keys       []DrainedKey
	Next       uint64 // Where to continue; zero at the end of the log.
	HasExpired bool   // Results of the epoch may have been deleted.
}

// ReadDrainLog returns the next results of epoch that match filter. from is zero or the last page's Next.
func (s *Shard) ReadDrainLog(epoch object.Epoch, filter KeyFilter, from uint64) (page DrainLogPage, err error) {
	state, table := s.published.Load(), s.table.Load()
	retention := state.findRetention(epoch)
	if retention == nil {
		retention = &epochRetention{IsExpiring: epoch <= state.ExpiredThrough}
	}
	page.HasExpired = retention.IsExpiring
	if from == 0 {
		if page.Keys, err = s.listLegacyKeys(epoch); err != nil {
			return page, err
		}
	}
	for index := max(from, retention.Log.Head); index < retention.Log.Tail; index++ {
		if len(page.Keys) >= maxDrainLogPageLength {
			page.Next = index
			break
		}
		var row drainLogRow
		if _, err := getValue(table, makeDrainLogKey(epoch, index), &row); err != nil {
			return page, err
		}
		entries, err := readQueue[DirtyEntry](table, prefixDirty, row.From, row.From+uint64(len(row.Results)))
		if err != nil {
			return page, err
		}
		for offset, entry := range entries {
			if result := row.Results[offset]; result != 0 && entry.GetEpoch() == epoch {
				page.Keys = append(page.Keys, DrainedKey{Key: entry.Key, Since: entry.OldestChange.Version, Result: decodeEntryResult(result), Content: entry.Content})
			}
		}
		page.Keys = append(page.Keys, row.Keys...)
	}
	page.Keys = slices.DeleteFunc(page.Keys, func(key DrainedKey) bool {
		return isErased(key.Key) || !filter.matchesKey(key.Key) || (filter.OnlySuperseded && key.Result.Superseded == 0)
	})
	return page, nil
}
