//go:build interop

package deploy

import (
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

// startTLSNode starts a standby that calls beforeConnection for each connection, and beforeResponse for each request.
func startTLSNode(t *testing.T, beforeConnection, beforeResponse func()) *mockNode {
	node := new(mockNode)
	node.Server = startHTTPSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		beforeResponse()
		node.ServeHTTP(writer, request)
	}), func(bool) { beforeConnection() })
	t.Cleanup(node.Close)
	return node
}

// slowConnectReplacements give every check a TLS handshake. Its delay stands for that of a distant node's TCP handshake, which loopback lacks.
var slowConnectReplacements = []string{"no-check-ssl", "check-ssl", "socket:connect(", "socket:connect_ssl("}

// startDistantFixture has a near primary, and a standby that delays each handshake and each response while isDistant is set.
// Each delay exceeds "inter", and their sum exceeds "timeout check".
func startDistantFixture(t *testing.T) (f reloadFixture, isDistant *atomic.Bool) {
	isDistant = new(atomic.Bool)
	isDistant.Store(true)
	addDelay := func() {
		if isDistant.Load() {
			time.Sleep(510 * time.Millisecond)
		}
	}
	f.primary, f.standby = startTLSNode(t, func() {}, func() {}), startTLSNode(t, addDelay, addDelay)
	f.primary.isPrimary.Store(true)
	// This header distinguishes HAProxy's own checks from those of haproxy.cfg.lua.
	f.startProcess(t, append(slowConnectReplacements, "http-check expect", "http-check send-state\n    http-check expect")...)
	return f, isDistant
}

// switchPrimary returns once HAProxy has applied the result of two health checks of each node.
func switchPrimary(t *testing.T, previous, next *mockNode) {
	previous.isPrimary.Store(false)
	next.isPrimary.Store(true)
	failedCount, passedCount := countHealthChecks(previous), countHealthChecks(next)
	waitUntil(t, "both nodes have been checked again", func() bool { return failedCount.Load() > 2 && passedCount.Load() > 2 })
}

func TestDistantClusterIsFollowed(t *testing.T) {
	t.Parallel()
	f, _ := startDistantFixture(t)
	switchPrimary(t, f.primary, f.standby)
	requireStatus(t, sendRequest(t, f.address, "PUT /photos/key", 100), http.StatusOK)
	switchPrimary(t, f.standby, f.primary)
	for range 2 { // HAProxy does not repeat a body of this size.
		requireStatus(t, sendRequest(t, f.address, "PUT /photos/key", 60_000), http.StatusOK)
	}
}

func TestDistantNodeIsDownAfterOneRefusedCheck(t *testing.T) {
	t.Parallel()
	f := reloadFixture{
		primary: startTLSNode(t, func() { time.Sleep(300 * time.Millisecond) }, func() {}), // It exceeds "inter".
		standby: startTLSNode(t, func() {}, func() {}),
	}
	f.primary.isPrimary.Store(true)
	// With this limit, only the rule for a refused check can mark the distant node down.
	f.startProcess(t, append(slowConnectReplacements, "check_failure_limit = 2", "check_failure_limit = 1000")...)
	requireStatus(t, sendRequest(t, f.address, "GET /photos/key", 0), http.StatusOK)
	switchPrimary(t, f.primary, f.standby)
	for range 2 { // HAProxy does not repeat a body of this size.
		requireStatus(t, sendRequest(t, f.address, "PUT /photos/key", 60_000), http.StatusOK)
	}
}

func TestReplacedProcessFollowsADistantCluster(t *testing.T) {
	t.Parallel()
	f, _ := startDistantFixture(t)
	connection := sendUploadHead(t, f.address)
	requireStatus(t, sendRequest(t, f.address, "GET /photos/key", 0), http.StatusOK) // HAProxy accepts in order.
	f.replaceProcess(t)
	switchPrimary(t, f.primary, f.standby)
	_, err := fmt.Fprint(connection, "body")
	require.NoError(t, err)
	requireStatus(t, connection, http.StatusOK)
}

func TestBuiltInChecksResumeOnceANodeIsFast(t *testing.T) {
	t.Parallel()
	f, isDistant := startDistantFixture(t)
	switchPrimary(t, f.primary, f.standby)
	var hasBuiltInCheck atomic.Bool
	f.standby.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Header.Get("x-haproxy-server-state") != "" {
			hasBuiltInCheck.Store(true)
		}
		return false
	}))
	isDistant.Store(false)
	waitUntil(t, "HAProxy's own check has reached the node", hasBuiltInCheck.Load)
}

func TestRequestToNodeWithSlowHandshakesContinues(t *testing.T) {
	t.Parallel()
	var hasRequest atomic.Bool
	f := reloadFixture{standby: startTLSNode(t, func() {}, func() {})}
	f.primary = startTLSNode(t, func() {
		if hasRequest.Load() {
			time.Sleep(300 * time.Millisecond) // It exceeds "inter".
		}
	}, func() {})
	f.primary.isPrimary.Store(true)
	f.primary.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		if !isHealthCheck(request) {
			hasRequest.Store(true)
			time.Sleep(8 * time.Second) // It exceeds frozen_timeout_seconds.
		}
		return false
	}))
	f.startProcess(t, slowConnectReplacements...)
	requireStatus(t, sendRequest(t, f.address, "DELETE /photos/key", 0), http.StatusOK)
}

func TestHeldRequestsAreReleasedGradually(t *testing.T) {
	t.Parallel()
	const requestCount, releaseInterval = 10, 300 * time.Millisecond
	f := reloadFixture{primary: startTLSNode(t, func() {}, func() {}), standby: startTLSNode(t, func() {}, func() {})}
	f.startProcess(t, "release_interval_seconds = 0.002", fmt.Sprint("release_interval_seconds = ", releaseInterval.Seconds()))
	var connections []net.Conn
	for range requestCount {
		connections = append(connections, sendRequest(t, f.address, "GET /photos/key", 0))
	}
	requireStatus(t, sendRequest(t, f.address, "GET /_epochstore/health/primary", 0), http.StatusServiceUnavailable) // HAProxy accepts in order.
	waitForHealthChecks(t, f.standby)
	promotedAt := time.Now()
	f.standby.isPrimary.Store(true)
	for _, connection := range connections {
		requireStatus(t, connection, http.StatusOK)
	}
	// A busy machine only lengthens the release.
	if elapsed, minimum := time.Since(promotedAt), (requestCount-2)*releaseInterval; elapsed < minimum {
		t.Errorf("%d requests were released in %s, expected at least %s", requestCount, elapsed, minimum)
	}
}

func TestNodeWithSaturatedHandshakesStaysUp(t *testing.T) {
	t.Parallel()
	f := reloadFixture{primary: new(mockNode), standby: startTLSNode(t, func() {}, func() {})}
	f.primary.Server = startHTTPSServer(f.primary, func(usesTLS bool) {
		if usesTLS {
			time.Sleep(3 * time.Second)
		}
	})
	t.Cleanup(f.primary.Close)
	f.primary.isPrimary.Store(true)
	f.startProcess(t, "hold_timeout_seconds = 25", "hold_timeout_seconds = 5")
	requireStatus(t, sendRequest(t, f.address, "GET /photos/key", 0), http.StatusOK)
}
