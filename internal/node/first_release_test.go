package node

import (
	"crypto/tls"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestFirstReleaseDirectoryIsConvertedOnlyOnceThatReleaseHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ids := []topology.NodeID{topology.NewNodeID(topology.Witness, 0)}
		for index := range 6 {
			ids = append(ids, topology.NewNodeID(topology.Clusters[index/3], index%3))
		}
		self, outdated, upgraded := ids[0], ids[1], ids[2]
		file := &config.File{DeploymentID: "test", ShardCount: 1, DataDirectory: "/data"}
		for _, id := range ids {
			member := config.NewNode(id, id.String(), config.DefaultPort, id.String())
			member.PeerAddress = id.String()
			file.Nodes = append(file.Nodes, member)
		}
		network, disk := transporttest.NewNetwork(t, ids...), vfs.NewMem()
		network.StartTransport(upgraded)
		listener, err := network.GetHost(outdated).Listen(outdated.String())
		require.NoError(t, err)
		outdatedTLS := network.NewOptions(outdated).TLS
		outdatedTLS.NextProtos = []string{"epochstore/2"}
		go func() {
			if connection, err := listener.Accept(); err == nil {
				_, _ = io.Copy(io.Discard, tls.Server(connection, outdatedTLS))
			}
		}()

		directory, host := file.GetDataDirectory(self), network.GetHost(self)
		require.NoError(t, disk.MkdirAll(directory, 0o700))
		require.NoError(t, writeIdentity(disk, directory, identity{2, file.DeploymentID, self, file.ShardCount}))
		options := Options{
			Config: file, ID: self, OnFatal: func(err error) { t.Error(err) }, Logger: slog.New(slog.DiscardHandler),
			FS: disk, TLS: network.NewOptions(self).TLS, ListenPeer: host.Listen, ListenClient: host.Listen, DialPeer: host.Dial,
		}
		startAndClose := func() error {
			started, err := Start(options)
			if err != nil {
				return err
			}
			return started.Close()
		}
		files := disk.String()
		if err := startAndClose(); err == nil || !strings.Contains(err.Error(), "node a0 at a0 still runs release 1.0.0") {
			t.Errorf("Start returned %v, expected a refusal that names a0", err)
		}
		if disk.String() != files || checkIdentity(disk, directory, identity{2, file.DeploymentID, self, file.ShardCount}) != nil {
			t.Errorf("the data directory changed to\n%s", disk)
		}
		require.NoError(t, listener.Close())
		require.NoError(t, startAndClose())
	})
}
