package control

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"golang.org/x/sync/semaphore"
)

const (
	submissionWindowSize = 512 << 10
	// minSubmissionWeight limits a window to 64 small commands.
	minSubmissionWeight = submissionWindowSize / 64
)

// windowedCommands are those that S3 users can cause in any number.
var windowedCommands = []reflect.Type{
	reflect.TypeFor[createBucket](), reflect.TypeFor[setBucketGrants](), reflect.TypeFor[setBucketCORS](), reflect.TypeFor[beginBucketDeletion](),
}

// submissionWindow bounds the bytes of windowedCommands in flight, so that lease
// renewals and epoch changes find a short queue in the control lane and the log.
type submissionWindow struct{ bytes *semaphore.Weighted }

func newSubmissionWindow() submissionWindow {
	return submissionWindow{semaphore.NewWeighted(submissionWindowSize)}
}

// admitSubmission admits request, or returns ErrUnavailable well before its submitter's callTimeout.
func (w submissionWindow) admitSubmission(ctx context.Context, request *submission) (leave func(), err error) {
	if !slices.Contains(windowedCommands, commandTypes[request.Name]) {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	weight := int64(min(max(len(request.Arguments), minSubmissionWeight), submissionWindowSize))
	if w.bytes.Acquire(ctx, weight) != nil {
		return nil, fmt.Errorf("%w: too many bucket changes are in progress", ErrUnavailable)
	}
	return func() { w.bytes.Release(weight) }, nil
}
