package controlrpc

import (
	"context"
	"crypto/rand"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/release"
)

// getSeededGroup returns the control group if this node leads it. A new group is first seeded
// with the Configuration that named it, and one of release 1.0.0 is raised to MinClusterVersion.
func (s *Server) getSeededGroup(ctx context.Context) (*multiraft.Group, error) {
	known := s.client.GetConfiguration()
	group := s.host.GetGroup(known.GetControlGroup())
	if group == nil || !group.GetStatus().IsLeader || s.client.isSuperseded() || s.client.IsBlockedByRestart() {
		return nil, control.ErrNotLeader
	}
	if current := control.GetState(group).Configuration; current != nil && current.ClusterVersion >= release.MinClusterVersion {
		return group, s.checkRollback(ctx, group)
	}
	if !s.isSeeding.CompareAndSwap(false, true) {
		return nil, control.ErrNotLeader
	}
	defer s.isSeeding.Store(false)
	if seedGroup(ctx, group, known.WithNewHistory(s.client.now())) != nil || s.raiseToMinVersion(ctx, group) != nil {
		return nil, control.ErrNotLeader
	}
	return group, nil
}

func seedGroup(ctx context.Context, group *multiraft.Group, known *control.Configuration) error {
	if len(known.SeedWatermarks) > 0 {
		if err := proposeEntry(ctx, group, control.LogEntry{Watermarks: known.SeedWatermarks}); err != nil {
			return err
		}
		known = new(*known)
		known.SeedWatermarks = nil
	}
	if known.SeedBacklogs != nil {
		if err := proposeEntry(ctx, group, control.LogEntry{Backlogs: known.SeedBacklogs}); err != nil {
			return err
		}
		known = new(*known)
		known.SeedBacklogs = nil
	}
	for page := (control.SeedPage{AttemptID: rand.Text()}); control.GetState(group).Configuration == nil; {
		// A new witness has no root user until it has adopted another voter's Configuration.
		// A group that has lost its state must not start again from a copy that may be old.
		if !known.StartsGroup() || page.Configuration != nil {
			return control.ErrNotLeader
		}
		page.CatalogPage = known.ReadCatalogPage(page.Next, control.CatalogPageSize)
		if err := proposeEntry(ctx, group, control.LogEntry{SeedPage: &page}); err != nil {
			return err
		}
	}
	return nil
}

// raiseToMinVersion needs no report from the members, because release 1.0.0 cannot connect to this one.
func (s *Server) raiseToMinVersion(ctx context.Context, group *multiraft.Group) error {
	current := control.GetState(group).Configuration
	if current.ClusterVersion >= release.MinClusterVersion {
		return nil
	}
	request, err := control.NewSubmission(rand.Text(), control.RaiseClusterVersion{Revision: current.Revision, Version: release.MinClusterVersion}, s.client.now())
	if err != nil {
		return err
	}
	return proposeEntry(ctx, group, control.LogEntry{Submission: &request})
}
