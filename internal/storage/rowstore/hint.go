package rowstore

import "bytes"

// A hint is a row as one replica of a table has read it from its disk: the encoded row, or absentHint.
// A row whose body is in the log has none, because that location is local to the node.
// Every absent row has one, because the key filters of the replicas have different false positives.
var absentHint = []byte{0xff}

// isReadSoon is false for a row with a packed body. Packing reads the others again, and
// a drain writes so many of these that they would displace users' rows from the row cache.
func isReadSoon(encoded []byte) bool { return int(encoded[0]) != packedReferenceSize }

// Prefetch loads the rows at keys into memory. It calls visit with an immutable hint for those that are absent or came from the disk.
func (t *Table) Prefetch(keys [][]byte, visit func(index int, hint []byte)) error {
	return t.active.Load().Prefetch(keys, func(index int, encoded []byte, found bool) {
		if !found {
			visit(index, absentHint)
		} else if !decodeRow(encoded).Body.IsInLog() {
			visit(index, bytes.Clone(encoded))
		}
	})
}

// SetLogIndex states that the batch applies the table's log from firstIndex on.
func (b *Batch) SetLogIndex(firstIndex uint64) { b.rows.SetLogIndex(firstIndex) }

// AddHint may spare a Get of key the disk. hint is from a Prefetch on any replica, after that had applied appliedIndex.
func (b *Batch) AddHint(key, hint []byte, appliedIndex uint64) {
	if bytes.Equal(hint, absentHint) {
		b.rows.AddHint(key, nil, false, appliedIndex)
	} else {
		b.rows.AddHint(key, hint, true, appliedIndex)
	}
}
