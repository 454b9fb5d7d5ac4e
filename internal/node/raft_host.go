package node

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/control/coordinator"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// openRaftHost loads the last known configuration and reopens the replicas on the disk.
func (n *Node) openRaftHost() error {
	options := n.options
	initial, err := options.newInitialConfiguration()
	if err != nil {
		return fmt.Errorf("%s: %w", options.Config.Path, err)
	}
	n.transport, err = transport.New(transport.Options{
		Self:          options.ID,
		TLS:           n.peerTLS.GetConfig(),
		GetRenewedTLS: n.peerTLS.GetConfig,
		Listen:        options.ListenPeer,
		Dial:          options.DialPeer,
		Logger:        options.Logger,
	})
	if err != nil {
		return err
	}
	n.closeLater(n.transport.Close)
	n.transport.Handle(methodIsFinishingRequests, n.handleIsFinishingRequests)

	if err := n.detectDiskOrigin(); err != nil {
		return err
	}
	var configuredNodes []topology.Node
	for _, node := range options.Config.Nodes {
		configuredNodes = append(configuredNodes, node.GetTopology())
	}
	var hasNoPlaintext func() bool
	if options.MasterKey != nil {
		hasNoPlaintext = func() bool { return n.encryption.GetStatus().HasNoPlaintext() }
	}
	n.control, err = controlrpc.OpenClient(controlrpc.ClientOptions{
		Transport:             n.transport,
		FS:                    n.files,
		HasNoPlaintext:        hasNoPlaintext,
		ShouldRetryWrite:      n.shouldRetryWrite,
		Directory:             n.directory,
		Initial:               initial,
		ConfiguredNodes:       configuredNodes,
		ConsumeBootstrapToken: options.Config.GetBootstrapToken(options.FS).Consume,
		HasIntactDisk:         n.diskOrigin == diskOriginal,
		SecretsKey:            options.SecretsKey,
		Now:                   options.Now,
		Logger:                options.Logger,
		OnFatal:               options.OnFatal,
	})
	if err != nil {
		return err
	}

	n.host, err = multiraft.Open(multiraft.Options{
		CheckpointBytes:    segmentsPerCheckpoint * n.log.GetSegmentSize(),
		Node:               options.ID,
		Log:                n.log,
		Store:              n.store,
		IsDiskRestored:     n.diskOrigin == diskRestored,
		IsDiskBackup:       n.options.IsDiskRestored,
		Transport:          n.transport,
		Scheduler:          n.scheduler,
		NewStateMachine:    n.newStateMachine,
		ListBodies:         listCommandBodies,
		ValidateCommand:    n.validateCommand,
		GetClusterVersion:  n.getClusterVersion,
		StoreVoterMarks:    n.control.StoreVoterMarks,
		Now:                options.Now,
		OnLeadershipChange: n.handleLeadershipChange,
		OnFatal:            options.OnFatal,
		Logger:             options.Logger,
	})
	if err != nil {
		return err
	}
	n.stopLater(n.host.Close)
	return nil
}

func (n *Node) newStateMachine(id multiraft.GroupID) multiraft.StateMachine {
	if id.IsControl() {
		return n.control.NewStateMachine()
	}
	return shard.New(n.options.ID.GetSite()).WithPackReader(packReader{n}).WithViolationHandler(n.options.OnShardViolation)
}

func listCommandBodies(id multiraft.GroupID, command []byte) []multiraft.CommandBody {
	if id.IsControl() {
		return nil
	}
	return shard.ListCommandBodies(command)
}

// validateCommand guards the shards' logs. The control leader validates a submission before it encodes the entry.
func (n *Node) validateCommand(id multiraft.GroupID, data []byte) error {
	if id.IsControl() {
		return nil
	}
	if group := n.host.GetGroup(id); group != nil {
		return group.GetStateMachine().(*shard.Shard).PrepareCommand(data, n.getClusterVersion())
	}
	return shard.ValidateCommand(data, n.getClusterVersion())
}

func (n *Node) getClusterVersion() release.ClusterVersion {
	return n.control.GetConfiguration().ClusterVersion
}

func (n *Node) handleLeadershipChange(multiraft.GroupID, bool) {
	if service := n.replication.Load(); service != nil {
		service.NotifyLeadershipChange()
	}
	if service := n.maintenance.Load(); service != nil {
		service.NotifyLeadershipChange()
	}
}

// joinPeers starts to renew the lease and accepts peer connections.
func (n *Node) joinPeers() error {
	n.stopLater(coordinator.Start(coordinator.Options{
		Node:         n.options.ID,
		Client:       n.control,
		Host:         n.host,
		GetDiskUsage: n.getDiskUsage,
		Now:          n.options.Now,
		Logger:       n.options.Logger,
	}).Close)
	return n.transport.Listen(n.self.GetListenAddresses().Peer)
}
