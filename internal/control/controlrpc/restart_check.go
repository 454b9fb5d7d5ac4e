package controlrpc

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// methodGetRestartEvidence needs release.VersionSettledKeys.
const methodGetRestartEvidence transport.Method = 241

// restartEvidence is the response of methodGetRestartEvidence.
type restartEvidence struct {
	Generation     uint32 `json:"generation"` // The latest that the node has learned of.
	HasPassedCheck bool   `json:"has_passed_check,omitempty"`
	// HasIntactDisk is false if the disk is empty or restored. The node may then have lost its record of a later generation.
	HasIntactDisk bool `json:"has_intact_disk,omitempty"`
}

// restartCheck keeps a control group whose voters have all restarted from serving beside the group of a forced failover.
//
// The operator forces a cluster only after stopping the other one, and cannot keep that from starting again.
// So a node serves as the control leader only once its check has passed since its start. That takes any of:
//
//   - for each cluster, an answer without a later generation from a node with an intact disk, or else from all of its nodes;
//   - a renewal, or an answer from a node whose check has passed, because the group has then never been stopped as a whole;
//   - the first Configuration of a new group, from the operator.
type restartCheck struct {
	isPassed atomic.Bool

	mutex         sync.Mutex
	answeredNodes []topology.NodeID
	answeredSites []topology.Site // Those with an answer that is evidence for the whole site.
	silentSites   []topology.Site // The clusters that had not answered at the end of the last round.
}

// recordAnswer records that node, a member of known, knows no later generation.
func (r *restartCheck) recordAnswer(known *control.Configuration, node topology.NodeID, evidence restartEvidence) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Contains(r.answeredNodes, node) {
		r.answeredNodes = append(r.answeredNodes, node)
	}
	site := node.GetSite()
	haveAllAnswered := len(control.SubtractNodes(known.ListNodeIDs(site), r.answeredNodes)) == 0
	if (evidence.HasIntactDisk || haveAllAnswered) && !slices.Contains(r.answeredSites, site) {
		r.answeredSites = append(r.answeredSites, site)
	}
	if evidence.HasPassedCheck || len(r.listUnansweredClusters()) == 0 {
		r.isPassed.Store(true)
	}
}

// listUnansweredClusters needs the mutex.
func (r *restartCheck) listUnansweredClusters() []topology.Site {
	return slices.DeleteFunc(slices.Clone(topology.Clusters[:]), func(site topology.Site) bool { return slices.Contains(r.answeredSites, site) })
}

func (r *restartCheck) finishRound() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.silentSites = r.listUnansweredClusters()
}

func (c *Client) hasPassedRestartCheck() bool {
	return c.restartCheck.isPassed.Load() || c.renewalCount.Load() > 0
}

// IsBlockedByRestart reports whether the node must not serve as the control leader yet.
func (c *Client) IsBlockedByRestart() bool {
	return !c.hasPassedRestartCheck() && c.GetConfiguration().ClusterVersion >= release.VersionSettledKeys
}

// ListAwaitedClusters returns the clusters of which a node must answer before this one, a control voter, may serve as the leader.
func (c *Client) ListAwaitedClusters() []topology.Site {
	isVoter := slices.Contains(c.GetConfiguration().ListPossibleVoters(), c.self)
	if !isVoter || !c.IsBlockedByRestart() || c.isSuperseded() {
		return nil
	}
	c.restartCheck.mutex.Lock()
	defer c.restartCheck.mutex.Unlock()
	return c.restartCheck.silentSites
}

// runRestartCheck asks the members until the check has passed, while this node is a control voter of a deployment that has started.
func (c *Client) runRestartCheck(ctx context.Context) {
	for loggedAt := time.Now(); !c.hasPassedRestartCheck(); {
		if known := c.GetConfiguration(); c.IsBlockedByRestart() && !c.isInitial(known) && slices.Contains(known.ListPossibleVoters(), c.self) {
			c.collectRestartEvidence(ctx, known)
		}
		if clusters := c.ListAwaitedClusters(); len(clusters) > 0 && time.Since(loggedAt) >= firstStartLogInterval {
			loggedAt = time.Now()
			c.options.Logger.Warn(`not serving as the control leader, because a silent cluster may have been forced; see "epochstore status"`, "silent_clusters", clusters)
		}
		if wait.Sleep(ctx, RenewalInterval) != nil {
			return
		}
	}
}

func (c *Client) collectRestartEvidence(ctx context.Context, known *control.Configuration) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	c.restartCheck.recordAnswer(known, c.self, c.getRestartEvidence())
	CallNodes(control.SubtractNodes(known.ListMemberIDs(), []topology.NodeID{c.self}), func(node topology.NodeID) error {
		evidence, err := transport.CallJSON[restartEvidence](ctx, c.transport, node, transport.LaneControl, methodGetRestartEvidence, struct{}{})
		switch {
		case err != nil:
			return err
		case evidence.Generation > known.GetGeneration():
			return c.exchangeWith(ctx, node, nil)
		}
		c.restartCheck.recordAnswer(known, node, evidence)
		return nil
	})
	c.restartCheck.finishRound()
}

func (c *Client) handleGetRestartEvidence(context.Context, topology.NodeID, struct{}) (restartEvidence, error) {
	return c.getRestartEvidence(), nil
}

func (c *Client) getRestartEvidence() restartEvidence {
	return restartEvidence{Generation: c.getLatestGeneration(), HasPassedCheck: c.hasPassedRestartCheck(), HasIntactDisk: c.options.HasIntactDisk}
}

// getLatestGeneration returns the latest generation that the node has learned of. It may not have joined that group.
func (c *Client) getLatestGeneration() uint32 {
	return cmp.Or(c.successor.Load(), c.GetConfiguration()).GetGeneration()
}

// recordOperatorOffer passes the check if offered, which may be nil, starts a new control group that the node has adopted or is joining.
func (c *Client) recordOperatorOffer(offered *control.Configuration) {
	if offered != nil && offered.SkipsEpochs && c.getLatestGeneration() == offered.GetGeneration() {
		c.restartCheck.isPassed.Store(true)
	}
}
