package replication

import (
	"context"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
)

// methodMergeDateBound carries an encoded shard.MergeDateBound, and needs release.VersionRecoveryRules. The reply is empty.
const methodMergeDateBound transport.Method = 1040

// copyDateBound is part of the copy to a new incarnation of the peer, which gets no collected tombstone.
func (w *worker) copyDateBound(ctx context.Context) error {
	date := w.Shard.GetDateBound(w.options.Server.ReadClock().Time)
	if date == 0 || w.options.GetConfiguration().ClusterVersion < release.VersionRecoveryRules {
		return nil
	}
	_, err := w.callPeer(ctx, request{method: methodMergeDateBound, payload: [][]byte{shard.EncodeCommand(&shard.MergeDateBound{Date: date})}})
	return err
}

// mergeDateBound ignores a date from a wrong clock, which would stop every new date of the shard from validating.
func (w *worker) mergeDateBound(ctx context.Context, _ *header, payload []byte) ([]byte, error) {
	command, _, err := decodeCommand[*shard.MergeDateBound](payload)
	if err != nil || object.ExceedsDateLead(command.Date, w.options.Server.ReadClock().Time) {
		return nil, err
	}
	return nil, w.Commit(ctx, command)
}
