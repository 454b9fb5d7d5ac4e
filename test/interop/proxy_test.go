//go:build interop

package interop

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// TestProxiesKeepRequestFraming sends the requests after which a client and a proxy
// could disagree on where a body ends.
func TestProxiesKeepRequestFraming(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	for name, endpoint := range map[string]string{"development": cluster.GetEndpoint(), "haproxy": cluster.StartHAProxy()} {
		cluster.WaitUntilRoutedTo(endpoint, topology.ClusterA)
		t.Run(name, func(t *testing.T) {
			s := newSession(t, cluster, endpoint, t.TempDir(), name)
			s.runBoto3("create_bucket", "public-read-write")
			s.runBoto3("reuse_connection")
			s.expectStatuses("", http.StatusLengthRequired)
			s.expectStatuses("Expect: 100-continue\r\n", http.StatusLengthRequired)
			// Some releases of botocore misread the next response unless they get the 100.
			s.expectStatuses("Expect: 100-continue\r\nContent-Length: 0\r\n", http.StatusContinue, http.StatusOK)
		})
	}
}

// expectStatuses sends an anonymous PUT with headers and no body, and reads one response for each status.
func (s *session) expectStatuses(headers string, statuses ...int) {
	s.t.Helper()
	connection, err := net.Dial("tcp", strings.TrimPrefix(s.endpoint, "http://"))
	s.requireNoError(err)
	defer connection.Close()
	s.requireNoError(connection.SetDeadline(time.Now().Add(testcluster.Timeout)))
	_, err = fmt.Fprintf(connection, "PUT /%s/key HTTP/1.1\r\nHost: host\r\n%s\r\n", s.bucket, headers)
	s.requireNoError(err)
	reader := bufio.NewReader(connection)
	for _, expected := range statuses {
		response, err := http.ReadResponse(reader, nil)
		s.requireNoError(err)
		body, _ := io.ReadAll(response.Body) // It only explains a failure.
		s.requireNoError(response.Body.Close())
		if response.StatusCode != expected {
			s.t.Fatalf("PUT with headers %q: status %d, expected %d: %s", headers, response.StatusCode, expected, body)
		}
	}
}
