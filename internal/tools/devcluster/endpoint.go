package devcluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// primaryTimeout is how long a request waits for a primary. It covers an automatic failover.
	primaryTimeout = 20 * time.Second
	// maxBufferedBody is the size of the largest request body that is kept for a retry.
	maxBufferedBody = 16 << 20

	roleHeader = "X-Epochstore-Role"
	// heldHeader makes a node drop a write whose connection closes just after the body.
	heldHeader = "X-Epochstore-Held"
)

// endpoint is the load balancer in front of both clusters. It sends each request to a node that
// holds a lease, and repeats it on another only if the first attempt certainly had no effect.
type endpoint struct {
	scheme    string
	server    *http.Server
	transport *http.Transport
	ctx       context.Context // Ends at close.
	cancel    context.CancelFunc
	tasks     sync.WaitGroup

	mutex     sync.Mutex
	backends  []*backend
	nextIndex int
}

func startEndpoint(listener net.Listener, scheme string, clientTLS *tls.Config) *endpoint {
	e := &endpoint{scheme: scheme, transport: &http.Transport{
		TLSClientConfig:       clientTLS,
		DisableCompression:    true,
		MaxIdleConnsPerHost:   256,
		IdleConnTimeout:       10 * time.Second,
		ExpectContinueTimeout: primaryTimeout,
	}}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.server = &http.Server{
		Handler:           e,
		ReadHeaderTimeout: time.Minute,
		ErrorLog:          slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
	}
	e.tasks.Go(func() { _ = e.server.Serve(listener) })
	return e
}

func (e *endpoint) close() error {
	e.cancel()
	err := e.server.Close()
	e.tasks.Wait()
	e.transport.CloseIdleConnections()
	return err
}

func (e *endpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Header.Get("Content-Length") == "0" && request.Header.Get("Expect") != "" {
		// net/http omits this for an empty body, after which botocore can misread its next response.
		writer.WriteHeader(http.StatusContinue)
	}
	body, err := newRetryableBody(request)
	if err != nil {
		writeError(writer, http.StatusBadRequest, "IncompleteBody", "The request body ended early.")
		return
	}
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	deadline := time.Now().Add(primaryTimeout)
	for isHeld := false; time.Now().Before(deadline) && request.Context().Err() == nil; isHeld = true {
		target := e.selectBackend()
		if target == nil {
			time.Sleep(pollInterval)
			continue
		}
		outbound := e.rewriteRequest(request, target, body)
		if isHeld && body.stream != nil {
			// net/http notices that a client has gone only once the body has been read.
			outbound.Header.Set(heldHeader, "true")
		}
		response, err := e.sendRequest(writer, outbound)
		switch {
		case err != nil && (isRead || isDialError(err)) && body.canRetry():
			target.setHealth(healthDown)
		case err != nil:
			writeError(writer, http.StatusInternalServerError, "InternalError", "The connection to the node failed; the outcome is unknown.")
			return
		case isFromFormerPrimary(response, isRead) && body.canRetry():
			_ = response.Body.Close()
			target.setHealth(healthLive)
		default:
			copyResponse(writer, response)
			return
		}
	}
	writeError(writer, http.StatusServiceUnavailable, "ServiceUnavailable", "No cluster is primary.")
}

// sendRequest passes the interim responses of a copy on to writer. They keep its client from timing out.
func (e *endpoint) sendRequest(writer http.ResponseWriter, outbound *http.Request) (*http.Response, error) {
	if outbound.Header.Get("X-Amz-Copy-Source") == "" && !outbound.URL.Query().Has("x-amz-copy-source") {
		return e.transport.RoundTrip(outbound)
	}
	var mutex sync.Mutex // After a cancellation, the transport can report a response although RoundTrip has returned.
	hasReturned := false
	defer func() {
		mutex.Lock()
		defer mutex.Unlock()
		hasReturned = true
	}()
	trace := &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
		mutex.Lock()
		defer mutex.Unlock()
		if !hasReturned {
			writer.WriteHeader(status)
		}
		return nil
	}}
	return e.transport.RoundTrip(outbound.WithContext(httptrace.WithClientTrace(outbound.Context(), trace)))
}

func isDialError(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "dial"
}

// isFromFormerPrimary reports whether response is a refusal or a possibly stale read of a node without a lease.
func isFromFormerPrimary(response *http.Response, isRead bool) bool {
	role := response.Header.Get(roleHeader)
	return role != "" && role != "primary" && (isRead || response.StatusCode == http.StatusServiceUnavailable)
}

// rewriteRequest keeps the host, the path, the query and the headers, which the signature covers.
func (e *endpoint) rewriteRequest(request *http.Request, target *backend, body *retryableBody) *http.Request {
	outbound := request.Clone(request.Context())
	outbound.RequestURI, outbound.Close = "", false
	outbound.URL.Scheme, outbound.URL.Host = e.scheme, target.address
	outbound.Body = body.open()
	clientHost, _, _ := net.SplitHostPort(request.RemoteAddr) // The server has set it.
	outbound.Header.Add("X-Forwarded-For", clientHost)
	// net/http repeats a request after a broken connection if it finds these names in their canonical case.
	for _, name := range []string{"Idempotency-Key", "X-Idempotency-Key"} {
		if values, found := outbound.Header[name]; found {
			delete(outbound.Header, name)
			outbound.Header[strings.ToLower(name)] = values
		}
	}
	if _, found := outbound.Header["User-Agent"]; !found {
		outbound.Header.Set("User-Agent", "")
	}
	if request.ContentLength == 0 && request.Header.Get("Content-Length") == "" && request.Method == http.MethodPut {
		// net/http would declare an empty body, which replaces the object. The node must see that there is no length.
		outbound.Body, outbound.ContentLength, outbound.TransferEncoding = io.NopCloser(http.NoBody), -1, []string{"identity"}
	}
	if body.stream != nil {
		// A refusal then arrives before any of the body is consumed.
		outbound.Header.Set("Expect", "100-continue")
	}
	return outbound
}

func copyResponse(writer http.ResponseWriter, response *http.Response) {
	defer response.Body.Close()
	writer.Header()["Content-Type"] = nil // Prevents content sniffing.
	for name, values := range response.Header {
		// Clients expose the case of metadata names, which net/http has changed.
		if strings.HasPrefix(name, "X-") {
			name = strings.ToLower(name)
		}
		writer.Header()[name] = values
	}
	writer.WriteHeader(response.StatusCode)
	if _, err := io.Copy(writer, response.Body); err != nil {
		panic(http.ErrAbortHandler)
	}
}

func writeError(writer http.ResponseWriter, status int, code, message string) {
	writer.Header().Set("Content-Type", "application/xml")
	writer.WriteHeader(status)
	fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
}

// retryableBody is a request body that is either buffered, or streamed and retryable until first read.
type retryableBody struct {
	buffer     []byte
	stream     io.Reader
	isConsumed atomic.Bool
}

func newRetryableBody(request *http.Request) (*retryableBody, error) {
	if request.ContentLength < 0 || request.ContentLength > maxBufferedBody {
		return &retryableBody{stream: request.Body}, nil
	}
	buffer := make([]byte, request.ContentLength)
	_, err := io.ReadFull(request.Body, buffer)
	return &retryableBody{buffer: buffer}, err
}

func (b *retryableBody) open() io.ReadCloser {
	switch {
	case b.stream != nil:
		return io.NopCloser(b)
	case len(b.buffer) == 0:
		return http.NoBody
	default:
		return io.NopCloser(bytes.NewReader(b.buffer))
	}
}

func (b *retryableBody) Read(buffer []byte) (int, error) {
	b.isConsumed.Store(true)
	return b.stream.Read(buffer)
}

func (b *retryableBody) canRetry() bool { return !b.isConsumed.Load() }
