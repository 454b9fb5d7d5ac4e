package shardrpc

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport/transporttest"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/listing"
	"github.com/epochstore/epochstore/internal/shard/routing"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// forwardingFixture is one shard of cluster a, with a client in each cluster.
type forwardingFixture struct {
	*testing.T
	hosts         []*multiraft.Host
	local, remote *Client
	lastRequest   shard.RequestID
}

func newForwardingFixture(t *testing.T) *forwardingFixture {
	forwarder := topology.NewNodeID(topology.ClusterB, 0)
	network := transporttest.NewNetwork(t, append([]topology.NodeID{clientNode, forwarder}, replicas...)...)
	f := &forwardingFixture{T: t, local: newTestClient(network.StartTransport(clientNode)), remote: newTestClient(network.StartTransport(forwarder))}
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
func (f *forwardingFixture) expectResult(client *Client, name string, expected error) {
	f.Helper()
	_, readError := client.ReadObject(f.Context(), routing.Address{Cluster: topology.ClusterA}, object.Key{Bucket: 1, Name: name}, 0)
	_, listError := client.List(f.Context(), topology.ClusterA, listing.Query{Bucket: 1, Prefix: name[:len(name)-1], Limit: 1})
	if !errors.Is(readError, expected) || !errors.Is(listError, expected) {
		f.Errorf("the read of %s returned %v and its listing %v, expected %v", name, readError, listError, expected)
	}
}

func TestForwardedReadWaitsUntilItsResultIsShipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newForwardingFixture(t)
		f.putObject("photo")
		f.expectResult(f.local, "photo", nil)
		f.expectResult(f.remote, "photo", routing.ErrOverloaded)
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
			largeEntries := make([]shard.DeferredEntry, deferredPageLength+1)
			for index := range largeEntries {
				largeEntries[index] = shard.DeferredEntry{Priority: priority, Entry: f.putObject(fmt.Sprint(index, "/video"))}
			}
			smallEntry, lastLargeEntry := f.putObject("photo"), largeEntries[len(largeEntries)-1].Entry
			f.commitCommand(&shard.Acknowledge{From: 1, To: 1})
			f.commitCommand(&shard.Acknowledge{From: 1, To: smallEntry.Position, Deferred: largeEntries})
			f.expectResult(f.remote, "photo", routing.ErrOverloaded)

			f.commitCommand(&shard.Acknowledge{From: smallEntry.Position, To: smallEntry.Position + 1})
			f.expectResult(f.remote, "photo", nil)
			f.expectResult(f.remote, lastLargeEntry.Key.Name, routing.ErrOverloaded)

			f.commitCommand(&shard.SettleDeferred{Entries: []shard.SettledEntry{{Priority: priority, Position: lastLargeEntry.Position}}})
			f.expectResult(f.remote, lastLargeEntry.Key.Name, nil)
		})
	}
}
