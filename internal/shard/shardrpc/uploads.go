package shardrpc

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// minLargeCommandSize exceeds a command with a body of object.MaxSmallBodySize bytes and typical metadata.
	minLargeCommandSize = object.MaxSmallBodySize + 4<<10
	// maxUploadBacklog bounds the bytes of one shard's waiting and proposed uploads.
	maxUploadBacklog = 32 << 20
	// creditTimeout is below defaultTimeout, so that the caller learns of the refusal.
	creditTimeout = 3 * time.Second
)

// uploadBacklogs bounds the large bodies that a small write can find ahead of it in each shard's log.
type uploadBacklogs struct {
	mutex    sync.Mutex
	backlogs map[topology.ShardID]*scheduler.Backlog
}

func (u *uploadBacklogs) getBacklog(id topology.ShardID) *scheduler.Backlog {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.backlogs[id] == nil {
		u.backlogs[id] = &scheduler.Backlog{MinBytes: 128 << 10, InitialBytes: 1 << 20, MaxBytes: 16 << 20, MaxDelay: 150 * time.Millisecond}
	}
	return u.backlogs[id]
}

// proposeLargeCommand proposes the payload of request once it has a credit. Until
// then small writes overtake it, and it can still be refused.
func (s *Server) proposeLargeCommand(request Request) {
	backlog := s.uploads.getBacklog(request.ID)
	if backlog.GetByteCount() >= maxUploadBacklog {
		request.ReplyError(ErrOverloaded)
		return
	}
	ctx, cancel := context.WithTimeout(request.call.GetContext(), creditTimeout)
	defer cancel()
	release, err := backlog.Acquire(ctx, int64(len(request.Payload)))
	if err != nil {
		request.ReplyError(ErrOverloaded)
		return
	}
	request.proposePayload(func(result any, err error) {
		release()
		request.replyToProposal(result, err)
	})
}

// handleProposePacked is handlePropose for a small command that stands for a large body.
func (s *Server) handleProposePacked(request Request) {
	if s.admitProposal(request, object.ChunkSize) {
		handlePropose(request)
	}
}

// handleReservePacks raises the incarnation of the command, because its sender may not know of a restore.
func handleReservePacks(request Request) {
	var command shard.ReservePacks
	if _, err := command.UnmarshalMsg(request.Payload); err != nil {
		request.ReplyError(fmt.Errorf("decode reservation request: %w", err))
		return
	}
	command.Incarnation = max(command.Incarnation, request.Group.GetStatus().GetIncarnation())
	request.Group.Propose(shard.EncodeCommand(&command), request.replyToProposal)
}
