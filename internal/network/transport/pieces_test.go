package transport_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
)

// lockstepPacer admits a piece of up to pieceSize bytes after the receipt of the previous one.
type lockstepPacer struct {
	pieceSize int
	receipts  chan error
}

func (p lockstepPacer) AdmitPiece(ctx context.Context, remainingSize int) (int, func(time.Duration, error), error) {
	select {
	case err := <-p.receipts:
		return min(p.pieceSize, remainingSize), func(_ time.Duration, err error) { p.receipts <- err }, err
	case <-ctx.Done():
		return 0, nil, ctx.Err()
	}
}

const pacedPayload = "0123456789"

func callPaced(ctx context.Context, caller *transport.Transport, method transport.Method, pieceSize int) (reply string, err error) {
	pacer, done := lockstepPacer{pieceSize, make(chan error, 1)}, make(chan struct{})
	pacer.receipts <- nil
	caller.CallPaced(ctx, b0, transport.LaneBackground, method, time.Now().Add(time.Minute), pacer, func(payload []byte, failure error) {
		reply, err = string(payload), failure
		close(done)
	}, []byte(pacedPayload[:3]), nil, []byte(pacedPayload[3:]))
	<-done
	return reply, err
}

func TestInterleavedPacedCallsArriveWhole(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		caller := startNode(network, a0)
		startNode(network, b0)
		replies := make(chan string)
		for index := range len(pacedPayload) {
			go func() {
				reply, _ := callPaced(t.Context(), caller, methodEcho, index+1)
				replies <- reply
			}()
		}
		for range len(pacedPayload) {
			if reply := <-replies; reply != pacedPayload {
				t.Errorf("reply is %q, expected %q", reply, pacedPayload)
			}
		}
	})
}

func TestInterruptedPacedCallIsNotSent(t *testing.T) {
	runInBubble(t, func(t *testing.T, network *transporttest.Network) {
		caller := startNode(network, a0)
		startNode(network, b0).Handle(methodUnderTest, func(request *transport.Request) {
			t.Errorf("the handler received %q, expected no request", request.Payload)
		})
		network.SetDelay(a0, b0, 100*time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 750*time.Millisecond)
		defer cancel()
		_, err := callPaced(ctx, caller, methodUnderTest, 1)
		requireErrorIs(t, err, transport.ErrNotSent)
		if reply, err := callPaced(t.Context(), caller, methodEcho, 4); reply != pacedPayload {
			t.Errorf("the next call returned %q and error %v, expected %q", reply, err, pacedPayload)
		}
		synctest.Wait()
	})
}
