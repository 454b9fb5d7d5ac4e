package replication

import (
	"errors"
	"testing"
	"time"
)

func TestOnlyBodiesOfABacklogBypassTheLog(t *testing.T) {
	runHarness(t, func(h *harness) {
		const roundBytes = 100*thumbnailSize + 2*photoSize + videoSize
		receiver, _ := h.findLeader(clusterB)
		uploadRound := func(prefix string) {
			h.uploadObjects(prefix+"thumbnail", 100, thumbnailSize)
			h.uploadObjects(prefix+"photo", 2, photoSize)
			h.uploadObject(prefix+"video", videoSize)
		}
		uploadRound("steady")
		h.requireConvergence()
		steadyLogBytes := receiver.log.GetStatistics().WrittenBytes
		if packCount := receiver.packs.GetStatistics().WrittenPacks; packCount > 0 || steadyLogBytes < roundBytes {
			h.t.Errorf("steady replication of %d bytes wrote %d packs and %d bytes of log", roundBytes, packCount, steadyLogBytes)
		}

		h.cutLink()
		time.Sleep(2 * heartbeatTimeout)
		prefixes := []string{"1", "2", "3", "4"}
		for _, prefix := range prefixes {
			uploadRound(prefix)
		}
		time.Sleep(maxSteadyRoundAge)
		h.network.Heal()
		h.requireConvergence()
		if logBytes := receiver.log.GetStatistics().WrittenBytes - steadyLogBytes; logBytes > photoSize {
			h.t.Errorf("a backlog of %d bytes wrote %d bytes of log", len(prefixes)*roundBytes, logBytes)
		}
	})
}

func TestDeletesMergeWhileBodiesCannotBeStored(t *testing.T) {
	for name, setFailing := range map[string]func(h *harness, isFailing bool){
		"failed pack writes": func(h *harness, isFailing bool) {
			if h.beforePackWrite.Store(nil); isFailing {
				h.beforePackWrite.Store(new(func() error { return errors.New("injected failure") }))
			}
		},
		"full disks": func(h *harness, isFailing bool) { h.setDisksFull(clusterB, isFailing) },
	} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, func(h *harness) {
				h.uploadObjects("shipped", 2, thumbnailSize)
				h.requireConvergence()
				setFailing(h, true)
				h.cutLink()
				time.Sleep(2 * heartbeatTimeout)
				bodyCount := len(h.uploadObjects("video", 2, videoSize)) + len(h.uploadObjects("photo", 2, photoSize))
				deletion := h.deleteObject("shipped0")
				// Once deferred, a small body goes through the log, which needs only space.
				if thumbnails := h.uploadObjects("thumbnail", 10, thumbnailSize); h.beforePackWrite.Load() == nil {
					bodyCount += len(thumbnails)
				}
				revocation := h.revokeGrants("shipped1")
				time.Sleep(maxSteadyRoundAge)
				h.network.Heal()
				h.requireShippedWithin(2*time.Second, "shipped0", deletion)
				h.requireShippedWithin(2*time.Second, "shipped1", revocation)
				time.Sleep(30 * time.Second)
				if statistics := h.getWorker(clusterA).GetStatistics(); h.getBacklog(clusterA) != int64(bodyCount) || statistics.ShippingFailures < uint64(bodyCount) {
					h.t.Errorf("the backlog is %d, expected the %d bodies; the statistics are %+v", h.getBacklog(clusterA), bodyCount, statistics)
				}
				setFailing(h, false)
				h.requireConvergence()
			})
		})
	}
}
