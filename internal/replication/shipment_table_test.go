package replication

import (
	"maps"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// pipelineModel runs the steps of both pipelines against a shipmentTable, one at a time. A change is named by its position.
type pipelineModel struct {
	table             *shipmentTable
	lastPosition      uint64
	inheritedPosition uint64 // The last one of earlier leaders, whose entries the table does not recognize.
	deferred          map[uint64]shard.DeferredEntry
	nextPositions     [shard.PriorityCount]uint64
	shipments         map[object.Key]*modelShipment
	latestChanges     map[object.Key]uint64
	peerChanges       map[object.Key]uint64
}

type modelShipment struct {
	entries    []shard.DeferredEntry
	stepCount  int
	readChange uint64
}

func (m *pipelineModel) hasDeferred(priority shard.Priority, position uint64, key object.Key) bool {
	deferred, found := m.deferred[position]
	return found && deferred.Priority == priority && deferred.Entry.Key == key
}

// deferChange adds a change, whose first acknowledgements fail if attemptCount exceeds one.
func (m *pipelineModel) deferChange(key object.Key, priority shard.Priority, attemptCount int) {
	m.lastPosition++
	m.latestChanges[key] = m.lastPosition
	deferred, into := shard.DeferredEntry{Priority: priority, Entry: shard.DirtyEntry{Key: key, Position: m.lastPosition}}, uint64(0)
	for range attemptCount {
		into = m.table.coalesceEntry(m.hasDeferred, &deferred)
	}
	if into == 0 {
		m.deferred[m.lastPosition] = deferred
	}
}

func (m *pipelineModel) admitNextEntry(priority shard.Priority) {
	for _, position := range slices.Sorted(maps.Keys(m.deferred)) {
		if deferred := m.deferred[position]; deferred.Priority == priority && position >= m.nextPositions[priority] {
			if m.nextPositions[priority] = position + 1; m.table.admitEntry(deferred) {
				m.startShipment(deferred.Entry.Key, deferred)
			}
			return
		}
	}
}

func (m *pipelineModel) startShipment(key object.Key, entries ...shard.DeferredEntry) {
	if m.shipments[key] != nil {
		panic("the key has two shipments")
	}
	m.shipments[key] = &modelShipment{entries: entries}
}

// advanceShipment reads the record, merges it and settles the entries, or ends the shipment.
func (m *pipelineModel) advanceShipment(key object.Key) {
	current := m.shipments[key]
	if current == nil {
		return
	}
	switch current.stepCount++; current.stepCount {
	case 1:
		current.readChange = m.latestChanges[key]
	case 2:
		m.peerChanges[key] = current.readChange
		for _, deferred := range current.entries {
			delete(m.deferred, deferred.Entry.Position)
		}
	default:
		delete(m.shipments, key)
		if successors := m.table.endShipment(key); len(successors) > 0 {
			m.startShipment(key, successors...)
		}
	}
}

func (m *pipelineModel) changeLeader() {
	m.inheritedPosition = m.lastPosition
	m.table, m.nextPositions, m.shipments = newShipmentTable(), [shard.PriorityCount]uint64{}, map[object.Key]*modelShipment{}
}

func TestShipmentTableClearsNoChangeUnshipped(t *testing.T) {
	keys := []object.Key{makeKey("first"), makeKey("second")}
	drawKey := func(t *rapid.T) object.Key { return rapid.SampledFrom(keys).Draw(t, "key") }
	drawPriority := func(t *rapid.T) shard.Priority {
		return shard.Priority(rapid.IntRange(0, shard.PriorityCount-1).Draw(t, "priority"))
	}
	rapid.Check(t, func(t *rapid.T) {
		m := &pipelineModel{deferred: map[uint64]shard.DeferredEntry{}, latestChanges: map[object.Key]uint64{}, peerChanges: map[object.Key]uint64{}}
		m.changeLeader()
		for range 200 {
			switch step := rapid.IntRange(0, 20).Draw(t, "step"); {
			case step == 20:
				m.changeLeader()
			case step == 19:
				if key := drawKey(t); m.table.promoteKey(key, shard.PriorityUrgent) {
					m.startShipment(key)
				}
			case step%3 == 0:
				m.deferChange(drawKey(t), drawPriority(t), rapid.IntRange(1, 2).Draw(t, "attempts"))
			case step%3 == 1:
				m.admitNextEntry(drawPriority(t))
			default:
				m.advanceShipment(drawKey(t))
			}
			hasEntry, addedCounts := map[object.Key]bool{}, map[object.Key]int{}
			for _, deferred := range m.deferred {
				if hasEntry[deferred.Entry.Key] = true; deferred.Entry.Position > m.inheritedPosition {
					addedCounts[deferred.Entry.Key]++
				}
			}
			for _, key := range keys {
				if count := addedCounts[key]; count > 2*shard.PriorityCount || (!hasEntry[key] && m.peerChanges[key] != m.latestChanges[key]) {
					t.Fatalf("%q has %d entries of this leader; the peer has change %d of %d", key.Name, count, m.peerChanges[key], m.latestChanges[key])
				}
			}
		}
		for step := range 2*len(m.deferred) + 20 {
			m.admitNextEntry(shard.Priority(step % shard.PriorityCount))
			m.advanceShipment(keys[step%len(keys)])
		}
		if len(m.deferred) > 0 || len(m.table.active) > 0 {
			t.Fatalf("idle pipelines leave the entries %v and the shipments %v", m.deferred, m.table.active)
		}
	})
}

func TestHotKeysCoalesceAmongColdOnes(t *testing.T) {
	const hotKeyCount, roundCount = deferralCacheSize / 2, 10
	m := &pipelineModel{deferred: map[uint64]shard.DeferredEntry{}, latestChanges: map[object.Key]uint64{}}
	m.changeLeader()
	for index := range hotKeyCount * roundCount {
		m.deferChange(makeKey("hot"+strconv.Itoa(index%hotKeyCount)), shard.PriorityNormal, 1)
		m.deferChange(makeKey("cold"+strconv.Itoa(index)), shard.PriorityNormal, 1)
	}
	if count := len(m.deferred) - hotKeyCount*roundCount; count != hotKeyCount {
		t.Errorf("%d hot keys have %d entries, expected one each", hotKeyCount, count)
	}
}
