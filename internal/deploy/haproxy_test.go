//go:build interop

package deploy

import (
	"bufio"
	"cmp"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// responseTimeout is below HAProxy's "timeout server".
	responseTimeout = 45 * time.Second
	// startupDuration exceeds the time until the first health check of every node.
	startupDuration = 3 * time.Second
)

// mockNode answers like a node. A standby fails the health check and refuses writes, but serves reads.
type mockNode struct {
	*httptest.Server
	isPrimary    atomic.Bool
	requestCount atomic.Int64 // Of complete requests other than health checks.
	// intercept runs first, and reports whether it has answered the request.
	intercept atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
}

func isHealthCheck(request *http.Request) bool {
	return strings.HasPrefix(request.URL.Path, "/_epochstore/health/")
}

func (n *mockNode) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if intercept := n.intercept.Load(); intercept != nil && (*intercept)(writer, request) {
		return
	}
	_, err := io.Copy(io.Discard, request.Body)
	if request.Header.Get("x-epochstore-held") != "" {
		err = cmp.Or(err, wait.Sleep(request.Context(), time.Second))
	}
	if err == nil && !isHealthCheck(request) {
		n.requestCount.Add(1)
	}
	if n.isPrimary.Load() {
		writer.Header().Set("x-epochstore-role", "primary")
		return
	}
	writer.Header().Set("x-epochstore-role", "standby")
	if isHealthCheck(request) || request.Method != http.MethodGet || request.Header.Get("x-epochstore-primary-only") != "" {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
}

func startMockNode(t *testing.T, isPrimary bool) *mockNode {
	node := new(mockNode)
	node.isPrimary.Store(isPrimary)
	node.Server = httptest.NewServer(node)
	t.Cleanup(node.Close)
	return node
}

// startHAProxy runs the generated configuration, after replacements, in front of nodes. It returns HAProxy's address.
func startHAProxy(t *testing.T, nodes []*mockNode, settings config.S3, replacements ...string) string {
	address, _ := startHAProxyProcess(t, nodes, settings, replacements...)
	return address
}

func startHAProxyProcess(t *testing.T, nodes []*mockNode, settings config.S3, replacements ...string) (address string, _ *os.Process) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).File()
	require.NoError(t, err)
	defer socket.Close()

	directory := t.TempDir()
	settings.LoadBalancerAddress = "fd@3"
	file := &config.File{S3: settings}
	for index, node := range nodes {
		file.Nodes = append(file.Nodes, config.Node{Name: topology.NewNodeID(topology.ClusterA, index), S3Address: node.Listener.Addr().String()})
	}
	require.NoError(t, WriteFiles(file, directory))
	edits := strings.NewReplacer(append(replacements, "user haproxy", "", "group haproxy", "")...)
	for _, name := range []string{HAProxyFileName, haproxyScriptName} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(edits.Replace(readFile(t, directory, name))), 0o600))
	}
	command := exec.CommandContext(t.Context(), "haproxy", "-db", "-f", filepath.Join(directory, HAProxyFileName))
	command.ExtraFiles, command.Stderr = []*os.File{socket}, t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return listener.Addr().String(), command.Process
}

// sendRequest sends a request with bodySize bytes on a new connection, which stays open until the test ends.
func sendRequest(t *testing.T, address, methodAndTarget string, bodySize int, headers ...string) *net.TCPConn {
	t.Helper()
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(responseTimeout)))
	headers = append(headers, "Host: "+address, fmt.Sprint("Content-Length: ", bodySize))
	_, err = fmt.Fprint(connection, methodAndTarget, " HTTP/1.1\r\n", strings.Join(headers, "\r\n"), "\r\n\r\n", strings.Repeat("x", bodySize))
	require.NoError(t, err)
	return connection.(*net.TCPConn)
}

func requireStatus(t *testing.T, connection net.Conn, expected int) {
	t.Helper()
	if statusLine, err := bufio.NewReader(connection).ReadString('\n'); !strings.HasPrefix(statusLine, fmt.Sprint("HTTP/1.1 ", expected)) {
		t.Fatalf("the response starts with %q and error %v, expected status %d", statusLine, err, expected)
	}
}

func TestOnlyCopyOutlastsServerTimeout(t *testing.T) {
	t.Parallel()
	node := startMockNode(t, true)
	node.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPut {
			time.Sleep(2 * time.Second)
		}
		return false
	}))
	address := startHAProxy(t, []*mockNode{node}, config.S3{}, "timeout server 60s", "timeout server 200ms")
	for header, expected := range map[string]int{"x-amz-copy-source": http.StatusOK, "x-amz-meta-title": http.StatusGatewayTimeout} {
		requireStatus(t, sendRequest(t, address, "PUT /photos/copy", 0, header+": photos/source"), expected)
	}
}

func TestNewProxySendsNothingToTheStandby(t *testing.T) {
	t.Parallel()
	primary, standby := startMockNode(t, true), startMockNode(t, false)
	standby.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		if isHealthCheck(request) {
			<-request.Context().Done()
		}
		return false
	}))
	address := startHAProxy(t, []*mockNode{standby, primary}, config.S3{})
	requireStatus(t, sendRequest(t, address, "GET /photos/key", 0), http.StatusOK)
	requireStatus(t, sendRequest(t, address, "GET /photos/key", 0), http.StatusOK)
	if count := standby.requestCount.Load(); count != 0 {
		t.Errorf("the standby got %d requests, expected 0", count)
	}
}

func TestReadWithoutLeaseIsNotRelayed(t *testing.T) {
	t.Parallel()
	node := startMockNode(t, false)
	node.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool { return isHealthCheck(request) }))
	address := startHAProxy(t, []*mockNode{node}, config.S3{})
	requireStatus(t, sendRequest(t, address, "GET /photos/key", 0), http.StatusServiceUnavailable)
}

// testHeldWrites sends writes while no node is primary, abandons all but one, and promotes successor.
func testHeldWrites(t *testing.T, address string, successor *mockNode, abandonedSizes ...int) {
	var abandoned []net.Conn
	for _, size := range abandonedSizes {
		abandoned = append(abandoned, sendRequest(t, address, "PUT /photos/abandoned", size))
	}
	awaited := sendRequest(t, address, "PUT /photos/awaited", 20_000)
	time.Sleep(startupDuration)
	for _, connection := range abandoned {
		require.NoError(t, connection.Close())
	}
	requireStatus(t, sendRequest(t, address, "GET /_epochstore/health/primary", 0), http.StatusServiceUnavailable)
	successor.isPrimary.Store(true)
	requireStatus(t, awaited, http.StatusOK)
	time.Sleep(2 * time.Second) // An abandoned write would arrive within poll_milliseconds, and the node probes it for a second.
	if count := successor.requestCount.Load(); count != 1 {
		t.Errorf("the new primary got %d writes, expected only the awaited one", count)
	}
}

func TestAbandonedWriteIsNotDelivered(t *testing.T) {
	t.Parallel()
	successor := startMockNode(t, false)
	testHeldWrites(t, startHAProxy(t, []*mockNode{successor}, config.S3{}), successor, 0, 100, 30_000, 31_500, 32_000, 33_000, 60_000)
}

func TestAbandonedWriteIsNotDeliveredJustAfterAStart(t *testing.T) {
	t.Parallel()
	successor := startMockNode(t, false)
	// A single thread reads the write before it answers the health check.
	address := startHAProxy(t, []*mockNode{successor}, config.S3{}, "default-path config", "default-path config\n    nbthread 1")
	abandoned := sendRequest(t, address, "PUT /photos/abandoned", 60_000)
	requireStatus(t, sendRequest(t, address, "GET /_epochstore/health/primary", 0), http.StatusServiceUnavailable)
	require.NoError(t, abandoned.Close())
	successor.isPrimary.Store(true)
	requireStatus(t, sendRequest(t, address, "GET /photos/key", 0), http.StatusOK)
	time.Sleep(2 * time.Second)
	if count := successor.requestCount.Load(); count != 1 {
		t.Errorf("the new primary got %d requests, expected only the read", count)
	}
}

func TestRefusalForOverloadIsNotRepeated(t *testing.T) {
	t.Parallel()
	node, attemptCount := startMockNode(t, true), new(atomic.Int64)
	node.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		if isHealthCheck(request) {
			return false
		}
		if attemptCount.Add(1); request.Header.Get("x-epochstore-repeats-503") != "" {
			writer.WriteHeader(http.StatusTooManyRequests)
		} else {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		return true
	}))
	requireStatus(t, sendRequest(t, startHAProxy(t, []*mockNode{node}, config.S3{}), "GET /photos/key", 0), http.StatusServiceUnavailable)
	if count := attemptCount.Load(); count != 1 {
		t.Errorf("the node got %d attempts, expected 1", count)
	}
}

func TestLargeHeldWriteIsDelivered(t *testing.T) {
	t.Parallel()
	successor := startMockNode(t, false)
	connection := sendRequest(t, startHAProxy(t, []*mockNode{successor}, config.S3{}), "PUT /photos/key", 60_000)
	time.Sleep(startupDuration)
	successor.isPrimary.Store(true)
	requireStatus(t, connection, http.StatusOK)
}

// responseTimeout lies between one hold and two.
func TestRequestIsHeldOnlyOnce(t *testing.T) {
	t.Parallel()
	address := startHAProxy(t, []*mockNode{startMockNode(t, false)}, config.S3{})
	requireStatus(t, sendRequest(t, address, "GET /photos/key", 0), http.StatusServiceUnavailable)
}

func TestReadThatBeganWithALeaseIsRelayed(t *testing.T) {
	t.Parallel()
	node := startMockNode(t, true)
	node.intercept.Store(new(func(writer http.ResponseWriter, _ *http.Request) bool {
		writer.Header().Set("x-epochstore-role", "fenced")
		return true
	}))
	requireStatus(t, sendRequest(t, startHAProxy(t, []*mockNode{node}, config.S3{}), "GET /photos/key", 0), http.StatusOK)
}

func TestReplacedProcessHoldsNoRequest(t *testing.T) {
	t.Parallel()
	address, process := startHAProxyProcess(t, []*mockNode{startMockNode(t, true)}, config.S3{})
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer connection.Close()
	requireStatus(t, sendRequest(t, address, "GET /photos/key", 0), http.StatusOK) // HAProxy accepts in order.
	require.NoError(t, process.Signal(syscall.SIGUSR1))
	time.Sleep(time.Second)
	require.NoError(t, connection.SetDeadline(time.Now().Add(20*time.Second))) // A hold lasts 25 s.
	_, err = fmt.Fprint(connection, "GET /photos/key HTTP/1.1\r\nHost: ", address, "\r\n\r\n")
	require.NoError(t, err)
	requireStatus(t, connection, http.StatusOK)
}

func TestWriteIsHeldAfterItFindsEveryNodeDead(t *testing.T) {
	t.Parallel()
	for name, abandonedSizes := range map[string][]int{"awaited": nil, "abandoned": {0, 100, 60_000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Each node passes its health checks until it has refused a write, and HAProxy has then seen it fail.
			nodes := []*mockNode{startMockNode(t, false)}
			for range 5 {
				node, failedChecks := startMockNode(t, true), new(atomic.Int64)
				node.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
					if isHealthCheck(request) && !node.isPrimary.Load() {
						failedChecks.Add(1)
					}
					for request.Method == http.MethodPut && failedChecks.Load() < 3 && t.Context().Err() == nil {
						node.isPrimary.Store(false)
						time.Sleep(10 * time.Millisecond)
					}
					return false
				}))
				nodes = append(nodes, node)
			}
			address := startHAProxy(t, nodes, config.S3{}, "inter 250ms", "inter 50ms")
			for _, node := range nodes[1:] {
				for node.requestCount.Load() == 0 {
					requireStatus(t, sendRequest(t, address, "GET /photos/key", 0), http.StatusOK)
				}
			}
			testHeldWrites(t, address, nodes[0], abandonedSizes...)
		})
	}
}

func TestRequestToFrozenNodeEnds(t *testing.T) {
	t.Parallel()
	node, isFrozen := startMockNode(t, true), new(atomic.Bool)
	node.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		if !isHealthCheck(request) || isFrozen.Load() {
			isFrozen.Store(true)
			<-request.Context().Done()
		}
		return false
	}))
	connection := sendRequest(t, startHAProxy(t, []*mockNode{node}, config.S3{}), "DELETE /photos/key", 0)
	// A 503 would claim that the write had no effect.
	if statusLine, err := bufio.NewReader(connection).ReadString('\n'); errors.Is(err, os.ErrDeadlineExceeded) || strings.Contains(statusLine, "503") {
		t.Errorf("the response starts with %q and error %v, expected an unknown outcome", statusLine, err)
	}
}

// HAProxy itself answers only the first request of a connection.
func TestSignedRequestToFailedNodeGetsAThrottlingError(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"close", "freeze"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			node, attemptCount := startMockNode(t, true), new(atomic.Int64)
			node.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
				if request.Method == http.MethodDelete && attemptCount.Add(1) > 0 && fault == "close" {
					panic(http.ErrAbortHandler)
				}
				if fault == "freeze" && attemptCount.Load() > 0 {
					<-request.Context().Done()
				}
				return false
			}))
			connection := sendRequest(t, startHAProxy(t, []*mockNode{node}, config.S3{}), "GET /photos/key", 0, "Authorization: signed")
			requireStatus(t, connection, http.StatusOK)
			_, err := fmt.Fprint(connection, "DELETE /photos/key HTTP/1.1\r\nHost: host\r\nAuthorization: signed\r\n\r\n")
			require.NoError(t, err)
			response, err := io.ReadAll(connection)
			if !strings.HasPrefix(string(response), "HTTP/1.1 504") || !strings.Contains(string(response), "<Code>SlowDown</Code>") || attemptCount.Load() != 1 {
				t.Errorf("the response is %q with error %v after %d attempts, expected 504 SlowDown after 1", response, err, attemptCount.Load())
			}
		})
	}
}

func TestNodeGetsTheExpectOfALargeUploadAndASignedOne(t *testing.T) {
	t.Parallel()
	node := startMockNode(t, true)
	node.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Header.Get("Expect") != "" {
			writer.WriteHeader(http.StatusForbidden)
		}
		return request.Header.Get("Expect") != ""
	}))
	address := startHAProxy(t, []*mockNode{node}, config.S3{})
	for _, test := range []struct {
		signedHeaders  string
		size, expected int
	}{{"host", 1 << 20, http.StatusContinue}, {"host", 1<<20 + 1, http.StatusForbidden}, {"expect;host", 100, http.StatusForbidden}} {
		connection := openConnection(t, address)
		_, err := fmt.Fprintf(connection, "PUT /photos/key HTTP/1.1\r\nHost: host\r\nExpect: 100-continue\r\nContent-Length: %d\r\n"+
			"Authorization: AWS4-HMAC-SHA256 Credential=key, SignedHeaders=%s, Signature=0\r\n\r\n", test.size, test.signedHeaders)
		require.NoError(t, err)
		requireStatus(t, connection, test.expected)
	}
}

func TestProxyOpensNoTunnel(t *testing.T) {
	t.Parallel()
	address := startHAProxy(t, []*mockNode{startMockNode(t, true)}, config.S3{})
	requireStatus(t, sendRequest(t, address, "CONNECT "+address, 0), http.StatusMethodNotAllowed)
}

func TestIdleClientsDoNotBlockOthers(t *testing.T) {
	t.Parallel()
	address := startHAProxy(t, []*mockNode{startMockNode(t, true)}, config.S3{})
	for range 4500 {
		requireStatus(t, sendRequest(t, address, "GET /", 0), http.StatusOK)
	}
}

func TestHostHeaderDoesNotSelectCertificateName(t *testing.T) {
	t.Parallel()
	node, authorityPath := new(mockNode), filepath.Join(t.TempDir(), "ca.crt")
	node.isPrimary.Store(true)
	node.Server = startHTTPSServer(node, func(bool) {})
	t.Cleanup(node.Close)
	require.NoError(t, os.WriteFile(authorityPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: nodeTLS().Certificates[0].Leaf.Raw}), 0o600))
	// HAProxy 3.3 derives this default from a request with that Host.
	const foreignDefault = "\n    default-server sni str(foreign.test)"
	address := startHAProxy(t, []*mockNode{node}, config.S3{CertificateFile: "node.crt", Domain: nodeTLS().Certificates[0].Leaf.DNSNames[0]},
		"@system-ca", authorityPath+foreignDefault, " ssl crt certificates/s3.crt alpn http/1.1", "")
	requireStatus(t, sendRequest(t, address, "GET /", 0), http.StatusOK)
}
