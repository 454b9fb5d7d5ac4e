package shardrpc

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// StartBlobRenewal keeps a staged or replaced blob from becoming idle until stop is called.
func (r *Router) StartBlobRenewal(address Address, blob object.BlobID) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for wait.Sleep(ctx, shard.BlobRenewalInterval) == nil {
			_, _ = r.Call(ctx, address, transport.LaneRequest, methodRenewBlob, blob[:]) // If the blob is dropped, its write or read fails.
		}
	}()
	return stop
}

func handleRenewBlob(request Request) {
	var blob object.BlobID
	if copy(blob[:], request.Payload) != len(blob) {
		request.ReplyError(fmt.Errorf("a blob ID has %d bytes, expected %d", len(request.Payload), len(blob)))
		return
	}
	request.Shard.RecordBlobUse(blob)
	request.Reply()
}
