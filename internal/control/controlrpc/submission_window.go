package controlrpc

import (
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/control"
)

const (
	submissionWindowSize = 512 << 10
	// minSubmissionWeight limits a window to 64 small commands.
	minSubmissionWeight = submissionWindowSize / 64
)

// submissionWindow bounds the bytes of windowed submissions in flight, so that lease
// renewals and epoch changes find a short queue in the control lane and the log.
type submissionWindow struct{ bytes *semaphore.Weighted }

func newSubmissionWindow() submissionWindow {
	return submissionWindow{semaphore.NewWeighted(submissionWindowSize)}
}

// admitSubmission admits request, or returns ErrUnavailable well before its submitter's callTimeout.
func (w submissionWindow) admitSubmission(ctx context.Context, request *control.Submission) (leave func(), err error) {
	if !request.IsWindowed() {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	weight := int64(min(max(len(request.Arguments), minSubmissionWeight), submissionWindowSize))
	if w.bytes.Acquire(ctx, weight) != nil {
		return nil, fmt.Errorf("%w: too many bucket changes are in progress", control.ErrUnavailable)
	}
	return func() { w.bytes.Release(weight) }, nil
}
