package shardrpc

import (
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/shard"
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

func handleProposeDelete(request Request) {
	proposeIfAdmitted(request, request.Group.GetShortage().AdmitsDelete())
}

func proposeIfAdmitted(request Request, isAdmitted bool) {
	if isAdmitted {
		handlePropose(request)
	} else {
		request.ReplyError(ErrDiskFull)
	}
}
