package replication

import (
	"fmt"
	"testing"
	"time"
)

func TestUrgentBodyShipsWhileSmallUploadsOverloadTheLink(t *testing.T) {
	const linkRate, smallSize, duration = 128 << 10, 4 << 10, time.Minute
	runHarness(t, func(h *harness) {
		h.linkRate.SetLimit(linkRate)
		uploadCount := 0
		overloadLink := func(duration time.Duration) {
			for start := time.Now(); time.Since(start) < duration; uploadCount++ {
				h.uploadObject(fmt.Sprint("small", uploadCount), smallSize)
				time.Sleep(time.Second * smallSize / linkRate / 2)
			}
		}
		overloadLink(10 * time.Second)
		h.uploadObject("urgent", 1<<20)
		version := h.revokeGrants("urgent")
		overloadLink(duration)

		if !h.hasVersion(clusterB, "urgent", version) {
			h.t.Errorf("a body that needs 8 s of the link has not shipped in %v", duration)
		}
	})
}
