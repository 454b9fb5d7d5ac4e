package simulation

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// setLocalDelay delays what m sends inside its site.
func (m *machine) setLocalDelay(delay time.Duration) {
	for _, r := range m.deployment.listRoutes(func(r route) bool { return r.from == m.id && !r.isBetweenSites() }) {
		m.deployment.network.SetDelay(r.from, r.to, delay)
	}
}

func (i *injector) slowNode() {
	m := i.drawMachines(1)[0]
	i.logEvent("slow down %s", m.id)
	m.setLocalDelay(drawDuration(i.random, 10*time.Millisecond, 200*time.Millisecond))
	i.sleepUpTo(2 * pastLease)
	m.setLocalDelay(localDelay)
}

// measureLongestRequest writes and reads through the nodes of cluster a other than
// excludedIndex for duration. No request may fail.
func (d *deployment) measureLongestRequest(driver *workload.Driver, excludedIndex int, duration time.Duration) time.Duration {
	longest, deadline := make([]time.Duration, len(d.listMachines(topology.ClusterA))), time.Now().Add(duration)
	var clients sync.WaitGroup
	for node := range longest {
		clients.Go(func() {
			for count := 0; node != excludedIndex && time.Now().Before(deadline); count++ {
				kind := []history.Kind{history.Put, history.Get}[count%2]
				operation := driver.Execute(workload.Request{Kind: kind, Key: uint32(node<<16 + count/2), Cluster: topology.ClusterA, Node: node})
				if !operation.IsPrimary || (kind == history.Put && !operation.IsAcknowledgedWrite()) {
					d.t.Errorf("a request failed: %v", &operation)
				}
				longest[node] = max(longest[node], operation.End-operation.Start)
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	clients.Wait()
	return slices.Max(longest)
}

func (d *deployment) passesHealthCheck(endpoint string) bool {
	request, err := http.NewRequestWithContext(d.t.Context(), http.MethodGet, endpoint+"/_epochstore/health/primary", nil)
	require.NoError(d.t, err)
	response, err := (&http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return d.dialS3(ctx, address)
	}}).RoundTrip(request)
	require.NoError(d.t, err)
	require.NoError(d.t, response.Body.Close())
	return response.StatusCode == http.StatusOK
}

func countLedShards(status *admin.Status, site topology.Site) (counts []int) {
	for _, node := range status.Nodes {
		if node.ID.GetSite() == site {
			counts = append(counts, node.LedShards)
		}
	}
	return counts
}

func TestWorkMovesAwayFromSlowNodeAndBack(t *testing.T) {
	t.Parallel()
	const slowIndex = 1
	for symptom, slowDown := range map[control.Symptom]func(*machine){
		control.SymptomRoundTrip: func(m *machine) { m.setLocalDelay(30 * time.Millisecond) },
		control.SymptomSync:      func(m *machine) { m.diskLatency.Store(int64(400 * time.Millisecond)) },
	} {
		t.Run(string(symptom), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				d := startDeployment(t, layout{nodeCount: 3, shardCount: 6, repairDelay: control.DefaultRepairDelay})
				driver := d.newDriver(func(history.Value) int { return workload.MinBodySize })
				slow, endpoints := d.listMachines(topology.ClusterA)[slowIndex], d.config.GetEndpoints(topology.ClusterA)

				time.Sleep(2 * time.Second) // A new control leader classifies no node until it has all reports.
				slowDown(slow)
				if longest := d.measureLongestRequest(driver, slowIndex, 4*time.Second); longest > 250*time.Millisecond {
					t.Errorf("a request took %v while leadership moved", longest)
				}
				if longest := d.measureLongestRequest(driver, slowIndex, time.Second); longest >= 30*time.Millisecond {
					t.Errorf("a request took %v after 4 s, so it waited for the slow node", longest)
				}
				status, err := d.admin.GetStatus(t.Context())
				require.NoError(t, err)
				if counts := countLedShards(status, topology.ClusterA); !slices.Equal(counts, []int{3, 0, 3}) {
					t.Errorf("the nodes lead %v shards, expected [3 0 3]", counts)
				}
				isDiagnosed := slices.ContainsFunc(status.Problems, func(p problem.Problem) bool { return p.Kind == problem.NodeSlow })
				if found := status.Clusters[topology.ClusterA].SlowNodes; !isDiagnosed || !slices.Equal(found, []control.SlowNode{{Node: slow.id, Symptom: symptom}}) {
					t.Errorf("the slow nodes are %v, and the problems %v", found, status.Problems)
				}
				for index, endpoint := range endpoints {
					if passes := d.passesHealthCheck(endpoint); passes == (index == slowIndex) {
						t.Errorf("%s passes the health check: %t", endpoint, passes)
					}
				}

				slow.setLocalDelay(localDelay)
				slow.diskLatency.Store(int64(defaultDiskLatency))
				time.Sleep(15 * time.Second)
				require.NoError(t, d.waitForStatus(func(status *admin.Status) error {
					if counts := countLedShards(status, topology.ClusterA); counts[slowIndex] != 2 || !d.passesHealthCheck(endpoints[slowIndex]) {
						return fmt.Errorf("%s is still avoided; the nodes lead %v shards", slow.id, counts)
					}
					return nil
				}))
			})
		})
	}
}

// To its peers, a paused node is one that is cut off: it neither answers nor closes its connections.
func TestSilentNodeDelaysNoRequestForOneSecond(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 12, repairDelay: control.DefaultRepairDelay})
		driver := d.newDriver(func(history.Value) int { return workload.MinBodySize })
		for index, m := range d.listMachines(topology.ClusterA) {
			d.measureLongestRequest(driver, index, 500*time.Millisecond)
			heal := d.cutRoutes(func(r route) bool { return r.from == m.id || r.to == m.id })
			if longest := d.measureLongestRequest(driver, index, 3*time.Second); longest > 850*time.Millisecond {
				t.Errorf("a request took %v while %s was silent", longest, m.id)
			}
			heal()
			require.NoError(t, d.waitUntilReplicated())
		}
	})
}
