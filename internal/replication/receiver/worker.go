// Package receiver merges what the other cluster ships into a shard.
package receiver

import (
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/shard"
)

// Worker serves the peer's requests to one shard during one session.
type Worker struct {
	*peer.Session
	// TrackOffers is called before a batch merges, and its result afterwards. It must be set before the first request.
	TrackOffers func(*peer.Header, *shard.Merge) (settle func(outcomes []byte))

	writer        *packwriter.Writer
	slowMergeLock chan struct{}
	flushWaitLock chan struct{}
}

// NewWorker returns the worker of session.
func NewWorker(session *peer.Session) *Worker {
	writer := session.NewPackWriter(session.Options.Packs, session.Identity.SenderIncarnation)
	return &Worker{Session: session, writer: writer, slowMergeLock: make(chan struct{}, 1), flushWaitLock: make(chan struct{}, 1)}
}
