package bench

import (
	"fmt"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// nodeSilenceTimeout is how long a node may miss every status sample before it counts as failed.
const nodeSilenceTimeout = 10 * time.Second

// nodeWatch finds nodes that stop or restart other than by a fault of the benchmark.
// It watches the nodes that have answered since the last fault.
type nodeWatch struct {
	mutex     sync.Mutex
	isInFault bool
	resumedAt time.Time
	answers   map[topology.NodeID]nodeAnswer
}

type nodeAnswer struct {
	receivedAt time.Time
	cpuSeconds float64
}

// suspendWatch ignores all samples until resume is called.
func (w *nodeWatch) suspendWatch() (resume func()) {
	setInFault := func(isInFault bool) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.isInFault, w.resumedAt, w.answers = isInFault, time.Now(), nil
	}
	setInFault(true)
	return func() { setInFault(false) }
}

// checkSample returns an error if current shows that a node has failed.
func (w *nodeWatch) checkSample(current sample) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isInFault || current.requestedAt.Before(w.resumedAt) {
		return nil
	}
	if w.answers == nil {
		w.answers = map[topology.NodeID]nodeAnswer{}
	}
	for node, cpuSeconds := range current.cpuSeconds {
		if cpuSeconds < w.answers[node].cpuSeconds {
			return fmt.Errorf("node %s has restarted", node)
		}
		w.answers[node] = nodeAnswer{current.receivedAt, cpuSeconds}
	}
	for node, answer := range w.answers {
		if current.requestedAt.Sub(answer.receivedAt) >= nodeSilenceTimeout {
			return fmt.Errorf("node %s has not answered for %v", node, nodeSilenceTimeout)
		}
	}
	return nil
}
