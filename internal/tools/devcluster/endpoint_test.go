package devcluster

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/config"
)

// startTestEndpoint returns the URL of an endpoint whose only backend is healthy and runs handler.
func startTestEndpoint(t *testing.T, handler http.HandlerFunc) string {
	t.Helper()
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != healthPath {
			handler(writer, request)
		}
	}))
	t.Cleanup(node.Close)
	listener, err := net.Listen("tcp", formatAddress(0))
	if err != nil {
		t.Fatal(err)
	}
	e := startEndpoint(listener, "http", nil)
	t.Cleanup(func() { _ = e.close() })
	e.addBackend(config.Node{S3Address: node.Listener.Addr().String()})
	return "http://" + listener.Addr().String()
}

func sendPut(t *testing.T, url string, bodySize int) (status int, reply string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, bytes.NewReader(make([]byte, bodySize)))
	if err != nil {
		t.Fatal(err)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, string(body)
}

func TestEndpointRepeatsRefusedWriteUnchanged(t *testing.T) {
	const target = "/bucket//a/../%23%2B%20b?tagging&x=;"
	for _, bodySize := range []int{0, 1000, maxBufferedBody + 1} {
		var attemptCount atomic.Int32
		url := startTestEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
			if attemptCount.Add(1) == 1 {
				writer.Header().Set(roleHeader, "fenced")
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			size, _ := io.Copy(io.Discard, request.Body)
			fmt.Fprint(writer, request.Host, request.RequestURI, " ", size)
		})
		expected := fmt.Sprint(strings.TrimPrefix(url, "http://"), target, " ", bodySize)
		if status, reply := sendPut(t, url+target, bodySize); status != http.StatusOK || reply != expected {
			t.Errorf("PUT = %d %q, expected 200 %q", status, reply, expected)
		}
	}
}

func TestEndpointDoesNotRepeatOtherFailures(t *testing.T) {
	for name, test := range map[string]struct {
		role           string
		status         int // Zero closes the connection.
		expectedStatus int
	}{
		"unknown outcome":   {"fenced", http.StatusInternalServerError, http.StatusInternalServerError},
		"overload":          {"primary", http.StatusServiceUnavailable, http.StatusServiceUnavailable},
		"broken connection": {"primary", 0, http.StatusInternalServerError},
	} {
		var attemptCount atomic.Int32
		url := startTestEndpoint(t, func(writer http.ResponseWriter, _ *http.Request) {
			attemptCount.Add(1)
			if test.status == 0 {
				panic(http.ErrAbortHandler)
			}
			writer.Header().Set(roleHeader, test.role)
			writer.WriteHeader(test.status)
		})
		if status, _ := sendPut(t, url+"/bucket/key", 10); status != test.expectedStatus || attemptCount.Load() != 1 {
			t.Errorf("%s: status %d after %d attempts, expected %d after 1", name, status, attemptCount.Load(), test.expectedStatus)
		}
	}
}

func TestIdempotencyKeyDoesNotRepeatADelete(t *testing.T) {
	var deleteCount atomic.Int32
	url := startTestEndpoint(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete {
			deleteCount.Add(1)
			panic(http.ErrAbortHandler)
		}
	})
	sendPut(t, url+"/bucket/key", 1) // net/http repeats a request only on a connection that it has reused.
	request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, url+"/bucket/key", http.NoBody)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Idempotency-Key", "1")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if count := deleteCount.Load(); count != 1 {
		t.Errorf("the node got %d deletes, expected 1", count)
	}
}

func TestEndpointForwardsInterimResponsesOfACopy(t *testing.T) {
	url := startTestEndpoint(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusContinue) })
	connection, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	fmt.Fprint(connection, "PUT /bucket/copy HTTP/1.1\r\nHost: host\r\nConnection: close\r\nx-amz-copy-source: bucket/key\r\n\r\n")
	if reply, _ := io.ReadAll(connection); !bytes.HasPrefix(reply, []byte("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK")) {
		t.Errorf("the reply is %q, expected 100 and then 200", reply)
	}
}

func TestEndpointRevealsThatAHeldStreamWasAbandoned(t *testing.T) {
	var attemptCount atomic.Int32
	isAbandoned, outcomes := make(chan struct{}), make(chan string, 1)
	url := startTestEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
		if attemptCount.Add(1) == 1 {
			<-isAbandoned
			writer.Header().Set(roleHeader, "fenced")
			writer.Header().Set("Connection", "close")
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if request.Header.Get("X-Epochstore-Held") == "" {
			outcomes <- "the repetition lacks X-Epochstore-Held"
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		select {
		case <-request.Context().Done():
			outcomes <- ""
		case <-time.After(time.Minute):
			outcomes <- "the connection to the node stayed open"
		}
	})
	connection, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	fmt.Fprint(connection, "PUT /bucket/key HTTP/1.1\r\nHost: host\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nbody\r\n0\r\n\r\n")
	_ = connection.Close()
	close(isAbandoned)
	if violation := <-outcomes; violation != "" {
		t.Error(violation)
	}
}
