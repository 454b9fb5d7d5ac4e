package simulation

import (
	"errors"

	"github.com/epochstore/epochstore/internal/shard"
)

func (m *machine) reportShardViolation(err error) { m.deployment.t.Errorf("node %s: %v", m.id, err) }

// checkShardCounters recounts the rows of every running replica. A fault may have left an index unreadable, which is not a violation.
func (d *deployment) checkShardCounters() {
	for _, m := range d.machines {
		if m.process == nil || m.process.hasCrashed() {
			continue
		}
		if err := m.process.node.CheckShardCounters(); errors.Is(err, shard.ErrCounterMismatch) {
			m.reportShardViolation(err)
		} else if err != nil {
			d.t.Logf("the counters of node %s are unchecked: %v", m.id, err)
		}
	}
}
