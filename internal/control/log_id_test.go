package control

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestLogIDSeparatesControlGroupsOfOneGeneration(t *testing.T) {
	newConfiguration := func() *Configuration {
		return &Configuration{
			HistoryID: "history", Revision: forcedRevisionGap + 9, Forks: []uint64{5}, InitialVoters: []topology.NodeID{topology.NewNodeID(topology.ClusterB, 0)},
			Epochs: []EpochRecord{{Epoch: 1002, Reason: ReasonForced, ActivatedAt: time.Unix(1, 0)}},
		}
	}
	logID := newConfiguration().GetLogID()
	for description, change := range map[string]func(*Configuration){
		"another history":      func(c *Configuration) { c.HistoryID = "other" },
		"another fork":         func(c *Configuration) { c.Forks[0]++ },
		"a later generation":   func(c *Configuration) { c.Forks = append(c.Forks, 5) },
		"other initial voters": func(c *Configuration) { c.InitialVoters[0]++ },
		"a repeated failover":  func(c *Configuration) { c.Epochs[0].ActivatedAt = time.Unix(2, 0) },
		"a seed":               func(c *Configuration) { c.SkipsEpochs = true },
		"a damaged catalog":    func(c *Configuration) { c.Revision = 0 },
	} {
		other := newConfiguration()
		if change(other); other.GetLogID() == logID {
			t.Errorf("%s has the log ID %q, expected another", description, logID)
		}
	}
	later := newConfiguration()
	later.Revision, later.Epochs = later.Revision+1, append(later.Epochs, EpochRecord{Epoch: 1003, Reason: ReasonSwitchover, ActivatedAt: time.Unix(2, 0)})
	if later.GetLogID() != logID {
		t.Errorf("the log ID after a switchover is %q, expected %q", later.GetLogID(), logID)
	}
}
