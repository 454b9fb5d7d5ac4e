package shardrpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestFirstRequestAfterConnectToStandbyTakesOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 40 * time.Millisecond
		forwarder := topology.NewNodeID(topology.ClusterB, 0)
		network := transporttest.NewNetwork(t, append([]topology.NodeID{forwarder}, replicas...)...)
		for _, node := range replicas {
			startServer(t, network.StartTransport(node), nil)
			network.SetDelay(forwarder, node, roundTrip)
		}
		time.Sleep(2 * time.Second)
		router, address := newTestRouter(network.StartTransport(forwarder)), Address{Cluster: topology.ClusterA}
		router.getConfiguration().(*control.Configuration).Epoch = 2
		router.getRoute(address).leader.Store(uint32(replicas[2])) // A follower.
		operator, err := transport.New(network.NewOptions(transport.Operator))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, operator.Close()) })

		require.NoError(t, ConnectToStandby(t.Context(), operator, forwarder))
		start := time.Now()
		_, err = router.ReadObject(t.Context(), address, object.Key{Bucket: 1, Name: "photo"}, 0)
		if elapsed := time.Since(start); err != nil || elapsed != roundTrip {
			t.Errorf("the first read took %v with error %v, expected %v", elapsed, err, roundTrip)
		}
	})
}
