package restore

import (
	"context"

	"github.com/epochstore/epochstore/internal/release"
)

// erasePurgedFeedEntries blanks the entries of the purges that the shard has missed. The peer's copy, which includes its purge history, must be complete.
func (r *reconciler) erasePurgedFeedEntries(ctx context.Context) (isDone bool, err error) {
	scan, err := r.Shard.NewMissedPurgeScan()
	if err != nil {
		return false, err
	}
	for ctx.Err() == nil {
		command, err := scan.PlanErasure()
		if command == nil || err != nil {
			return true, err
		}
		if len(command.Positions) > 0 {
			command.LacksPurge = r.options.GetConfiguration().ClusterVersion >= release.VersionRecoveryRules
			if err := r.Commit(ctx, command); err != nil {
				return false, err
			}
		}
	}
	return false, ctx.Err()
}
