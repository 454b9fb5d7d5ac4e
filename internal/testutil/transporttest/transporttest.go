// Package transporttest creates transports on an in-memory network for tests.
package transporttest

import (
	"testing"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/testutil/memnet"
	"github.com/epochstore/epochstore/internal/topology"
)

// Network is a memnet.Network with a certificate authority and a list of nodes.
// Under testing/synctest, create it inside the bubble.
type Network struct {
	*memnet.Network
	Nodes []topology.Node // The PeerAddress of each node is its name.

	test      testing.TB
	authority *pki.Authority
}

// NewNetwork returns a network of the given nodes, none of which runs yet.
func NewNetwork(test testing.TB, ids ...topology.NodeID) *Network {
	test.Helper()
	authority, err := pki.NewAuthority("test")
	if err != nil {
		test.Fatal(err)
	}
	n := &Network{Network: memnet.New(), test: test, authority: authority}
	for _, id := range ids {
		n.Nodes = append(n.Nodes, topology.Node{ID: id, FailureDomain: id.String(), PeerAddress: id.String()})
	}
	return n
}

// NewOptions returns the options of a node or of transport.Operator.
func (n *Network) NewOptions(id topology.NodeID) transport.Options {
	n.test.Helper()
	config, err := n.authority.NewMutualTLS(transport.GetCertificateName(id))
	if err != nil {
		n.test.Fatal(err)
	}
	host := n.GetHost(id)
	return transport.Options{Self: id, Nodes: n.Nodes, TLS: config, Listen: host.Listen, Dial: host.Dial}
}

// StartTransport returns a listening transport that is closed when the test
// ends. To restart a node, close its transport and start another.
func (n *Network) StartTransport(id topology.NodeID) *transport.Transport {
	n.test.Helper()
	t, err := transport.New(n.NewOptions(id))
	if err != nil {
		n.test.Fatal(err)
	}
	n.test.Cleanup(func() { _ = t.Close() })
	if id != transport.Operator {
		if err := t.Listen(id.String()); err != nil {
			n.test.Fatal(err)
		}
	}
	return t
}
