package shard

import (
	"errors"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple Unit
//msgp:ignore UnitQuery UnitSource unitReader

// The null version, the other versions and the key edits of an object are separate records with separate dirty
// entries. Whichever of them is due, the sender offers all that its peer may lack as one unit, read at one moment.

// maxUnitSize bounds the encoded size of the key edits, and of the versions, that AppendUnit adds to the requested offers.
const maxUnitSize = 256 << 10

// maxUnitEditRows bounds the key edits that AppendUnit reads, of which the shipped ones add nothing to its size. The snapshots come last.
const maxUnitEditRows = 2048

// Unit marks Merge.Offers[Start:End] as the records of one object.
type Unit struct {
	Start, End int
	// Floor is the key of the lowest version that the sender has read, or zero if it has none beneath that.
	Floor      object.Key
	OmitsEdits bool // The sender may have further key edits.
	// OmittedCurrent is the sender's current version, without its parts and headers, if the unit omits it as later content. It never merges.
	OmittedCurrent *Offer
	// OmitsHigherVersions says that the unit continues beneath the Floor of a previous one.
	OmitsHigherVersions bool
}

// IsComplete reports whether no limit has cut the unit short.
func (u Unit) IsComplete() bool { return u.Floor == object.Key{} && !u.OmitsEdits }

// UnitQuery selects the records of a unit.
type UnitQuery struct {
	Key object.Key // Of the object.
	// Offers are the records that are due. They begin the unit, in this order and as of its moment.
	Offers  []Offer
	Shipped object.Version // The peer has every record that is at or below it.
	// BacklogEnd, unless zero, is the last version of a backlog that users' writes follow. If the latest of Offers is an upload
	// above it, the unit omits later content. Otherwise an object that changes faster than it ships would never ship.
	BacklogEnd object.Version
	// Pinned, unless zero, is a version whose removal the unit omits, unless it has a later key edit.
	// If it is due with its content, the unit also omits later content.
	Pinned   object.Key
	Below    object.Key // The Floor of the previous unit, or zero to start at the highest version.
	RowLimit int        // The number of versions to read.
	// StartVersion is the shard's version before the first unit was read. With Below, the unit also has the highest version if that is later.
	StartVersion object.Version
	// IsWhole says that Offers are the whole unit, so that no row is read. See DirtyObject.IsWholeUnit.
	IsWhole bool
	// AttachedSize, unless zero, is the size up to which the caller attaches the body of the highest version. If the peer
	// can then merge that at once, the unit ends before the next version that is neither due nor shipped, which has its own dirty entry.
	AttachedSize int64
}

type unitReader struct {
	UnitQuery
	shard  *Shard
	source view
	offers []Offer
	cut    object.Version // Later content is omitted.
}

// UnitSource reads units as of the moment at which it was opened.
type UnitSource struct {
	shard  *Shard
	source cursorSource
}

// OpenUnitSource returns a source for records that have been read before. The caller must call release.
func (s *Shard) OpenUnitSource() (_ *UnitSource, release func(), err error) {
	source, release, err := s.openSnapshot()
	return &UnitSource{shard: s, source: source}, release, err
}

// AppendUnit adds the unit of query.Key to merge.
func (u *UnitSource) AppendUnit(merge *Merge, query UnitQuery) error {
	if start := len(merge.Offers); query.IsWhole {
		merge.Offers = append(merge.Offers, query.Offers...)
		merge.Units = append(merge.Units, Unit{Start: start, End: len(merge.Offers)})
		return nil
	}
	r := unitReader{UnitQuery: query, shard: u.shard, source: u.source.view, offers: slices.Clone(query.Offers), cut: object.HighestVersion}
	err := r.refreshOffers()
	if err == nil {
		err = r.addNullVersion()
	}
	var lastEdit object.Key
	if err == nil {
		lastEdit, err = r.addKeyEdits()
	}
	if err == nil && query.Below != (object.Key{}) {
		err = r.addNewHighestVersion(u.source)
	}
	if err != nil {
		return err
	}
	floor, err := r.addNamedVersions()
	if err != nil {
		return err
	}
	omitted, err := r.findOmittedCurrent(u.source)
	if err != nil {
		return err
	}
	start := len(merge.Offers)
	merge.Offers = append(merge.Offers, r.offers...)
	merge.Units = append(merge.Units, Unit{
		Start: start, End: len(merge.Offers), Floor: floor, OmitsEdits: lastEdit != object.Key{}, OmittedCurrent: omitted, OmitsHigherVersions: query.Below != object.Key{},
	})
	return nil
}

// refreshOffers brings the requested offers to the moment of the unit, and sets cut.
func (r *unitReader) refreshOffers() error {
	rows, latest := make([]recordRow, len(r.offers)), new(object.Record)
	for index := range r.offers {
		offer, row := &r.offers[index], &rows[index]
		if err := row.load(r.source, offer.Key); err != nil {
			return err
		}
		if !row.exists { // It has been collected.
			row.Record = object.Merge(offer.Record, row.Record)
		}
		if row.Record.Content.Deleted && offer.Key == r.Pinned && offer.Record.IsVisible() {
			r.cut = offer.Record.Content.Version
		} else if row.Record.Content.Deleted {
			offer.Record, offer.HasBody = row.Record, false
		}
		if offer.Record.Content.Version.After(latest.Content.Version) {
			latest = &offer.Record
		}
	}
	hasBeenCurrent := latest.Content.Source == nil && !latest.Content.Flags.IsImported() // An import adds noncurrent versions too.
	if r.BacklogEnd != (object.Version{}) && latest.IsVisible() && hasBeenCurrent && latest.Content.Version.After(r.BacklogEnd) {
		r.cut = latest.Content.Version
	}
	for index := range r.offers {
		if offer, stored := &r.offers[index], &rows[index].Record; !stored.Content.Version.After(r.cut) {
			offer.HasBody = offer.HasBody && offer.Record.Content.Version == stored.Content.Version
			offer.Record = *stored
		}
	}
	return nil
}

func (r *unitReader) addNullVersion() error {
	var row recordRow
	err := row.load(r.source, r.Key)
	r.addRecord(r.Key, &row.Record)
	return err
}

// addKeyEdits is addRange for the key edits.
func (r *unitReader) addKeyEdits() (last object.Key, err error) {
	sentinel := makeKeyEditSentinel(r.Key)
	if _, found, err := r.source.rows.Get(makeRecordKey(sentinel)); !found {
		return last, err
	}
	return r.addRange(makeFollowingKey(sentinel), makePrefixEnd(r.Key.MakeUnitPrefix(object.NamespaceKeyEdits)), maxUnitEditRows)
}

// addNamedVersions is addRange for the versions. It returns Unit.Floor.
func (r *unitReader) addNamedVersions() (floor object.Key, err error) {
	first := makeFollowingKey(r.Below)
	if r.Below == (object.Key{}) {
		highest := object.VersionID{Version: r.findHighestOfferedVersion()}
		if floor, err = r.addLastHead(highest); floor != (object.Key{}) || err != nil {
			return floor, err
		}
		if isComplete, err := r.addRecentVersions(highest); isComplete || err != nil {
			return floor, err
		}
		first = r.Key.MakeVersionKey(highest)
	}
	return r.addRange(first, r.Key.MakeVersionKey(object.CurrentVersionID), r.RowLimit)
}

// addRecentVersions adds the versions at or beneath highest with point lookups, if the summary lists all that the peer may lack.
func (r *unitReader) addRecentVersions(highest object.VersionID) (isComplete bool, err error) {
	var summary versionSummary
	if isKnown, err := r.source.loadSummary(r.Key, &summary); !isKnown || summary.latestOfOthers.After(r.Shipped) || summary.recentCount > r.RowLimit {
		return false, err
	}
	if covering, err := r.source.findCoveringVersion(r.Key); err != nil || covering != (object.Version{}) {
		return false, err
	}
	slices.SortFunc(summary.listRecent(), func(x, y summarizedRow) int { return y.id.Compare(x.id) })
	for _, recent := range summary.listRecent() {
		if key := r.Key.MakeVersionKey(recent.id); recent.latest.After(r.Shipped) && recent.id.Compare(highest) <= 0 && !r.isDue(key) {
			var row recordRow
			if err := row.load(r.source, key); err != nil {
				return false, err
			}
			r.addRecord(key, &row.Record)
		}
	}
	return true, nil
}

// addLastHead adds the first version at or beneath highest and returns its key, if the unit may end there and the peer may
// lack a lower one that is not due. That has its own dirty entry, and without its body it would make the peer plan the whole unit.
func (r *unitReader) addLastHead(highest object.VersionID) (floor object.Key, err error) {
	if r.AttachedSize == 0 {
		return floor, nil
	}
	rows, err := r.source.openVersionRows(r.Key, highest, object.CurrentVersionID)
	defer func() { err = errors.Join(err, rows.Close()) }()
	isListed := !rows.summary.latestOfOthers.After(r.Shipped)
	if err != nil || (isListed && len(r.listLackingBeneath(&rows.summary, highest)) == 0) || !rows.First() {
		return floor, err
	}
	headKey := decodeRecordKey(rows.Key())
	if isListed { // addRecentVersions can add the whole unit.
		lacking := r.listLackingBeneath(&rows.summary, rows.position)
		if mayOmit, err := r.needOwnBodies(lacking); len(lacking) == 0 || !mayOmit {
			return floor, err
		}
	}
	var head recordRow
	if err := head.load(r.source, headKey); err != nil || !head.Record.IsVisible() || head.Record.Content.Source != nil || !r.mayEndAt(&head.Record) {
		return floor, err
	}
	r.addRecord(head.key, &head.Record)
	return head.key, nil
}

// listLackingBeneath returns the keys of the recent rows of summary beneath position that are neither shipped nor due.
func (r *unitReader) listLackingBeneath(summary *versionSummary, position object.VersionID) (keys []object.Key) {
	for _, row := range summary.listRecent() {
		if row.latest.After(r.Shipped) && row.id.Compare(position) < 0 {
			if key := r.Key.MakeVersionKey(row.id); !r.isDue(key) {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// needOwnBodies reports whether the peer can merge none of the versions of keys without its body.
// A unit that omitted any other would let its head overtake a revocation, a removal or a delete marker.
func (r *unitReader) needOwnBodies(keys []object.Key) (bool, error) {
	var row recordRow
	for _, key := range keys {
		err := row.load(r.source, key)
		if content := &row.Record.Content; err != nil || !row.Record.HasContent() || content.Size == 0 || content.Source != nil || row.Record.GetLatestVersion() != content.Version {
			return false, err
		}
	}
	return true, nil
}

func (r *unitReader) isDue(key object.Key) bool {
	for index := range r.Offers {
		if r.Offers[index].Key == key {
			return true
		}
	}
	return false
}

// addNewHighestVersion adds the highest named version, if it is above Below and the previous units may have been read before it was written.
// Without it, a later removal beneath Below would uncover a version on the peer that has not been current here since.
func (r *unitReader) addNewHighestVersion(source cursorSource) error {
	var row recordRow
	err := r.shard.loadHighestNamedVersion(source, &row, r.Key)
	if record := &row.Record; err == nil && record.IsVisible() && record.Content.Version.After(r.StartVersion) && row.key.Compare(r.Below) <= 0 {
		r.addRecord(row.key, record)
	}
	return err
}

// mayEndAt reports whether the unit needs no version beneath head, the highest upload or delete marker. See UnitQuery.AttachedSize.
func (r *unitReader) mayEndAt(head *object.Record) bool {
	isOwnKeyEdit := func(offer Offer) bool { // The peer may need lower versions to find its target.
		return !offer.Key.IsObjectOrVersion() && r.shard.ownsEpoch(offer.Record.Content.Version.Epoch)
	}
	content := &head.Content
	return r.AttachedSize > 0 && content.Size <= r.AttachedSize && content.IsInline() && r.Pinned == object.Key{} && !slices.ContainsFunc(r.offers, isOwnKeyEdit)
}

// isLacking reports whether neither the peer nor the due offers have record, and the unit does not omit it.
func (r *unitReader) isLacking(key object.Key, record *object.Record) bool {
	isWithheld := record.Content.Version.After(r.cut) || (key == r.Pinned && record.Content.Deleted && !r.hasKeyEditAfterPinned())
	return record.GetLatestVersion().After(r.Shipped) && !isWithheld && !r.isDue(key)
}

// addRecord offers record if it is lacking. It returns the size that it adds.
func (r *unitReader) addRecord(key object.Key, record *object.Record) (size int) {
	if !r.isLacking(key, record) {
		return 0
	}
	r.offers = append(r.offers, Offer{Key: key, Record: *record})
	return r.offers[len(r.offers)-1].Msgsize()
}

// hasKeyEditAfterPinned reports whether the unit has a key edit that could reach Pinned on a peer that lacks its removal.
func (r *unitReader) hasKeyEditAfterPinned() bool {
	return slices.ContainsFunc(r.offers, func(offer Offer) bool {
		edit, isKeyEdit := offer.Key.ParseKeyEdit()
		return isKeyEdit && edit.Version.After(r.Pinned.GetVersionID().Version)
	})
}

// addRange adds the records in [first, end). If a limit leaves some unread, it returns the key of the last one that it has read.
func (r *unitReader) addRange(first, end object.Key, rowLimit int) (last object.Key, err error) {
	iterator, err := r.source.openRecordsOf(func() (rowIterator, error) {
		if first.IsVersion() {
			return r.source.rows.NewIterator(makeRecordKey(first), makeRecordKey(end))
		}
		return r.source.openKeyEditRows(first, end)
	})
	if err != nil {
		return last, err
	}
	defer func() { err = errors.Join(err, iterator.close()) }()
	rowCount, size := 0, 0
	var hasHead, endsEarly bool
	for isValid := iterator.rows.First(); isValid; {
		if rowCount >= rowLimit || size >= maxUnitSize {
			return last, nil
		}
		var stored storedRecord
		previous := last
		if last, err = iterator.decodeCurrent(&stored); err != nil {
			return last, err
		}
		if endsEarly && r.isLacking(last, &stored.Record) {
			return previous, nil
		}
		if !hasHead && last.IsVersion() && stored.Record.IsVisible() && stored.Record.Content.Source == nil {
			hasHead, endsEarly = true, r.mayEndAt(&stored.Record)
		}
		if edit, isKeyEdit := last.ParseKeyEdit(); isKeyEdit && r.isKnownToPeer(edit) {
			edit.Version.Sequence = 0 // The same holds for the earlier edits of its epoch, which follow it.
			next := edit.MakeKey(r.Key)
			if edit.HasSnapshotPrefix { // It also holds for its whole group.
				next = makePrefixEnd(edit.MakeGroupPrefix(r.Key))
			}
			isValid = iterator.rows.SeekGE(makeRecordKey(next))
			continue
		}
		rowCount, size = rowCount+1, size+r.addRecord(last, &stored.Record)
		isValid = iterator.rows.Next()
	}
	return object.Key{}, nil
}

// findHighestOfferedVersion returns the version at which the scan of versions starts. It skips
// the peer's current epoch, whose versions the peer has and this cluster cannot have changed.
func (r *unitReader) findHighestOfferedVersion() object.Version {
	if epoch := r.source.state.Version.Epoch; !r.shard.ownsEpoch(epoch) && r.Shipped != (object.Version{}) {
		return object.MinVersion(r.cut, object.Version{Epoch: epoch})
	}
	return r.cut
}

// isKnownToPeer reports whether the peer wrote edit and still has it as it is here. Shipped is zero during the copy to a rebuilt or restored peer.
func (r *unitReader) isKnownToPeer(edit object.KeyEdit) bool {
	return !r.shard.ownsEpoch(edit.Version.Epoch) && edit.Flags&object.KeyEditIsCopy == 0 && r.Shipped != object.Version{}
}

// NeedsUnit reports whether the record of key, which has been read before, must be offered in a unit. It consults
// the rows, because after a forced failover a bucket can have versions although its settings do not say so.
func (s *Shard) NeedsUnit(key object.Key) (bool, error) {
	if !key.IsObject() {
		return key.IsInUnit(), nil
	}
	for _, namespace := range [...]object.Namespace{object.NamespaceVersions, object.NamespaceKeyEdits} {
		if found, err := s.mayHaveRecords(key.MakeUnitPrefix(namespace).Bucket); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// mayHaveRecords reports false if bucket, whose ID includes a namespace, has no record.
func (v view) mayHaveRecords(bucket object.BucketID) (bool, error) {
	first := object.Key{Bucket: bucket}
	rows, err := v.rows.NewIterator(makeRecordKey(first), makeRecordKey(makePrefixEnd(first)))
	if err != nil {
		return false, err
	}
	return rows.First(), rows.Close()
}
