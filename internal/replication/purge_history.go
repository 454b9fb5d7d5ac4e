package replication

import (
	"context"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
)

const purgeBatchLength = 256

// copyPurgeHistory is part of the copy to a new incarnation of the peer, which must later tell this shard, if it is restored, what was purged.
func (w *worker) copyPurgeHistory(ctx context.Context) error {
	if w.options.GetConfiguration().ClusterVersion < release.VersionKeyUnits {
		return nil
	}
	return w.Shard.WalkPurgeHistory(purgeBatchLength, func(command *shard.MergePurgeHistory) error {
		_, err := w.callPeer(ctx, request{method: methodMergePurges, payload: [][]byte{shard.EncodeCommand(command)}})
		return err
	})
}

func (w *worker) mergePurgeHistory(ctx context.Context, _ *header, payload []byte) ([]byte, error) {
	command, _, err := decodeCommand[*shard.MergePurgeHistory](payload)
	if err != nil {
		return nil, err
	}
	return nil, w.Commit(ctx, command)
}
