package operator

import (
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// maxSkippedGenerationCount bounds ForkOptions.AfterGeneration, because each generation takes 1,000 epochs for good.
const maxSkippedGenerationCount = 100

// ForkOptions holds the operator's statements for a new control group. No node can verify them.
type ForkOptions struct {
	// Stopped nodes do not run. A forced failover implies those of the other cluster.
	Stopped []topology.NodeID
	// Unused nodes are in the configuration file, and have never been members.
	Unused []topology.NodeID
	// AcceptedStateDate, if not nil, is the StateNotAcceptedError.Date of a control state that is the latest one, or may replace that.
	AcceptedStateDate *time.Time
	// AfterGeneration is that of an earlier forced failover which the running nodes do not know. The epochs of a forced failover follow its epochs.
	AfterGeneration uint32
}

// StateNotAcceptedError is the refusal to start a control group from a state that no running node can vouch for.
// After a restart, a node that a rebuild has retired, or that runs on a backup, looks like one that has lost power.
type StateNotAcceptedError struct {
	Date  time.Time
	state *control.Configuration
}

func (e *StateNotAcceptedError) Error() string {
	return fmt.Sprintf("no reachable node has kept running since it last reached the control group, so their control state may be out of date; nothing was changed\n"+
		"  Last change: %s\n  Epoch:       %d, of cluster %s, in control generation %d\n  Members:     %v\n"+
		"If there was a later rebuild, change of members or forced failover, start a node that knows of it",
		e.Date.Format(time.RFC3339), e.state.Epoch, e.state.GetPrimary(), e.state.GetGeneration(), e.state.ListMemberIDs())
}

// checkStateAccepted returns a StateNotAcceptedError unless a node vouches for the state of base, or the operator does.
func (f ForkOptions) checkStateAccepted(base forkBase) error {
	date := base.configuration.GetStateDate()
	isAccepted := f.AcceptedStateDate != nil && f.AcceptedStateDate.Equal(date)
	if isAccepted || len(base.currentNodes) > 0 {
		return nil
	}
	return &StateNotAcceptedError{Date: date, state: base.configuration}
}

// getReplacedGeneration returns the highest generation that the group which starts from base replaces.
func (f ForkOptions) getReplacedGeneration(base forkBase) (uint32, error) {
	if limit := base.generation + maxSkippedGenerationCount; f.AfterGeneration > limit {
		return 0, fmt.Errorf("--after-generation is %d, expected a control generation of at most %d, not an epoch; nothing was changed", f.AfterGeneration, limit)
	}
	return max(base.generation, f.AfterGeneration), nil
}
