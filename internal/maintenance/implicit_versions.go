package maintenance

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// removeImplicitVersions deletes the objects that epoch retained in case a skipped epoch had enabled versioning,
// once the drain of every skipped epoch has shown that their bucket is unversioned.
func (w *worker) removeImplicitVersions(ctx context.Context, configuration *control.Configuration, epoch object.Epoch) error {
	skipped := slices.DeleteFunc(slices.Clone(configuration.Epochs), func(record control.EpochRecord) bool { return record.Reason != control.ReasonSkipped })
	if len(skipped) == 0 || slices.ContainsFunc(skipped, func(record control.EpochRecord) bool { return record.State != control.EpochDrained }) {
		return nil
	}
	isUnversioned := func(id object.BucketID) bool {
		bucket := configuration.FindBucketByID(id)
		return bucket != nil && bucket.Versioning == ""
	}
	var from []byte
	for isFirst := true; isFirst || from != nil; isFirst = false {
		var command *shard.DeleteRetained
		err := w.options.Scheduler.RunSlice(ctx, func() (err error) {
			command, from, err = w.Shard.PlanImplicitVersionRemoval(epoch, isUnversioned, from)
			return err
		})
		if err == nil && command != nil {
			err = w.Commit(ctx, command)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
