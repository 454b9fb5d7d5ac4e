package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"

	"github.com/epochstore/epochstore/internal/topology"
)

const loopback = "127.0.0.1"

// A cluster owns a block of ports. The first is the single endpoint, then come the witnesses, and
// then the nodes of a and b in alternation, so that an added node finds its ports in the block.
const (
	portsPerNode    = 3
	maxWitnessCount = 3
	maxNodeCount    = 40
	portBlockSize   = 256
)

// Free blocks are chosen below the ephemeral range, so that no outgoing connection takes the port
// of a stopped node.
const (
	firstFreePort  = 10240
	freeBlockCount = 88
)

// getNodePort returns the first port of node id.
func getNodePort(basePort int, id topology.NodeID) int {
	slot := id.GetIndex()
	if id.GetSite() != topology.Witness {
		slot = maxWitnessCount + 2*id.GetIndex() + int(id.GetSite()-topology.ClusterA)
	}
	return basePort + 1 + portsPerNode*slot
}

// reservePorts checks that the ports of nodeCount nodes per cluster are free, and listens on basePort.
// That listener reserves the whole block against other clusters.
func reservePorts(basePort, nodeCount int) (net.Listener, error) {
	endPort := getNodePort(basePort, topology.NewNodeID(topology.ClusterA, nodeCount))
	describeError := func(err error) error {
		return fmt.Errorf("base port %d needs ports %d to %d: %w", basePort, basePort, endPort-1, err)
	}
	listener, err := net.Listen("tcp", formatAddress(basePort))
	if err != nil {
		return nil, describeError(err)
	}
	for port := basePort + 1; port < endPort; port++ {
		if err := checkPortIsFree(port); err != nil {
			return nil, errors.Join(describeError(err), listener.Close())
		}
	}
	return listener, nil
}

func checkPortIsFree(port int) error {
	listener, err := net.Listen("tcp", formatAddress(port))
	if err != nil {
		return err
	}
	return listener.Close()
}

// ReserveFreePorts finds a free block of ports for nodeCount nodes per cluster. The returned listener
// holds the first port, and reserves the block while it is open.
func ReserveFreePorts(nodeCount int) (listener net.Listener, err error) {
	for _, block := range rand.Perm(freeBlockCount) {
		if listener, err = reservePorts(firstFreePort+block*portBlockSize, nodeCount); err == nil {
			return listener, nil
		}
	}
	return nil, fmt.Errorf("found no free block of ports: %w", err)
}

func formatAddress(port int) string { return net.JoinHostPort(loopback, strconv.Itoa(port)) }

func getListenAddress(listener net.Listener) netip.AddrPort {
	return netip.MustParseAddrPort(listener.Addr().String())
}
