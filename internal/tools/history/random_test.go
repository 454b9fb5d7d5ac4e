package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// modelRecord is one cluster's copy of the only key of a modelStore.
type modelRecord struct {
	versions Versions
	values   Values
	edits    [object.RegisterCount]modelEdit // The highest bound edit of each register.
}

type modelEdit struct {
	content, version Version
	value            Value
}

// applyBoundEdits returns r as a read shows it.
func (r modelRecord) applyBoundEdits() modelRecord {
	for index, edit := range r.edits {
		if edit.content == r.versions[ContentIndex] && edit.version > r.versions[index] {
			r.versions[index], r.values[index] = edit.version, edit.value
		}
	}
	return r
}

// modelStore is a correct pair of clusters that executes each operation at one
// instant and reports it with a random interval around that instant.
type modelStore struct {
	random    *rand.Rand
	history   *History
	now       time.Duration
	records   [topology.ClusterB + 1]modelRecord
	epoch     object.Epoch
	isDrained bool
	lastWrite Value
}

func (s *modelStore) shipRecord(from topology.Site) {
	source, destination := &s.records[from], &s.records[from.GetPeer()]
	for index, version := range source.versions {
		if version > destination.versions[index] {
			destination.versions[index], destination.values[index] = version, source.values[index]
		}
		if edit, other := source.edits[index], &destination.edits[index]; edit.content > other.content || (edit.content == other.content && edit.version > other.version) {
			*other = edit
		}
	}
	s.isDrained = s.isDrained || from != topology.GetOwner(s.epoch)
}

func (s *modelStore) beginOperation(kind Kind, cluster topology.Site) Operation {
	s.now += 10
	return Operation{
		Kind: kind, Cluster: cluster, Epoch: s.epoch, IsPrimary: cluster == topology.GetOwner(s.epoch), IsDrained: s.isDrained,
		Start: s.now - time.Duration(s.random.IntN(30)), End: s.now + time.Duration(s.random.IntN(30)),
	}
}

func (s *modelStore) executeRead(cluster topology.Site, isFinal bool) {
	read, record := s.beginOperation(Get, cluster), s.records[cluster].applyBoundEdits()
	read.IsFinal = isFinal
	if record.values[ContentIndex] == 0 {
		read.Outcome = NotFound
	} else {
		read.Versions, read.Values, read.Observed = record.versions, record.values, object.Registers(s.random.IntN(16))
	}
	s.history.Append(read)
}

func (s *modelStore) executeWrite() {
	write := s.beginOperation(Kind(s.random.IntN(int(Get))), topology.GetOwner(s.epoch))
	record := &s.records[write.Cluster]
	s.lastWrite++
	if !write.Kind.IsDelete() && write.Kind != DeleteTags {
		write.Values = Values{s.lastWrite, s.lastWrite, s.lastWrite, s.lastWrite % 3}
	}
	switch outcomeDraw := s.random.IntN(20); {
	case outcomeDraw == 0:
		write.Outcome = Refused
	case outcomeDraw == 1:
		write.Outcome = Unknown
	case write.Kind.IsEdit() && record.values[ContentIndex] == 0 &&
		(s.isDrained || !write.Kind.canEditAbsentKey() || record.versions[ContentIndex].GetEpoch() == s.epoch):
		write.Outcome = NotFound
	default:
		write.SetWriteVersion(makeVersion(s.epoch, uint64(s.lastWrite)))
		before, after := record.applyBoundEdits(), write.Versions
		if after[ContentIndex] = before.versions[ContentIndex]; write.Values[ACLIndex] != 0 && write.Values[ACLIndex] == before.values[ACLIndex] {
			after[ACLIndex] = before.versions[ACLIndex]
		}
		write.SetEditedVersions(after)
		for index, version := range write.Versions {
			switch {
			case !write.GetWrittenRegisters().Has(1 << index):
			case write.Kind.IsBound():
				record.edits[index] = modelEdit{after[ContentIndex], version, write.Values[index]}
			default:
				record.versions[index], record.values[index] = version, write.Values[index]
			}
		}
		if outcomeDraw == 2 {
			write = withOutcome(Unknown, write)
			write.End = write.Start // The client timed out before the write committed.
		}
	}
	s.history.Append(write)
}

// runModelStore records a random history.
func runModelStore(seed uint64, stepCount int) *History {
	store := modelStore{random: rand.New(rand.NewPCG(seed, 0)), history: New(), epoch: 1, isDrained: true}
	for range stepCount {
		cluster := topology.Clusters[store.random.IntN(2)]
		switch step := store.random.IntN(40); {
		case step == 0:
			store.epoch, store.isDrained = store.epoch+1, false
		case step < 5:
			store.shipRecord(cluster)
		case step < 22:
			store.executeRead(cluster, false)
		default:
			store.executeWrite()
		}
	}
	store.now += 100
	store.shipRecord(clusterA)
	store.shipRecord(clusterB)
	store.executeRead(clusterA, true)
	store.executeRead(clusterB, true)
	return store.history
}

func TestCheckAcceptsRandomCorrectHistories(t *testing.T) {
	for seed := range uint64(2000) {
		report := Check(runModelStore(seed, 150), Options{SearchLinearizations: true, MaxReplyDelay: 30})
		if err := report.GetError(); err != nil || report.FinalKeyCount != 1 {
			t.Fatalf("seed %d: %d keys checked: %v", seed, report.FinalKeyCount, err)
		}
	}
}

func TestCheckRejectsAnyChangedObservation(t *testing.T) {
	for seed := range uint64(200) {
		recorded := runModelStore(seed, 150)
		for read := range recorded.All() {
			if !isSuccessfulRead(read) || !read.Observed.Has(object.ContentRegister) {
				continue
			}
			read.Values[ContentIndex] += 1000
			if report := Check(recorded, Options{}); report.ViolationCount == 0 {
				t.Fatalf("seed %d: no violation for %v", seed, read)
			}
			read.Values[ContentIndex] -= 1000
		}
	}
}
