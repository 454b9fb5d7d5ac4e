package simulation

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// startEmptyVotersFirst uploads the key "secret", and then runs all nodes but b1 and b2 on empty disks. It returns those nodes.
func (f bucketFixture) startEmptyVotersFirst() []*machine {
	f.putResource("secret", "", "content")
	time.Sleep(pastLease)
	for _, m := range f.listMachines(topology.ClusterB)[1:] {
		m.stop(0)
	}
	wiped := slices.Concat(f.listMachines(topology.ClusterA), f.listMachines(topology.ClusterB)[:1], f.listMachines(topology.Witness))
	wipeMachines(wiped)
	for _, m := range wiped {
		m.start()
	}
	time.Sleep(2 * pastLease)
	return wiped
}

// startSecondHistory is startEmptyVotersFirst, after which b1 and b2 run briefly without their disks, and the operator bootstraps by mistake.
func (f bucketFixture) startSecondHistory() []*machine {
	wiped, intactDisks := f.startEmptyVotersFirst(), map[*machine]*vfs.MemFS{}
	for _, m := range f.listMachines(topology.ClusterB)[1:] {
		intactDisks[m], m.disk = m.disk, vfs.NewCrashableMem()
		m.start()
	}
	require.NoError(f.t, f.bootstrapWithFile(f.config.GetNodes()))
	time.Sleep(2 * pastLease)
	for m, disk := range intactDisks {
		m.stop(0)
		m.disk = disk
	}
	return wiped
}

func (f bucketFixture) sendToFirstNode(site topology.Site, request s3client.Request) (status int) {
	client := require.Value(s3client.New(f.config.GetEndpoints(site)[0], f.client))
	defer client.CloseIdleConnections()
	var response s3client.Response
	require.NoError(f.t, client.Do(&request, &response))
	return response.Header.StatusCode()
}

func TestIntactNodesNeverJoinASecondHistory(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		wiped := f.startSecondHistory()
		const bucketCount = 12 // The first repeats the ID of the original bucket, and the rest pass its revision.
		for index := range bucketCount {
			f.sendToFirstNode(topology.ClusterA, s3client.Request{Method: http.MethodPut, Bucket: fmt.Sprint("second", index)})
		}
		f.startStoppedMachines()
		time.Sleep(pastLease)
		if f.sendToFirstNode(topology.ClusterB, s3client.Request{Method: http.MethodGet, Bucket: "second0", Key: "secret"}) == http.StatusOK {
			f.t.Fatal("a bucket of the second history serves an object of the first")
		}
		f.waitForProblem(problem.HistoriesDiffer, true)

		wipeMachines(wiped)
		f.startStoppedMachines()
		time.Sleep(pastLease)
		require.NoError(f.t, f.recoverControlGroup())
		time.Sleep(2 * pastLease)
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodGet, Key: "secret"}, http.StatusOK, "the object of the first history")
	})
}

// findHistoriesDetail returns the detail of the HistoriesDiffer problem of status, or the empty string.
func findHistoriesDetail(status *admin.Status) string {
	for _, found := range status.Problems {
		if found.Kind == problem.HistoriesDiffer {
			return found.Detail
		}
	}
	return ""
}

func TestStatusTellsTheFirstHistoryFromTheSecond(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		lostAt := time.Now()
		f.startSecondHistory()
		f.startStoppedMachines()
		time.Sleep(pastLease)
		detail := findHistoriesDetail(require.Value(f.admin.GetStatus(f.t.Context())))
		match := regexp.MustCompile(`^The nodes \[b1 b2\] have history \w+, which began at (\S+) \(epoch: 1, buckets: 1\)\. ` +
			`The nodes \[a0 a1 a2 b0 witness0\] have history \w+, which began at (\S+) \(epoch: 1, buckets: 0\)\. They`).FindStringSubmatch(detail)
		if match == nil || require.Value(time.Parse(time.RFC3339, match[1])).After(lostAt) || !require.Value(time.Parse(time.RFC3339, match[2])).After(lostAt) {
			f.t.Errorf("the detail is %q, expected the history with the bucket from before %v, and then the empty one", detail, lostAt)
		}
	})
}

func (d *deployment) fetchMetrics(m *machine) string {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: m.tls.RootCAs}, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return d.network.GetHost(transport.Operator).DialAddress(ctx, m.id, address)
	}}}
	response, err := client.Get("https://admin:" + d.config.Console.Password + "@" + require.Value(d.config.FindNode(m.id)).AdminAddress + "/metrics")
	require.NoError(d.t, err)
	metrics := string(require.Value(io.ReadAll(response.Body)))
	require.NoError(d.t, response.Body.Close())
	return metrics
}

// hasHistoriesMetric reports whether m exports the series on which the alert EpochstoreHistoriesDiffer fires.
func (f bucketFixture) hasHistoriesMetric(m *machine) bool {
	metrics := f.fetchMetrics(m)
	if !strings.Contains(metrics, "epochstore_problems") {
		f.t.Fatalf("the metrics of %s have no diagnosis: %s", m.id, metrics)
	}
	return strings.Contains(metrics, `kind="HistoriesDiffer"`)
}

func TestMetricsReportAnotherHistoryWhileItsNodesRun(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		voter, intact := f.startSecondHistory()[0], f.listMachines(topology.ClusterB)[1:]
		f.startStoppedMachines()
		time.Sleep(30 * time.Second)
		for _, m := range []*machine{voter, intact[0]} {
			if !f.hasHistoriesMetric(m) {
				f.t.Errorf("node %s does not report the other history", m.id)
			}
		}
		for _, m := range intact {
			m.stop(0)
		}
		time.Sleep(30 * time.Second)
		if f.hasHistoriesMetric(voter) {
			f.t.Errorf("node %s reports another history although its nodes have stopped", voter.id)
		}
	})
}

// checkNoEmptyStore returns an error unless both clusters refuse a read.
func (f bucketFixture) checkNoEmptyStore() error {
	for _, site := range topology.Clusters {
		if status := f.sendToFirstNode(site, s3client.Request{Method: http.MethodGet, Bucket: "simulation", Key: "secret"}); status != http.StatusServiceUnavailable {
			return fmt.Errorf("a GET on cluster %s has status %d, expected %d", site, status, http.StatusServiceUnavailable)
		}
	}
	return nil
}

func (f bucketFixture) requireNoEmptyStore() {
	f.t.Helper()
	require.NoError(f.t, f.checkNoEmptyStore())
}

func TestEmptyVotersThatStartFirstServeNoEmptyStore(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.startEmptyVotersFirst()
		f.requireNoEmptyStore()
		f.startStoppedMachines()
		time.Sleep(pastLease)
		require.NoError(f.t, f.recoverControlGroup())
		time.Sleep(2 * pastLease)
		request := s3client.Request{Method: http.MethodGet, Key: "secret"}
		f.requireStatus(topology.ClusterA, request, http.StatusServiceUnavailable, "the object on the empty cluster")
		f.requireStatus(topology.ClusterB, request, http.StatusOK, "the object on the intact cluster")
	})
}

func TestEmptyClusterCannotBeForced(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.stopRunningMachines()
		wipeMachines(f.listMachines(topology.ClusterB))
		for _, m := range f.listMachines(topology.ClusterB) {
			m.start()
		}
		if err := f.forceStandbyWithFile(f.config.GetNodes()); !errors.Is(err, operator.ErrNoControlState) {
			f.t.Errorf("the forced failover returned %v, expected %v", err, operator.ErrNoControlState)
		}
	})
}

func TestEmptyInitialNodesServeNoEmptyStoreWhileAddedNodesAreDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeploymentWithSpares(t)
		d.newDriver(drawBodySize)
		f, initial := bucketFixture{d, d.makeWorkloadOptions("", nil).Client}, slices.Clone(d.machines)
		f.putResource("secret", "", "content")
		d.rebuildStoppedStandby()
		d.stopRunningMachines()
		wipeMachines(initial)
		for _, m := range initial {
			m.start()
		}
		time.Sleep(2 * pastLease)
		f.requireNoEmptyStore()
		if err := f.bootstrapWithFile(f.config.GetNodes()); !errors.Is(err, operator.ErrNotNew) || !strings.Contains(err.Error(), "b3 b4 b5") {
			t.Errorf("the bootstrap returned %v, expected %v with the added nodes", err, operator.ErrNotNew)
		}
		f.requireNoEmptyStore()
	})
}
