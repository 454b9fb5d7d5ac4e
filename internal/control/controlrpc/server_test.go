package controlrpc

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestClusterVersionDoesNotRisePastARunningMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const oldVersion, newVersion = release.MaxClusterVersion - 1, release.MaxClusterVersion
		leader, follower, returning := topology.NewNodeID(topology.ClusterB, 0), topology.NewNodeID(topology.ClusterB, 1), topology.NewNodeID(topology.ClusterA, 0)
		configuration := &control.Configuration{ClusterVersion: oldVersion, Nodes: []topology.Node{{ID: leader}, {ID: follower}, {ID: returning}}}
		raise := require.Value(control.NewSubmission("request", control.RaiseClusterVersion{Version: newVersion}, time.Now()))
		s := &Server{reports: map[topology.NodeID]ReceivedReport{}}
		type versionTable = map[topology.NodeID]release.ClusterVersion
		for _, step := range []struct {
			description string
			versions    versionTable
			duration    time.Duration
			expected    error
		}{
			{"new leader", versionTable{leader: newVersion}, RenewalInterval, control.ErrConflict},
			{"follower of the old release", versionTable{leader: newVersion, follower: oldVersion}, 2 * LeaseDuration, control.ErrConflict},
			{"short pause of the leader", nil, LeaseDuration - 2*RenewalInterval, control.ErrConflict},
			{"leader after that pause", versionTable{leader: newVersion}, 2 * RenewalInterval, control.ErrConflict},
			{"stopped follower", versionTable{leader: newVersion}, 2 * LeaseDuration, nil},
			{"upgraded follower", versionTable{leader: newVersion, follower: newVersion}, RenewalInterval, nil},
			{"no reports", nil, 2 * LeaseDuration, control.ErrConflict},
			{"later term", versionTable{leader: newVersion}, RenewalInterval, control.ErrConflict},
			{"reports of all members", versionTable{leader: newVersion, follower: newVersion, returning: newVersion}, RenewalInterval, nil},
		} {
			for range step.duration / RenewalInterval {
				time.Sleep(RenewalInterval)
				for node, version := range step.versions {
					s.recordRenewal(node, readRequest{Report: &NodeReport{MaxClusterVersion: version}}, nil)
				}
			}
			if err := s.checkVersionSupport(configuration, raise.GetRaisedVersion()); !errors.Is(err, step.expected) {
				t.Errorf("%s: the result is %v, expected %v", step.description, err, step.expected)
			}
		}
	})
}
