package history

import (
	"testing"

	"github.com/epochstore/epochstore/internal/topology"
)

// Cluster a has added the versions 1 to 4. Cluster b, which lacks some of a's writes, then edits the key and finds version 2.
func TestEditWithoutVersionIDReachesExactlyItsVersions(t *testing.T) {
	for name, test := range map[string]struct {
		register        int
		initial, edited Value
		removedIDs      []string
		isEdited        [4]bool
	}{
		"a grant spares the versions in between":       {ACLIndex, PrivateACL, PublicACL, nil, [4]bool{false, true, false, true}},
		"a tag spares the versions in between":         {TagsIndex, 0, 1, nil, [4]bool{false, true, false, true}},
		"a revocation reaches the versions in between": {ACLIndex, PublicACL, PrivateACL, nil, [4]bool{false, true, true, true}},
		"the target is beneath the found version":      {ACLIndex, PublicACL, PrivateACL, []string{"2", "3", "4"}, [4]bool{true, true, true, true}},
	} {
		t.Run(name, func(t *testing.T) {
			var key VersionedKey
			versions := []ObjectVersion{{ID: "1"}, {ID: "2"}, {ID: "3"}, {ID: "4"}}
			for _, version := range versions {
				key.RecordAddition(&Operation{Cluster: topology.ClusterA}, version, test.initial)
			}
			for _, id := range test.removedIDs {
				key.RecordRemoval(&Operation{Cluster: topology.ClusterA}, id)
			}
			key.RecordEdit(&Operation{Cluster: topology.ClusterB}, VersionEdit{Register: test.register, Value: test.edited, FoundID: "2"})
			for index, version := range versions {
				for _, value := range []Value{test.initial, test.edited} {
					err := key.CheckValue(&Operation{Cluster: topology.ClusterA, IsFinal: true}, version, test.register, value)
					if isExpected := test.isEdited[index] == (value == test.edited); isExpected != (err == nil) {
						t.Errorf("value %d of version %s gives the error %v", value, version.ID, err)
					}
				}
			}
		})
	}
}

func TestOnlyALaggingClusterMayServeARevokedVersion(t *testing.T) {
	var key VersionedKey
	version, inA, inB := ObjectVersion{ID: "1"}, &Operation{Cluster: topology.ClusterA}, &Operation{Cluster: topology.ClusterB}
	key.RecordAddition(inA, version, PublicACL)
	key.RecordEdit(inB, VersionEdit{Register: ACLIndex, Value: PrivateACL, FoundID: version.ID})
	if err := key.CheckValue(inA, version, ACLIndex, PublicACL); err != nil {
		t.Errorf("the cluster that lacks the revocation gives the error %v", err)
	}
	if key.CheckValue(inB, version, ACLIndex, PublicACL) == nil {
		t.Error("the cluster that acknowledged the revocation gives no error")
	}
}

// Cluster b revokes the key while it has only version 1, and then serves the versions that drain in as public.
func TestRevokedVersionThatDrainsInIsReportedAsPublished(t *testing.T) {
	var key VersionedKey
	inA, inB := &Operation{Cluster: topology.ClusterA}, &Operation{Cluster: topology.ClusterB}
	versions := []ObjectVersion{{ID: "1"}, {ID: "2"}, {ID: "3"}}
	for _, version := range versions {
		key.RecordAddition(inA, version, PublicACL)
	}
	key.RecordEdit(inB, VersionEdit{Register: ACLIndex, Value: PrivateACL, FoundID: "1"})
	for _, version := range versions {
		expected := "cluster b publishes the private version " + version.ID
		if err := key.CheckValue(inB, version, ACLIndex, PublicACL); err == nil || err.Error() != expected {
			t.Errorf("a public read during the drain gives the error %v, expected %q", err, expected)
		}
		if err := key.CheckValue(inB, version, ACLIndex, PrivateACL); err != nil {
			t.Errorf("a private read of version %s gives the error %v, expected nil", version.ID, err)
		}
	}
}
