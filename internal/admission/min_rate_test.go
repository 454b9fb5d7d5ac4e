package admission

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestDrainKeepsItsMinimumRateWhateverTheLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newClusterModel(t, 5)
		m.toleratedRate = modelMinRate * 3 / 4
		m.runFor(3 * time.Second)
		m.addFlows(ClassDrain, 0)
		checkRates(t, []Rate{slices.Min(m.runFor(30 * time.Second)[1:])}, 0.9*modelMinRate, 1.1*modelMinRate)
	})
}
