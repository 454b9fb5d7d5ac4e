package control

import (
	"context"
	"crypto/rand"
	"slices"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// seedPage is a log entry with part of the first state of a control group.
type seedPage struct {
	// AttemptID is random. A page with IsRestart discards what other attempts have logged.
	AttemptID string `json:"attempt_id"`
	catalogPage
}

// getSeededGroup returns the control group if this node leads it. A new group is first seeded
// with the Configuration that named it, and one of release 1.0.0 is raised to MinClusterVersion.
func (s *Server) getSeededGroup(ctx context.Context) (*multiraft.Group, error) {
	known := s.client.GetConfiguration()
	group := s.host.GetGroup(known.GetControlGroup())
	if group == nil || !group.GetStatus().IsLeader {
		return nil, errNotLeader
	}
	if current := getState(group).configuration; current != nil && current.ClusterVersion >= release.MinClusterVersion {
		return group, nil
	}
	if !s.isSeeding.CompareAndSwap(false, true) {
		return nil, errNotLeader
	}
	defer s.isSeeding.Store(false)
	if seedGroup(ctx, group, known) != nil || s.raiseToMinVersion(ctx, group) != nil {
		return nil, errNotLeader
	}
	return group, nil
}

func seedGroup(ctx context.Context, group *multiraft.Group, known *Configuration) error {
	for page := (seedPage{AttemptID: rand.Text()}); getState(group).configuration == nil; {
		// A new witness has no root user until it has heard from another voter.
		if known.Revision < initialRevision || page.Configuration != nil {
			return errNotLeader
		}
		page.catalogPage = known.readCatalogPage(page.Next, catalogPageSize)
		if err := proposeEntry(ctx, group, logEntry{SeedPage: &page}); err != nil {
			return err
		}
	}
	return nil
}

// raiseToMinVersion needs no report from the members, because release 1.0.0 cannot connect to this one.
func (s *Server) raiseToMinVersion(ctx context.Context, group *multiraft.Group) error {
	current := getState(group).configuration
	if current.ClusterVersion >= release.MinClusterVersion {
		return nil
	}
	request, err := newSubmission(rand.Text(), RaiseClusterVersion{Revision: current.Revision, Version: release.MinClusterVersion}, s.client.now())
	if err != nil {
		return err
	}
	return proposeEntry(ctx, group, logEntry{Submission: &request})
}

// applySeedPage runs only while the group has no Configuration.
func (m *stateMachine) applySeedPage(batch *rowstore.Batch, page *seedPage) error {
	if page.IsRestart {
		for row := range m.seedCatalog.iterateChanges(rowPosition{}) {
			batch.Delete([]byte(makeCatalogKey(row)))
		}
		m.seedCatalog, m.state.seedAttemptID = NewCatalog(), page.AttemptID
	}
	if page.AttemptID != m.state.seedAttemptID {
		return nil
	}
	m.seedCatalog.putRows(page.Rows...)
	if page.Configuration != nil {
		m.setLoadedConfiguration(page.Configuration)
	}
	return writeCatalogRows(batch, slices.Values(page.Rows))
}
