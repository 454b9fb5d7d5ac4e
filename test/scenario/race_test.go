package scenario

import (
	"testing"
)

// race is a conflict between the old primary's backlog and the new primary's writes on one key.
type race struct {
	key        string
	replicated []change // On a, shipped before the cut.
	unshipped  []change // On a, after the cut.
	later      []change // On b, after the failover.
	expected   objectState
}

func listRaces() []race {
	first, second, third := uploadObject("first"), uploadObject("second"), uploadObject("third")
	public, private := setACL("public-read"), setACL("private")
	return []race{
		// Cluster b, or both clusters, have no record of the key.
		{"upload, then delete without record", nil, []change{second}, []change{deleteObject}, objectState{}},
		{"delete without record, then upload", nil, []change{deleteObject}, []change{third}, objectState{body: "third"}},
		{"upload and delete, then upload", nil, []change{second, deleteObject}, []change{third}, objectState{body: "third"}},
		{"upload, then upload and delete", nil, []change{second}, []change{third, deleteObject}, objectState{}},
		{"upload only", nil, []change{second, setTag("a")}, nil, objectState{body: "second", tag: "a"}},

		// Both clusters have a record.
		{"upload, then delete", []change{first}, []change{second}, []change{deleteObject}, objectState{}},
		{"delete, then upload", []change{first}, []change{deleteObject}, []change{third}, objectState{body: "third"}},
		{"delete only", []change{first}, []change{deleteObject}, nil, objectState{}},
		{"upload, then tag", []change{first}, []change{second}, []change{setTag("b")}, objectState{body: "second", tag: "b"}},
		{"tag, then upload", []change{first}, []change{setTag("a"), public}, []change{third}, objectState{body: "third"}},
		{"revoke, then tag", []change{first, public}, []change{private}, []change{setTag("b")}, objectState{body: "first", tag: "b"}},
		{"public upload, then revoke", []change{first}, []change{second, public}, []change{private}, objectState{body: "second"}},
		{"upload, then grant", []change{first}, []change{second}, []change{public}, objectState{body: "second", isPublic: true}},
	}
}

// runInBothOrders runs test once with the later writes before the drain, and once with them after it.
func runInBothOrders(t *testing.T, test func(t *testing.T, isDrainFirst bool)) {
	t.Parallel()
	t.Run("writes before drain", func(t *testing.T) { test(t, false) })
	t.Run("drain before writes", func(t *testing.T) { test(t, true) })
}

// restoreClusterA ends the outage of the old primary.
func (f *fixture) restoreClusterA() {
	f.t.Helper()
	f.HealLink()
	f.BootCluster(clusterA)
}

// The result of each race is the same in both orders, and equals a replay in version order.
func TestRacesResolveInVersionOrder(t *testing.T) {
	runInBothOrders(t, func(t *testing.T, isDrainFirst bool) {
		f := startFixture(t)
		races, checkMirror := listRaces(), f.StartMirror(bucket)
		for _, race := range races {
			f.applyChanges(clusterA, race.key, race.replicated...)
		}
		f.WaitUntilDrained()
		f.CutLink()
		for _, race := range races {
			f.applyChanges(clusterA, race.key, race.unshipped...)
		}
		f.requireBacklog(clusterA, len(races))
		f.StopCluster(clusterA)
		f.FailOver(clusterB)

		if isDrainFirst {
			f.restoreClusterA()
			f.WaitUntilDrained()
		}
		expected := map[string]objectState{"refused": {}}
		for _, race := range races {
			f.applyChanges(clusterB, race.key, race.later...)
			expected[race.key] = race.expected
		}
		f.restoreClusterA()
		f.requireRefusal(clusterA, "refused")
		f.requireConvergence(expected)
		checkMirror()
	})
}
