package replication

import (
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// replyListener makes the replies of a node of cluster a follow the link's rate while limitsReplies is set.
type replyListener struct {
	net.Listener
	harness *harness
}

type replyConnection struct{ linkConnection }

func (l replyListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil || accepted.RemoteAddr().String()[:1] != clusterB.String() {
		return accepted, err
	}
	return replyConnection{linkConnection{Conn: accepted, harness: l.harness, nodeRate: rate.NewLimiter(rate.Inf, 0)}}, nil
}

func (c replyConnection) Write(data []byte) (int, error) {
	if c.harness.limitsReplies.Load() {
		return c.linkConnection.Write(data)
	}
	return c.Conn.Write(data)
}

func TestRevocationsOvertakePulledBodiesOnASlowLink(t *testing.T) {
	runHarness(t, func(h *harness) {
		revoked, versions := h.uploadObjects("revoked", 10, 8), map[string]object.Version{}
		h.requireConvergence()
		var photos []string
		h.startStalledDrain(func() {
			photos = h.uploadObjects("photo", 3, object.ChunkSize) // Each takes 5 s.
			for _, name := range revoked {
				versions[name] = h.revokeGrants(name)
			}
		})
		h.limitsReplies.Store(true)
		var reads sync.WaitGroup
		for _, name := range photos {
			reads.Go(func() {
				if reply := h.readObject(clusterB, name); reply.Pull != shardrpc.PullIncomplete || reply.Pending == nil {
					h.t.Errorf("the read of %q has pull result %d and pending record %v, expected PullIncomplete and a record", name, reply.Pull, reply.Pending)
				}
			})
		}
		for _, name := range revoked {
			time.Sleep(200 * time.Millisecond)
			h.requireRead(name, versions[name], shardrpc.PullMerged, maxPullWait)
		}
		reads.Wait()
		<-h.getWorker(clusterA).peerProbe
		h.finishDrain()
	})
}

func TestPulledVideoArrivesWithinTwiceItsTransferTime(t *testing.T) {
	runHarness(t, func(h *harness) {
		const size, linkRate = 10 * object.ChunkSize, 5 * object.ChunkSize
		h.linkRate.SetLimit(linkRate)
		var video object.Version
		h.cutLink()
		h.uploadObjects("photo", 100, object.ChunkSize)
		video = h.uploadObject("video", size)
		h.failOver()
		h.network.Heal()
		h.waitUntilPulling(clusterB)
		time.Sleep(time.Second)
		h.requireRead("video", object.Version{}, shardrpc.PullIncomplete, maxPullWait)
		h.requireShippedWithin(2*size/linkRate*time.Second, "video", video)
	})
}
