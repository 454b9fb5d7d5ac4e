package shard

// Before release.VersionKeyUnits each version merges alone, and only this check keeps reads from falling back to an older one.

// wouldRegress reports whether offer deletes the current version, which is in row, and leaves another one current than on the sender.
func (tx *transaction) wouldRegress(row *recordRow, offer *Offer) (bool, error) {
	if offer.CurrentVersion == nil || !row.Record.IsVisible() {
		return false, nil
	}
	highestOther, err := tx.findHighestOtherVersion(row)
	return row.Record.GetPosition().Compare(highestOther) > 0 && highestOther.Version != *offer.CurrentVersion, err
}
