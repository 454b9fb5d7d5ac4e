package replication

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// maxOfferedUnitRows is the shard.UnitQuery.RowLimit of an offer. It bounds the cost of a write to an object with many versions.
	maxOfferedUnitRows = 32
	// maxUnitRows replaces it in a pull, and once the peer has asked for lower versions.
	maxUnitRows = 1024
	// maxBatchUnitsSize is the encoded size after which a batch takes no further unit.
	maxBatchUnitsSize = 2 << 20
	// unitReadLockCount is the number of lock stripes of readUnitExclusively.
	unitReadLockCount = 61
)

// hasUnits reports whether every node runs release.VersionKeyUnits.
func (s *Service) hasUnits() bool {
	return s.options.GetConfiguration().ClusterVersion >= release.VersionKeyUnits
}

// makeUnitQuery returns a query without a key.
func (w *worker) makeUnitQuery(rowLimit int) (shard.UnitQuery, error) {
	status, err := w.Shard.GetStatus()
	query := shard.UnitQuery{RowLimit: rowLimit, StartVersion: status.Version}
	if status.PeerIncarnation == uint64(w.identity.ReceiverIncarnation) {
		query.Shipped = status.Shipped
	}
	if w.Shard.HoldsEpoch() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if !w.backlogEnd.After(query.Shipped) {
			w.backlogEnd = status.Version
		}
		query.BacklogEnd = object.MaxVersion(w.backlogEnd, object.Version{Epoch: status.Version.Epoch})
		// Nobody reads a peer that awaits a copy, so no upload has to wait for a later one, which may be removed before it ships.
		if w.options.GetConfiguration().Clusters[w.cluster.GetPeer()].AwaitsCopy(w.ID) {
			query.BacklogEnd = object.Epoch(0).GetEndVersion()
		}
	}
	return query, err
}

// appendUnit adds a unit to merge. dueBodies holds the body of each of query.Offers, or nil. It returns those that the unit carries.
func (w *worker) appendUnit(source *shard.UnitSource, merge *shard.Merge, query shard.UnitQuery, dueBodies [][]byte) (bodies [][]byte, err error) {
	extended := *merge
	if err := source.AppendUnit(&extended, query); err != nil {
		return nil, err
	}
	offers := extended.Offers[len(merge.Offers):]
	if err := w.guardLegacyRemovals(query.Key, offers); err != nil {
		return nil, err
	}
	// Without their purge, the tombstones of the unit would uncover the versions that only the peer has.
	if err := w.Shard.AppendPrefixTombstone(&extended, query.Key, query.Shipped); err != nil {
		return nil, err
	}
	for index, body := range dueBodies[:min(len(dueBodies), len(query.Offers))] {
		if offers[index].HasBody {
			bodies = append(bodies, body)
		}
	}
	for index := range query.Offers { // The unit holds the records as they are now.
		if content := &offers[index].Record.Content; content.Deleted || content.Version != query.Offers[index].Record.Content.Version {
			offers[index].Packed = nil
		}
	}
	*merge = extended
	return bodies, nil
}

// readUnit is appendUnit for a single unit. dueBody belongs to the first of query.Offers.
func (w *worker) readUnit(merge *shard.Merge, query shard.UnitQuery, dueBody []byte) (bodies [][]byte, err error) {
	source, release, err := w.Shard.OpenUnitSource()
	if err != nil {
		return nil, err
	}
	defer release()
	return w.appendUnit(source, merge, query, [][]byte{dueBody})
}

// readUnitExclusively is readUnit for one caller per object at a time. Each deferred record of a hot key reads
// its unit in milliseconds of CPU time, so concurrent reads would starve the goroutine that applies users' writes.
func (w *worker) readUnitExclusively(ctx context.Context, merge *shard.Merge, query shard.UnitQuery, dueBody []byte) (bodies [][]byte, err error) {
	lock := w.unitReadLocks[object.ComputeCRC([]byte(query.Key.Name))%unitReadLockCount]
	if err := wait.AcquireSlot(ctx, lock); err != nil {
		return nil, err
	}
	defer func() { <-lock }()
	return w.readUnit(merge, query, dueBody)
}

// unitGroups groups the dirty records of a batch by object.
type unitGroups struct {
	groups  [][]shard.DirtyObject
	indexes map[object.Key]int
}

func (u *unitGroups) addObject(dirty shard.DirtyObject) {
	if u.indexes == nil {
		u.indexes = map[object.Key]int{}
	}
	key := dirty.Entry.Key.GetObjectKey()
	index, found := u.indexes[key]
	if !found {
		index, u.indexes[key] = len(u.groups), len(u.groups)
		u.groups = append(u.groups, nil)
	}
	u.groups[index] = append(u.groups[index], dirty)
}

// addUnits adds the unit of each group to batch. A unit that cannot be read or exceeds maxBatchUnitsSize is deferred, and so is a pinned version.
func (w *worker) addUnits(ctx context.Context, batch *offerBatch, groups [][]shard.DirtyObject) {
	if len(groups) == 0 {
		return
	}
	query, err := w.makeUnitQuery(maxOfferedUnitRows)
	source, release, openError := w.Shard.OpenUnitSource()
	if openError == nil {
		defer release()
	}
	size := 0
	for _, group := range groups {
		query.Pinned = w.pins.getPinned(group[0].Entry.Key.GetObjectKey())
		if group = batch.deferKey(group, query.Pinned); len(group) == 0 {
			continue
		}
		if !query.SelectsAllChanges() {
			batch.readEpoch = 0
		}
		start := len(batch.merge.Offers)
		if err != nil || openError != nil || size > maxBatchUnitsSize || w.addUnit(ctx, source, batch, query, group) != nil {
			for _, dirty := range group {
				batch.deferred = append(batch.deferred, deferEntry(dirty.Entry, dirty.Record))
			}
		}
		for index := start; index < len(batch.merge.Offers); index++ {
			size += batch.merge.Offers[index].Msgsize()
		}
	}
}

// deferKey defers the objects of group that have the given key, and returns the others.
func (b *offerBatch) deferKey(group []shard.DirtyObject, key object.Key) []shard.DirtyObject {
	return slices.DeleteFunc(group, func(dirty shard.DirtyObject) bool {
		if dirty.Entry.Key == key {
			b.deferred = append(b.deferred, deferEntry(dirty.Entry, dirty.Record))
		}
		return dirty.Entry.Key == key
	})
}

func (w *worker) addUnit(ctx context.Context, source *shard.UnitSource, batch *offerBatch, query shard.UnitQuery, group []shard.DirtyObject) error {
	query.Key = group[0].Entry.Key.GetObjectKey()
	query.IsWhole = len(group) == 1 && query.Pinned == object.Key{} && group[0].IsWholeUnit(query.Shipped)
	query.AttachedSize = maxAttachedBodySize
	var dueBodies [][]byte
	for _, dirty := range group {
		query.Offers = append(query.Offers, dirty.MakeOffer())
		dueBodies = append(dueBodies, dirty.Body)
	}
	bodies, err := w.appendUnit(source, &batch.merge, query, dueBodies)
	if err != nil {
		return err
	}
	offers := batch.merge.Offers[len(batch.entries):]
	for _, body := range append(bodies, w.attachHighestBody(ctx, offers, len(group))) {
		batch.addBody(body)
	}
	for _, dirty := range group {
		batch.entries = append(batch.entries, dirty.Entry)
	}
	batch.entries = append(batch.entries, make([]*shard.DirtyEntry, len(offers)-len(group))...)
	return nil
}

// attachHighestBody attaches and returns the body of the highest version in offers, for which the others may
// wait. It returns nil if that version is among the first dueCount, or if its body is large or cannot be read.
func (w *worker) attachHighestBody(ctx context.Context, offers []shard.Offer, dueCount int) []byte {
	index := findHighestVersion(offers)
	if index < dueCount {
		return nil
	}
	offer := &offers[index]
	_, body, err := w.Shard.ReadObject(ctx, offer.Key, func(record *object.Record) bool {
		return record.Content.Version == offer.Record.Content.Version && record.Content.Size <= maxAttachedBodySize
	})
	if offer.HasBody = err == nil && body != nil; !offer.HasBody {
		return nil
	}
	return body
}

// findHighestVersion returns the index of the highest visible record, or -1.
func findHighestVersion(offers []shard.Offer) int {
	highest := -1
	for index := range offers {
		if record := &offers[index].Record; record.IsVisible() && (highest < 0 || object.CompareVersions(record, &offers[highest].Record) > 0) {
			highest = index
		}
	}
	return highest
}

// unitExchange is the state of one call of offerUnit.
type unitExchange struct {
	shipment *shipment
	due      shard.Offer
	dueBody  []byte
	query    shard.UnitQuery // Zero until the first unit is read.
	isProbe  bool            // See unitThrottle.findBlocker.
}

// readNextUnit reads the next unit of e into merge. It fails with errWaiting if an earlier answer shows that e.due must wait.
func (w *worker) readNextUnit(ctx context.Context, e *unitExchange, merge *shard.Merge) (bodies [][]byte, err error) {
	if e.query.Offers == nil {
		if e.query, err = w.makeUnitQuery(maxOfferedUnitRows); err != nil {
			return nil, err
		}
		e.query.Key, e.query.Offers = e.due.Key.GetObjectKey(), []shard.Offer{e.due}
		e.query.Pinned = w.pins.getPinned(e.query.Key)
	}
	if s := e.shipment; !s.isPinned && !e.isProbe {
		var blocker object.Key
		if blocker, e.isProbe = s.throttle.findBlocker(&e.due, e.query.BacklogEnd); blocker != (object.Key{}) {
			w.requestPromotion(blocker, s.priority)
			return nil, errWaiting
		}
	}
	return w.readUnitExclusively(ctx, merge, e.query, e.dueBody)
}

// beginUnitTransfer is readNextUnit followed by a wait for the link, unless r has credits already.
// An object has one such wait at a time, so the answer to a unit can spare its other shipments their offers.
func (w *worker) beginUnitTransfer(ctx context.Context, r *request, e *unitExchange, merge *shard.Merge) (bodies [][]byte, err error) {
	if r.transfer != nil || r.forwarder != nil { // The holder of offerLock may be waiting for these credits.
		return w.readNextUnit(ctx, e, merge)
	}
	lock := e.shipment.throttle.offerLock
	if err := wait.AcquireSlot(ctx, lock); err != nil {
		return nil, err
	}
	defer func() { <-lock }()
	if bodies, err = w.readNextUnit(ctx, e, merge); err == nil {
		r.transfer, err = w.beginOfferTransfer(ctx, int64(merge.Msgsize()+len(e.dueBody)))
	}
	return bodies, err
}

// offerUnit offers the unit that begins with due, and returns its outcomes. It continues with lower versions until the peer
// can name the merged current one and the targets of key edits. If due must wait for another version, it promotes that one to the front of s.priority.
func (w *worker) offerUnit(ctx context.Context, r request, s *shipment, due shard.Offer, body []byte) ([]shard.Outcome, error) {
	exchange := unitExchange{shipment: s, due: due, dueBody: body}
	for query := &exchange.query; ; r.transfer, r.forwarder = nil, nil {
		var merge shard.Merge
		bodies, err := w.beginUnitTransfer(ctx, &r, &exchange, &merge)
		if err != nil {
			return nil, err
		}
		if !query.SelectsAllChanges() {
			r.readEpoch = 0
		}
		floor := merge.Units[0].Floor
		outcomes, err := w.sendOffers(ctx, r, &merge, bodies)
		if err == nil && !merge.HasUnits {
			outcomes, err = w.resolveLegacyRemoval(ctx, &merge, outcomes)
		}
		if err != nil {
			return nil, err
		}
		if first := slices.Index(outcomes, shard.OutcomeNeedContentFirst); first >= 0 && outcomes[0] == shard.OutcomeWaiting {
			blocker := w.selectPromotedKey(&merge.Offers[first])
			s.throttle.recordWaiting(blocker, merge.Offers, outcomes)
			w.requestPromotion(blocker, s.priority)
			return outcomes, nil
		}
		if !outcomes[0].NeedsLowerVersions() {
			s.throttle.clearWaiting(func(set *waitingSet) bool { return set.containsOffer(&due, query.BacklogEnd) })
			return outcomes, nil
		}
		if query.RowLimit != maxUnitRows {
			if err := wait.AcquireSlot(ctx, s.throttle.scanLock); err != nil {
				return nil, err
			}
			defer func() { <-s.throttle.scanLock }()
		}
		query.Below, query.RowLimit = floor, maxUnitRows
		hasCapacity := (&shard.Merge{Offers: query.Offers}).Msgsize() < maxBatchUnitsSize // An omitted key edit has a dirty entry of its own.
		// Lower versions may have to wait for a missing one.
		var earliestMissing *shard.Offer
		for index := len(query.Offers); index < len(outcomes); index++ {
			switch offer := &merge.Offers[index]; {
			case outcomes[index].NeedsLowerVersions() && (hasCapacity || offer.Key.IsObjectOrVersion()):
				query.Offers = append(query.Offers, *offer)
			case outcomes[index].NeedsContent() && (earliestMissing == nil || earliestMissing.Record.Content.Version.After(offer.Record.Content.Version)):
				earliestMissing = offer
			}
		}
		if earliestMissing != nil {
			query.Offers = append(query.Offers, *earliestMissing)
		}
	}
}
