package shard

import (
	"errors"
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/knownbug"
)

// checkCopyInheritsStableKeyEdit lets cluster a collect a revocation of epoch 2 and overwrite it, while a self-copy that inherits it is unshipped.
// It returns an error if the self-copy ends as public in either cluster.
func checkCopyInheritsStableKeyEdit(t *testing.T, steps ...string) (violation error) {
	link, _ := startSiblingTest(t)
	source := link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makePublicRecord()}).Target
	link.b.write(&Write{Epoch: 2, Operation: OperationEdit, Versioning: VersioningEnabled, Record: new(object.Record), Registers: object.ACLRegister})
	link.a.shipKeyUnit()
	link.a.run(&AdvanceEpoch{Epoch: 2})
	link.a.shipKey(object.Key{})
	revocation := link.b.readKeyUnit()
	link.b.write(&Write{
		Operation: OperationPut, Versioning: VersioningEnabled, Registers: object.HeadersRegister,
		Record: &object.Record{Content: object.Content{Source: &source.Version}},
	})
	for _, step := range steps {
		switch step {
		case "ship revocation":
			revocation.deliver()
			revocation.acknowledge()
			link.b.shipKey(object.Key{})
		case "collect source":
			link.a.run(&CollectTombstones{Stable: object.Epoch(1).GetEndVersion()})
		case "collect":
			link.a.collectTombstones()
		case "overwrite":
			link.a.write(&Write{
				Epoch: 3, Operation: OperationEdit, Versioning: VersioningExact, Key: testKey.MakeVersionKey(source.GetID()),
				Record: new(object.Record), Registers: object.ACLRegister,
			})
		}
	}
	link.b.shipKeyUnit()
	link.a.shipKeyUnit()
	link.finishMaintenance()
	link.finishMaintenance()
	for _, endpoint := range link.listEndpoints() {
		if versions := endpoint.listKeyVersions(); versions[0].isPublic {
			violation = errors.Join(violation, fmt.Errorf("cluster %s holds %v, expected a private self-copy", endpoint.cluster, versions))
		}
	}
	return violation
}

func TestDelayedSelfCopyInheritsACollectedKeyEdit(t *testing.T) {
	for _, steps := range [][]string{
		{"ship revocation", "collect", "overwrite"},
		{"ship revocation", "overwrite", "collect"},
		{"collect source", "ship revocation", "overwrite", "collect"},
		{"overwrite", "ship revocation", "collect"},
	} {
		if err := checkCopyInheritsStableKeyEdit(t, steps...); err != nil {
			t.Errorf("with steps %q: %v", steps, err)
		}
	}
}

func TestDelayedSelfCopyInheritsAKeyEditThatArrivesOverwritten(t *testing.T) {
	knownbug.ExpectFailure(t, "history-05", checkCopyInheritsStableKeyEdit(t, "collect source", "overwrite", "ship revocation", "collect"))
}
