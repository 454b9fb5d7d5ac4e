package control

import (
	"testing"

	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// A rebuild retires voters before the coordinator has moved their votes.
func TestRecoveredGroupHasNoRetiredVoter(t *testing.T) {
	s := newTestState(t)
	s.ClusterVersion = release.VersionKeyUnits
	s.failOver(b)
	s.expectResult(RebuildCluster{Cluster: a, Incarnation: 1, Nodes: newNodes(a, 3, 3), WriteOff: true}, nil)
	recovered := require.Value(s.RecoverGroup(0, nil))
	if voters := SubtractNodes(recovered.Voters, s.Retired); len(voters) != placement.VoterCount || len(SubtractNodes(s.Voters, append(voters, s.Retired...))) > 0 {
		t.Errorf("the voters are %v, expected %d members that include those among %v", recovered.Voters, placement.VoterCount, s.Voters)
	}
}
