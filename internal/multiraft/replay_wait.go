package multiraft

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
)

const replayPollInterval = 5 * time.Millisecond

// WaitForReplay returns when the state machine reflects every entry that the replica knew to be committed
// at the call. A replica that has just been opened applies those in the background, and needs no leader for it.
func (g *Group) WaitForReplay(ctx context.Context) error {
	for target := ^uint64(0); ; {
		isApplied := true
		err := g.host.runOnLoop(func() {
			if r := g.host.loop.replicasByID[g.id]; r != nil {
				target = min(target, r.hardState.Commit)
				isApplied = r.applied.entry.Index >= target
			}
		})
		if err != nil || isApplied {
			return err
		}
		if err := wait.Sleep(ctx, replayPollInterval); err != nil {
			return err
		}
	}
}
