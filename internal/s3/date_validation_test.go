package s3

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestDateIdentifiesContentUnlessThePeerMayHaveGivenIt(t *testing.T) {
	const failoverAt = 10_000
	const primary, standby = topology.ClusterB, topology.ClusterA
	for name, test := range map[string]struct {
		cluster          topology.Site
		isDrained        bool
		epoch            object.Epoch
		modifiedAt, date int64
		expected         bool
	}{
		"drained primary, later date":          {primary, true, 1, 5000, 6000, true},
		"drained primary, date near failover":  {primary, true, 2, failoverAt + 5, failoverAt + 5, true},
		"undrained primary, later date":        {primary, false, 1, 5000, 6000, false},
		"undrained primary, old primary's own": {primary, false, 1, failoverAt - 5, failoverAt - 5, true},
		"undrained primary, near failover":     {primary, false, 2, failoverAt + 29, failoverAt + 29, false},
		"undrained primary, long after":        {primary, false, 2, failoverAt + 61, failoverAt + 61, true},
		"standby, later date":                  {standby, true, 2, failoverAt + 100, failoverAt + 101, false},
		"standby, primary's own":               {standby, true, 2, failoverAt + 100, failoverAt + 100, true},
		"standby, own date near failover":      {standby, false, 1, failoverAt + 20, failoverAt + 20, false},
		"standby, own old date":                {standby, false, 1, 5000, 5000, true},
	} {
		configuration := &control.Configuration{Epoch: 2, Epochs: []control.EpochRecord{
			{Epoch: 1, State: control.EpochUndrained}, {Epoch: 2, State: control.EpochActive, ActivatedAt: time.Unix(failoverAt, 0)},
		}}
		if test.isDrained {
			configuration.DrainedThrough, configuration.Epochs[0].State = 1, control.EpochDrained
		}
		role := controlrpc.RoleStatus{Role: controlrpc.RoleStandby, Cluster: test.cluster, Undrained: !test.isDrained}
		if test.cluster == primary {
			role.Role = controlrpc.RolePrimary
		}
		record := &object.Record{Headers: object.Headers{Version: object.Version{Epoch: test.epoch}, ModifiedAt: test.modifiedAt * 1000}}
		if actual := (dateValidator{configuration, role}).identifiesContent(record, test.date); actual != test.expected {
			t.Errorf("%s: identifiesContent = %t, expected %t", name, actual, test.expected)
		}
	}
}
