package controlrpc

import (
	"context"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// Voters that all start on backups confirm each other. But a node adopts only committed Configurations,
// so the Revision in its renewal is a watermark for the control group.

// recordCommittedRevision runs on followers too. Nodes without a leader call every voter, so a new leader knows their revisions before its first lease.
func (s *Server) recordCommittedRevision(from topology.NodeID, request readRequest) {
	if request.LogID == "" || s.client.GetConfiguration().IsRetired(from) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.committedRevisions[request.LogID] = max(s.committedRevisions[request.LogID], request.Revision)
}

// checkRollback returns ErrNotLeader if group lacks a revision that a node has adopted from it.
// It keeps no verdict, so a leader that is only late to apply that revision is never refused for longer.
func (s *Server) checkRollback(ctx context.Context, group *multiraft.Group) error {
	applied := control.GetState(group).Configuration
	if applied == nil {
		return nil
	}
	logID := applied.GetLogID()
	s.mutex.Lock()
	committedRevision := s.committedRevisions[logID]
	s.mutex.Unlock()
	known := s.client.GetConfiguration()
	isKnownNewer := known.Revision > applied.Revision && known.ClusterVersion >= release.VersionKeyUnits
	if isKnownNewer && logID != "" && known.GetLogID() == logID {
		committedRevision = max(committedRevision, known.Revision) // The node's own renewal may predate that adoption.
	}
	if applied.Revision < committedRevision {
		if wait.ForCallback(ctx, group.ReadIndex) != nil {
			return control.ErrNotLeader
		}
		applied = control.GetState(group).Configuration
	}
	if applied.Revision >= committedRevision {
		s.client.rolledBackGroup.Store(nil)
		return nil
	}
	if s.client.rolledBackGroup.Swap(group) != group {
		s.client.options.Logger.Error(`the control voters run on old disks; run "epochstore control recover"`, "revision", applied.Revision, "committed_revision", committedRevision)
	}
	return control.ErrNotLeader
}

// IsGroupRolledBack reports whether this node, as the leader, has found that its current control group lacks a committed revision.
func (c *Client) IsGroupRolledBack() bool {
	group := c.rolledBackGroup.Load()
	return group != nil && group.GetID() == c.GetConfiguration().GetControlGroup()
}
