package shardrpc

import (
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

// selectWriteMethod returns the method that tells the leader at which shortage of space to refuse write.
func selectWriteMethod(write *shard.Write) transport.Method {
	switch operation := write.Operation; {
	case operation == shard.OperationPut && write.Record.Content.IsInline(), operation == shard.OperationCreateUpload:
		return methodProposeUpload
	case operation == shard.OperationDelete, operation == shard.OperationDeletePrefix, operation == shard.OperationAbortUpload:
		return methodProposeDelete
	}
	return methodProposeEdit // Also the record of a body that is already staged.
}

func handleProposeEdit(request Request) {
	proposeIfAdmitted(request, request.Group.GetShortage().AdmitsEdit(len(request.Payload)))
}

// admitProposal reports whether the disks have room for byteCount bytes of content, and otherwise refuses request.
func (s *Server) admitProposal(request Request, byteCount int) bool {
	lacksSpace := !request.Group.GetShortage().AdmitsUpload(byteCount)
	switch {
	case s.shouldDelayUpload != nil && s.shouldDelayUpload(request.Group, lacksSpace):
		request.ReplyError(ErrSpacePending)
	case lacksSpace:
		request.ReplyError(ErrDiskFull)
	default:
		return true
	}
	return false
}

// handleProposeDelete refuses a delete that removes nothing as early as an edit, because its marker or tombstone takes the space that removals need.
func (s *Server) handleProposeDelete(request Request) {
	if shortage := request.Group.GetShortage(); shortage != segmentlog.ShortageNoEdits {
		proposeIfAdmitted(request, shortage.AdmitsDelete())
	} else if !s.readWorkers.submitTask(readTask{request: request, handler: proposeIfRemoving}) {
		request.ReplyError(ErrOverloaded)
	}
}

func proposeIfRemoving(request Request) error {
	effect, err := request.Shard.ClassifyDelete(request.Payload)
	switch {
	case err != nil:
		return err
	case effect == shard.DeleteRemoves, effect != shard.DeleteAddsRow && request.Group.HasRoomToCompact():
		handlePropose(request)
		return nil
	case effect == shard.DeleteAwaitsCollection:
		return ErrSpacePending
	}
	return ErrDiskFull
}

func proposeIfAdmitted(request Request, isAdmitted bool) {
	if isAdmitted {
		handlePropose(request)
	} else {
		request.ReplyError(ErrDiskFull)
	}
}
