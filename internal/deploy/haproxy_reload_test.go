//go:build interop

package deploy

import (
	"bufio"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// reloadFixture is an HAProxy process in front of a primary and a standby node.
type reloadFixture struct {
	primary, standby *mockNode
	address          string
	process          *os.Process
}

// runReloadTest runs test with nodes that serve HTTP, and with nodes that serve HTTPS.
func runReloadTest(t *testing.T, test func(*testing.T, reloadFixture)) {
	for scheme, startServer := range map[string]func(http.Handler) *httptest.Server{"http": httptest.NewServer, "https": func(handler http.Handler) *httptest.Server {
		return startHTTPSServer(handler, func(bool) {})
	}} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			f := reloadFixture{primary: new(mockNode), standby: new(mockNode)}
			f.primary.isPrimary.Store(true)
			for _, node := range []*mockNode{f.primary, f.standby} {
				node.Server = startServer(node)
				t.Cleanup(node.Close)
			}
			f.startProcess(t)
			test(t, f)
		})
	}
}

// startProcess starts HAProxy in front of the two nodes. Its clients use HTTP even if the nodes serve HTTPS.
func (f *reloadFixture) startProcess(t *testing.T, replacements ...string) {
	var settings config.S3
	authorityPath := filepath.Join(t.TempDir(), "ca.crt")
	if f.primary.TLS != nil {
		certificate := nodeTLS().Certificates[0].Leaf
		settings = config.S3{CertificateFile: "node.crt", Domain: certificate.DNSNames[0]}
		require.NoError(t, os.WriteFile(authorityPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw}), 0o600))
	}
	replacements = append(replacements, "@system-ca", authorityPath, " ssl crt certificates/s3.crt alpn http/1.1", "")
	f.address, f.process = startHAProxyProcess(t, []*mockNode{f.primary, f.standby}, settings, replacements...)
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(responseTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %s waiting until %s", responseTimeout, description)
		}
	}
}

// replaceProcess sends the signal of a reload, and returns once the process has closed its listener.
func (f reloadFixture) replaceProcess(t *testing.T) {
	require.NoError(t, f.process.Signal(syscall.SIGUSR1))
	waitUntil(t, "the listener is closed", func() bool {
		connection, err := net.Dial("tcp", f.address)
		if err == nil {
			_ = connection.Close()
		}
		return err != nil
	})
}

func countHealthChecks(node *mockNode) *atomic.Int64 {
	count := new(atomic.Int64)
	node.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		if isHealthCheck(request) {
			count.Add(1)
		}
		return false
	}))
	return count
}

// The replacements return what HAProxy 3.1 does under "tune.lua.bool-sample-conversion normal".
func TestReplacedProcessReleasesHeldRequestWithBooleanSamples(t *testing.T) {
	t.Parallel()
	f := reloadFixture{primary: startMockNode(t, false), standby: startMockNode(t, false)}
	f.startProcess(t, "hold_timeout_seconds = 25", "hold_timeout_seconds = 600",
		"fetches:stopping()", "(fetches:stopping() == 1)", `fetches:srv_is_up("primary/" .. name)`, `(fetches:srv_is_up("primary/" .. name) == 1)`)
	connection := sendRequest(t, f.address, "GET /photos/key", 0)
	requireStatus(t, sendRequest(t, f.address, "GET /_epochstore/health/primary", 0), http.StatusServiceUnavailable) // HAProxy accepts in order.
	f.replaceProcess(t)
	f.standby.isPrimary.Store(true)
	requireStatus(t, connection, http.StatusOK)
}

func TestReplacedProcessFollowsThePrimary(t *testing.T) {
	t.Parallel()
	runReloadTest(t, func(t *testing.T, f reloadFixture) {
		connection := sendUploadHead(t, f.address)
		requireStatus(t, sendRequest(t, f.address, "GET /photos/key", 0), http.StatusOK) // HAProxy accepts in order.
		f.replaceProcess(t)
		f.primary.isPrimary.Store(false)
		f.standby.isPrimary.Store(true)
		failedCount, passedCount := countHealthChecks(f.primary), countHealthChecks(f.standby)
		waitUntil(t, "both nodes have been checked again", func() bool { return failedCount.Load() > 2 && passedCount.Load() > 2 })
		_, err := fmt.Fprint(connection, "body")
		require.NoError(t, err)
		requireStatus(t, connection, http.StatusOK)
	})
}

func TestReplacedProcessEndsRequestToFrozenNodeAndExits(t *testing.T) {
	t.Parallel()
	runReloadTest(t, func(t *testing.T, f reloadFixture) {
		var hasRequest, isFrozen atomic.Bool
		f.primary.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
			if !isHealthCheck(request) {
				hasRequest.Store(true)
			}
			if !isHealthCheck(request) || isFrozen.Load() {
				<-request.Context().Done()
			}
			return false
		}))
		connection := sendRequest(t, f.address, "DELETE /photos/key", 0)
		waitUntil(t, "the node has the request", hasRequest.Load)
		f.replaceProcess(t)
		isFrozen.Store(true)
		if statusLine, err := bufio.NewReader(connection).ReadString('\n'); errors.Is(err, os.ErrDeadlineExceeded) || strings.Contains(statusLine, "503") {
			t.Fatalf("the response starts with %q and error %v, expected an unknown outcome", statusLine, err)
		}
		require.NoError(t, connection.Close())
		defer time.AfterFunc(responseTimeout, func() { _ = f.process.Kill() }).Stop()
		if state, err := f.process.Wait(); err != nil || !state.Success() {
			t.Errorf("the process ended with %v and error %v, expected exit status 0", state, err)
		}
	})
}

func TestReplacedProcessKeepsRequestToResumedNode(t *testing.T) {
	t.Parallel()
	runReloadTest(t, func(t *testing.T, f reloadFixture) {
		var hasRequest, hasFrozen, hasCheckTimedOut atomic.Bool
		f.primary.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
			if !isHealthCheck(request) {
				hasRequest.Store(true)
				time.Sleep(10 * time.Second) // It exceeds frozen_timeout_seconds.
			} else if hasRequest.Load() && !hasFrozen.Swap(true) {
				<-request.Context().Done()
				hasCheckTimedOut.Store(true)
			}
			return false
		}))
		connection := sendRequest(t, f.address, "DELETE /photos/key", 0)
		waitUntil(t, "a health check has timed out", hasCheckTimedOut.Load)
		f.replaceProcess(t)
		requireStatus(t, connection, http.StatusOK)
	})
}

func TestReplacedProcessKeepsRequestToStoppingNode(t *testing.T) {
	t.Parallel()
	runReloadTest(t, func(t *testing.T, f reloadFixture) {
		var hasRequest atomic.Bool
		f.primary.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
			if !isHealthCheck(request) {
				hasRequest.Store(true)
				time.Sleep(10 * time.Second) // It exceeds frozen_timeout_seconds.
			}
			return false
		}))
		connection := sendRequest(t, f.address, "DELETE /photos/key", 0)
		waitUntil(t, "the node has the request", hasRequest.Load)
		f.replaceProcess(t)
		require.NoError(t, f.primary.Listener.Close())
		requireStatus(t, connection, http.StatusOK)
	})
}

func TestReplacedProcessKeepsHoldingRequests(t *testing.T) {
	t.Parallel()
	for frontend, replacements := range map[string][]string{"s3": nil, "hold": holdServerReplacements} {
		t.Run(frontend, func(t *testing.T) {
			t.Parallel()
			f := reloadFixture{primary: startMockNode(t, false), standby: startMockNode(t, false)}
			f.startProcess(t, replacements...)
			connections := []net.Conn{sendRequest(t, f.address, "GET /photos/key", 0), sendRequest(t, f.address, "PUT /photos/key", 60_000)}
			requireStatus(t, sendRequest(t, f.address, "GET /_epochstore/health/primary", 0), http.StatusServiceUnavailable) // HAProxy accepts in order.
			waitForHealthChecks(t, f.standby)
			f.replaceProcess(t)
			waitForHealthChecks(t, f.standby)
			f.standby.isPrimary.Store(true)
			for _, connection := range connections {
				requireStatus(t, connection, http.StatusOK)
			}
		})
	}
}

func waitForHealthChecks(t *testing.T, node *mockNode) {
	count := countHealthChecks(node)
	waitUntil(t, "the node has been checked 4 times", func() bool { return count.Load() >= 4 })
}
