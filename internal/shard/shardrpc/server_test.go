package shardrpc

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

// startServer starts a replica of shard 0 that serves methodTest with handler.
func startServerWithoutWatermarks(t *testing.T, endpoint *transport.Transport, handler func(Request) error) (*multiraft.Host, *rowstore.Store) {
	disk, onFatal := vfs.NewMem(), func(err error) { t.Error(err) }
	log, err := segmentlog.Open(segmentlog.Options{FS: disk, Directory: "log", OnFatal: onFatal, SegmentSize: 1 << 20})
	require.NoError(t, err)
	store, err := rowstore.Open(rowstore.Options{FS: disk, Directory: "rows", Log: log, OnFatal: onFatal, MemoryBytes: 4 << 20})
	require.NoError(t, err)
	host, err := multiraft.Open(multiraft.Options{
		Node: endpoint.GetSelf(), Log: log, Store: store, Transport: endpoint, OnFatal: onFatal,
		NewStateMachine: func(multiraft.GroupID) multiraft.StateMachine { return shard.New(topology.ClusterA) },
	})
	require.NoError(t, err)
	host.SetGroups([]multiraft.Assignment{{Replicas: replicas, InitialReplicas: replicas}})
	host.SkipWatermarks()
	server := NewServer(ServerOptions{Transport: endpoint, Host: host, Scheduler: scheduler.New(), Now: time.Now})
	server.HandleRead(methodTest, handler)
	t.Cleanup(func() {
		server.Close()
		host.Close()
		require.NoError(t, errors.Join(store.Close(), log.Close()))
	})
	return host, store
}

func startServer(t *testing.T, endpoint *transport.Transport, handler func(Request) error) (*multiraft.Host, *rowstore.Store) {
	host, store := startServerWithoutWatermarks(t, endpoint, handler)
	host.ConfirmWatermarks(nil)
	return host, store
}

// A deposed leader can apply an entry before its successor does, and the
// successor's leased reads do not wait for that entry.
func TestReadThatOutlivesItsTermIsNotAheadOfTheNextRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t, append([]topology.NodeID{routerNode}, replicas...)...)
		resumed := make(chan struct{})
		hosts, stores := make([]*multiraft.Host, len(replicas)), make([]*rowstore.Store, len(replicas))
		for index, node := range replicas {
			hosts[index], stores[index] = startServer(t, network.StartTransport(node), func(request Request) error {
				<-resumed
				request.Reply([]byte{byte(request.Shard.GetEpoch())})
				return nil
			})
		}
		client := network.StartTransport(routerNode)
		time.Sleep(2 * time.Second)
		var first []byte
		delayedError := make(chan error)
		go func() {
			var err error
			first, err = client.Call(t.Context(), replicas[0], transport.LaneRequest, methodTest, encodeHeader(shardReference{}))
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
		second, err := client.Call(t.Context(), replicas[1], transport.LaneRequest, methodTest, encodeHeader(shardReference{}))
		require.NoError(t, err)
		if !errors.Is(firstError, newNotLeaderError(0)) {
			t.Errorf("the deposed leader returned epoch %v with error %v and its successor then %v, expected a redirect", first, firstError, second)
		}
	})
}

func TestWriteIsAcknowledgedOnlyOnceTheLeaderHasCheckedItsWatermark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t, append([]topology.NodeID{routerNode}, replicas...)...)
		hosts := make([]*multiraft.Host, len(replicas))
		for index, node := range replicas {
			hosts[index], _ = startServerWithoutWatermarks(t, network.StartTransport(node), nil)
		}
		router := newTestRouter(network.StartTransport(routerNode))
		write := &shard.Write{Epoch: 1, Operation: shard.OperationPut, Key: object.Key{Bucket: 1, Name: "photo"}, Record: &object.Record{}}
		if _, err := router.Write(t.Context(), Address{Cluster: topology.ClusterA}, write, nil); !errors.Is(err, ErrUnavailable) {
			t.Errorf("a write before ConfirmWatermarks returned %v, expected ErrUnavailable", err)
		}
		time.AfterFunc(time.Second, func() { hosts[0].ConfirmWatermarks(nil) })
		_, err := router.Write(t.Context(), Address{Cluster: topology.ClusterA}, write, nil)
		require.NoError(t, err)
	})
}
