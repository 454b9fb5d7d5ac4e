package shardrpc

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/network/transport/transporttest"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/routing"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/tools/rafttest"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

const methodTest transport.Method = 399

var (
	replicas   = []topology.NodeID{topology.NewNodeID(topology.ClusterA, 0), topology.NewNodeID(topology.ClusterA, 1), topology.NewNodeID(topology.ClusterA, 2)}
	clientNode = topology.NewNodeID(topology.ClusterA, 3)
)

// newTestClient returns a client for which cluster a is the standby.
func newTestClient(endpoint *transport.Transport) *Client {
	configuration := &control.Configuration{Epoch: 2, ShardCount: 1, Clusters: map[topology.Site]*control.Cluster{topology.ClusterA: {Placement: [][]topology.NodeID{replicas}}}}
	return NewClient(endpoint, func() *control.Configuration { return configuration })
}

// startServer starts a replica of shard 0 that serves methodTest with handler.
func startServer(t *testing.T, endpoint *transport.Transport, handler func(Request) error) (*multiraft.Host, *rowstore.Store) {
	host, store := startServerWithoutWatermarks(t, endpoint, handler)
	host.ConfirmWatermarks(nil)
	return host, store
}

func startServerWithoutWatermarks(t *testing.T, endpoint *transport.Transport, handler func(Request) error) (*multiraft.Host, *rowstore.Store) {
	raft := rafttest.Open(t, rafttest.Options{
		Transport:       endpoint,
		NewStateMachine: func(multiraft.GroupID) multiraft.StateMachine { return shard.New(topology.ClusterA) },
	})
	host := raft.Host
	host.SetGroups([]multiraft.Assignment{{Replicas: replicas, InitialReplicas: replicas}})
	host.SkipWatermarks()
	server := NewServer(ServerOptions{Transport: endpoint, Host: host, Now: time.Now})
	server.HandleRead(methodTest, handler)
	t.Cleanup(func() {
		server.Close()
		raft.Close()
	})
	return host, raft.Store
}

// A deposed leader can apply an entry before its successor does, and the
// successor's leased reads do not wait for that entry.
func TestReadThatOutlivesItsTermIsNotAheadOfTheNextRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t, append([]topology.NodeID{clientNode}, replicas...)...)
		resumed := make(chan struct{})
		hosts, stores := make([]*multiraft.Host, len(replicas)), make([]*rowstore.Store, len(replicas))
		for index, node := range replicas {
			hosts[index], stores[index] = startServer(t, network.StartTransport(node), func(request Request) error {
				<-resumed
				request.Reply([]byte{byte(request.Shard.GetEpoch())})
				return nil
			})
		}
		client := network.StartTransport(clientNode)
		time.Sleep(2 * time.Second)
		var first []byte
		delayedError := make(chan error)
		go func() {
			var err error
			first, err = client.Call(t.Context(), replicas[0], transport.LaneRequest, methodTest, routing.EncodeHeader(routing.Reference{}))
			delayedError <- err
		}()
		time.Sleep(time.Second)

		for _, host := range hosts {
			host.SetGroups([]multiraft.Assignment{{Replicas: []topology.NodeID{replicas[1], replicas[0], replicas[2]}}})
		}
		time.Sleep(2 * time.Second)
		defer stores[1].OpenTable(0).NewBatch().Abort() // Stalls the new leader's applier.
		hosts[1].GetGroup(0).Propose(shard.EncodeCommand(&shard.AdvanceEpoch{Epoch: 5}), func(any, error) {})
		time.Sleep(time.Second)

		close(resumed)
		firstError := <-delayedError
		second, err := client.Call(t.Context(), replicas[1], transport.LaneRequest, methodTest, routing.EncodeHeader(routing.Reference{}))
		require.NoError(t, err)
		if !errors.Is(firstError, routing.NewNotLeaderError(0)) {
			t.Errorf("the deposed leader returned epoch %v with error %v and its successor then %v, expected a redirect", first, firstError, second)
		}
	})
}

func TestWriteIsAcknowledgedOnlyOnceTheLeaderHasCheckedItsWatermark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t, append([]topology.NodeID{clientNode}, replicas...)...)
		hosts := make([]*multiraft.Host, len(replicas))
		for index, node := range replicas {
			hosts[index], _ = startServerWithoutWatermarks(t, network.StartTransport(node), nil)
		}
		client := newTestClient(network.StartTransport(clientNode))
		write := &shard.Write{Epoch: 1, Operation: shard.OperationPut, Key: object.Key{Bucket: 1, Name: "photo"}, Record: &object.Record{}}
		if _, err := client.Write(t.Context(), routing.Address{Cluster: topology.ClusterA}, write, nil); !errors.Is(err, routing.ErrUnavailable) {
			t.Errorf("a write before ConfirmWatermarks returned %v, expected routing.ErrUnavailable", err)
		}
		time.AfterFunc(time.Second, func() { hosts[0].ConfirmWatermarks(nil) })
		_, err := client.Write(t.Context(), routing.Address{Cluster: topology.ClusterA}, write, nil)
		require.NoError(t, err)
	})
}
