package multiraft

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

// Under large uploads every entry starts this way, and the node's other shards take the rounds that are due.
func TestBackgroundCommandsFollowAFullEntryThatIsNotDue(t *testing.T) {
	group := Group{proposals: make([]proposal, 1), queuedBytes: pipelineBytes}
	group.background.Push(admission.ClassIngest, proposal{class: admission.ClassIngest})
	users, background, _ := group.takeProposals(entryCounts{user: maxEntriesInFlight}, false, 0)
	if len(users) != 1 || len(background) != 1 {
		t.Errorf("took %d commands of users and %d background commands, expected 1 of each", len(users), len(background))
	}
}

func TestBackgroundEntriesWaitForTheApplier(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		const commandCount = 20
		proposed, results := &c.getHost(node0).counters.proposedCommands, make(chan error, commandCount)
		initialCount := proposed.Load()
		c.nodes[node0].isApplyStalled.Store(true)
		for range commandCount {
			go func() {
				_, err := c.getGroup(node0).Commit(admission.WithClass(c.t.Context(), admission.ClassDrain), AnyTerm, make([]byte, backgroundSliceBytes))
				results <- err
			}()
			time.Sleep(10 * time.Millisecond)
		}
		if count := proposed.Load() - initialCount; count > maxEntriesInFlight+1 {
			c.t.Errorf("%d commands entered the log while the applier was stalled, expected at most %d", count, maxEntriesInFlight+1)
		}
		c.nodes[node0].isApplyStalled.Store(false)
		for range commandCount {
			c.check(<-results)
		}
	})
}
