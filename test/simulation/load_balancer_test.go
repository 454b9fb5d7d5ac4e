package simulation

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestStandbyRefusesAReadForThePrimaryOnly(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("key", "", "content")
		time.Sleep(time.Second)
		request := s3client.Request{Method: http.MethodGet, Key: "key"}
		f.requireStatus(topology.ClusterB, request, http.StatusOK, "a plain read")
		request.Headers = []s3client.Header{{Name: "x-epochstore-primary-only", Value: "true"}}
		f.requireStatus(topology.ClusterA, request, http.StatusOK, "a read of the primary")
		f.requireStatus(topology.ClusterB, request, http.StatusServiceUnavailable, "a read of the standby")
	})
}

func TestRefusalWithoutALeaseOutlastsTwoHealthChecks(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		const markDownDuration = 500 * time.Millisecond // From "inter 250ms fall 2" in deploy/haproxy.cfg.
		headers := []s3client.Header{{Name: "x-epochstore-primary-only", Value: "true"}, {Name: "x-epochstore-repeats-503", Value: "true"}}
		for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
			measureRefusal := func(headers []s3client.Header) time.Duration {
				start := time.Now()
				f.requireStatus(topology.ClusterB, s3client.Request{Method: method, Key: "key", Headers: headers}, http.StatusServiceUnavailable, method+" on the standby")
				return time.Since(start)
			}
			if direct, proxied := measureRefusal(headers[:1]), measureRefusal(headers); direct >= markDownDuration || proxied < markDownDuration {
				f.t.Errorf("%s was refused after %s without %s and after %s with it, expected only the latter to take %s", method, direct, headers[1].Name, proxied, markDownDuration)
			}
		}
	})
}

func TestHeldWriteNeedsAnOpenConnection(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		options := f.makeWorkloadOptions("", nil).Client
		options.Timeout = 200 * time.Millisecond
		client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterA)[0], options))
		defer client.CloseIdleConnections()
		request := s3client.Request{Method: http.MethodPut, Bucket: "simulation", Key: "key", Body: make([]byte, 60_000), Headers: []s3client.Header{{Name: "x-epochstore-held", Value: "true"}}}
		if client.Do(&request, new(s3client.Response)) == nil {
			f.t.Fatal("the upload ended within its timeout, expected the node to probe its connection")
		}
		time.Sleep(pastLease)
		f.requireObjectStatus("key", http.StatusNotFound, "the object of an abandoned upload")
		f.requireStatus(topology.ClusterA, request, http.StatusOK, "an awaited upload")
	})
}

func TestUnavailableShardAsksForNoRepetition(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		for _, m := range f.listMachines(topology.ClusterA)[1:] {
			m.stop(0)
		}
		time.Sleep(2 * time.Second) // The read lease expires.
		request := s3client.Request{Method: http.MethodGet, Key: "key", Headers: []s3client.Header{{Name: "x-epochstore-repeats-503", Value: "true"}}}
		f.requireStatus(topology.ClusterA, request, http.StatusTooManyRequests, "a read of a shard without a quorum")
	})
}

func TestMetadataNameBeyondTheLoadBalancersLimitIsOmitted(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		longestName := "x-amz-meta-" + strings.Repeat("n", 244)
		metadata := []s3client.Header{{Name: longestName, Value: "relayed"}, {Name: longestName + "n", Value: "long"}}
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Key: "key", Headers: metadata}, http.StatusOK, "the upload")
		requireMetadata := func(headers []s3client.Header, expected ...string) {
			response := f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodGet, Key: "key", Headers: headers}, http.StatusOK, "the read")
			actual := []string{string(response.Header.Peek(longestName)), string(response.Header.Peek(longestName + "n")), string(response.Header.Peek("x-amz-missing-meta"))}
			if !slices.Equal(actual, expected) {
				f.t.Errorf("with the headers %v, the two values and the omitted count are %q, expected %q", headers, actual, expected)
			}
		}
		requireMetadata(nil, "relayed", "long", "")
		requireMetadata([]s3client.Header{{Name: "x-epochstore-limits-names", Value: "true"}}, "relayed", "", "1")
	})
}

func TestRefusalAfterContinueAsksForNoRepetition(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Query: "acl=", Headers: []s3client.Header{{Name: "x-amz-acl", Value: "public-read-write"}}}, http.StatusOK, "the ACL")
		sendHead := func() (net.Conn, func(expected int)) {
			connection := require.Value(f.dialS3(f.t.Context(), f.config.GetEndpoints(topology.ClusterA)[0][len("http://"):]))
			require.Value(io.WriteString(connection, "PUT /simulation/key HTTP/1.1\r\nHost: host\r\nContent-Length: 4\r\nExpect: 100-continue\r\nX-Epochstore-Repeats-503: true\r\n\r\n"))
			reader := bufio.NewReader(connection)
			return connection, func(expected int) {
				response, err := http.ReadResponse(reader, nil)
				require.NoError(f.t, err)
				if _ = response.Body.Close(); response.StatusCode != expected {
					f.t.Errorf("the status is %d, expected %d", response.StatusCode, expected)
				}
			}
		}
		accepted, expectStatus := sendHead()
		defer accepted.Close()
		expectStatus(http.StatusContinue)
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		require.Value(io.WriteString(accepted, "body"))
		expectStatus(http.StatusTooManyRequests)

		refused, expectStatus := sendHead()
		defer refused.Close()
		expectStatus(http.StatusServiceUnavailable)
	})
}
