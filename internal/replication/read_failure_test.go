package replication

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestOnlyConsecutiveReadFailuresCountTowardAWriteOff(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.startRebuildOfB()
		sender, next := h.getWorker(clusterA), *h.configuration.Load()
		next.Clusters = maps.Clone(next.Clusters)
		next.Clusters[clusterB] = new(*next.Clusters[clusterB])
		next.Clusters[clusterB].BodyWriteOffs = []topology.ShardID{sender.ID}
		h.configuration.Store(&next)

		readError := fmt.Errorf("%w: injected", errBodyUnreadable)
		var timer readFailureTimer
		for index, attempt := range []struct {
			err            error
			expectsExpired bool
		}{{errDiskFull, false}, {errDiskFull, false}, {errWaiting, false}, {readError, false}, {errDiskFull, false}, {readError, false}, {readError, true}} {
			timer.recordAttempt(attempt.err)
			time.Sleep(maxShipmentBackoff)
			if isAllowed := sender.allowsPlaceholder(timer.getDuration()); isAllowed != attempt.expectsExpired {
				h.t.Errorf("allowsPlaceholder = %t after attempt %d (%v), expected %t", isAllowed, index, attempt.err, attempt.expectsExpired)
			}
		}
	})
}
