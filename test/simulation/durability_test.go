package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	durabilityHeader        = "x-epochstore-durability"
	replicationStatusHeader = "x-amz-replication-status"
)

// requireResponseHeaders takes the names and the expected values of the headers in turn, and returns the request's duration.
func (f bucketFixture) requireResponseHeaders(site topology.Site, request s3client.Request, status int, headers ...string) time.Duration {
	f.t.Helper()
	start, description := time.Now(), fmt.Sprintf("%s %s?%s", request.Method, request.Key, request.Query)
	response := f.requireStatus(site, request, status, description)
	for index := 0; index < len(headers); index += 2 {
		if value := string(response.Header.Peek(headers[index])); value != headers[index+1] {
			f.t.Errorf("%s has %s %q on cluster %s, expected %q", description, headers[index], value, site, headers[index+1])
		}
	}
	return time.Since(start)
}

func (f bucketFixture) requireReplicationStatus(site topology.Site, key, expected string) {
	f.t.Helper()
	f.requireResponseHeaders(site, makeRequest(http.MethodHead, key, "", ""), http.StatusOK, replicationStatusHeader, expected)
}

func TestReplicationStatusFollowsShipping(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		const a = topology.ClusterA
		f.putResource("shipped", "", "small")
		f.putResource("edited", "", "small")
		f.runFailback(func(topology.Site) {
			f.putResource("large", "", strings.Repeat("x", 100<<10))
			f.putResource("edited", "tagging=", emptyTagging)
			f.requireReplicationStatus(a, "shipped", "COMPLETED")
			f.requireReplicationStatus(a, "edited", "PENDING")
			f.requireReplicationStatus(a, "large", "PENDING")
			f.requireReplicationStatus(topology.ClusterB, "shipped", "PENDING")
		}, func(b topology.Site) {
			f.requireReplicationStatus(b, "shipped", "PENDING") // The old primary may have replaced it.
		})
		require.NoError(f.t, f.waitUntilDrained())
		for _, key := range []string{"shipped", "edited", "large"} {
			f.requireReplicationStatus(topology.ClusterB, key, "COMPLETED")
		}
	})
}

func TestEachKindOfWriteCanWaitForBothClusters(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		const a, b = topology.ClusterA, topology.ClusterB
		f.setLinkDelay(20 * time.Millisecond)
		f.requireAnswers(a, http.StatusBadRequest, makeRequest(http.MethodPut, "key", "", "", durabilityHeader, "all"))
		f.requireAnswers(a, http.StatusNotFound, makeRequest(http.MethodGet, "key", "", ""))
		large := strings.Repeat("x", 3<<20)
		f.requireResponseHeaders(a, makeRequest(http.MethodPut, "key", "", large, durabilityHeader, "both-clusters"), http.StatusOK, replicationStatusHeader, "COMPLETED")
		f.requireContent(b, "key", large)
		f.requireReplicationStatus(a, "key", "COMPLETED")

		require.Value(f.operator.ChangeBucket(f.t.Context(), "simulation", operator.BucketChange{Durability: new(control.DurabilityBothClusters)}))
		f.requireResponseHeaders(a, makeRequest(http.MethodPut, "fast", "", "", durabilityHeader, "one-cluster"), http.StatusOK, replicationStatusHeader, "")
		batch := "<Delete><Object><Key>key</Key></Object></Delete>"
		for _, step := range []struct {
			request             s3client.Request
			status, otherStatus int
		}{
			{makeRequest(http.MethodPut, "key", "acl=", "", "x-amz-acl", "public-read"), http.StatusOK, http.StatusOK},
			{makeRequest(http.MethodDelete, "key", "", ""), http.StatusNoContent, http.StatusForbidden},
			{makeRequest(http.MethodPut, "key", "", "", "x-amz-copy-source", "simulation/fast", "x-amz-acl", "public-read"), http.StatusOK, http.StatusOK},
			{makeRequest(http.MethodDelete, "k", "purge=", ""), http.StatusOK, http.StatusForbidden},
			{makeRequest(http.MethodPut, "key", "", "small", "x-amz-acl", "public-read"), http.StatusOK, http.StatusOK},
			{makeRequest(http.MethodPost, "", "delete=", batch), http.StatusOK, http.StatusForbidden},
		} {
			if duration := f.requireResponseHeaders(a, step.request, step.status, replicationStatusHeader, "COMPLETED"); duration > 150*time.Millisecond {
				t.Errorf("%s took %v, expected little more than the round trip of 40ms", step.request.Method, duration)
			}
			f.otherUser.requireAnswers(b, step.otherStatus, makeRequest(http.MethodHead, "key", "", ""))
		}

		defer f.cutRoutes(isBetweenClusters)()
		for _, limit := range []time.Duration{3 * time.Second, 100 * time.Millisecond} {
			if duration := f.requireResponseHeaders(a, makeRequest(http.MethodPut, "key", "", ""), http.StatusOK, replicationStatusHeader, "PENDING"); duration > limit {
				t.Errorf("a write without the standby took %v, expected at most %v", duration, limit)
			}
		}
	})
}

// TestCompletedWritesSurviveTheLossOfThePrimary covers both the answers of writes that waited and the status that a later HEAD reported.
func TestCompletedWritesSurviveTheLossOfThePrimary(t *testing.T) {
	runSeeds(t, max(1, *seedCount/3), func(t *testing.T, shape layout, random *rand.Rand) {
		shape.hasAutomaticFailover = false
		d := startDeployment(t, shape)
		d.newDriver(drawBodySize)
		f := bucketFixture{d, d.makeWorkloadOptions("", nil).Client}
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		completed := make([]map[string]string, 16)
		for index := range completed {
			completed[index] = map[string]string{}
			client, random := require.Value(s3client.New(d.config.GetEndpoints(topology.ClusterA)[index%3], f.client)), rand.New(rand.NewPCG(random.Uint64(), 0))
			writers.Go(func() {
				defer client.CloseIdleConnections()
				isCompleted := func(request s3client.Request) bool {
					var response s3client.Response
					request.Bucket = "simulation"
					return client.Do(&request, &response) == nil && string(response.Header.Peek(replicationStatusHeader)) == "COMPLETED"
				}
				for number := 0; ctx.Err() == nil; number++ {
					key := fmt.Sprint(index, "-", number)
					body := key + strings.Repeat("x", drawBodySize(history.Value(random.Uint32()))<<random.IntN(4))
					isDurable := isCompleted(makeRequest(http.MethodPut, key, "", body, durabilityHeader, []string{"both-clusters", "one-cluster"}[index%2]))
					if time.Sleep(drawDuration(random, 0, 200*time.Millisecond)); isDurable || isCompleted(makeRequest(http.MethodHead, key, "", "")) {
						completed[index][key] = body
					}
				}
			})
		}
		time.Sleep(drawDuration(random, 2*time.Second, 3*time.Second))
		d.crashAndRestart(d.listMachines(topology.ClusterA)[:1])
		time.Sleep(drawDuration(random, 2*time.Second, 3*time.Second))
		if random.IntN(2) == 0 {
			d.cutRoutes(isBetweenClusters)
			time.Sleep(drawDuration(random, 0, 3*time.Second))
		}
		d.stopSites(topology.ClusterA)
		cancel()
		writers.Wait()
		require.Value(d.operator.Failover(t.Context(), topology.ClusterB))
		counts := [2]int{}
		for index, bodies := range completed {
			for key, body := range bodies {
				f.requireContent(topology.ClusterB, key, body)
			}
			counts[index%2] += len(bodies)
		}
		if counts[0] == 0 || counts[1] == 0 {
			t.Errorf("%d writes and %d reads reported COMPLETED, expected some of each", counts[0], counts[1])
		}
	})
}

func TestPossiblyStaleAnswersLimitSharedCaches(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		const a, b = topology.ClusterA, topology.ClusterB
		requireLimit := func(site topology.Site, request s3client.Request, status int, directive, seconds string) {
			t.Helper()
			f.requireResponseHeaders(site, request, status, "CDN-Cache-Control", directive, "Surrogate-Control", directive, "X-Accel-Expires", seconds)
		}
		getObject := func(key string, headers ...string) s3client.Request {
			return makeRequest(http.MethodGet, key, "", "", headers...)
		}
		for key, value := range map[string]string{"long": "public, max-age=86400", "short": "max-age=5", "private": "private, max-age=600"} {
			f.requireAnswers(a, http.StatusOK, makeRequest(http.MethodPut, key, "", "", "cache-control", value))
		}
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		requireLimit(a, getObject("long"), http.StatusOK, "", "")
		requireLimit(a, getObject("absent"), http.StatusNotFound, "", "")
		requireLimit(b, getObject("long"), http.StatusOK, "max-age=60", "60")
		f.runFailback(func(topology.Site) {}, func(topology.Site) {
			f.requireResponseHeaders(b, getObject("long"), http.StatusOK, "X-Accel-Expires", "60", "Cache-Control", "public, max-age=86400")
			requireLimit(b, getObject("long", "if-none-match", computeETag("")), http.StatusNotModified, "max-age=60", "60")
			requireLimit(b, getObject("short"), http.StatusOK, "max-age=5", "5")
			requireLimit(b, getObject("private"), http.StatusOK, "no-store", "0")
			requireLimit(b, getObject("absent"), http.StatusNotFound, "no-store", "0")
			requireLimit(b, getObject(""), http.StatusOK, "no-store", "0")
			f.putResource("settled", "", "")
			requireLimit(b, getObject("settled"), http.StatusOK, "", "")
		})
		require.NoError(f.t, f.waitUntilDrained())
		requireLimit(b, getObject("long"), http.StatusOK, "", "")
	})
}
