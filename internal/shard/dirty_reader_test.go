package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// TestDirtyReaderMatchesModel mixes writes, resizes and acknowledgements in batches that span
// the pages of the queue, and reads more entries than one read-ahead holds.
func TestDirtyReaderMatchesModel(t *testing.T) {
	replica, random := newTestReplica(t, topology.GetOwner(1)), rand.New(rand.NewPCG(1, 0))
	var entries []DirtyEntry // By position, from 1.
	bodies, positions := map[string]string{}, map[string]int{}
	head, claimed := 1, 1
	for len(entries)-head < readAheadLength+1000 {
		var batch [][]byte
		for range 1 + random.IntN(3*queuePageLength) {
			if len(entries) < 3000 && random.IntN(50) == 0 {
				to := min(claimed, head+random.IntN(100))
				batch = append(batch, EncodeCommand(&Acknowledge{From: uint64(head), To: uint64(to)}))
				if head = to; head == claimed {
					claimed = len(entries) + 1
				}
				continue
			}
			replica.sequence++
			name, body := fmt.Sprint(len(entries)-random.IntN(2)*random.IntN(100)), fmt.Sprint(replica.sequence)
			if random.IntN(200) == 0 {
				body += strings.Repeat("x", sizeTolerance)
			}
			if positions[name] < claimed {
				entries = append(entries, DirtyEntry{Key: object.Key{Bucket: 1, Name: name}, Size: int64(len(body))})
				positions[name] = len(entries)
			} else if max(len(body), len(bodies[name])) > sizeTolerance {
				entries[positions[name]-1].Size = int64(len(body))
			}
			bodies[name] = body
			request := RequestID{Node: 1, Session: 1, Sequence: replica.sequence, OldestPending: replica.sequence}
			write := &Write{Request: request, Epoch: 1, Operation: OperationPut, Key: object.Key{Bucket: 1, Name: name}, Record: makeInlineRecord(body)}
			write.Record.Content.Owner = object.UserID(strings.Repeat("x", maxReadAheadValueSize>>random.IntN(64)))
			batch = append(batch, EncodeCommand(write, []byte(body)))
		}
		replica.runBatch(batch...)
	}

	reader := replica.NewDirtyReader(uint64(head), uint64(len(entries)+1), func(entry *DirtyEntry, _ *object.Record) bool { return entry.Position%4 > 0 })
	defer reader.Close()
	for position := head; position <= len(entries); {
		objects, err := reader.Read(100, 300)
		if err != nil || len(objects) == 0 {
			t.Fatalf("Read at position %d returned %d objects and error %v", position, len(objects), err)
		}
		reader.LoadBodies(t.Context(), objects)
		for _, dirty := range objects {
			expected := entries[position-1]
			body := bodies[expected.Key.Name]
			if dirty.Entry.Position != uint64(position) || dirty.Entry.Key != expected.Key || dirty.Entry.Size != expected.Size ||
				dirty.Err != nil || dirty.Record.Content.Size != int64(len(body)) || string(dirty.Body) != body[:len(body)*min(1, position%4)] {
				t.Fatalf("position %d has entry %+v, error %v and body %.20q; expected %+v", position, dirty.Entry, dirty.Err, dirty.Body, expected)
			}
			position++
		}
	}
	if consumed, err := replica.ListDirty(1, 2); err == nil {
		t.Errorf("the first page still holds %+v at head %d", consumed, head)
	}
}

// TestCommandsDoNotShareMemory covers the reuse of the decoded command and of the loaded record.
func TestCommandsDoNotShareMemory(t *testing.T) {
	replica := newTestReplica(t, topology.GetOwner(1))
	makeRecord := func(value string) *object.Record {
		pairs := []object.Pair{{Name: "name", Value: value}}
		return &object.Record{Headers: object.Headers{Values: pairs}, Tags: object.Tags{Values: pairs}}
	}
	keys := []object.Key{{Bucket: 1, Name: "a"}, {Bucket: 1, Name: "b"}}
	for _, key := range keys {
		replica.write(&Write{Operation: OperationPut, Key: key, Record: makeRecord(key.Name)})
	}
	for _, key := range keys {
		replica.write(&Write{Operation: OperationEdit, Key: key, Record: makeRecord("edited"), Registers: object.TagsRegister})
		record, _ := replica.read(key)
		if !slices.Equal(record.Headers.Values, makeRecord(key.Name).Headers.Values) || !slices.Equal(record.Tags.Values, makeRecord("edited").Tags.Values) {
			t.Errorf("object %s has headers %v and tags %v", key.Name, record.Headers.Values, record.Tags.Values)
		}
	}
}
