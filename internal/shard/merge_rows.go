package shard

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

//msgp:vartuple MergeRows
//msgp:ignore rowCapture PreparedMerge rowOperation

// A prototype, for measurement only (journal/versioned-merges.md). The leader runs a Merge on a scratch batch, and logs the rows that result.
// Its guard omits overtaking edits, ceilings, purges and the stable version, and it supports neither feeds nor change recorders.

// MergeRows stores the rows of each unit whose object has not changed since the leader read it. Its result has one bool for each unit: whether it was stored.
type MergeRows struct {
	HoldEpoch object.Epoch
	Units     []byte
}

func (*MergeRows) getKind() commandKind { return kindMergeRows }

// GetClusterVersion implements release.VersionedCommand.
func (*MergeRows) GetClusterVersion() release.ClusterVersion { return release.VersionRecoveryRules }

type rowOperation uint8

const (
	operationSetRow rowOperation = iota
	operationSetRowWithPackedBody
	operationSetRowWithAttachedBody
	operationSetRowWithStoredBody
	operationDeleteRow
	operationCountBody
	operationScheduleCollection
)

// scratchSegment stands for the location of the command's bodies.
const scratchSegment = math.MaxUint32

// rowCapture holds the operations of one unit.
type rowCapture struct {
	operations    []byte
	isUnsupported bool
}

func appendSized(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

func (c *rowCapture) observeWrite(key, value []byte, body rowstore.Body, isDeletion bool) {
	start := len(c.operations)
	c.operations = appendSized(appendSized(append(c.operations, byte(operationSetRow)), key), value)
	switch {
	case isDeletion:
		c.operations[start] = byte(operationDeleteRow)
	case body.IsPacked():
		c.operations[start] = byte(operationSetRowWithPackedBody)
		c.operations = codec.Append(c.operations, &body.Packed)
	case body.Location.Segment == scratchSegment:
		c.operations[start] = byte(operationSetRowWithAttachedBody)
		for _, field := range [...]uint32{body.Location.Offset, body.Location.Length, body.CRC} {
			c.operations = binary.AppendUvarint(c.operations, uint64(field))
		}
	case body.IsInLog(): // The location is local to the node.
		c.operations[start] = byte(operationSetRowWithStoredBody)
	}
	c.isUnsupported = c.isUnsupported || (key[0] == prefixRetained && body.IsInLog())
}

func (c *rowCapture) recordBodyCount(extent pack.Extent, change int64) {
	c.operations = append(c.operations, byte(operationCountBody))
	for _, field := range [...]uint64{extent.Pack, uint64(extent.Length), uint64(change + 1)} {
		c.operations = binary.AppendUvarint(c.operations, field)
	}
}

func (c *rowCapture) recordCollection(key object.Key, version object.Version) {
	c.operations = appendVersion(appendSized(append(c.operations, byte(operationScheduleCollection)), makeRecordKey(key)), version)
}

// computeGuard returns a hash of the rows that change with the object of key.
func (tx *transaction) computeGuard(key object.Key, hasVersions bool) (guard uint64, err error) {
	addRow := func(rowKey []byte) {
		row, found, readError := tx.batch.Get(rowKey)
		if readError != nil {
			err = readError
		} else if found {
			guard = xxh3.HashSeed(row.Value, guard)
		}
	}
	tx.buffers.key = appendObjectKey(tx.buffers.key[:0], prefixRecord, key)
	if addRow(tx.buffers.key); hasVersions {
		tx.buffers.key[0] = prefixVersionSummary
		addRow(tx.buffers.key)
	}
	filter := tx.sparseRows.Load()
	if filter.mayHaveRow(sparseSentinel, key) {
		addRow(makeKeyEditIndexKey(key))
	}
	if filter.mayHaveRow(sparsePending, key) {
		addRow(makePendingKey(key))
	}
	if filter.mayHaveRow(sparseMissingChanges, key) {
		addRow(kindMissingChanges.makeRowKey(key))
	}
	return guard, err
}

// PreparedMerge is a MergeRows, with what the leader needs to answer its offers.
type PreparedMerge struct {
	Command     MergeRows
	Outcomes    []Outcome // Of each offer, if its unit is stored.
	Units       []Unit    // Those of Command.
	Unsupported []Unit
}

// listCounts returns the counters of s that a unit changes by addition.
func (s *state) listCounts() [6]*int64 {
	return [...]*int64{&s.Digest.RecordCount, &s.PendingCount, &s.CeilingCount, &s.KnownChanges.OvertakingEdits, &s.KnownChanges.MissingChanges, &s.KnownChanges.WrittenOffCeilings}
}

// listMaximums returns the fields of s that a unit only raises.
func (s *state) listMaximums() [4]*int64 {
	return [...]*int64{&s.Dates.Latest, &s.Dates.StaleContent, &s.Dates.RemovedVersion, &s.LastReplacementTime}
}

// PrepareMerge evaluates m, whose attached bodies are bodies. It returns nil if m needs an ordinary merge.
func (s *Shard) PrepareMerge(m *Merge, bodies []byte) (*PreparedMerge, error) {
	if m.Epoch > s.GetEpoch() || len(m.Ceilings) > 0 || slices.ContainsFunc(m.Offers, func(offer Offer) bool { return !offer.Key.IsInUnit() }) {
		return nil, nil
	}
	scratch, capture := &Shard{cluster: s.cluster, state: *s.published.Load().clone()}, new(rowCapture)
	scratch.table.Store(s.table.Load())
	scratch.published.Store(s.published.Load())
	scratch.emptyNamespaces.Store(s.emptyNamespaces.Load())
	tx := &transaction{Shard: scratch, batch: s.table.Load().NewScratchBatch(capture.observeWrite), capture: capture, bodyData: bodies}
	defer tx.batch.Discard()
	tx.bodies = segmentlog.Location{Segment: scratchSegment, Length: uint32(len(bodies))}
	prepared := &PreparedMerge{Command: MergeRows{HoldEpoch: m.HoldEpoch, Units: make([]byte, 0, 512*len(m.Offers))}, Outcomes: make([]Outcome, len(m.Offers))}
	single, singleUnits := *m, make([]Unit, 1)
	for index, units := 0, m.Units; index < len(m.Offers); {
		unit := Unit{Start: index, End: index + 1}
		if single.Units = nil; len(units) > 0 && units[0].Start == index {
			unit, units = units[0], units[1:]
			singleUnits[0], single.Units = unit, singleUnits
			singleUnits[0].Start, singleUnits[0].End = 0, unit.End-unit.Start
		}
		single.Offers, index = m.Offers[unit.Start:unit.End], unit.End
		key, hasVersions := single.Offers[0].Key.GetObjectKey(), single.Units != nil
		scratch.sparseRows.Store(s.sparseRows.Load())
		guard, err := tx.computeGuard(key, hasVersions)
		if err != nil {
			return nil, err
		}
		before, usageBefore := scratch.state, tx.buffers.usage.byBucket[key.Bucket]
		*capture = rowCapture{operations: capture.operations[:0]}
		outcomes, err := single.apply(tx)
		if err != nil {
			return nil, err
		}
		copy(prepared.Outcomes[unit.Start:], outcomes.([]Outcome))
		after := &scratch.state
		if capture.isUnsupported || after.Dirty != before.Dirty || after.Version != before.Version || after.SentinelsEnd != before.SentinelsEnd ||
			after.SettlementPassCount != before.SettlementPassCount || after.Dates.Repeated != before.Dates.Repeated {
			prepared.Unsupported = append(prepared.Unsupported, unit)
			continue
		}
		encoded, usage := appendSized(prepared.Command.Units, makeRecordKey(key)), tx.buffers.usage.byBucket[key.Bucket]
		for _, field := range [...]uint64{uint64(len(single.Units)), guard, after.Digest.Sum - before.Digest.Sum, uint64(usage.Objects - usageBefore.Objects), uint64(usage.Bytes - usageBefore.Bytes)} {
			encoded = binary.AppendUvarint(encoded, field)
		}
		for offset, count := range after.listCounts() {
			encoded = binary.AppendUvarint(encoded, uint64(*count-*before.listCounts()[offset]))
		}
		for _, maximum := range after.listMaximums() {
			encoded = binary.AppendUvarint(encoded, uint64(*maximum))
		}
		prepared.Command.Units, prepared.Units = appendSized(encoded, capture.operations), append(prepared.Units, unit)
	}
	return prepared, nil
}

// SelectRemaining returns the merge of the units of m that result, that of p.Command, has not stored, and the index in m of each of its offers.
func (p *PreparedMerge) SelectRemaining(m *Merge, result any) (_ *Merge, indexes []int) {
	remaining, units := *m, slices.Clone(p.Unsupported)
	for index, isStored := range result.([]bool) {
		if !isStored {
			units = append(units, p.Units[index])
		}
	}
	remaining.Offers, remaining.Units = nil, nil
	for _, unit := range units {
		start := len(remaining.Offers)
		for index := unit.Start; index < unit.End; index++ {
			remaining.Offers, indexes = append(remaining.Offers, m.Offers[index]), append(indexes, index)
		}
		if unit.Start, unit.End = start, len(remaining.Offers); len(m.Units) > 0 {
			remaining.Units = append(remaining.Units, unit)
		}
	}
	return &remaining, indexes
}

func (c *MergeRows) apply(tx *transaction) (any, error) {
	tx.hold.epoch, tx.buffers.versions.key = c.HoldEpoch, object.Key{}
	var areStored []bool
	for decoder := (summaryDecoder{data: c.Units}); len(decoder.data) > 0; {
		rowKey := decoder.readBytes()
		key := decodeRecordKey(rowKey)
		guard, err := tx.computeGuard(key, decoder.readInteger() > 0)
		if err != nil {
			return nil, err
		}
		isCurrent := guard == decoder.readInteger()
		var fields [3 + 6 + 4]uint64
		for index := range fields {
			fields[index] = decoder.readInteger()
		}
		operations := decoder.readBytes()
		if areStored = append(areStored, isCurrent); !isCurrent {
			continue
		}
		tx.state.Digest.Sum += fields[0]
		tx.buffers.usage.addChange(rowKey, BucketUsage{Objects: int64(fields[1]), Bytes: int64(fields[2])})
		for index, count := range tx.state.listCounts() {
			*count += int64(fields[3+index])
		}
		for index, maximum := range tx.state.listMaximums() {
			*maximum = max(*maximum, int64(fields[9+index]))
		}
		tx.hiddenRanges.recordCreation(key)
		if err := tx.runRowOperations(summaryDecoder{data: operations}); err != nil {
			return nil, err
		}
	}
	return areStored, nil
}

func (tx *transaction) runRowOperations(decoder summaryDecoder) (err error) {
	for len(decoder.data) > 0 && err == nil {
		switch operation := rowOperation(decoder.readInteger()); operation { //nolint:exhaustive // The others write a row.
		case operationCountBody:
			err = tx.countBody(pack.Extent{Pack: decoder.readInteger(), Length: uint32(decoder.readInteger())}, int64(decoder.readInteger())-1)
		case operationScheduleCollection:
			err = tx.scheduleCollection(decodeRecordKey(decoder.readBytes()), decoder.readVersion())
		default:
			err = tx.writeCapturedRow(operation, &decoder)
		}
	}
	return err
}

func (tx *transaction) writeCapturedRow(operation rowOperation, decoder *summaryDecoder) (err error) {
	rowKey, row := decoder.readBytes(), rowstore.Row{Value: decoder.readBytes()}
	switch operation { //nolint:exhaustive // The others have no body.
	case operationDeleteRow:
		tx.deleteValue(rowKey)
		return nil
	case operationSetRowWithPackedBody:
		var extent pack.Extent
		decoder.data, err = extent.UnmarshalMsg(decoder.data)
		row.Body = rowstore.NewPackedBody(extent)
	case operationSetRowWithAttachedBody:
		row.Body = rowstore.Body{Location: tx.bodies.Slice(int(decoder.readInteger()), int(decoder.readInteger())), CRC: uint32(decoder.readInteger())}
	case operationSetRowWithStoredBody:
		var stored rowstore.Row
		stored, _, err = tx.batch.Get(rowKey)
		row.Body = stored.Body
	}
	if err != nil {
		return err
	}
	switch rowKey[0] {
	case prefixRetained: // A held copy has a sequence number, which users' writes also take.
		retained := retainedRow{rowKey: rowKey, body: row.Body}
		if err = decodeValue(rowKey, row, &retained.retainedContent); err != nil || retained.Held != nil {
			tx.storeHeld(&retained, &retained.Held.Record)
			return err
		}
	case prefixRecord:
		tx.emptyRanges.recordCreation(decodeRecordKey(rowKey))
	}
	tx.countSparseRow(rowKey, true)
	tx.batch.Set(rowKey, row.Value, row.Body)
	return nil
}
