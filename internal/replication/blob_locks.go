package replication

import (
	"context"
	"sync"

	"github.com/epochstore/epochstore/internal/object"
)

// blobLocks keeps a blob from crossing the link twice at once: an upload's part and its
// completed object have different keys and the same blob.
type blobLocks struct {
	mutex sync.Mutex
	held  map[object.BlobID]chan struct{} // Each channel closes when its lock is released.
}

// lockBlobs waits until no blob of parts is locked, and then locks them all.
func (l *blobLocks) lockBlobs(ctx context.Context, parts []object.Part) (unlock func(), err error) {
	released := make(chan struct{})
	for other := l.tryLockBlobs(parts, released); other != nil; other = l.tryLockBlobs(parts, released) {
		select {
		case <-other:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, part := range parts {
			delete(l.held, part.Blob)
		}
		close(released)
	}, nil
}

// tryLockBlobs returns nil if it has locked the blobs of parts, and otherwise the channel of a lock on one of them.
func (l *blobLocks) tryLockBlobs(parts []object.Part, released chan struct{}) <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, part := range parts {
		if other, isHeld := l.held[part.Blob]; isHeld {
			return other
		}
	}
	for _, part := range parts {
		l.held[part.Blob] = released
	}
	return nil
}
