package transport

import (
	"testing"
	"time"
)

const oneWayDelay, forwardQueueDelay, returnQueueDelay = 20 * time.Millisecond, 15 * time.Millisecond, 10 * time.Millisecond

// simulatedPath delivers receipts from a peer whose clock reads offset + (1 + drift) times the local one.
type simulatedPath struct {
	meter       returnDelayMeter
	now, offset time.Duration
	drift       float64
}

func (p *simulatedPath) exchangePiece(forwardDelay, returnDelay time.Duration) time.Duration {
	sentAt, repliedAt := p.now, p.now+oneWayDelay+forwardDelay
	p.now = repliedAt + oneWayDelay + returnDelay
	return p.meter.addSample(sentAt, p.offset+time.Duration((1+p.drift)*float64(repliedAt)), p.now)
}

func TestReturnDelayExcludesTheForwardQueueAndTheClockOffset(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, 0, time.Hour} {
		path := simulatedPath{offset: offset}
		path.exchangePiece(0, 0)
		if delay := path.exchangePiece(forwardQueueDelay, returnQueueDelay); (delay - returnQueueDelay).Abs() > time.Millisecond {
			t.Errorf("at an offset of %v, the delay is %v, expected %v", offset, delay, returnQueueDelay)
		}
	}
}

func TestClockDriftAndStepsDoNotHideTheForwardQueue(t *testing.T) {
	for _, drift := range []float64{-150e-6, 150e-6} {
		for _, step := range []time.Duration{-time.Second, 0, time.Second} {
			path := simulatedPath{drift: drift}
			path.exchangePiece(0, 0)
			for path.offset += step; path.now < time.Hour; {
				if delay := path.exchangePiece(forwardQueueDelay, 0); delay < 0 || delay > time.Millisecond {
					t.Fatalf("%v after a step of %v, with a drift of %g, the delay is %v, expected 0", path.now, step, drift, delay)
				}
			}
			if delay := path.exchangePiece(0, returnQueueDelay); (delay - returnQueueDelay).Abs() > time.Millisecond {
				t.Errorf("after a step of %v, with a drift of %g, the delay is %v, expected %v", step, drift, delay, returnQueueDelay)
			}
		}
	}
}

func TestReceiptOfAnOlderReleaseHasNoReturnDelay(t *testing.T) {
	if delay := new(Transport).measureReturnDelay(new(returnDelayMeter), 0, nil); delay != 0 {
		t.Errorf("the delay of an empty receipt is %v, expected 0", delay)
	}
}
