package simulation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestOperatorFindsLeaderOutsideTheVotersThatItKnows(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 4, shardCount: 1, segmentSize: 64 << 10, repairDelay: control.DefaultRepairDelay})
		outdated := *d.operator.GetConfiguration()
		outdated.Revision--
		outdated.Voters = append(outdated.ListNodeIDs(topology.ClusterB), outdated.ListNodeIDs(topology.Witness)...) // As during an outage of a.
		_, err := controlrpc.NewRemote(d.operatorTransport, &outdated, time.Now).Refresh(t.Context())
		require.NoError(t, err)
	})
}
