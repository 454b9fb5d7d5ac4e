package scenario

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// The writes wait in established connections and in the listen backlog. A half-close
// abandons a write as a close does, and still lets the test read the response.
func TestResumedNodeDropsWritesAbandonedInAnEarlierEpoch(t *testing.T) {
	const connectionCount = 100 // Of each kind. A listen backlog holds at least 128.
	f := startFixture(t)
	paused := topology.NewNodeID(clusterA, 2)
	target, err := f.NewClient(f.GetEndpoints(clusterA)[paused.GetIndex()]).PresignedPutObject(t.Context(), bucket, "key", time.Hour)
	f.RequireNoError(err)
	var connections []*net.TCPConn
	openConnections := func() {
		for range connectionCount {
			connection, err := net.Dial("tcp", target.Host)
			f.RequireNoError(err)
			t.Cleanup(func() { _ = connection.Close() })
			connections = append(connections, connection.(*net.TCPConn))
		}
	}
	sendRequest := func(connection net.Conn, methodAndTarget, body string) {
		_, err := fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", methodAndTarget, target.Host, len(body), body)
		f.RequireNoError(err)
	}
	readStatus := func(connection net.Conn) int {
		f.RequireNoError(connection.SetReadDeadline(time.Now().Add(testcluster.Timeout)))
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		f.RequireNoError(err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		f.RequireNoError(err)
		return response.StatusCode
	}

	openConnections()
	for _, connection := range connections {
		sendRequest(connection, "GET /_epochstore/health/live", "")
		readStatus(connection)
	}
	f.RequireNoError(f.PauseNode(paused))
	// The other threads of a process keep running until one has been scheduled to take the signal.
	f.WaitUntil("the node has stopped", func() bool {
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(f.GetPID(paused), &status, syscall.WUNTRACED|syscall.WNOHANG, nil)
		f.RequireNoError(err)
		return pid != 0
	})
	openConnections()
	for _, connection := range connections {
		sendRequest(connection, "PUT "+target.RequestURI(), "abandoned")
		f.RequireNoError(connection.CloseWrite())
	}
	f.FailOver(clusterB)
	f.FailOver(clusterA)
	f.applyChanges(clusterA, "key", uploadObject("acknowledged"))
	f.RequireNoError(f.ResumeNode(paused))

	countByStatus := map[int]int{}
	for _, connection := range connections {
		countByStatus[readStatus(connection)]++
	}
	if body := f.readState(clusterA, "key").body; body != "acknowledged" || countByStatus[http.StatusServiceUnavailable] != len(connections) {
		t.Errorf("the object is %q and the abandoned writes got the statuses %v, expected \"acknowledged\" and only 503", body, countByStatus)
	}
}
