package shard

import (
	"errors"
	"fmt"
	"iter"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:ignore Seed

// SeedEpoch is the epoch of the records of a Seed.
const SeedEpoch object.Epoch = 1

// Seed gives a stopped replica of an empty shard the state that it would have after many uploads of empty
// objects to one bucket had shipped. Benchmarks apply the same Seed to every replica of both clusters. It implements rowstore.Seed.
type Seed struct {
	Cluster topology.Site
	Bucket  object.BucketID
	// RecordCount is the exact number of records in Runs. Their sequence numbers are at most LastSequence.
	RecordCount  int64
	LastSequence uint64
	// Runs each yield records by name, in ascending order.
	Runs []iter.Seq2[string, *object.Record]
	// IsVersioned makes each record the only version of its object, with a version ID. Each run is then read twice.
	IsVersioned bool

	digest Digest // Of the records that WriteRuns has written.
}

// EstimateRowCount implements rowstore.Seed.
func (s *Seed) EstimateRowCount() int64 {
	if s.IsVersioned {
		return 2 * s.RecordCount
	}
	return s.RecordCount
}

// WriteRuns implements rowstore.Seed.
func (s *Seed) WriteRuns(addRow func(key, value []byte) error, endRun func() error) error {
	for _, run := range s.Runs {
		if s.IsVersioned { // The summaries precede the records.
			if err := s.writeSummaries(run, addRow); err != nil {
				return err
			}
		}
		if err := s.writeRecords(run, addRow); err != nil {
			return err
		}
		if err := endRun(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Seed) writeSummaries(run iter.Seq2[string, *object.Record], addRow func(key, value []byte) error) error {
	var value []byte
	for name, record := range run {
		var summary versionSummary
		summary.countNewRow(record.GetPosition())
		summary.recordWrite(record.GetPosition(), record)
		value = summary.appendEncoding(value[:0])
		if err := addRow(makeSummaryKey(object.Key{Bucket: s.Bucket, Name: name}), value); err != nil {
			return err
		}
	}
	return nil
}

func (s *Seed) writeRecords(run iter.Seq2[string, *object.Record], addRow func(key, value []byte) error) error {
	var rowKey, value []byte
	var stored storedRecord
	for name, record := range run {
		key := object.Key{Bucket: s.Bucket, Name: name}
		if stored.Record = *record; s.IsVersioned {
			stored.Record.Content.Flags |= object.ContentHasVersionID
			key = key.MakeVersionKey(record.GetPosition())
		}
		s.digest = s.digest.Add(digestRecord(key, &stored.Record))
		rowKey, value = appendObjectKey(rowKey[:0], prefixRecord, key), codec.Append(value[:0], &stored)
		if err := addRow(rowKey, value); err != nil {
			return err
		}
	}
	return nil
}

// EditRows implements rowstore.Seed. It reserves the sequence numbers, and counts the records in the usage of their bucket.
func (s *Seed) EditRows(values map[string][]byte) error {
	stored := newState()
	if encoded, found := values[string(stateKey)]; found {
		if _, err := stored.UnmarshalMsg(encoded); err != nil {
			return fmt.Errorf("decode the shard's state: %w", err)
		}
	}
	for rowKey := range values {
		if rowKey[0] == prefixRecord {
			return errors.New("the shard has records, expected an empty one")
		}
	}
	if unused := (object.Version{Epoch: SeedEpoch}); stored.Version.After(unused) {
		return fmt.Errorf("the shard is at version %v, expected at most %v", stored.Version, unused)
	}
	if stored.observeEpochAndRevision(SeedEpoch, 0); s.Cluster == topology.GetOwner(SeedEpoch) {
		stored.Version.Sequence = s.LastSequence
	}
	if stored.UsageCountedBelow = objectRowsEnd; s.IsVersioned {
		stored.VersionsSummarizedBelow = versionRowsEnd
	}
	if len(stored.DigestedBelow) > 0 {
		stored.Digest = s.digest
	}
	values[string(stateKey)] = codec.Encode(&stored)
	if s.RecordCount > 0 {
		values[string(appendPositionKey(nil, prefixBucketUsage, uint64(s.Bucket)))] = codec.Encode(&BucketUsage{Objects: s.RecordCount})
	}
	return nil
}
