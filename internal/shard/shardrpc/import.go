package shardrpc

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

// An import has methods of its own, so that the scheduler does not take it for a user.
const (
	methodReadImportState  transport.Method = 610
	methodProposeImport    transport.Method = 611
	methodHasBucketRecords transport.Method = 615
)

// ReadImportState reads the result of Shard.ReadImportState linearizably.
func (r *Router) ReadImportState(ctx context.Context, address Address, key object.Key, listsVersions bool) (state shard.ImportState, err error) {
	_, err = r.callRead(ctx, address, methodReadImportState, &importStateRequest{Key: key, ListsVersions: listsVersions}, &state)
	return state, err
}

// HasBucketRecords reads the result of Shard.HasBucketRecords linearizably.
func (r *Router) HasBucketRecords(ctx context.Context, address Address, bucket object.BucketID) (bool, error) {
	var state shard.ImportState
	_, err := r.callRead(ctx, address, methodHasBucketRecords, bucket, &state)
	return state.HasRecord, err
}

func handleHasBucketRecords(request Request) error {
	var bucket object.BucketID
	if _, err := bucket.UnmarshalMsg(request.Payload); err != nil {
		return fmt.Errorf("decode bucket ID: %w", err)
	}
	found, err := request.Shard.HasBucketRecords(bucket)
	if err != nil {
		return err
	}
	return request.replyWithBody(codec.Encode(&shard.ImportState{HasRecord: found}), nil)
}

// handleProposeImport is handleProposeUpload for an import that no user waits for. A small one enters the log behind users' commands.
func (s *Server) handleProposeImport(request Request) {
	if len(request.Payload) >= minLargeCommandSize || !request.Group.AcceptsWrites() {
		s.handleProposeUpload(request)
	} else if s.admitProposal(request, len(request.Payload)) {
		go func() {
			ctx := scheduler.WithClass(request.call.GetContext(), scheduler.ClassDrain)
			result, err := request.Group.Commit(ctx, multiraft.AnyTerm, request.Payload)
			if err != nil && ctx.Err() != nil {
				err = ErrOutcomeUnknown
			}
			request.replyToProposal(result, err)
		}()
	}
}

func handleReadImportState(request Request) error {
	var input importStateRequest
	if _, err := input.UnmarshalMsg(request.Payload); err != nil {
		return fmt.Errorf("decode import state request: %w", err)
	}
	state, err := request.Shard.ReadImportState(input.Key, input.ListsVersions)
	if err != nil {
		return err
	}
	return request.replyWithBody(codec.Encode(&state), nil)
}
