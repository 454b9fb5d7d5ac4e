package controlrpc

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// callTimeout bounds a read or a submission, including the search for the leader.
	callTimeout = 5 * time.Second
	// hedgeDelay is how long the last known leader may stay silent before the
	// other voters are asked too, and searchInterval how often they are asked.
	hedgeDelay     = 250 * time.Millisecond
	searchInterval = 50 * time.Millisecond
	// exchangeTimeout bounds the wait for a node that may be paused or cut off.
	exchangeTimeout = time.Second
)

// Remote calls the control group and follows its Configuration. Nodes and
// operator commands both use it.
type Remote struct {
	transport *transport.Transport
	now       func() time.Time
	leader    atomic.Uint32 // The NodeID that last answered as the leader.

	// adoptLock orders the calls of onAdopt. It is a channel because its holder can
	// wait for the log, and waiting for a mutex stops virtual time in tests.
	adoptLock     chan struct{}
	onAdopt       func(*control.Configuration) error
	configuration atomic.Pointer[control.Configuration]

	checkAdoptable  func(*control.Configuration) error
	onPeers         func(*control.Configuration) // Passes the members to the transport.
	onUnknownSource func(*control.Configuration) // Precedes the transfer of its catalog from a node that is not a known member.
	source          atomic.Uint32                // The NodeID that sent configuration.
	minRevision     uint64                       // The Revision that the node knew before its catalog was damaged, or zero.

	transferLock       *semaphore.Weighted      // Guards transfer and isTransferDiverged.
	transfer           *control.CatalogTransfer // Nil unless one is incomplete.
	isTransferDiverged bool                     // The target of transfer has diverged from the known Configuration.

	refreshes   refreshQueue
	submissions submissionWindow
}

// NewRemote returns a Remote that starts from the Configuration known.
func NewRemote(t *transport.Transport, known *control.Configuration, now func() time.Time) *Remote {
	remote := &Remote{
		transport:      t,
		now:            now,
		adoptLock:      make(chan struct{}, 1),
		checkAdoptable: (*control.Configuration).CheckFormat,
		onPeers: func(configuration *control.Configuration) {
			t.SetNodes(configuration.Nodes)
			t.SetRetiredNodes(configuration.Retired)
		},
		onUnknownSource: func(*control.Configuration) {},
		transferLock:    semaphore.NewWeighted(1),
		refreshes:       refreshQueue{readLock: make(chan struct{}, 1)},
		submissions:     newSubmissionWindow(),
	}
	remote.configuration.Store(known)
	return remote
}

// GetConfiguration returns the latest known Configuration without blocking.
func (r *Remote) GetConfiguration() *control.Configuration { return r.configuration.Load() }

func (r *Remote) lockAdoption() (unlock func()) {
	r.adoptLock <- struct{}{}
	return func() { <-r.adoptLock }
}

// Adopt makes configuration the latest known one, unless it is nil or not
// newer. It must be committed.
func (r *Remote) Adopt(configuration *control.Configuration) error {
	return r.adoptConfiguration(r.getCatalogSource(), configuration)
}

// getCatalogSource returns a node that has the catalog of the latest known Configuration.
func (r *Remote) getCatalogSource() topology.NodeID {
	if r.GetConfiguration().Catalog != nil {
		return r.transport.GetSelf()
	}
	return topology.NodeID(r.source.Load())
}

func (r *Remote) adoptConfiguration(source topology.NodeID, configuration *control.Configuration) error {
	if configuration == nil {
		return nil
	}
	defer r.lockAdoption()()
	known := r.GetConfiguration()
	if configuration.Revision <= known.Revision || configuration.Revision < r.minRevision {
		return nil
	}
	if err := known.CheckHistory(configuration); err != nil {
		return err
	}
	if err := r.checkAdoptable(configuration); err != nil {
		return err
	}
	complete := r.attachCatalog(known, configuration)
	if complete == nil {
		return fmt.Errorf("%w: node %s did not supply catalog revision %d", control.ErrUnavailable, source, configuration.CatalogRevision)
	}
	r.source.Store(uint32(source))
	r.onPeers(complete)
	if r.onAdopt != nil {
		return r.onAdopt(complete)
	}
	r.configuration.Store(complete)
	return nil
}

// readFromLeader performs a linearizable read. The caller adopts its result.
func (r *Remote) readFromLeader(ctx context.Context, request readRequest) (leaderResponse[readResponse], error) {
	known := r.GetConfiguration()
	request.Revision = known.Revision
	if request.Report != nil && known.ClusterVersion >= release.VersionKeyUnits { // RecoverGroup needs that version.
		request.LogID, request.Term = known.GetLogID(), known.GetTerm()
	}
	answer := callLeader[readResponse](ctx, r, methodRead, request)
	if errors.Is(answer.err, transport.ErrNotAuthorized) {
		return answer, answer.err
	} else if answer.err != nil {
		return answer, control.ErrUnavailable
	}
	return answer, nil
}

// Submit commits command at most once and returns a Configuration that includes
// it. By then every reachable node has it too. Every
// error but ErrOutcomeUnknown means that the command had no effect.
func (r *Remote) Submit(ctx context.Context, command control.Command) (*control.Configuration, error) {
	return r.submitInEpoch(ctx, command, 0)
}

// submitInEpoch is Submit for a command that applies only in epoch, or in any epoch if that is zero.
func (r *Remote) submitInEpoch(ctx context.Context, command control.Command, epoch object.Epoch) (*control.Configuration, error) {
	// The timeout starts at the first conflict, because the first attempt may span an election.
	for deadline := (time.Time{}); ; {
		configuration, err := r.submitOnce(ctx, command, epoch)
		if !errors.Is(err, control.ErrOutdated) {
			return configuration, err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(callTimeout / 2)
		} else if time.Now().After(deadline) {
			return nil, fmt.Errorf("%w: too many concurrent changes have the same target", control.ErrUnavailable)
		}
		if _, err := r.Refresh(ctx); err != nil {
			return nil, err
		}
	}
}

func (r *Remote) submitOnce(ctx context.Context, command control.Command, epoch object.Epoch) (*control.Configuration, error) {
	request, err := control.NewSubmission(rand.Text(), command, r.now())
	if err != nil {
		return nil, err
	}
	leaveWindow, err := r.submissions.admitSubmission(ctx, &request)
	if err != nil {
		return nil, err
	}
	known := r.GetConfiguration()
	request.Origin = control.Origin{Revision: known.Revision, CatalogRevision: known.CatalogRevision, Epoch: epoch}
	if err := authorizeSubmission(ctx, &request, known); err != nil {
		leaveWindow()
		return nil, err
	}
	answer := callLeader[*control.Configuration](ctx, r, methodSubmit, request)
	if leaveWindow(); answer.err != nil {
		return nil, answer.err
	}
	if err := r.adoptFrom(ctx, answer.voter, answer.response); err != nil {
		return nil, fmt.Errorf("%w: %s", control.ErrOutcomeUnknown, err.Error())
	}
	return r.GetConfiguration(), nil
}

// Exchange asks nodes for their Configurations and adopts the newest. If offer
// is not nil, the nodes adopt it first. It returns the nodes that answered.
func (r *Remote) Exchange(ctx context.Context, nodes []topology.NodeID, offer *control.Configuration) []topology.NodeID {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	return CallNodes(nodes, func(node topology.NodeID) error { return r.exchangeWith(ctx, node, offer) })
}

func (r *Remote) exchangeWith(ctx context.Context, node topology.NodeID, offer *control.Configuration) error {
	_, err := r.callExchange(ctx, node, offer)
	return err
}

// callExchange is exchangeWith that also returns the node's response.
func (r *Remote) callExchange(ctx context.Context, node topology.NodeID, offer *control.Configuration) (exchangeMessage, error) {
	request := exchangeMessage{Revision: r.GetConfiguration().Revision, Configuration: offer, CatalogSource: r.getCatalogSource()}
	response, err := transport.CallJSON[exchangeMessage](ctx, r.transport, node, transport.LaneControl, methodExchange, request)
	if err != nil {
		return exchangeMessage{}, err
	}
	// The node has answered, even if a large catalog takes several exchanges to arrive.
	if err := r.adoptFrom(ctx, node, response.Configuration); !errors.Is(err, control.ErrUnavailable) {
		return response, err
	}
	return response, nil
}

// CallNodes runs call for all nodes in parallel, and returns in order those for which it succeeded.
func CallNodes(nodes []topology.NodeID, call func(topology.NodeID) error) []topology.NodeID {
	failures := make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { failures[index] = call(node) })
	}
	calls.Wait()
	var succeeded []topology.NodeID
	for index, node := range nodes {
		if failures[index] == nil {
			succeeded = append(succeeded, node)
		}
	}
	return succeeded
}

// leaderResponse is the outcome of one attempt of callLeader.
type leaderResponse[Response any] struct {
	voter    topology.NodeID
	sentAt   time.Time
	response Response
	err      error
}

// callLeader sends request to the last known leader and, while that fails or is
// silent, to all voters, so that a paused leader delays it only until the next
// election. It ends with the leader's answer, ErrUnavailable or ErrOutcomeUnknown.
func callLeader[Response any](ctx context.Context, r *Remote, method transport.Method, request any) leaderResponse[Response] {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	var attempts sync.WaitGroup
	defer attempts.Wait()
	defer cancel()

	answers := make(chan leaderResponse[Response])
	outstanding := map[topology.NodeID]bool{}
	send := func(voter topology.NodeID) {
		if outstanding[voter] {
			return
		}
		outstanding[voter] = true
		attempts.Go(func() {
			answer := leaderResponse[Response]{voter: voter, sentAt: time.Now()}
			answer.response, answer.err = transport.CallJSON[Response](ctx, r.transport, voter, transport.LaneControl, method, request)
			select {
			case answers <- answer:
			case <-ctx.Done():
			}
		})
	}

	if r.transport.GetSelf() == transport.Operator {
		attempts.Go(func() { r.followVoters(ctx) })
	}
	search := time.NewTimer(0)
	defer search.Stop()
	leader := topology.NodeID(r.leader.Load())
	if leader != 0 {
		search.Reset(hedgeDelay)
		send(leader)
	}
	failure := control.ErrUnavailable
	for {
		select {
		case answer := <-answers:
			delete(outstanding, answer.voter)
			switch {
			case isFinalResponse(answer.err):
				r.leader.Store(uint32(answer.voter))
				return answer
			case errors.Is(answer.err, transport.ErrNotAuthorized):
				// Another voter may not know of the revocation yet, and may commit a submission.
				if method != methodSubmit || (len(outstanding) == 0 && !errors.Is(failure, control.ErrOutcomeUnknown)) {
					return answer
				}
			case !errors.Is(answer.err, control.ErrNotLeader) && !errors.Is(answer.err, transport.ErrNotSent):
				failure = control.ErrOutcomeUnknown
			}
			if answer.voter == leader {
				leader = 0
				search.Reset(0)
			}
		case <-search.C:
			for _, voter := range r.GetConfiguration().ListPossibleVoters() {
				send(voter)
			}
			search.Reset(searchInterval)
		case <-ctx.Done():
			if len(outstanding) > 0 {
				failure = control.ErrOutcomeUnknown
			}
			return leaderResponse[Response]{err: failure}
		}
	}
}

// followVoters periodically asks the known voters for a newer Configuration, because the
// leader may no longer be one of them. A node does so when it cannot renew its lease.
func (r *Remote) followVoters(ctx context.Context) {
	for wait.Sleep(ctx, exchangeTimeout) == nil {
		r.Exchange(ctx, r.GetConfiguration().ListPossibleVoters(), nil)
	}
}

// isFinalResponse reports whether err is a success or a command's refusal.
func isFinalResponse(err error) bool {
	remote, isRemote := errors.AsType[*transport.Error](err)
	return err == nil || (isRemote && remote.Code >= 200 && !errors.Is(err, control.ErrNotLeader) && !errors.Is(err, control.ErrOutcomeUnknown))
}
