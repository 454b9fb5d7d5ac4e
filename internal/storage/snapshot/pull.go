package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"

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
	// StageRows replaces the rows in [startKey, nextKey) by those of rows that need
	// no transfer, and returns the others. nextKey is nil for the last page.
	StageRows(rows []Row, startKey, nextKey []byte) (missing []Row, err error)
	// CheckSpace returns an error if there is no room for further bodies.
	CheckSpace() error
	// StageBodies stores rows with their verified bodies. A lost body is empty. It is called concurrently.
	StageBodies(rows []Row, bodies [][]byte) error
}

// Pull copies a whole table to target.
func Pull(ctx context.Context, call Caller, target Target) (err error) {
	for startKey := []byte{}; startKey != nil && err == nil; {
		startKey, err = pullPage(ctx, call, target, startKey)
	}
	return err
}

func (call Caller) sendRequest(ctx context.Context, input *request) (output reply, err error) {
	encodedReply, err := call(ctx, codec.Encode(input))
	if err == nil {
		_, err = output.UnmarshalMsg(encodedReply)
	}
	return output, err
}

// pullPage copies the rows from startKey onwards that fit in one reply, and
// returns the next page's start, or nil after the last page.
func pullPage(ctx context.Context, call Caller, target Target, startKey []byte) (nextKey []byte, err error) {
	page, err := call.sendRequest(ctx, &request{StartKey: startKey})
	if err != nil {
		return nil, err
	}
	if page.HasMore {
		if len(page.Rows) == 0 {
			return nil, errors.New("the snapshot returned an empty page before its end")
		}
		nextKey = append(bytes.Clone(page.Rows[len(page.Rows)-1].Key), 0)
	}
	missing, err := target.StageRows(page.Rows, startKey, nextKey)
	if err != nil {
		return nil, err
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
		return nextKey, err
	}
	return nil, ctx.Err()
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
		if index >= len(output.Bodies) || len(output.Bodies[index]) > 0 && !row.MatchesBody(output.Bodies[index]) {
			return fmt.Errorf("the exported body of row %q is missing or fails its checksum", row.Key)
		}
	}
	return target.StageBodies(rows, output.Bodies)
}
