package controlrpc

import (
	"context"
	"crypto/rand"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
)

// A control group on block snapshots can pass the Revision of an absent node before checkRollback sees that. The group has then
// served for some time, and stopping it would restore nothing. So the node keeps its copy for the operator, and follows the group.

// keepLostState saves the known Configuration if next has diverged from it. The caller holds adoptLock.
func (c *Client) keepLostState(next *control.Configuration) error {
	known := c.GetConfiguration()
	if !next.HasDivergedFrom(known) {
		return nil
	}
	c.options.Logger.Error("the control group was rolled back and lacks changes that this node has; keeping a copy of them", "revision", known.Revision, "term", known.GetTerm())
	c.mayHaveLostStates.Store(true)
	return c.checkSave("the control state that its group has lost", c.files.SaveLostState(known))
}

// ListLostStates returns the directories in which the node keeps control states that its group has lost.
// It reads the disk only while there may be one.
func (c *Client) ListLostStates() []string {
	if !c.mayHaveLostStates.Load() {
		return nil
	}
	names, err := c.files.ListLostStates()
	if err != nil {
		c.options.Logger.Warn("the lost control states were not listed", "error", err)
	}
	return names
}

// advancePastDivergedRevision raises the Revision of group if the sender of request has another state under the same one.
// A node adopts only a higher Revision, so it would otherwise get a lease for its own state.
func (s *Server) advancePastDivergedRevision(ctx context.Context, group *multiraft.Group, request readRequest) error {
	applied := control.GetState(group).Configuration
	isDiverged := request.Revision == applied.Revision && applied.ContradictsRevision(request.Revision, request.Term)
	if !isDiverged || request.LogID != applied.GetLogID() {
		return nil
	}
	submission, err := control.NewSubmission(rand.Text(), control.AdvanceRevision{}, s.client.now())
	if err != nil {
		return err
	}
	return proposeEntry(ctx, group, control.LogEntry{Submission: &submission})
}
