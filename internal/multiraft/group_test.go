package multiraft

import (
	"testing"

	"github.com/epochstore/epochstore/internal/scheduler"
)

// Under large uploads every entry starts this way, and the node's other shards take the rounds that are due.
func TestBackgroundCommandsFollowAFullEntryThatIsNotDue(t *testing.T) {
	group := Group{proposals: make([]proposal, 1), queuedBytes: pipelineBytes}
	group.background.Push(scheduler.ClassIngest, proposal{class: scheduler.ClassIngest})
	users, background, _ := group.takeProposals(entryCounts{user: maxEntriesInFlight, freeBytes: minWindowBytes}, false, 0)
	if len(users) != 1 || len(background) != 1 {
		t.Errorf("took %d commands of users and %d background commands, expected 1 of each", len(users), len(background))
	}
}
