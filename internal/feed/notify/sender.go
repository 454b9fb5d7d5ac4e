package notify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/epochstore/epochstore/internal/control"
)

const (
	sendTimeout = 10 * time.Second
	// recordsPerRequest keeps a webhook's requests below the usual limits on their size.
	recordsPerRequest = 100
	// maxWebhookConnections bounds the concurrent requests of one node to one target.
	maxWebhookConnections = 64
	maxDiscardedReplySize = 64 << 10
)

// sender delivers to one target. It is safe for concurrent use.
type sender interface {
	// sendMessages returns nil once the target has acknowledged each message. It sends them in order.
	sendMessages(ctx context.Context, messages [][]byte) error
	getRecordsPerMessage() int
	close()
}

func newSender(target *control.NotificationTarget, token string) sender {
	if target.WebhookURL == "" {
		return &natsSender{target: target, token: token}
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = maxWebhookConnections, maxWebhookConnections
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse } // Only the operator names an address.
	return &webhookSender{url: target.WebhookURL, token: token, client: http.Client{Transport: transport, Timeout: sendTimeout, CheckRedirect: refuseRedirect}}
}

func encodeRecords(target sender, records []record) (messages [][]byte) {
	for chunk := range slices.Chunk(records, target.getRecordsPerMessage()) {
		messages = append(messages, message{Records: chunk}.encode())
	}
	return messages
}

type webhookSender struct {
	url, token string
	client     http.Client
}

func (*webhookSender) getRecordsPerMessage() int { return recordsPerRequest }

func (w *webhookSender) close() { w.client.CloseIdleConnections() }

func (w *webhookSender) sendMessages(ctx context.Context, messages [][]byte) (err error) {
	for index := 0; index < len(messages) && err == nil; index++ {
		err = w.postMessage(ctx, messages[index])
	}
	if failure, hasURL := errors.AsType[*url.Error](err); hasURL { // Its path or query may be a secret.
		return failure.Err
	}
	return err
}

func (w *webhookSender) postMessage(ctx context.Context, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if request.Header.Set("Content-Type", "application/json"); w.token != "" {
		request.Header.Set("Authorization", "Bearer "+w.token)
	}
	response, err := w.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxDiscardedReplySize) // It only lets the connection be reused.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the webhook answered with status %d", response.StatusCode)
	}
	return nil
}

// natsSender publishes to a JetStream stream. It connects on first use, and again after the connection has closed.
type natsSender struct {
	target *control.NotificationTarget
	token  string

	mutex    sync.Mutex
	stream   jetstream.JetStream
	isClosed bool
	// The callers that waited for a failed connection attempt share its error.
	lastFailure error
	failedAt    time.Time
}

func (*natsSender) getRecordsPerMessage() int { return 1 }

func (n *natsSender) close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isClosed = true; n.stream != nil {
		n.stream.Conn().Close()
	}
}

func (n *natsSender) connect() (jetstream.JetStream, error) {
	calledAt := time.Now()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isClosed {
		return nil, nats.ErrConnectionClosed
	}
	if n.stream != nil && !n.stream.Conn().IsClosed() {
		return n.stream, nil
	}
	if n.failedAt.After(calledAt) {
		return nil, n.lastFailure
	}
	// The client's own reconnection would buffer messages, and use the addresses that a server announces.
	connection, err := nats.Connect(n.target.NATSURLs, nats.Name("epochstore"), nats.Token(n.token), nats.NoReconnect(), nats.PingInterval(sendTimeout))
	if err != nil {
		n.lastFailure, n.failedAt = err, time.Now()
		return nil, err
	}
	if n.stream, err = jetstream.New(connection, jetstream.WithPublishAsyncTimeout(sendTimeout)); err != nil {
		connection.Close()
	}
	return n.stream, err
}

func (n *natsSender) sendMessages(ctx context.Context, messages [][]byte) error {
	stream, err := n.connect()
	acknowledgements := make([]jetstream.PubAckFuture, len(messages))
	for index := 0; index < len(messages) && err == nil; index++ {
		// A retry of one message would overtake the later ones, so the caller repeats them all.
		acknowledgements[index], err = stream.PublishAsync(n.target.NATSSubject, messages[index], jetstream.WithRetryAttempts(0), jetstream.WithStallWait(sendTimeout))
	}
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	for index := 0; index < len(messages) && err == nil; index++ {
		select {
		case <-acknowledgements[index].Ok():
		case err = <-acknowledgements[index].Err():
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}
