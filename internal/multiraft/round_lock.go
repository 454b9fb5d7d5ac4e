package multiraft

import "sync/atomic"

// roundLock admits one round of the Raft loop at a time. A goroutine that finds it held
// can leave its round to the holder instead of waiting.
type roundLock struct {
	token       chan struct{} // Holds a value while the lock is free.
	isRequested atomic.Bool
}

// newRoundLock returns a lock that the caller holds.
func newRoundLock() roundLock { return roundLock{token: make(chan struct{}, 1)} }

func (l *roundLock) lock() {
	<-l.token
	l.isRequested.Store(false)
}

// lockOrRequestRound reports whether it took the lock. If not, a round that starts later is guaranteed.
func (l *roundLock) lockOrRequestRound() bool {
	l.isRequested.Store(true)
	select {
	case <-l.token:
		l.isRequested.Store(false)
		return true
	default:
		return false
	}
}

// unlock reports whether the caller must cause another round.
func (l *roundLock) unlock() (isRequested bool) {
	l.token <- struct{}{}
	return l.isRequested.Load()
}
