package restore

import "context"

// adoptStableVersion raises the shard's stable version to the peer's. The shard has applied the
// deletes that the peer collected, and only that version lets it answer for them in turn.
func (r *reconciler) adoptStableVersion(ctx context.Context) (isDone bool, err error) {
	collected, err := r.queryPeerProgress(ctx)
	if err != nil {
		return false, err
	}
	return true, r.RaiseStableVersion(ctx, r.options.GetConfiguration(), collected.Deletes.Stable, r.options.Server.ReadClock().Time)
}
