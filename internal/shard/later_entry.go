package shard

// wasAppliedEarly reports whether a later entry of the same key and epoch was acknowledged early, with nothing superseded, and the shard
// retains no copy. The peer then had the whole record before it replaced the content. See wasAppliedByLaterEntry for a deferred entry.
// It reports false if a row cannot be read, which at most retains a needless copy.
func (s *Shard) wasAppliedEarly(entry *DirtyEntry) bool {
	source := s.getView()
	if source.state.EarlyEnd <= entry.Position+1 || !entry.Key.IsObjectOrVersion() {
		return false
	}
	var row recordRow
	if err := row.loadStored(source.rows, entry.Key); err != nil || row.DirtyPosition <= entry.Position {
		return false
	}
	early, err := source.readEarlyResults(row.DirtyPosition, row.DirtyPosition+1)
	if result, _ := early.Find(row.DirtyPosition); err != nil || result.Applied == 0 || result.Superseded != 0 {
		return false
	}
	later, err := readQueue[DirtyEntry](source.rows, prefixDirty, row.DirtyPosition, row.DirtyPosition+1)
	if err != nil || len(later) == 0 || later[0].GetEpoch() != entry.GetEpoch() {
		return false
	}
	key := entry.Key.GetObjectKey()
	page, err := s.ListRetained(entry.GetEpoch(), KeyFilter{Bucket: key.Bucket, Prefix: key.Name + "\x00"}, nil)
	return err == nil && len(page.Keys) == 0 && page.Next == nil
}
