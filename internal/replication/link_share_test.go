package replication

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

const nodeLinkRate = 2 << 20

func (h *harness) limitEachNodesLink() {
	for _, limiter := range h.nodeLinkRates {
		limiter.SetLimit(nodeLinkRate)
	}
}

func TestDrainUsesEveryNodesShareOfTheLink(t *testing.T) {
	const byteCount = 24 * replicaCount * nodeLinkRate / 2
	for name, size := range map[string]int{"photos": photoSize, "one video": byteCount} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, func(h *harness) {
				h.limitEachNodesLink()
				h.startDrain(func() { h.uploadObjects("body", byteCount/size, size) })
				start := time.Now()
				h.waitUntil("the backlog has drained", func() bool { return h.getBacklog(clusterA) == 0 })
				// Two nodes would need 1.5 times as long as all three.
				if duration, limit := time.Since(start), time.Second*byteCount/(replicaCount*nodeLinkRate)*4/3; duration > limit {
					t.Errorf("the drain took %v, expected at most %v", duration, limit)
				}
				h.requireLinkBytesBelow(byteCount * 21 / 20)
				h.requireConvergence()
			})
		})
	}
}

func TestDrainOutlastsTheNodeThatForwardsItsBodies(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.limitEachNodesLink()
		h.startDrain(func() {
			h.uploadObjects("photo", 64, photoSize)
			h.uploadObjects("video", 8, videoSize)
		})
		time.Sleep(3 * time.Second)
		leader, _ := h.findLeader(clusterA)
		helper := listReplicas(clusterA)[(leader.id.GetIndex()+1)%replicaCount]
		for _, other := range h.network.Nodes {
			h.network.Partition([]topology.NodeID{helper}, []topology.NodeID{other.ID})
		}
		h.requireConvergence()
		if leader.GetStatistics().ShippingFailures == 0 {
			t.Error("no shipment has failed, so the lost node forwarded none")
		}
	})
}
