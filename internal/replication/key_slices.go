package replication

import (
	"context"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// listEditedKeys returns the objects of which merge offers a key edit.
func listEditedKeys(merge *shard.Merge) (keys []object.Key) {
	for index := range merge.Offers {
		if key := merge.Offers[index].Key; key.GetNamespace() == object.NamespaceKeyEdits {
			if key = key.GetObjectKey(); len(keys) == 0 || keys[len(keys)-1] != key {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// finishKeySlices precedes the answer to the key edits of keys. An edit of a long history reaches the
// versions beneath its target in slices, and its sender must not count it as shipped before the last.
func (w *worker) finishKeySlices(ctx context.Context, keys []object.Key) error {
	for _, key := range keys {
		for {
			command, err := w.Shard.PlanKeySlice(key)
			if err != nil {
				return err
			}
			if command == nil {
				break
			}
			if err := w.commitKeySlice(ctx, command); err != nil {
				return err
			}
		}
	}
	return nil
}

// commitKeySlice keeps one slice in the log at a time, so that users' writes wait for no more than one.
func (w *worker) commitKeySlice(ctx context.Context, command *shard.SettleKeySlice) error {
	if err := wait.AcquireSlot(ctx, w.slowMergeLock); err != nil {
		return err
	}
	defer func() { <-w.slowMergeLock }()
	_, err := w.Group.CommitWhenAdmitted(ctx, w.Term, func() ([]byte, error) { return shard.EncodeCommand(command), nil })
	return err
}
