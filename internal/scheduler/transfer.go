package scheduler

import (
	"context"
	"sync"
	"time"
)

// piecesPerWindow keeps the transmission of a piece to a small part of a round trip, at any rate.
const piecesPerWindow = 8

// Transfer holds the credits of one message, which it divides into pieces. Sent whole, a message near the size
// of the window would be a queue by itself, and its round trip would shrink the window. One goroutine at a time may use it.
type Transfer struct {
	resource *Resource
	class    Class
	first    Credit
	releases []func(time.Duration, error) // Of each piece admitted.
}

// BeginTransfer is Acquire for the first piece of a message of about byteCount bytes. The caller must close the result.
func (r *Resource) BeginTransfer(ctx context.Context, byteCount int64) (*Transfer, error) {
	first, err := r.acquireCredit(ctx, operation{byteCount: byteCount, isDivisible: true})
	if err != nil {
		return nil, err
	}
	return &Transfer{resource: r, class: GetClass(ctx), first: first}, nil
}

// AdmitPiece waits until the next size of remainingSize bytes may be sent. They have the class in which the transfer began, and
// precede its messages that have not begun. release is Credit.Release for them, and may be called from any goroutine.
// returnDelay is the time that the receipt has waited in queues, or zero if that is unknown.
func (t *Transfer) AdmitPiece(ctx context.Context, remainingSize int) (size int, release func(returnDelay time.Duration, err error), err error) {
	credit := t.first
	if len(t.releases) == 0 {
		credit.start = time.Now() // The caller has read the message since BeginTransfer.
	} else if credit, err = t.resource.acquireCredit(WithClass(ctx, t.class), operation{byteCount: int64(remainingSize), isDivisible: true, isContinuation: true}); err != nil {
		return 0, nil, err
	}
	var once sync.Once
	release = func(returnDelay time.Duration, err error) { once.Do(func() { credit.release(returnDelay, err) }) }
	t.releases = append(t.releases, release)
	if credit.operation == nil {
		return remainingSize, release, nil
	}
	return max(remainingSize/credit.operation.pieceCount, 1), release, nil
}

// Close cancels the credits that have not been released.
func (t *Transfer) Close() {
	if len(t.releases) == 0 {
		t.first.Cancel()
		t.first = Credit{}
	}
	for _, release := range t.releases {
		release(0, context.Canceled)
	}
}

// divideOperationLocked reduces started to the first of equal pieces.
func (r *Resource) divideOperationLocked(started *operation) {
	pieceSize := max(int64(r.window)/piecesPerWindow, minWindow)
	started.pieceCount = max(int((started.byteCount+pieceSize/2)/pieceSize), 1)
	started.byteCount /= int64(started.pieceCount)
}
