package transport_test

import (
	"crypto/tls"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/network/transport/transporttest"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRevocationAndAuthorityRemovalApplyToOpenConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const method = 100
		id := topology.NewNodeID(topology.ClusterA, 0)
		network := transporttest.NewNetwork(t, id)
		var current atomic.Pointer[tls.Config]
		options := network.NewOptions(id)
		current.Store(options.TLS)
		options.GetRenewedTLS = current.Load
		node := require.Value(transport.New(options))
		defer node.Close()
		node.HandleWithAccess(method, transport.AccessOperator, func(request *transport.Request) { request.Reply() })
		require.NoError(t, node.Listen(id.String()))
		callNode := func(operator *transport.Transport) error {
			_, err := operator.Call(t.Context(), id, transport.LaneRequest, method)
			return err
		}
		replaced, kept := network.StartTransport(transport.Operator), network.StartTransport(transport.Operator)
		require.NoError(t, callNode(replaced))

		node.SetRevocations([]pki.Revocation{{OperatorName: pki.Operator, IssuedThrough: time.Now().Unix(), KeptSerial: pki.FormatSerial(kept.GetCertificate())}})
		if err := callNode(replaced); !errors.Is(err, transport.ErrRevoked) {
			t.Errorf("a call with the replaced certificate returned %v, expected %v", err, transport.ErrRevoked)
		}
		time.Sleep(time.Minute)
		require.NoError(t, errors.Join(callNode(kept), callNode(network.StartTransport(transport.Operator))))

		current.Store(transporttest.NewNetwork(t, id).NewOptions(id).TLS)
		if time.Sleep(time.Minute); callNode(kept) == nil {
			t.Error("a connection outlived its authority")
		}
	})
}
