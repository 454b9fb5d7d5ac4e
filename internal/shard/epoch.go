package shard

import (
	"context"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
)

// CommitEpoch commits an AdvanceEpoch to the shard of group, unless it has reached epoch.
// term is that of multiraft.Group.Commit.
func CommitEpoch(ctx context.Context, group *multiraft.Group, term uint64, epoch object.Epoch) error {
	if group.GetStateMachine().(*Shard).GetEpoch() >= epoch {
		return nil
	}
	_, err := group.Commit(ctx, term, EncodeCommand(&AdvanceEpoch{Epoch: epoch}))
	return err
}
