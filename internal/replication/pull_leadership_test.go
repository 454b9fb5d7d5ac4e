package replication

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// deferredBodySize keeps an object out of the offer pipeline.
const deferredBodySize = maxAttachedBodySize + 8

// startReads reads one of names after each interval, and requires each read to pull its object.
func (h *harness) startReads(names []string, interval time.Duration) (waitForLongest func() time.Duration) {
	var reads sync.WaitGroup
	durations := make([]time.Duration, len(names))
	for index, name := range names {
		reads.Go(func() {
			time.Sleep(time.Duration(index) * interval)
			start := time.Now()
			reply := h.readObject(clusterB, name)
			if durations[index] = time.Since(start); reply.Record == nil || reply.Pull != shardrpc.PullMerged {
				h.t.Errorf("the read of %q has pull result %d after %v; it found a record: %t", name, reply.Pull, durations[index], reply.Record != nil)
			}
		})
	}
	return func() time.Duration {
		reads.Wait()
		return slices.Max(durations)
	}
}

// transferLeadership makes the last replica of site the preferred leader, and waits until it leads.
func (h *harness) transferLeadership(site topology.Site) {
	replicas := listReplicas(site)
	slices.Reverse(replicas)
	for _, node := range h.nodes {
		if node.id.GetSite() == site {
			node.options.Host.SetGroups([]multiraft.Assignment{{Replicas: replicas, InitialReplicas: listReplicas(site)}})
		}
	}
	h.waitUntil("the leadership has moved", func() bool {
		leader, _ := h.findLeader(site)
		return leader.id == replicas[0]
	})
}

func TestNoReadIsStaleDuringLeaderChange(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		changeLeader func(*harness, topology.Site)
		maxDuration  time.Duration
	}{
		"transfer": {(*harness).transferLeadership, 2 * maxPullDuration}, // The pull that the old leader had begun is repeated.
		"election": {(*harness).replaceLeader, 900 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothSides(t, func(h *harness, site topology.Site) {
				var names []string
				h.startSlowDrain(func() { names = h.uploadObjects("photo", 200, deferredBodySize) })
				waitForLongest := h.startReads(names, 7*time.Millisecond)
				time.Sleep(100 * time.Millisecond)
				test.changeLeader(h, site)
				longest := waitForLongest()
				if h.t.Logf("the longest read took %v", longest); longest > test.maxDuration {
					h.t.Errorf("expected at most %v", test.maxDuration)
				}
			})
		})
	}
}

// stubPuller makes every request wait for its function.
type stubPuller func() shardrpc.PullResult

func (stubPuller) ShouldPull(object.Key) bool { return true }

func (stubPuller) IsSkipped(object.Key) bool { return false }

func (p stubPuller) StartPull(object.Key, *object.Record) func() shardrpc.PullResult { return p }

// A paused leader resumes with its pull timed out and its read lease expired, and does not know that it is being replaced.
func TestNextLeaderRepeatsPullOfPausedLeader(t *testing.T) {
	runHarness(t, func(h *harness) {
		var photo object.Version
		h.startSlowDrain(func() { photo = h.uploadObject("photo", photoSize) })
		leader, _ := h.findLeader(clusterB)
		leader.options.Server.SetPullerLookup(func(topology.ShardID) shardrpc.Puller {
			return stubPuller(func() shardrpc.PullResult {
				h.network.Partition([]topology.NodeID{leader.id}, listReplicas(clusterB))
				time.Sleep(500 * time.Millisecond)
				return shardrpc.PullIncomplete
			})
		})
		h.requireRead("photo", photo, shardrpc.PullMerged, maxPullWait)
	})
}

// A commit takes no virtual time, so the link's round trip is the lower bound of a pull.
func TestPullsTakeOneRoundTripAndQueueBeyondTheirLimit(t *testing.T) {
	runHarness(t, func(h *harness) {
		var names []string
		h.startSlowDrain(func() { names = h.uploadObjects("photo", 3*maxPullsInFlight, deferredBodySize) })
		// The first batch fits the limit and the window of one connection.
		for roundTripCount, batch := range map[int][]string{1: names[:100], 3: names[100:]} {
			if longest := h.startReads(batch, 0)(); longest > time.Duration(roundTripCount)*linkRoundTrip {
				h.t.Errorf("the longest of %d concurrent reads took %v, expected at most %d round trips", len(batch), longest, roundTripCount)
			}
		}
	})
}

func TestPullWithoutFilterAppliesPurge(t *testing.T) {
	runHarness(t, func(h *harness) {
		clean := h.uploadObject("clean", videoSize)
		h.uploadObject("album/0", thumbnailSize)
		h.requireConvergence()
		h.startSlowDrain(func() {})
		// Without a dirty entry, this purge stands for one that has not shipped.
		purge := clean.Epoch.GetEndVersion()
		offer := shard.Offer{Key: makeKey("album/").MakePrefixKey(), Record: object.NewTombstone(purge)}
		h.requireNoError(h.getWorker(clusterA).Commit(h.t.Context(), &shard.Merge{Offers: []shard.Offer{offer}}))
		for name, expected := range map[string]object.Version{"album/0": purge, "clean": clean, "absent": {}} {
			h.getWorker(clusterB).puller.Store(nil)
			h.requireRead(name, expected, shardrpc.PullMerged, maxPullDuration)
		}
	})
}

func TestRequestsDoNotWaitForPeerShardWithoutLeader(t *testing.T) {
	monitor, replicas := newPeerMonitor(), listReplicas(clusterA)
	runRounds := func(roundCount int, reachable []topology.NodeID, isExpectedAvailable bool) {
		t.Helper()
		for range roundCount {
			monitor.beginRound()
			for _, node := range reachable {
				monitor.recordReply(node, probeReply{})
			}
		}
		if monitor.isAvailable(0, replicas) != isExpectedAvailable {
			t.Errorf("after %d rounds in which %v replied, expected availability %t", roundCount, reachable, isExpectedAvailable)
		}
	}
	runRounds(1, replicas, false) // The cluster is starting.
	monitor.recordReply(replicas[0], probeReply{LedShards: []topology.ShardID{0}})
	runRounds(silentRoundCount, replicas[2:], false)
	runRounds(1, replicas[1:], true)
	runRounds(electionRoundCount, replicas, false)
}
