package controlrpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// Server answers reads and submissions while its node leads the control group.
type Server struct {
	client *Client
	host   *multiraft.Host

	proposals   submissionWindow
	renewals    renewalBatcher
	broadcaster broadcaster
	isSeeding   atomic.Bool
	evidence    atomic.Pointer[publishedEvidence]

	mutex      sync.Mutex
	reports    map[topology.NodeID]ReceivedReport
	watermarks map[topology.NodeID]multiraft.Watermarks // Reported and not yet proposed.
	// committedRevisions holds the highest Revision in any renewal, by LogID.
	committedRevisions map[string]uint64
	// Reports have arrived from firstReportAt to lastReportAt with no gap of maxReportGap.
	firstReportAt, lastReportAt time.Time
}

// maxReportGap is the time without any report after which the nodes may have reported to another leader.
const maxReportGap = 3 * RenewalInterval

// ReceivedReport is the report in a node's latest renewal.
type ReceivedReport struct {
	NodeReport
	ReceivedAt time.Time
}

// NewServer registers the handlers of the control leader.
func NewServer(client *Client, host *multiraft.Host) *Server {
	s := &Server{client: client, host: host, proposals: newSubmissionWindow(), reports: map[topology.NodeID]ReceivedReport{}, watermarks: map[topology.NodeID]multiraft.Watermarks{}}
	s.committedRevisions = map[string]uint64{}
	transport.HandleJSON(client.transport, methodRead, transport.AccessAll|transport.AccessRetired, s.handleRead)
	transport.HandleJSON(client.transport, methodSubmit, transport.AccessAll, s.handleSubmit)
	transport.HandleJSON(client.transport, methodFindUser, transport.AccessOperator, s.handleFindUser)
	transport.HandleJSON(client.transport, methodGetInventory, transport.AccessOperator, func(context.Context, topology.NodeID, struct{}) (multiraft.Inventory, error) {
		return host.GetInventory()
	})
	confirmation := transport.Action[topology.NodeID]{Name: "resume_shards", Role: pki.RoleDestroy, IsRepetitive: true, FormatArguments: topology.NodeID.String}
	transport.HandleAction(client.transport, methodConfirmWithoutVoter, confirmation, s.handleConfirmWithoutVoter)
	return s
}

// GetGroup returns the node's replica of the current control group, or nil.
func (s *Server) GetGroup() *multiraft.Group {
	return s.host.GetGroup(s.client.GetConfiguration().GetControlGroup())
}

// GetReports returns the latest report that each node has sent to this one.
func (s *Server) GetReports() map[topology.NodeID]ReceivedReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.reports)
}

// CommitWatermarks commits the watermarks reported since the last call, in one entry.
// Nodes repeat their watermarks, so a failure loses nothing.
func (s *Server) CommitWatermarks(ctx context.Context) error {
	s.mutex.Lock()
	watermarks := s.watermarks
	s.watermarks = map[topology.NodeID]multiraft.Watermarks{}
	s.mutex.Unlock()
	group := s.GetGroup()
	if len(watermarks) == 0 || group == nil {
		return nil
	}
	return proposeEntry(ctx, group, control.LogEntry{Watermarks: watermarks})
}

// commitFirstWatermarks calls CommitWatermarks if uncommitted includes one of newShards, whose writes wait for that commit.
func (s *Server) commitFirstWatermarks(ctx context.Context, newShards []multiraft.GroupID, uncommitted multiraft.Watermarks) {
	if slices.ContainsFunc(newShards, func(id multiraft.GroupID) bool { return uncommitted[id].Compare(multiraft.GetLowestWatermark()) >= 0 }) {
		_ = s.CommitWatermarks(ctx) // After a failure the shards remain new, and the next renewal repeats the watermarks.
	}
}

func (s *Server) handleRead(ctx context.Context, from topology.NodeID, request readRequest) (readResponse, error) {
	if from == transport.Operator { // The other fields change the leader's state.
		request = readRequest{Revision: request.Revision}
	}
	s.recordCommittedRevision(from, request)
	group, err := s.getSeededGroup(ctx)
	if err != nil {
		return readResponse{}, err
	}
	if !control.GetState(group).Configuration.IsRetired(from) {
		if request.Report != nil {
			s.recordRenewal(from, request, control.GetState(group).Watermarks[from])
			s.commitFirstWatermarks(ctx, control.GetState(group).ListNewShards(from.GetSite()), request.Watermarks)
		}
		if inherited := request.InheritedWatermarks; inherited != nil && proposeEntry(ctx, group, control.LogEntry{Watermarks: *inherited}) != nil {
			return readResponse{}, control.ErrNotLeader
		}
	}
	if s.advancePastDivergedRevision(ctx, group, request) != nil || s.confirmLeader(ctx, group, request) != nil {
		return readResponse{}, control.ErrNotLeader
	}
	state := control.GetState(group)
	response := readResponse{Revision: state.Configuration.Revision}
	switch {
	case response.Revision < request.Revision:
		return readResponse{}, control.ErrNotLeader // A forced failover has replaced this group, or it was rolled back.
	case response.Revision > request.Revision:
		response.Configuration = state.Configuration
	}
	if request.Report != nil {
		response.NewShards = state.ListNewShards(from.GetSite())
		response.FailureEvidence = s.findFailureEvidence(state.Configuration, group.GetStatus().Term, from)
	}
	response.AreWatermarksWithheld = len(state.Configuration.ListAwaitedNodes(from.GetSite())) > 0
	if request.Watermarks == nil && !response.AreWatermarksWithheld {
		response.StoredWatermarks = state.Watermarks[from]
		if request.Report != nil && state.Configuration.ClusterVersion >= release.VersionKeyUnits {
			response.VoterMarks = multiraft.SelectVoterMarks(state.Watermarks, from.GetSite())
		}
	}
	return response, nil
}

// confirmLeader batches the renewals, except during a change of the primary, when users' requests wait for them.
func (s *Server) confirmLeader(ctx context.Context, group *multiraft.Group, request readRequest) error {
	configuration := control.GetState(group).Configuration
	if request.Report == nil || configuration.Pending != nil || configuration.Forwarding {
		return wait.ForCallback(ctx, group.ReadIndex)
	}
	return s.renewals.confirmLeader(ctx, group)
}

func (s *Server) recordRenewal(from topology.NodeID, request readRequest, stored multiraft.Watermarks) {
	// The control group's own watermarks would change with every entry that stores them.
	maps.DeleteFunc(request.Watermarks, func(id multiraft.GroupID, watermark multiraft.EntryID) bool {
		return id.IsControl() || watermark.Compare(stored[id]) <= 0
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if now.Sub(s.lastReportAt) >= maxReportGap {
		s.firstReportAt = now
	}
	s.reports[from], s.lastReportAt = ReceivedReport{NodeReport: *request.Report, ReceivedAt: now}, now
	if len(request.Watermarks) > 0 {
		multiraft.VoterMarks(s.watermarks).MergeMarks(multiraft.VoterMarks{from: request.Watermarks})
	}
	multiraft.VoterMarks(s.watermarks).MergeMarks(request.VoterMarks)
}

func (s *Server) handleFindUser(ctx context.Context, _ topology.NodeID, name string) (object.UserID, error) {
	group, err := s.getSeededGroup(ctx)
	if err != nil || wait.ForCallback(ctx, group.ReadIndex) != nil {
		return "", control.ErrNotLeader
	}
	if user := control.GetState(group).Configuration.FindUser(name); user != nil {
		return user.ID, nil
	}
	return "", fmt.Errorf("%w: %q", control.ErrNoSuchUser, name)
}

func (s *Server) handleSubmit(ctx context.Context, _ topology.NodeID, request control.Submission) (*control.Configuration, error) {
	group, err := s.getSeededGroup(ctx)
	if err != nil {
		return nil, err
	}
	if err := control.GetState(group).Configuration.ValidateSubmission(&request); err != nil {
		return nil, err
	}
	if !group.GetStatus().IsLeader && transport.GetCaller(ctx) != nil { // Otherwise every voter would audit a refusal.
		return nil, control.ErrNotLeader
	}
	if err := s.client.authorizeOperatorSubmission(ctx, &request); err != nil {
		return nil, err
	}
	if err := s.checkVersionSupport(control.GetState(group).Configuration, request.GetRaisedVersion()); err != nil {
		return nil, err
	}
	request.Time = s.client.correctTime(request.Time).UTC() // It dates epochs, and the submitter's clock may be wrong.
	leaveWindow, err := s.proposals.admitSubmission(ctx, &request)
	if err != nil {
		return nil, control.ErrNotLeader // A refusal would be final, but an earlier leader may have logged the request.
	}
	err = proposeEntry(ctx, group, control.LogEntry{Submission: &request})
	leaveWindow()
	configuration := control.GetState(group).Configuration
	if err != nil {
		if transport.GetCaller(ctx) != nil {
			_ = s.client.Adopt(configuration) // It has the audit entry of a refusal. adoptApplied reports a failure.
		}
		return nil, err
	}
	if s.client.Adopt(configuration) != nil {
		return nil, control.ErrOutcomeUnknown
	}
	if request.ChangesPermissions() {
		return configuration, s.broadcaster.enforceConfiguration(ctx, s.client.Remote)
	}
	s.broadcaster.broadcastConfiguration(ctx, s.client.Remote)
	return configuration, nil
}

// checkVersionSupport refuses a rise to version that would stop a running member. The members that do not
// report are no obstacle, because those of a replaced control group need the rise before they can join.
func (s *Server) checkVersionSupport(configuration *control.Configuration, version release.ClusterVersion) error {
	if version <= configuration.ClusterVersion {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasAllReports := time.Since(s.lastReportAt) < maxReportGap && s.lastReportAt.Sub(s.firstReportAt) >= LeaseDuration
	for _, node := range configuration.Nodes {
		report := s.reports[node.ID]
		switch isRunning := time.Since(report.ReceivedAt) < LeaseDuration; {
		case isRunning && report.MaxClusterVersion < version:
			return fmt.Errorf("%w: node %s supports cluster version %d, expected %d; upgrade it", control.ErrConflict, node.ID, report.MaxClusterVersion, version)
		case !isRunning && !hasAllReports:
			return fmt.Errorf("%w: node %s has yet to report its release to the new control leader", control.ErrConflict, node.ID)
		}
	}
	return nil
}

// proposeEntry commits entry and returns its refusal, ErrNotLeader or ErrOutcomeUnknown.
func proposeEntry(ctx context.Context, group *multiraft.Group, entry control.LogEntry) error {
	data, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	err = wait.ForCallback(ctx, func(done func(error)) {
		group.Propose(data, func(result any, err error) {
			if outcome, _ := result.(control.RequestOutcome); outcome.Refusal != nil {
				err = outcome.Refusal
			}
			done(err)
		})
	})
	switch {
	case errors.Is(err, multiraft.ErrNotLeader), errors.Is(err, multiraft.ErrOverloaded):
		return control.ErrNotLeader
	case isFinalResponse(err):
		return err
	}
	return control.ErrOutcomeUnknown
}

// CommitBacklogs replaces the replicated Backlogs, and derives their Peaks.
func (s *Server) CommitBacklogs(ctx context.Context, backlogs control.Backlogs) error {
	group := s.GetGroup()
	if group == nil || s.checkRollback(ctx, group) != nil {
		return control.ErrNotLeader
	}
	backlogs.Peaks = backlogs.ComputePeaks(control.GetBacklogs(group).Peaks)
	return proposeEntry(ctx, group, control.LogEntry{Backlogs: &backlogs})
}
