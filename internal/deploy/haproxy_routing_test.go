//go:build interop

package deploy

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/routehint"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	routedNodeCount  = 5
	routedShardCount = 13
	routedDomain     = "s3.example.com"
)

// routedCluster is one thread of HAProxy in front of mock nodes that have one bucket.
type routedCluster struct {
	t       *testing.T
	address string

	bucketID       atomic.Uint64
	leaderOffset   atomic.Int32 // Rotates every leadership.
	unhealthyNode  atomic.Uint32
	refusingNode   atomic.Uint32 // Passes its health check.
	replacedHint   atomic.Pointer[string]
	blockedArrival chan topology.NodeID // Receives the node of each request for blockedKey.
	unblock        chan struct{}
}

const blockedKey = "blocked"

func startRoutedCluster(t *testing.T) *routedCluster {
	c := &routedCluster{t: t, blockedArrival: make(chan topology.NodeID), unblock: make(chan struct{})}
	c.bucketID.Store(1<<40 + 7)
	var nodes []*mockNode
	for index := range routedNodeCount {
		nodes = append(nodes, startMockNode(t, true))
		nodes[index].intercept.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
			c.serveRequest(topology.NewNodeID(topology.ClusterA, index), writer, request)
			return true
		}))
	}
	c.address = startHAProxy(t, nodes, config.S3{Domain: routedDomain}, "default-path config", "default-path config\n    nbthread 1")
	c.waitUntilEveryNodeIsUp()
	c.fillTable()
	return c
}

func (c *routedCluster) waitUntilEveryNodeIsUp() {
	for reachedLeaders := map[topology.NodeID]bool{}; len(reachedLeaders) < routedNodeCount; {
		for index := range 4 * routedShardCount {
			if key := fmt.Sprint("photo", index); c.reachesLeader(key) {
				reachedLeaders[c.computeHint(key).Leader] = true
			}
		}
	}
}

func (c *routedCluster) computeHint(key string) routehint.Hint {
	hint := routehint.Hint{Bucket: object.BucketID(c.bucketID.Load()), ShardCount: routedShardCount}
	hint.Shard = topology.FindShard(object.Key{Bucket: hint.Bucket, Name: key}, routedShardCount)
	hint.Leader = topology.NewNodeID(topology.ClusterA, (int(hint.Shard)+int(c.leaderOffset.Load()))%routedNodeCount)
	return hint
}

func (c *routedCluster) serveRequest(node topology.NodeID, writer http.ResponseWriter, request *http.Request) {
	key := request.URL.Query().Get("key")
	if (key == "" && uint32(node) == c.unhealthyNode.Load()) || (key != "" && uint32(node) == c.refusingNode.Load()) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	if key == blockedKey {
		c.blockedArrival <- node
		<-c.unblock
	}
	writer.Header().Set("Node", node.String())
	if replaced := c.replacedHint.Load(); replaced != nil {
		writer.Header().Set(routehint.ResponseHeader, *replaced)
	} else if hint := c.computeHint(key); hint.Leader != node && request.Header.Get(routehint.RequestHeader) == routehint.FormatVersion {
		writer.Header().Set(routehint.ResponseHeader, hint.String())
	}
}

// sendRequest reports whether a request for key, at host and path, reached its leader.
func (c *routedCluster) sendRequest(key, host, path string, header http.Header) bool {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, "http://"+c.address+path+"key="+s3client.EscapeQueryValue(key), http.NoBody)
	require.NoError(c.t, err)
	request.Host, request.Header = host, header
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || response.Header.Get(routehint.ResponseHeader) != "" {
		c.t.Errorf("key %q got status %d and headers %v, expected 200 without a route hint", key, response.StatusCode, response.Header)
	}
	return response.Header.Get("Node") == c.computeHint(key).Leader.String()
}

func (c *routedCluster) reachesLeader(key string) bool {
	return c.sendRequest(key, routedDomain, s3client.EscapePath("/my.photos/"+key)+"?", http.Header{})
}

// fillTable requests keys of every shard, and returns the number that did not reach their leader.
func (c *routedCluster) fillTable() (missCount int) {
	for index := range 30 * routedShardCount {
		if !c.reachesLeader(fmt.Sprint("photo", index)) {
			missCount++
		}
	}
	return missCount
}

func TestEveryFormOfKeyReachesItsLeader(t *testing.T) {
	t.Parallel()
	c := startRoutedCluster(t)
	for _, prefix := range []string{"a", "a+b c", "100%41", "what?+#", "ünï/写真/🙂", "/a//../b/", "\x00\n", strings.Repeat("long", 40), strings.Repeat("long", 250)} {
		for index := range 8 {
			key := fmt.Sprint(prefix, index)
			path := s3client.EscapePath("/"+key) + "?"
			for _, form := range [][2]string{
				{"127.0.0.1:80", "/my.photos" + path},
				{routedDomain, "/my.photos" + strings.ReplaceAll(path, "%2B", "+")},
				{"My.Photos." + routedDomain + ":443", path},
				{"my.photos.localhost", path},
			} {
				if !c.sendRequest(key, form[0], form[1], http.Header{}) {
					t.Errorf("host and path %q did not reach the leader of key %q", form, key)
				}
			}
		}
	}
}

func TestTableFollowsLeadersAndBuckets(t *testing.T) {
	t.Parallel()
	c := startRoutedCluster(t)
	c.leaderOffset.Add(1)
	if missCount := c.fillTable(); missCount != routedShardCount {
		t.Errorf("%d requests missed after every leader changed, expected %d", missCount, routedShardCount)
	}
	c.bucketID.Add(1)
	if missCount := c.fillTable(); missCount != 1 {
		t.Errorf("%d requests missed after the bucket was re-created, expected 1", missCount)
	}
}

func TestInvalidHintFailsNoRequest(t *testing.T) {
	t.Parallel()
	c := startRoutedCluster(t)
	for _, hint := range []string{"", "text", "1 1 0 a99", "1 0 0 a1", "99999999999999999999 1 0 a1", "1 99999999999999999999 0 a1"} {
		c.replacedHint.Store(&hint)
		for range 3 {
			c.reachesLeader("photo")
		}
	}
	c.replacedHint.Store(nil)
	if missCount := c.fillTable(); missCount > routedShardCount {
		t.Errorf("%d requests missed after invalid hints, expected at most %d", missCount, routedShardCount)
	}
}

func TestUnhealthyLeaderGetsNoRequest(t *testing.T) {
	t.Parallel()
	c := startRoutedCluster(t)
	c.unhealthyNode.Store(uint32(c.computeHint("photo").Leader))
	for deadline := time.Now().Add(20 * time.Second); c.reachesLeader("photo"); {
		if time.Now().After(deadline) {
			t.Fatal("a leader that fails its health check still gets requests")
		}
	}
}

func TestAnotherNodeRepeatsWhatLeaderRefuses(t *testing.T) {
	t.Parallel()
	c := startRoutedCluster(t)
	c.refusingNode.Store(uint32(c.computeHint("photo").Leader))
	if c.reachesLeader("photo") {
		t.Error("the response came from the leader that refuses requests")
	}
}

func TestRangesAndPartsUseEveryNode(t *testing.T) {
	t.Parallel()
	c := startRoutedCluster(t)
	for query, header := range map[string]http.Header{"": {"Range": {"bytes=0-1"}}, "partNumber=1&": {}} {
		leaderCount := 0
		for range 4 * routedNodeCount {
			if c.sendRequest("video", routedDomain, "/my.photos/video?"+query, header) {
				leaderCount++
			}
		}
		if leaderCount > 2*routedNodeCount {
			t.Errorf("the leader got %d of %d requests with query %q and headers %v", leaderCount, 4*routedNodeCount, query, header)
		}
	}
}

func TestHotKeyOverflowsToOtherNodes(t *testing.T) {
	const requestCount = 100
	t.Parallel()
	c := startRoutedCluster(t)
	var clients sync.WaitGroup
	requestCounts := map[topology.NodeID]int{}
	for range requestCount {
		clients.Go(func() { c.reachesLeader(blockedKey) })
		requestCounts[<-c.blockedArrival]++
	}
	close(c.unblock)
	clients.Wait()
	expected := routehint.LeaderLoadFactor*requestCount/routedNodeCount + routehint.LeaderLoadMargin
	if leader := c.computeHint(blockedKey).Leader; requestCounts[leader] != expected || len(requestCounts) != routedNodeCount {
		t.Errorf("the concurrent requests by node are %v, expected %d on %s and some on every other", requestCounts, expected, leader)
	}
}
