package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// The format of the data directory and the protocol between nodes in release 1.0.0.
	firstReleaseFormatVersion = 2
	firstReleaseProtocol      = "epochstore/2"

	firstReleaseProbeTimeout = 3 * time.Second
)

// checkFirstReleaseHasStopped refuses a data directory of release 1.0.0 while a node still runs that release.
// This build cannot join such a node, and its conversion of the directory is irreversible.
func (n *Node) checkFirstReleaseHasStopped() error {
	if !n.hasFirstReleaseDirectory() {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), firstReleaseProbeTimeout)
	defer cancel()
	probes, ctx := errgroup.WithContext(ctx)
	for _, peer := range n.options.Config.GetNodes() {
		probes.Go(func() error {
			if !n.isRunningFirstRelease(ctx, peer) {
				return nil
			}
			return fmt.Errorf("node %s at %s still runs release 1.0.0, which this build cannot join; stop every node and the witness before the upgrade. Data directory %s is unchanged",
				peer.ID, peer.PeerAddress, n.directory)
		})
	}
	return probes.Wait()
}

// hasFirstReleaseDirectory leaves errors to openDataDirectory.
func (n *Node) hasFirstReleaseDirectory() bool {
	stored, err := readIdentity(n.options.FS, n.directory)
	return err == nil && stored.FormatVersion == firstReleaseFormatVersion
}

// isRunningFirstRelease reports whether peer completes a TLS handshake that offers only firstReleaseProtocol.
func (n *Node) isRunningFirstRelease(ctx context.Context, peer topology.Node) bool {
	connection, err := n.options.DialPeer(ctx, peer)
	if err != nil {
		return false
	}
	defer connection.Close()
	config := n.peerTLS.GetConfig().Clone()
	config.ServerName, config.NextProtos = peer.ID.String(), []string{firstReleaseProtocol}
	session := tls.Client(connection, config)
	return session.HandshakeContext(ctx) == nil && session.ConnectionState().NegotiatedProtocol == firstReleaseProtocol
}
