package scheduler

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// duplexLink is a first-in, first-out bottleneck in each direction. A receipt waits behind the other direction's bytes.
type duplexLink struct {
	simulatedLink
	mutex     sync.Mutex
	idleAt    [2]time.Time
	sentBytes [2]int
	maxDelay  time.Duration
	receipts  sync.WaitGroup
}

// queueBytes returns the time until byteCount bytes have arrived.
func (l *duplexLink) queueBytes(direction, byteCount int) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delay := max(time.Until(l.idleAt[direction]), 0)
	l.maxDelay = max(l.maxDelay, delay)
	l.sentBytes[direction] += byteCount
	l.idleAt[direction] = time.Now().Add(delay + time.Duration(float64(byteCount)/l.bytesPerSecond*float64(time.Second)))
	return time.Until(l.idleAt[direction]) + l.roundTrip/2
}

func (l *duplexLink) sendMessage(ctx context.Context, resource *Resource, direction, size int) {
	transfer, _ := resource.BeginTransfer(ctx, int64(size))
	l.sendPieces(ctx, transfer, direction, size)
}

func (l *duplexLink) sendPieces(ctx context.Context, transfer *Transfer, direction, size int) {
	for size > 0 {
		pieceSize, release, _ := transfer.AdmitPiece(ctx, size)
		size -= pieceSize
		delay := l.queueBytes(direction, pieceSize)
		l.receipts.Go(func() {
			time.Sleep(delay)
			returnTime := l.queueBytes(1-direction, 0)
			time.Sleep(returnTime)
			release(max(returnTime-l.roundTrip/2, 0), nil)
		})
	}
}

func TestTransfersOfMixedSizesFillALinkWithAShortQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 20 * time.Second
		link := duplexLink{simulatedLink: simulatedLink{bytesPerSecond: 10e6, roundTrip: 40 * time.Millisecond}}
		var senders sync.WaitGroup
		for direction, interval := range []time.Duration{0, 15 * time.Millisecond} {
			senders.Go(func() {
				resource, random := New().NewResource(), rand.New(rand.NewPCG(1, uint64(direction)))
				for start := time.Now(); time.Since(start) < duration; time.Sleep(interval) {
					link.sendMessage(WithClass(t.Context(), ClassDrain), resource, direction, min(int(60_000*math.Exp(1.1*random.NormFloat64())), 1<<20))
				}
			})
		}
		senders.Wait()
		link.receipts.Wait()
		if rate := float64(link.sentBytes[0]) / duration.Seconds(); rate < 0.95*link.bytesPerSecond || link.maxDelay > 3*link.roundTrip/2 {
			t.Errorf("the link carried %.0f bytes a second with a queue of up to %v, expected 95%% of %.0f and at most 1.5 round trips", rate, link.maxDelay, link.bytesPerSecond)
		}
	})
}

func TestBegunTransferPrecedesThoseThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageCount = 100
		link := duplexLink{simulatedLink: simulatedLink{bytesPerSecond: 1 << 20, roundTrip: time.Millisecond}}
		resource, start, durations := New().NewResource(), time.Now(), make(chan time.Duration, messageCount)
		for range messageCount {
			link.receipts.Go(func() {
				link.sendMessage(WithClass(t.Context(), ClassDrain), resource, 0, 1<<20)
				durations <- time.Since(start)
			})
		}
		link.receipts.Wait()
		if first := <-durations; first > 3*time.Second {
			t.Errorf("the first of %d messages of one second each was sent after %v, expected at most 3s", messageCount, first)
		}
	})
}

func TestClosingATransferReturnsEachCreditOnce(t *testing.T) {
	for pieceCount := range 3 {
		ctx, resource := WithClass(t.Context(), ClassDrain), New().NewResource()
		transfer, _ := resource.BeginTransfer(ctx, 1<<20)
		release := func(time.Duration, error) {}
		for range pieceCount {
			_, release, _ = transfer.AdmitPiece(ctx, 1<<20)
		}
		transfer.Close()
		transfer.Close()
		if resource.inFlightBytes != 0 {
			t.Errorf("%d bytes are in flight after %d pieces and Close, expected 0", resource.inFlightBytes, pieceCount)
		}
		release(0, nil) // A second release of a credit would panic.
	}
}

func TestAllPiecesHaveTheClassInWhichTheirTransferBegan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		link := duplexLink{simulatedLink: simulatedLink{bytesPerSecond: size, roundTrip: time.Millisecond}}
		resource, start := New().NewResource(), time.Now()
		for range 20 {
			link.receipts.Go(func() { link.sendMessage(WithClass(t.Context(), ClassIngest), resource, 0, size) })
		}
		synctest.Wait()
		transfer, _ := resource.BeginTransfer(WithClass(t.Context(), ClassUrgent), size)
		link.sendPieces(WithClass(t.Context(), ClassDrain), transfer, 0, size)
		if elapsed, limit := time.Since(start), 1300*time.Millisecond; elapsed > limit {
			t.Errorf("an urgent message of one second was sent after %v, expected at most %v", elapsed, limit)
		}
		link.receipts.Wait()
	})
}

// A receiver that is short of processor time confirms all waiting pieces at once.
func TestWindowGrowsWhenReceiptsArriveInBursts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip, meanStall, duration = 100 * time.Millisecond, 60 * time.Millisecond, 20 * time.Second
		const messageSize, minRate = 512 << 10, 30e6
		ctx, resource, random := WithClass(t.Context(), ClassIngest), New().NewResource(), rand.New(rand.NewPCG(1, 0))
		var receipts sync.WaitGroup
		start, burstAt, sentBytes := time.Now(), time.Now(), 0
		for ; time.Since(start) < duration; sentBytes += messageSize {
			transfer, _ := resource.BeginTransfer(ctx, messageSize)
			for remainingSize := messageSize; remainingSize > 0; {
				pieceSize, release, _ := transfer.AdmitPiece(ctx, remainingSize)
				remainingSize -= pieceSize
				for time.Until(burstAt) < roundTrip {
					burstAt = burstAt.Add(time.Duration(random.ExpFloat64() * float64(meanStall)))
				}
				receipt := time.After(time.Until(burstAt))
				receipts.Go(func() {
					<-receipt
					release(0, nil)
				})
			}
		}
		receipts.Wait()
		if rate := float64(sentBytes) / duration.Seconds(); rate < minRate {
			t.Errorf("a link without a bottleneck carried %.0f bytes a second, expected at least %.0f", rate, minRate)
		}
	})
}

func TestTransfersFillALinkAfterItsRoundTripHasGrown(t *testing.T) {
	for _, initialRoundTrip := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const duration = 10 * time.Second
			link, resource := duplexLink{simulatedLink: simulatedLink{bytesPerSecond: 20e6}}, New().NewResource()
			for _, roundTrip := range []time.Duration{initialRoundTrip, 100 * time.Millisecond, 100 * time.Millisecond} {
				link.roundTrip, link.sentBytes[0] = roundTrip, 0
				for start := time.Now(); time.Since(start) < duration; {
					link.sendMessage(WithClass(t.Context(), ClassIngest), resource, 0, 1<<20)
				}
				link.receipts.Wait()
			}
			if rate := float64(link.sentBytes[0]) / duration.Seconds(); rate < 0.95*link.bytesPerSecond {
				t.Errorf("after a round trip of %v, the link carried %.0f bytes a second, expected 95%% of %.0f", initialRoundTrip, rate, link.bytesPerSecond)
			}
		})
	}
}

// The longer round trip looks like a queue, but one that is too short to take the window to its minimum.
func TestTransfersFillALinkAfterItsBaseHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, resource := duplexLink{simulatedLink: simulatedLink{bytesPerSecond: 20e6}}, New().NewResource()
		for _, roundTrip := range []time.Duration{55 * time.Millisecond, 100 * time.Millisecond, 100 * time.Millisecond} {
			link.roundTrip, link.sentBytes[0] = roundTrip, 0
			for start := time.Now(); time.Since(start) < time.Minute; {
				link.sendMessage(WithClass(t.Context(), ClassIngest), resource, 0, 1<<20)
			}
			link.receipts.Wait()
		}
		if rate := float64(link.sentBytes[0]) / time.Minute.Seconds(); rate < 0.95*link.bytesPerSecond {
			t.Errorf("the link carried %.0f bytes a second, expected 95%% of %.0f", rate, link.bytesPerSecond)
		}
	})
}

// With a shared budget for both queues, the direction that starts later gets a fraction of its rate.
func TestTransfersFillBothDirectionsOfALink(t *testing.T) {
	for roundTrip, minUtilization := range map[time.Duration]float64{40 * time.Millisecond: 0.95, 150 * time.Millisecond: 0.8} {
		synctest.Test(t, func(t *testing.T) {
			const duration = 30 * time.Second
			link := duplexLink{simulatedLink: simulatedLink{bytesPerSecond: 10e6, roundTrip: roundTrip}}
			ctx, links := WithClass(t.Context(), ClassDrain), [2]*Resource{}
			for direction := range links {
				links[direction] = New().NewLink(func(time.Duration) {}).resource
				link.sendMessage(ctx, links[direction], direction, 100)
			}
			link.receipts.Wait()
			var senders sync.WaitGroup
			for direction, resource := range links {
				senders.Go(func() {
					random := rand.New(rand.NewPCG(1, uint64(direction)))
					time.Sleep(time.Duration(direction) * 2 * time.Second)
					for start := time.Now(); time.Since(start) < duration; {
						link.sendMessage(ctx, resource, direction, min(int(60_000*math.Exp(1.1*random.NormFloat64())), 1<<20))
					}
				})
			}
			senders.Wait()
			link.receipts.Wait()
			rate := float64(min(link.sentBytes[0], link.sentBytes[1])) / duration.Seconds()
			if rate < minUtilization*link.bytesPerSecond || link.maxDelay > 2*roundTrip {
				t.Errorf("at a round trip of %v, one direction carried %.0f bytes a second, with a queue of up to %v, expected %.2f of %.0f and at most two round trips",
					roundTrip, rate, link.maxDelay, minUtilization, link.bytesPerSecond)
			}
		})
	}
}
