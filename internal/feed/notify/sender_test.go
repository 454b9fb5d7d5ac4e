package notify

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestSendersShareOneAttemptToReachASilentNATSServer(t *testing.T) {
	const senderCount = 8
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	var attemptCount atomic.Int64
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			attemptCount.Add(1)
			defer connection.Close()
		}
	}()
	destination := newSender(&control.NotificationTarget{NATSURLs: "nats://" + listener.Addr().String(), NATSSubject: "events"}, "")
	defer destination.close()
	var senders sync.WaitGroup
	for range senderCount {
		senders.Go(func() {
			if destination.sendMessages(t.Context(), [][]byte{nil}) == nil {
				t.Error("a silent server accepted a message")
			}
		})
	}
	if senders.Wait(); attemptCount.Load() > 2 {
		t.Errorf("%d senders made %d connection attempts, expected at most 2", senderCount, attemptCount.Load())
	}
}
