package shardrpc

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

// forwardingFixture is one shard of cluster a, with a router in each cluster.
type forwardingFixture struct {
	*testing.T
	hosts         []*multiraft.Host
	local, remote *Router
	lastRequest   shard.RequestID
}

func newForwardingFixture(t *testing.T) *forwardingFixture {
	forwarder := topology.NewNodeID(topology.ClusterB, 0)
	network := transporttest.NewNetwork(t, append([]topology.NodeID{routerNode, forwarder}, replicas...)...)
	f := &forwardingFixture{T: t, local: newTestRouter(network.StartTransport(routerNode)), remote: newTestRouter(network.StartTransport(forwarder))}
	for _, node := range replicas {
		host, _ := startServer(t, network.StartTransport(node), nil)
		f.hosts = append(f.hosts, host)
	}
	return f
}

func (f *forwardingFixture) commitCommand(command shard.Command) {
	time.Sleep(2 * time.Second)
	f.hosts[0].GetGroup(0).Propose(shard.EncodeCommand(command), func(_ any, err error) { require.NoError(f.T, err) })
	time.Sleep(time.Second)
}

// putObject returns the dirty entry of a new, empty object.
func (f *forwardingFixture) putObject(name string) shard.DirtyEntry {
	f.lastRequest.Session++
	f.commitCommand(&shard.Write{Request: f.lastRequest, Epoch: 1, Operation: shard.OperationPut, Key: object.Key{Bucket: 1, Name: name}, Record: &object.Record{}})
	replica := getShard(f.hosts[0].GetGroup(0))
	_, _, tail := replica.GetDirtyRange()
	entries, err := replica.ListDirty(tail-1, tail)
	if err != nil || entries[0].Key.Name != name {
		f.Fatalf("the dirty list ends with %v and error %v, expected an entry for %s", entries, err, name)
	}
	return entries[0]
}

// expectResult reads the object name, and lists a prefix of it.
func (f *forwardingFixture) expectResult(router *Router, name string, expected error) {
	f.Helper()
	_, readError := router.ReadObject(f.Context(), Address{Cluster: topology.ClusterA}, object.Key{Bucket: 1, Name: name}, 0)
	_, listError := router.List(f.Context(), topology.ClusterA, ListQuery{Bucket: 1, Prefix: name[:len(name)-1], Limit: 1})
	if !errors.Is(readError, expected) || !errors.Is(listError, expected) {
		f.Errorf("the read of %s returned %v and its listing %v, expected %v", name, readError, listError, expected)
	}
}

func TestForwardedReadWaitsUntilItsResultIsShipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newForwardingFixture(t)
		f.putObject("photo")
		f.expectResult(f.local, "photo", nil)
		f.expectResult(f.remote, "photo", ErrOverloaded)
		f.commitCommand(&shard.Acknowledge{From: 1, To: 1})
		time.AfterFunc(0, func() { f.commitCommand(&shard.Acknowledge{From: 1, To: 2}) })
		f.expectResult(f.remote, "photo", nil)
		time.Sleep(time.Second)
	})
}

func TestForwardedReadWaitsOnlyForTheBodiesOfItsOwnKeys(t *testing.T) {
	for priority := range shard.Priority(shard.PriorityCount) {
		synctest.Test(t, func(t *testing.T) {
			f := newForwardingFixture(t)
			videos := make([]shard.DeferredEntry, deferredPageLength+1)
			for index := range videos {
				videos[index] = shard.DeferredEntry{Priority: priority, Entry: f.putObject(fmt.Sprint(index, "/video"))}
			}
			photo, lastVideo := f.putObject("photo"), videos[len(videos)-1].Entry
			f.commitCommand(&shard.Acknowledge{From: 1, To: 1})
			f.commitCommand(&shard.Acknowledge{From: 1, To: photo.Position, Deferred: videos})
			f.expectResult(f.remote, "photo", ErrOverloaded)

			f.commitCommand(&shard.Acknowledge{From: photo.Position, To: photo.Position + 1})
			f.expectResult(f.remote, "photo", nil)
			f.expectResult(f.remote, lastVideo.Key.Name, ErrOverloaded)

			f.commitCommand(&shard.SettleDeferred{Entries: []shard.SettledEntry{{Priority: priority, Position: lastVideo.Position}}})
			f.expectResult(f.remote, lastVideo.Key.Name, nil)
		})
	}
}
