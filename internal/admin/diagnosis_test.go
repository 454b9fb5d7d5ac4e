package admin

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/importer"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/pack/fragments"
	"github.com/epochstore/epochstore/internal/replication"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// reportSet holds the reports of a deployment with one shard, which a0 and b0 lead. A node without a report is unreachable.
type reportSet struct {
	*deployment
	a, b    *control.Cluster
	reports map[string]*nodeReport
}

func newHealthyReportSet() reportSet {
	s := reportSet{a: &control.Cluster{}, b: &control.Cluster{}, reports: map[string]*nodeReport{}}
	s.deployment = &deployment{Epoch: 1, ShardCount: 1, Clusters: map[topology.Site]*control.Cluster{topology.ClusterA: s.a, topology.ClusterB: s.b}}
	addNode := func(site topology.Site, index int, role controlrpc.Role) topology.NodeID {
		id := topology.NewNodeID(site, index)
		s.Nodes = append(s.Nodes, topology.Node{ID: id, AdminAddress: id.String() + ":9002"})
		if index < 2 {
			s.Voters = append(s.Voters, id)
		}
		s.reports[id.String()] = &nodeReport{Role: role, CompleteReplicas: []topology.ShardID{0}, Usage: NodeUsage{ViewAgeSeconds: new(0.1)}}
		return id
	}
	for index, role := range []controlrpc.Role{controlrpc.RolePrimary, controlrpc.RoleStandby} {
		site := topology.Clusters[index]
		s.Clusters[site].Placement = [][]topology.NodeID{{addNode(site, 0, role), addNode(site, 1, role), addNode(site, 2, role)}}
		s.reports[site.String()+"0"].Shards = []ShardReport{{}}
	}
	addNode(topology.Witness, 0, "")
	return s
}

func (s reportSet) removeReports(names ...string) {
	for _, name := range names {
		delete(s.reports, name)
	}
}

func (s reportSet) endControlContact() {
	for _, report := range s.reports {
		report.Role, report.Usage.ViewAgeSeconds = controlrpc.RoleFenced, new(30.0)
	}
}

func (s reportSet) addBacklog(progress replication.Progress, ageSeconds float64) {
	s.reports["a0"].Shards[0] = ShardReport{
		Status: shard.Status{Counters: []shard.EpochCounters{{Epoch: 1, BacklogObjects: 5}}}, Progress: progress, BacklogAgeSeconds: ageSeconds,
	}
}

func (s reportSet) buildStatus() *Status {
	responses := map[topology.NodeID]nodeResponse{}
	for _, node := range s.Nodes {
		responses[node.ID] = nodeResponse{report: &nodeReport{}, err: errors.New("timeout")}
		if report, found := s.reports[node.ID.String()]; found {
			responses[node.ID] = nodeResponse{report: report}
		}
	}
	return buildStatus([]*snapshot{newSnapshot(s.deployment, responses)})
}

func TestDiagnosis(t *testing.T) {
	type kinds = []problem.Kind
	allShards := []topology.ShardID{0}
	for name, test := range map[string]struct {
		injectFault    func(reportSet)
		expectedKinds  kinds
		expectedDetail string // Of the first problem.
	}{
		"healthy": {func(reportSet) {}, nil, ""},
		"a primary that only the observer misses":           {func(s reportSet) { s.removeReports("a0", "a1", "a2") }, kinds{problem.ClusterUnreachable}, "has not found it down"},
		"a blocked failover that an operator has just made": {func(s reportSet) { s.b.Health.IsFailoverBlocked = true }, nil, ""},
		"a dead primary with too much lag": {func(s reportSet) {
			s.removeReports("a0", "a1", "a2")
			s.a.Health = control.Health{UnavailableShards: allShards, IsFailoverBlocked: true}
		}, kinds{problem.NoPrimary, problem.FailoverBlocked, problem.ClusterDown}, "no lease for epoch 1"},
		"an isolated observer": {func(s reportSet) {
			s.removeReports("b0", "b1", "b2", "witness0")
			s.endControlContact()
			s.reports["a1"].Usage.IsRefusingReads = true
		}, kinds{problem.ViewOutdated, problem.ReadsRefused}, "witness0 (witness0:9002)"},
		"no control leader": {reportSet.endControlContact, kinds{problem.ControlUnavailable}, "for 30s"},
		"an isolated node":  {func(s reportSet) { s.reports["b2"].Usage.ViewAgeSeconds = nil }, kinds{problem.NodeIsolated}, "b2"},
		"a dead witness":    {func(s reportSet) { s.removeReports("witness0") }, kinds{problem.NodeDown}, "witness0"},
		"a pending epoch":   {func(s reportSet) { s.Pending = &control.EpochRecord{Epoch: 2} }, kinds{problem.EpochPending}, "Epoch 2"},
		"a slow node": {func(s reportSet) {
			s.a.Health.SlowNodes = []control.SlowNode{{Node: s.a.Placement[0][1], Symptom: control.SymptomSync}}
		}, kinds{problem.NodeSlow}, "median: a1"},
		"a restoring shard": {func(s reportSet) {
			s.reports["b0"].Shards, s.b.Health.UnavailableShards = nil, allShards
			s.b.Restores = map[topology.ShardID]control.ShardRestore{0: {Incarnation: 2, Seed: multiraft.Seed{Node: s.b.Placement[0][0]}}}
		}, kinds{problem.ShardsRestoring}, "from a"},
		"a dead shard": {func(s reportSet) {
			s.removeReports("b0", "b2")
			s.b.Health.UnavailableShards = allShards
		}, kinds{problem.ShardsUnavailable, problem.NodeDown, problem.ShardsDegraded}, "Shards [0] of b"},
		"a shard that waits for its third replica": {func(s reportSet) {
			s.removeReports("b0")
			s.b.Health.UnavailableShards = allShards
		}, kinds{problem.ShardsUnavailable, problem.NodeDown, problem.ShardsDegraded}, "Start b0: shards [0] wait for it"},
		"an election":      {func(s reportSet) { s.reports["b0"].Shards = nil }, kinds{problem.ShardsUnknown}, "[0]"},
		"an empty replica": {func(s reportSet) { s.reports["a2"].CompleteReplicas = nil }, kinds{problem.ShardsDegraded}, "2 of 3 copies. a2 has rebuilt 0 of 1"},
		"a silent peer":    {func(s reportSet) { s.addBacklog(replication.Progress{PeerSilence: time.Minute}, 60) }, kinds{problem.LinkDown}, "5 objects, 0 B, the oldest change 1m0s old"},
		"a peer that merges nothing": {func(s reportSet) {
			s.addBacklog(replication.Progress{Epochs: map[object.Epoch]replication.EpochProgress{1: {IdleDuration: time.Hour}}}, 3600)
			s.reports["a0"].Usage.RetryingObjects = 5
		}, kinds{problem.ReplicationStalled, problem.ObjectsUnshippable, problem.ReplicationLagging}, "5 objects"},
		"a rebuild": {func(s reportSet) {
			s.addBacklog(replication.Progress{}, 3600)
			s.b.Rebuilding = true
		}, kinds{problem.ClusterRebuilding}, "5 objects"},
		"damaged packs": {func(s reportSet) {
			s.reports["a0"].Shards[0].Packs = ShardPacks{Totals: shard.PackTotals{PackCount: 9}, Counts: fragments.PackCounts{DegradedPacks: 3, CriticalPacks: 2, UnreadablePacks: 1}}
		}, kinds{problem.PacksUnreadable, problem.PacksWithoutRedundancy, problem.PacksDegraded}, "1 of 9 packs"},
		"pack disks": {func(s reportSet) {
			s.reports["b1"].Usage.Disks = []disk.Status{{Directory: "/disk1", State: disk.StateFailed}, {State: disk.StateFull, DamagedFragments: 1}, {State: disk.StateSlow}, {State: disk.StateRetiring}}
		}, kinds{problem.PackDiskLost, problem.PackDiskFull, problem.DamageFound, problem.PackDiskSlow, problem.Evacuating}, "/disk1 (failed), whose data has been rebuilt on other disks: b1"},
		"a failed disk that still has fragments": {func(s reportSet) {
			s.reports["b1"].Usage.Disks = []disk.Status{{ID: 1, Directory: "/disk1", State: disk.StateFailed}}
			s.reports["b0"].Shards[0].Packs.Disks = []topology.DiskID{1}
		}, kinds{problem.PackDiskLost, problem.PacksDegraded}, "/disk1 (failed): b1"},
		"the standby is down beside a backlog": {func(s reportSet) {
			s.removeReports("b0", "b1", "b2")
			s.b.Health.UnavailableShards = allShards
			s.addBacklog(replication.Progress{}, 20)
		}, kinds{problem.ClusterDown}, "Unshipped on a: 5 objects"},
		"a log disk": {func(s reportSet) {
			s.reports["a1"].Usage.LostBodies, s.reports["a1"].Usage.IsDiskFull = 2, true
			s.a.Health.NodesWithoutSpace = s.a.Placement[0]
		}, kinds{problem.LostBodies, problem.DiskFull, problem.NoSpaceForReplicas}, "2 lost: a1"},
		"imports that advance, copy a large object or have ended": {func(s reportSet) {
			s.Imports = []importer.Status{
				{AdvancedAt: time.Now(), LastError: "throttled"}, {AdvancedAt: time.Now().Add(-30 * time.Minute)}, {Phase: importer.PhaseComplete},
			}
		}, nil, ""},
		"an import that fails": {func(s reportSet) {
			s.Imports = []importer.Status{{Bucket: "photos", AdvancedAt: time.Now().Add(-time.Minute), LastError: "access denied"}}
		}, kinds{problem.ImportStalled}, ": access denied"},
		"an import that hangs": {func(s reportSet) {
			s.Imports = []importer.Status{{Bucket: "photos", AdvancedAt: time.Now().Add(-2 * time.Hour)}}
		}, kinds{problem.ImportStalled}, "bucket photos has been at 0 keys for 2h"},
		"an old certificate and another release": {func(s reportSet) {
			s.reports["witness0"].Usage.CertificateExpiries = map[string]time.Time{"node": time.Now().AddDate(0, 0, 20)}
			s.reports["a0"].Usage.CertificateExpiries = map[string]time.Time{"node": time.Now().AddDate(0, 0, 22)}
			s.reports["a0"].Usage.Release = "next"
		}, kinds{problem.CertificateExpiring, problem.MixedReleases}, `"node" is valid until`},
	} {
		reports := newHealthyReportSet()
		test.injectFault(reports)
		status := reports.buildStatus()
		if !slices.EqualFunc(status.Problems, test.expectedKinds, func(found problem.Problem, kind problem.Kind) bool { return found.Kind == kind }) ||
			(len(status.Problems) > 0 && !strings.Contains(status.Problems[0].Detail, test.expectedDetail)) {
			t.Errorf("%s: the problems are %+v, expected %v with %q", name, status.Problems, test.expectedKinds, test.expectedDetail)
		}
		if strings.Contains(status.Headline, "healthy") != (len(test.expectedKinds) == 0) {
			t.Errorf("%s: the headline is %q", name, status.Headline)
		}
	}
}

func TestClusterWithMoreNodesThanShardsIsReported(t *testing.T) {
	const expectedDetail = "With 4 nodes and 1 shards, 3 of the nodes lead no shard, and 1 store no replica."
	reports := newHealthyReportSet()
	reports.Nodes = append(reports.Nodes, topology.Node{ID: topology.NewNodeID(topology.ClusterB, 3)})
	reports.reports["b3"] = reports.reports["b2"]
	if found := reports.buildStatus().Problems; len(found) != 1 || found[0].Kind != problem.TooFewShards || found[0].Site != topology.ClusterB || found[0].Detail != expectedDetail {
		t.Errorf("the problems are %+v, expected %s in b with %q", found, problem.TooFewShards, expectedDetail)
	}
}

func TestUnavailableShardHidesNoPackProblemOfAnother(t *testing.T) {
	reports := newHealthyReportSet()
	reports.ShardCount = 2
	for _, cluster := range reports.Clusters {
		cluster.Placement = append(cluster.Placement, cluster.Placement[0])
	}
	reports.reports["a0"].Shards[0].Packs = ShardPacks{Totals: shard.PackTotals{PackCount: 9}, Counts: fragments.PackCounts{DegradedPacks: 1, UnreadablePacks: 1}}
	status := reports.buildStatus()
	if !slices.ContainsFunc(status.Problems, func(found problem.Problem) bool { return found.Kind == problem.PacksUnreadable }) {
		t.Errorf("the problems are %+v, expected %s among them", status.Problems, problem.PacksUnreadable)
	}
	if packs := status.Clusters[topology.ClusterA].Packs; packs != nil {
		t.Errorf("Packs = %+v, expected nil instead of a partial sum", packs)
	}
}

func TestFailoverIsAdvisedOnlyToAStandbyThatServesEveryShard(t *testing.T) {
	for _, hasLeader := range []bool{true, false} {
		s := newHealthyReportSet()
		for _, name := range []string{"a0", "a1", "a2"} {
			s.reports[name].Role = controlrpc.RoleFenced
		}
		if !hasLeader {
			s.reports["b0"].Shards = nil
		}
		if found := s.buildStatus().Problems[0]; found.Kind != problem.NoPrimary || strings.Contains(found.Action, "failover --to b") != hasLeader {
			t.Errorf("hasLeader=%t: the first problem is %+v", hasLeader, found)
		}
	}
}
