// Package rafttest opens a Raft host with its log and row store for a test.
package rafttest

import (
	"cmp"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// Options configures a Node. Only Transport and NewStateMachine are required.
type Options struct {
	Transport        *transport.Transport
	NewStateMachine  func(multiraft.GroupID) multiraft.StateMachine
	FS               vfs.FS             // The default is a new one in memory.
	Log              segmentlog.Options // Its FS defaults to the one above.
	IndexMemoryBytes int
	Logger           *slog.Logger
}

// Node is a Raft host and its storage.
type Node struct {
	Host  *multiraft.Host
	Log   *segmentlog.Log
	Store *rowstore.Store
	t     testing.TB
}

// Open returns a Node whose fatal errors fail t. The caller must close it.
func Open(t testing.TB, options Options) *Node {
	t.Helper()
	id, logger := options.Transport.GetSelf(), cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	fileSystem, onFatal := cmp.Or[vfs.FS](options.FS, vfs.NewMem()), func(err error) { t.Errorf("node %s: %v", id, err) }
	logOptions := options.Log
	logOptions.FS, logOptions.SegmentSize = cmp.Or(logOptions.FS, fileSystem), cmp.Or(logOptions.SegmentSize, 1<<20)
	logOptions.Directory, logOptions.OnFatal = "log", onFatal

	log, err := segmentlog.Open(logOptions)
	require.NoError(t, err)
	store, err := rowstore.Open(rowstore.Options{
		FS: fileSystem, Directory: "index", Log: log, Logger: logger, OnFatal: onFatal, MemoryBytes: cmp.Or(options.IndexMemoryBytes, 4<<20),
	})
	require.NoError(t, err)
	host, err := multiraft.Open(multiraft.Options{
		Node: id, Log: log, Store: store, Transport: options.Transport, NewStateMachine: options.NewStateMachine, Logger: logger, OnFatal: onFatal,
	})
	require.NoError(t, err)
	return &Node{Host: host, Log: log, Store: store, t: t}
}

// StartGroups starts one new group for each list of replicas, numbered from zero, as if the control group knew no watermarks.
func (n *Node) StartGroups(placement ...[]topology.NodeID) {
	assignments := make([]multiraft.Assignment, len(placement))
	for id, replicas := range placement {
		assignments[id] = multiraft.Assignment{ID: multiraft.GroupID(id), Replicas: replicas, InitialReplicas: replicas}
	}
	n.Host.SetGroups(assignments)
	n.Host.ConfirmWatermarks(nil)
}

// Close stops the host and closes its storage.
func (n *Node) Close() {
	n.Host.Close()
	require.NoError(n.t, errors.Join(n.Store.Close(), n.Log.Close()))
}
