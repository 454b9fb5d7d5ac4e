package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/base/codec"
)

const (
	// ReplyBytes is about the size of a full reply.
	ReplyBytes            = 1 << 20
	maxConcurrentRequests = 2
	// MaxBytesInFlight bounds the bodies that a pull has requested and not staged. The last body of a request may double it.
	MaxBytesInFlight = 2 * ReplyBytes * maxConcurrentRequests
)

// Caller delivers request to Serve on another replica and returns the reply. It is called concurrently.
type Caller func(ctx context.Context, request []byte) ([]byte, error)

// Target receives a table.
type Target interface {
	// Prepare precedes the first StageRows. rowCount is an estimate, or zero.
	Prepare(ctx context.Context, rowCount int64) error
	// StageRows replaces the rows in [startKey, nextKey) by those of rows that need
	// no transfer, and returns the others, at the latest with the last page. nextKey is nil for the last page.
	StageRows(rows []Row, startKey, nextKey []byte) (missing []Row, err error)
	// CheckSpace returns an error if there is no room for further bodies.
	CheckSpace() error
	// StageBodies stores rows with their verified bodies. A lost body is empty. It is called concurrently.
	StageBodies(rows []Row, bodies [][]byte) error
}

// page is the rows in [startKey, nextKey). nextKey is nil for the last page.
type page struct {
	reply
	startKey, nextKey []byte
}

// Pull copies a whole table to target. It fetches each page while it stages the previous one.
func Pull(ctx context.Context, call Caller, target Target) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var fetchError, stageError error
	pages := make(chan page)
	go func() {
		defer close(pages)
		fetchError = fetchPages(ctx, call, pages)
	}()
	for next := range pages {
		if stageError == nil {
			stageError = stagePage(ctx, call, target, &next)
		}
		if stageError != nil {
			cancel()
		}
	}
	return cmp.Or(stageError, fetchError)
}

func (call Caller) sendRequest(ctx context.Context, input *request) (output reply, err error) {
	encodedReply, err := call(ctx, codec.Encode(input))
	if err == nil {
		_, err = output.UnmarshalMsg(encodedReply)
	}
	if err == nil && len(output.Compressed) > 0 {
		if encodedReply, err = s2.Decode(nil, output.Compressed); err == nil {
			_, err = output.UnmarshalMsg(encodedReply)
		}
	}
	return output, err
}

func fetchPages(ctx context.Context, call Caller, pages chan<- page) (err error) {
	for startKey := []byte{}; startKey != nil; {
		next := page{startKey: startKey}
		if next.reply, err = call.sendRequest(ctx, &request{StartKey: startKey, AcceptsCompression: true}); err != nil {
			return err
		}
		if next.HasMore {
			if len(next.Rows) == 0 {
				return errors.New("the snapshot returned an empty page before its end")
			}
			next.nextKey = append(bytes.Clone(next.Rows[len(next.Rows)-1].Key), 0)
		}
		select {
		case pages <- next:
			startKey = next.nextKey
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// stagePage passes the rows of current to target, and then the bodies that it lacks.
func stagePage(ctx context.Context, call Caller, target Target, current *page) error {
	if len(current.startKey) == 0 {
		if err := target.Prepare(ctx, current.RowCount); err != nil {
			return err
		}
	}
	missing, err := target.StageRows(current.Rows, current.startKey, current.nextKey)
	if err != nil {
		return err
	}

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	for len(missing) > 0 && ctx.Err() == nil {
		count := 0
		for size := 0; count < len(missing) && size < ReplyBytes; count++ {
			size += int(missing[count].BodyLength)
		}
		rows := missing[:count]
		missing = missing[count:]
		group.Go(func() error { return pullBodies(ctx, call, target, rows) })
	}
	if err := group.Wait(); err != nil || len(missing) == 0 {
		return err
	}
	return ctx.Err()
}

func pullBodies(ctx context.Context, call Caller, target Target, rows []Row) error {
	if err := target.CheckSpace(); err != nil {
		return err
	}
	input := request{BodyKeys: make([][]byte, len(rows))}
	for index, row := range rows {
		input.BodyKeys[index] = row.Key
	}
	output, err := call.sendRequest(ctx, &input)
	if err != nil {
		return err
	}
	for index, row := range rows {
		if index >= len(output.Bodies) || (len(output.Bodies[index]) > 0 && !row.MatchesBody(output.Bodies[index])) {
			return fmt.Errorf("the exported body of row %q is missing or fails its checksum", row.Key)
		}
	}
	return target.StageBodies(rows, output.Bodies)
}
