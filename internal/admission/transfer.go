package admission

import (
	"context"
	"sync"
	"time"
)

const (
	// piecesPerWindow keeps the transmission of a piece to a small part of a round trip. Pieces
	// under minWindow cost more processor time, so they are used only if the window would not hold two.
	piecesPerWindow = 8
	// minPieceSize is also the least window of transfers. The windows of all nodes add up on a slow link.
	minPieceSize = 4 << 10
	// initialTransferWindow applies while the link's rate is unknown.
	initialTransferWindow = 2 * minPieceSize
)

// Transfer holds the credits of one message, which it divides into pieces. Sent whole, a message near the size
// of the window would be a queue by itself, and its round trip would shrink the window. One goroutine at a time may use it.
type Transfer struct {
	resource *Resource
	class    Class
	jobStart time.Time
	first    Credit
	releases []func(time.Duration, error) // Of each piece admitted.
}

// BeginTransfer is Acquire for the first piece of a message of about byteCount bytes. The caller must close the result.
func (r *Resource) BeginTransfer(ctx context.Context, byteCount int64) (*Transfer, error) {
	jobStart := getJobStart(ctx).Add(-1) // The further pieces also precede transfers that begin at the same instant.
	first, err := r.acquireCredit(ctx, operation{byteCount: byteCount, isDivisible: true})
	if err != nil {
		return nil, err
	}
	return &Transfer{resource: r, class: GetClass(ctx), jobStart: jobStart, first: first}, nil
}

// AdmitPiece waits until the next size of remainingSize bytes may be sent. They have the class in which the transfer began, and
// precede its later transfers. release is Credit.Release for them, with the part of
// their round trip that must not count. It may be called from any goroutine.
func (t *Transfer) AdmitPiece(ctx context.Context, remainingSize int) (size int, release func(time.Duration, error), err error) {
	credit := t.first
	if len(t.releases) == 0 {
		credit.start = time.Now() // The caller has read the message since BeginTransfer.
	} else if credit, err = t.resource.acquireCredit(context.WithValue(WithClass(ctx, t.class), jobStartKey{}, t.jobStart), operation{byteCount: int64(remainingSize), isDivisible: true}); err != nil {
		return 0, nil, err
	}
	var once sync.Once
	release = func(replyDelay time.Duration, err error) {
		once.Do(func() {
			credit.ExcludeServiceTime(replyDelay)
			credit.Release(err)
		})
	}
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

// divideOperationLocked reduces started to the first of equal pieces. It returns the least interval before the next.
func (r *Resource) divideOperationLocked(started *operation) (interval time.Duration) {
	if r.baseRoundTrip == 0 {
		r.window = initialTransferWindow
	}
	pieceSize := int64(max(r.window/piecesPerWindow, min(r.window/2, minWindow), minPieceSize))
	if r.window < minWindow {
		pieceSize = max(pieceSize/2, minPieceSize)
	}
	if r.waiting.Len() > 0 && r.waiting.selectClass() < started.class && len(r.inFlight) > 0 {
		// The floor of a lower class is a share of the bytes, also beside small batches of records.
		pieceSize = min(pieceSize, max(r.inFlight[len(r.inFlight)-1].byteCount, minPieceSize))
	}
	if r.beginPeriodLocked(); time.Until(r.pieces.pauseEnd) > 0 {
		pieceSize, interval = sampleSize, min(r.pieces.pauseDuration/samplesPerPause, time.Until(r.pieces.pauseEnd))
	}
	started.pieceCount = max(int((started.byteCount+pieceSize/2)/pieceSize), 1)
	started.byteCount /= int64(started.pieceCount)
	return interval
}
