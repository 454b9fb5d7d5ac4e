package coordinator

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestMemberThatIsDownBlocksTheNextClusterVersion(t *testing.T) {
	now, next := time.Now(), release.MaxClusterVersion
	first, last := topology.NewNodeID(topology.ClusterA, 0), topology.NewNodeID(topology.ClusterA, 1)
	v := &view{now: now, reports: map[topology.NodeID]controlrpc.ReceivedReport{}}
	v.configuration = &control.Configuration{ClusterVersion: next - 1, Nodes: []topology.Node{{ID: first}, {ID: last}}}
	for _, step := range []struct {
		node     topology.NodeID
		version  release.ClusterVersion
		age      time.Duration
		isRaised bool
	}{
		{first, next, 0, false},
		{last, next - 1, 0, false},
		{last, next - 1, time.Hour, false},
		{last, next, reportLifetime, false},
		{last, next, 0, true},
	} {
		v.reports[step.node] = controlrpc.ReceivedReport{NodeReport: controlrpc.NodeReport{MaxClusterVersion: step.version}, ReceivedAt: now.Add(-step.age)}
		if command := planClusterVersion(v); (command != nil) != step.isRaised {
			t.Errorf("after the report %+v, the command is %+v", step, command)
		}
	}
}
