// Package node wires the packages of one process: a member of a cluster, or the witness.
package node

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/feed/notify"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/maintenance/encryption"
	"github.com/epochstore/epochstore/internal/maintenance/erasure"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/pack/fragments"
	"github.com/epochstore/epochstore/internal/pack/packing"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/replication"
	"github.com/epochstore/epochstore/internal/s3"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

// Node is a running process of a deployment.
type Node struct {
	options    Options
	self       config.Node
	directory  string
	data       *dataDirectory
	files      vfs.FS // Accesses the files of directory that may hold names, metadata or bodies.
	diskOrigin diskOrigin
	peerTLS    *pki.Reloader
	s3TLS      *pki.Reloader // Nil without HTTPS.

	corruption *corruptionMonitor
	scheduler  *scheduler.Scheduler
	log        *segmentlog.Log
	store      *rowstore.Store
	transport  *transport.Transport
	control    *controlrpc.Client
	host       *multiraft.Host
	erasure    *erasure.Service
	encryption *encryption.Service // Nil without a master key.

	// These are nil on the witness. The Raft loop reads the atomic ones, and starts before they are set.
	replication   atomic.Pointer[replication.Service]
	maintenance   atomic.Pointer[maintenance.Service]
	disks         *disk.Set
	packs         *packstore.Store
	fragments     *fragments.Service
	packing       *packing.Service
	notifications *notify.Service
	gateway       *gateway.Gateway
	s3            *s3.Server

	addedPackDirectories sync.Map // Its keys are the directories for which "disk add" is running.

	closers    []func() error // In the order of opening.
	closeOnce  sync.Once
	isStopping atomic.Bool // Set by Shutdown and Close.
	// isFinishingRequests is true from the start of a shutdown until the last S3 request has ended.
	isFinishingRequests atomic.Bool
}

// Start opens the node's data directory, replays its log and starts to serve. It does not wait for peers.
// A node whose log or index is damaged starts with the rest, and gets what it lost from its peers.
func Start(options Options) (*Node, error) {
	self, err := options.Config.FindNode(options.ID)
	if err != nil {
		return nil, err
	}
	options.applyDefaults()
	if err := options.loadSecretsKey(); err != nil {
		return nil, err
	}
	n, err := startComponents(options, self)
	for repairCount := 0; isDamage(err) && repairCount < maxRepairCount; repairCount++ {
		if repairError := repairStorage(options, err); repairError != nil {
			return nil, errors.Join(err, repairError)
		}
		n, err = startComponents(options, self)
	}
	return n, err
}

func startComponents(options Options, self config.Node) (*Node, error) {
	n := &Node{options: options, self: self, scheduler: scheduler.New(), directory: options.Config.GetDataDirectory(options.ID)}
	n.corruption = &corruptionMonitor{path: options.FS.PathJoin(n.directory, corruptionFile), onFatal: options.OnFatal}
	n.options.OnFatal = n.corruption.handleFatalError
	steps := []func() error{n.loadCertificates, n.checkFirstReleaseHasStopped, n.openStorage, n.openRaftHost, n.startDiskMonitor, n.startPackStore, n.startPacking, n.startDataPath, n.startErasure, n.startEncryption,
		n.joinPeers, n.startRevivedBucketDeletion, n.serveS3, n.serveAdmin}
	if options.ID.GetSite() == topology.Witness {
		steps = []func() error{n.loadCertificates, n.checkFirstReleaseHasStopped, n.openStorage, n.openRaftHost, n.startDiskMonitor, n.startErasure, n.startEncryption, n.joinPeers, n.serveAdmin}
	}
	for _, step := range append(steps, n.startTokenReplacement, n.startQuarantineRemoval, n.corruption.finishStart) {
		if err := step(); err != nil {
			return nil, errors.Join(n.corruption.attachDamage(err), n.Close())
		}
	}
	options.Logger.Info("node started", "peer_address", self.PeerAddress, "s3_address", self.S3Address)
	return n, nil
}

func (n *Node) openStorage() error {
	options := n.options
	data, err := unlockDataDirectory(options)
	if err != nil {
		return err
	}
	n.closeLater(data.Close)
	n.data, n.files, n.corruption.fileSystem = data, data.files, data.files
	if err := n.corruption.checkPreviousRun(); err != nil {
		return err
	}

	n.log, err = segmentlog.Open(segmentlog.Options{
		FS:           n.files,
		Directory:    options.FS.PathJoin(n.directory, LogDirectory),
		OnFatal:      options.OnFatal,
		SegmentSize:  options.SegmentSize,
		ReserveBytes: options.Config.ReserveBytes,
	})
	if err != nil {
		return err
	}
	n.closeLater(n.log.Close)
	n.confineStart()

	n.store, err = rowstore.Open(rowstore.Options{
		Scheduler:     n.scheduler,
		FS:            n.files,
		Directory:     options.FS.PathJoin(n.directory, rowDirectory),
		Log:           n.log,
		Logger:        options.Logger,
		OnFatal:       options.OnFatal,
		HasSameBody:   shard.HasSameBody,
		MemoryBytes:   options.MemoryBytes,
		ScrubDeadline: options.Config.GetScrubDeadline(),
		Now:           options.Now,
	})
	if err != nil {
		return err
	}
	n.closeLater(n.store.Close)
	n.corruption.store.Store(n.store)
	return nil
}
