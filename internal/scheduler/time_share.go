package scheduler

import "time"

// timeShare spaces elastic operations so that getCapacity of them run on average. Each is charged its wall time.
type timeShare struct {
	dispatcher
	getCapacity  func() float64
	governors    []*governor // They learn the cost of each operation.
	runningCount int
}

func (t *timeShare) initialize(getCapacity func() float64, governors ...*governor) {
	t.getCapacity, t.governors = getCapacity, governors
	t.hasCapacity = func() bool { return float64(t.runningCount) < getCapacity() }
	t.begin = func(started *operation) time.Duration {
		if started.isDeferred {
			return t.chargeCost(started.cost)
		}
		t.runningCount++
		return 0
	}
}

// chargeCost returns the time in which the share does work of the given cost.
func (t *timeShare) chargeCost(cost time.Duration) time.Duration {
	for _, g := range t.governors {
		g.addElasticCost(cost)
	}
	return min(time.Duration(float64(cost)/t.getCapacity()), maxElasticPause)
}

// endOperation follows each start of an operation that is not deferred.
func (t *timeShare) endOperation(cost time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.runningCount--
	t.postponeLocked(t.chargeCost(cost), cost)
	t.dispatchLocked()
}
