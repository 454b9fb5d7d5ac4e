package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func (e *testEndpoint) scanBoundEdits() {
	for command := require.Value(e.PlanBoundEditScan()); command != nil; command = require.Value(e.PlanBoundEditScan()) {
		e.run(command)
	}
}

func (e *testEndpoint) writeOneTag(key object.Key, value string, flags EditFlags) {
	record := &object.Record{Tags: object.Tags{Values: []object.Pair{{Name: "tag", Value: value}}}}
	e.write(&Write{Operation: OperationEdit, Key: key, Registers: object.TagsRegister, Record: record, EditFlags: flags})
}

func TestUnboundValuesAreErasedWhetherTheEditPrecedesOrFollowsTheScan(t *testing.T) {
	link := newTestLink(t)
	link.a.writeMany(OperationPut, "%d", maxBoundEditScanLength+1)
	keys := []object.Key{makeNamedKey("before"), makeNamedKey("after")}
	for _, key := range keys {
		link.a.put(key, "content")
		link.a.writeOneTag(key, "replaced", 0)
		link.a.writeOneTag(key, "shown", EditBound)
		link.shipAll()
		link.a.scanBoundEdits()
		link.b.scanBoundEdits()
	}
	link.finishMaintenance()
	for _, endpoint := range link.listEndpoints() {
		for _, key := range keys {
			if record, body := endpoint.read(key); record.HasUnboundValues() || fmt.Sprint(record.Tags.Values) != "[{tag shown}]" || string(body) != "content" {
				t.Errorf("cluster %s has the tags %v above %+v and the body %q for %q, expected only the bound edit", endpoint.cluster, record.Tags, record.Unbound, body, key.Name)
			}
		}
	}
}

func TestUnboundValuesStayWhileOlderContentCanDrainIn(t *testing.T) {
	link := newTestLink(t)
	link.b.scanBoundEdits()
	link.a.put(testKey, "shipped")
	link.finishMaintenance()
	link.a.put(testKey, "unshipped")
	link.b.run(&AdvanceEpoch{Epoch: 2})
	link.b.writeOneTag(testKey, "unbound", 0)
	link.b.writeOneTag(testKey, "bound", EditBound)
	link.b.collectTombstones()
	link.finishMaintenance()
	for _, endpoint := range link.listEndpoints() {
		if record, _ := endpoint.read(testKey); !slices.Equal(record.Tags.Values, []object.Pair{{Name: "tag", Value: "unbound"}}) {
			t.Errorf("cluster %s has the tags %v, expected those of the unbound edit", endpoint.cluster, record.Tags.Values)
		}
	}
}
