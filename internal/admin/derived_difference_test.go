package admin

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestDerivedEditDivergesOnlyOnceItIsStable(t *testing.T) {
	const aclIndex = object.RegisterCount - 1
	upload, edit := newVersion(1, 1), newVersion(2, 1)
	unedited := recordSummary{IsVisible: true, Versions: object.Versions{upload, upload, upload, upload}}
	pair := recordPair{unedited, unedited}
	pair[0].Derived, pair[0].Versions[aclIndex], pair[0].Hashes[aclIndex] = object.ACLRegister, edit, 1
	for shipped, expected := range map[object.Version]DifferenceKind{upload: DifferenceUnshipped, edit: DifferenceDiverged} {
		bounds := map[topology.Site]versionBounds{topology.ClusterA: {edit, shipped}, topology.ClusterB: {edit, edit}}
		if actual := pair.classifyDifference(bounds, pair).kind; actual != expected {
			t.Errorf("with cluster a shipped through %v, the difference is %q, expected %q", shipped, actual, expected)
		}
	}
}
