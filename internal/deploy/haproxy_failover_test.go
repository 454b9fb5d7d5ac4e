//go:build interop

package deploy

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// holdServerReplacements send every request to the server "hold", as after a connection failure on each node.
var holdServerReplacements = []string{
	"acl is_health_check path_beg /_epochstore/health/", "acl is_health_check always_true",
	"    server hold ", "    use-server hold if TRUE\n    server hold ",
}

func startHoldingHAProxy(t *testing.T, successor *mockNode, replacements ...string) string {
	return startHAProxy(t, []*mockNode{successor}, config.S3{}, append(replacements, holdServerReplacements...)...)
}

func TestHoldServerDeliversUploadsOfAnySize(t *testing.T) {
	t.Parallel()
	successor := startMockNode(t, false)
	address := startHoldingHAProxy(t, successor)
	var connections []net.Conn
	for _, size := range []int{0, 100, 33_000, 60_000} {
		connections = append(connections, sendRequest(t, address, "PUT /photos/key", size))
	}
	time.AfterFunc(startupDuration, func() { successor.isPrimary.Store(true) })
	connections = append(connections, sendRequest(t, address, "PUT /photos/key", 20<<20)) // It blocks during the hold.
	for _, connection := range connections {
		requireStatus(t, connection, http.StatusOK)
	}
	if count := successor.requestCount.Load(); count != int64(len(connections)) {
		t.Errorf("the new primary got %d writes, expected %d", count, len(connections))
	}
}

func TestHoldServerDeliversNoAbandonedWrite(t *testing.T) {
	t.Parallel()
	successor := startMockNode(t, false)
	testHeldWrites(t, startHoldingHAProxy(t, successor), successor, 0, 100, 30_000, 31_500, 32_000, 33_000, 60_000, 100_000)
}

func TestHoldServerRelaysAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"error", "close", "freeze"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			node, attemptCount := startMockNode(t, true), new(atomic.Int64)
			node.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
				if !isHealthCheck(request) {
					attemptCount.Add(1)
				}
				switch {
				case fault == "freeze" && attemptCount.Load() > 0:
					<-request.Context().Done()
				case isHealthCheck(request):
				case fault == "close":
					panic(http.ErrAbortHandler)
				default:
					writer.WriteHeader(http.StatusInternalServerError)
				}
				return true
			}))
			statusLine, err := bufio.NewReader(sendRequest(t, startHoldingHAProxy(t, node), "DELETE /photos/key", 0)).ReadString('\n')
			if errors.Is(err, os.ErrDeadlineExceeded) || strings.Contains(statusLine, "503") || attemptCount.Load() != 1 {
				t.Errorf("the response starts with %q and error %v after %d attempts, expected an unknown outcome after 1", statusLine, err, attemptCount.Load())
			}
		})
	}
}

// startRefusingNode passes its health checks, and answers its first other request with 503 after beforeRefusal has returned.
func startRefusingNode(t *testing.T, beforeRefusal func()) *mockNode {
	node, hasRefused := startMockNode(t, true), new(atomic.Bool)
	node.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		if isHealthCheck(request) || hasRefused.Swap(true) {
			return false
		}
		_, _ = io.Copy(io.Discard, request.Body)
		beforeRefusal()
		writer.WriteHeader(http.StatusServiceUnavailable)
		return true
	}))
	return node
}

const chunkedUploadHead = "PUT /photos/key HTTP/1.1\r\nHost: host\r\nTransfer-Encoding: chunked\r\n\r\n"

func openConnection(t *testing.T, address string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(responseTimeout)))
	return connection
}

// sendUploadHead sends only the headers of an upload of 4 bytes.
func sendUploadHead(t *testing.T, address string) net.Conn {
	connection := openConnection(t, address)
	_, err := fmt.Fprint(connection, "PUT /photos/key HTTP/1.1\r\nHost: host\r\nContent-Length: 4\r\n\r\n")
	require.NoError(t, err)
	return connection
}

func TestRefusedWriteIsRepeatedIfItsBodyArrivedLate(t *testing.T) {
	t.Parallel()
	address := startHAProxy(t, []*mockNode{startRefusingNode(t, func() {})}, config.S3{})
	connection := sendUploadHead(t, address)
	time.Sleep(startupDuration)
	_, err := fmt.Fprint(connection, "body")
	require.NoError(t, err)
	requireStatus(t, connection, http.StatusOK)
}

func TestRefusedChunkedWriteIsRepeatedIfItsBodyArrivedLate(t *testing.T) {
	t.Parallel()
	connection := openConnection(t, startHAProxy(t, []*mockNode{startRefusingNode(t, func() {})}, config.S3{}))
	_, err := fmt.Fprint(connection, chunkedUploadHead)
	require.NoError(t, err)
	time.Sleep(startupDuration)
	_, err = fmt.Fprint(connection, "4\r\nbody\r\n0\r\n\r\n")
	require.NoError(t, err)
	requireStatus(t, connection, http.StatusOK)
}

func TestLargeChunkedWriteIsStreamed(t *testing.T) {
	t.Parallel()
	node := startMockNode(t, true)
	node.intercept.Store(new(func(writer http.ResponseWriter, _ *http.Request) bool {
		writer.Header().Set("Connection", "close") // net/http then answers without reading the body.
		return true
	}))
	connection := openConnection(t, startHAProxy(t, []*mockNode{node}, config.S3{}))
	_, err := fmt.Fprint(connection, chunkedUploadHead, strings.Repeat("3e8\r\n"+strings.Repeat("x", 1000)+"\r\n", 33))
	require.NoError(t, err)
	requireStatus(t, connection, http.StatusOK)
}

func TestWriteAbandonedDuringItsRefusalIsNotRepeated(t *testing.T) {
	t.Parallel()
	connections, refused := make(chan net.Conn, 1), make(chan struct{})
	node := startRefusingNode(t, func() {
		_ = (<-connections).Close()
		time.Sleep(time.Second)
		close(refused)
	})
	connections <- sendRequest(t, startHAProxy(t, []*mockNode{node}, config.S3{}), "PUT /photos/key", 100)
	<-refused
	time.Sleep(3 * time.Second) // HAProxy waits at most a second before a retry.
	if count := node.requestCount.Load(); count != 0 {
		t.Errorf("the node got %d repetitions, expected 0", count)
	}
}

func TestStalledSmallBodyGetsRequestTimeout(t *testing.T) {
	t.Parallel()
	address := startHAProxy(t, []*mockNode{startMockNode(t, true)}, config.S3{}, "wait-for-body time 30s", "wait-for-body time 200ms")
	connection := sendUploadHead(t, address)
	if response, err := io.ReadAll(connection); !strings.HasPrefix(string(response), "HTTP/1.1 400") || !strings.Contains(string(response), "<Code>RequestTimeout</Code>") {
		t.Errorf("the response is %q with error %v, expected 400 RequestTimeout", response, err)
	}
}

func TestRefusedLargeUploadIsRepeated(t *testing.T) {
	t.Parallel()
	address := startHAProxy(t, []*mockNode{startRefusingNode(t, func() {})}, config.S3{})
	statusLine, err := bufio.NewReader(sendRequest(t, address, "PUT /photos/key", 60_000)).ReadString('\n')
	require.NoError(t, err)
	if !strings.HasPrefix(statusLine, "HTTP/1.1 200") {
		err = fmt.Errorf("the response starts with %q, expected status 200", statusLine)
	}
	knownbug.ExpectFailure(t, "sdk-01-large-upload", err)
}
