// Package controlrpc distributes the control state and grants leases.
//
// A Remote calls the control group and follows its Configuration. Every node runs a
// Client, which is a Remote that also holds the node's lease. A Server answers both
// while its node leads the control group.
package controlrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/retryfs"
	"github.com/epochstore/epochstore/internal/topology"
)

// ErrRetired stops a node that was removed from the deployment. Its data stays on disk.
var ErrRetired = errors.New("the node was removed from the deployment")

// ClientOptions configures a Client.
type ClientOptions struct {
	Transport  *transport.Transport
	FS         vfs.FS
	Directory  string                 // Holds the last known Configuration.
	Initial    *control.Configuration // Used until the node has learned a newer one.
	SecretsKey *pki.SecretsKey        // Nil on a witness, and while the deployment has none.
	Now        func() time.Time
	Logger     *slog.Logger
	OnFatal    func(error)
	// ShouldRetryWrite, if set, is retryfs.FS.ShouldRetry for the files in Directory. It must return false before Close.
	ShouldRetryWrite func(waited time.Duration) bool
	// HasNoPlaintext reports whether all files of the node are encrypted. It is nil without a master key.
	HasNoPlaintext func() bool
	// ConfiguredNodes are all nodes of the configuration file, including those that Initial lacks.
	ConfiguredNodes []topology.Node
	// ConsumeBootstrapToken reports whether it has durably deleted a token that permits one first start.
	ConsumeBootstrapToken func() (bool, error)
	// HasIntactDisk is false if Directory was empty or restored at a start, and the node had not renewed its lease between that start and this one.
	// Neither the Configuration nor the replicas can show that, because nodes that have lost as much may have supplied them.
	HasIntactDisk bool
}

// Client follows the Configuration and holds the lease of one node.
type Client struct {
	*Remote
	options  ClientOptions
	self     topology.NodeID
	replicas LocalReplicas
	files    *control.ConfigurationStore

	lease               atomic.Pointer[leaseState]
	leaseMutex          sync.Mutex // Orders the updates of lease.
	writesInFlight      atomic.Int64
	forwardingHoldCount atomic.Int64
	clockSample         atomic.Pointer[clockSample]
	clockReference      atomic.Pointer[clockReference]
	evidence            atomic.Pointer[receivedEvidence]

	listeners    []func(*control.Configuration) // Guarded by adoptLock.
	applied      atomic.Pointer[control.Configuration]
	onApplied    chan struct{}           // Signals a change of applied.
	renewal      atomic.Pointer[renewal] // The latest one whose Configuration is to be adopted.
	onRenewal    chan struct{}
	renewNow     chan struct{}
	isRecovering atomic.Bool // Set while recoveryFileName exists.

	offered *control.Configuration // The latest one that an unknown node has offered, or nil. Guarded by adoptLock.

	noSpaceSince atomic.Pointer[time.Time] // Nil unless a write has lacked space since the last successful save.

	rolledBackGroup   atomic.Pointer[multiraft.Group] // Set while the latest Server.checkRollback has found a rollback.
	mayHaveLostStates atomic.Bool                     // See ListLostStates.

	hasEarlierState       atomic.Bool
	onFirstStart          func(*control.Configuration)
	onBootstrapPermission chan struct{}
	isAwaitingBootstrap   atomic.Bool
	restartCheck          restartCheck

	successor           atomic.Pointer[control.Configuration] // Without its Catalog. It is written under adoptLock.
	isSuccessorUnsaved  bool                                  // Guarded by adoptLock.
	onSuccessor         chan struct{}
	lastMerge           completedMerge // Guarded by adoptLock.
	inheritedWatermarks atomic.Pointer[control.NodeWatermarks]
	promotedGeneration  atomic.Uint32 // See isPromotedOnRestoredDisks.
	voterMarks          receivedVoterMarks
	outbox              auditOutbox
	links               linkMonitor

	renewalCount        atomic.Uint64
	renewalFailureCount atomic.Uint64
	onFirstRenewal      chan struct{} // Closed by it.

	stop       context.CancelFunc
	goroutines sync.WaitGroup
}

// Statistics holds the counters of a Client.
type Statistics struct {
	Renewals        uint64
	RenewalFailures uint64
}

// OpenClient loads the last known Configuration. The Client holds no lease and
// answers no peer until Start.
func OpenClient(options ClientOptions) (*Client, error) {
	c := &Client{
		options:     options,
		self:        options.Transport.GetSelf(),
		onSuccessor: make(chan struct{}, 1),
		onApplied:   make(chan struct{}, 1),
		onRenewal:   make(chan struct{}, 1),
		renewNow:    make(chan struct{}, 1),
		stop:        func() {},
		voterMarks:  receivedVoterMarks{marks: multiraft.VoterMarks{}},
	}
	c.onBootstrapPermission, c.onFirstRenewal = make(chan struct{}, 1), make(chan struct{})
	c.files = control.NewConfigurationStore(retryfs.FS{FS: options.FS, ShouldRetry: c.shouldRetryWrite}, options.Directory)
	known, err := c.files.LoadConfiguration()
	var minRevision uint64
	if errors.Is(err, control.ErrDamagedCatalog) {
		// At revision zero the node keeps its replicas, but serves no request and offers no Configuration.
		options.Logger.Error("fetching the catalog from another node", "error", err)
		minRevision, known.Revision, known.CatalogRevision = known.Revision, 0, 0
	} else if err != nil {
		return nil, err
	}
	known = cmp.Or(known, options.Initial)
	if err := errors.Join(c.checkSecretsKey(known), c.checkMasterKey(known)); err != nil {
		return nil, err
	}
	if known.IsRetired(c.self) {
		return nil, fmt.Errorf("node %s: %w", c.self, ErrRetired)
	}
	lostStates, err := c.files.ListLostStates()
	if err != nil {
		return nil, err
	}
	c.mayHaveLostStates.Store(len(lostStates) > 0)
	successor, err := c.files.LoadSuccessor()
	if err != nil {
		return nil, err
	}
	c.successor.Store(successor)
	if err := c.forgetSuccessor(known); err != nil {
		return nil, err
	}
	c.setPeers(known)
	c.Remote = NewRemote(options.Transport, known, options.Now)
	c.checkAdoptable, c.onPeers, c.onAdopt, c.minRevision = c.checkConfiguration, c.setPeers, c.installConfiguration, minRevision
	c.onUnknownSource = c.addOfferedPeers
	c.lease.Store(new(leaseState{site: c.self.GetSite(), startedAt: time.Now(), changed: make(chan struct{})}))
	c.setLeaseConfiguration(known)
	c.openOutbox()
	return c, nil
}

// NewStateMachine returns an empty replica of a control group for the node's Raft host.
func (c *Client) NewStateMachine() multiraft.StateMachine {
	return control.NewStateMachine(func(configuration *control.Configuration) {
		if c.applied.Swap(configuration) != configuration {
			wait.Notify(c.onApplied)
		}
	})
}

// Start registers the node's handlers and starts to renew its lease.
func (c *Client) Start(replicas LocalReplicas) {
	c.replicas = replicas
	transport.HandleJSON(c.transport, methodExchange, transport.AccessAll|transport.AccessRetired, c.handleExchange)
	transport.HandleJSON(c.transport, methodSealNode, transport.AccessNodes, c.handleSealNode)
	transport.HandleJSON(c.transport, methodReportShards, transport.AccessAll, c.handleReportShards)
	transport.HandleJSON(c.transport, methodFetchCatalog, transport.AccessAll, c.handleFetchCatalog)
	transport.HandleJSON(c.transport, methodGetSecretsKeyUse, transport.AccessOperator, c.handleGetSecretsKeyUse)
	transport.HandleJSON(c.transport, methodReadAuditLog, transport.AccessOperator, c.handleReadAuditLog)
	transport.HandleAction(c.transport, methodAllowStaleReads, transport.Action[struct{}]{Name: "allow_stale_reads", Role: pki.RoleFailover}, c.handleAllowStaleReads)
	transport.HandleJSON(c.transport, methodHoldUploads, transport.AccessOperator, c.handleHoldUploads)
	transport.HandleJSON(c.transport, methodReadClock, transport.AccessNodes, c.handleReadClock)
	transport.HandleJSON(c.transport, methodReadClockReference, transport.AccessNodes, c.handleReadClockReference)
	transport.HandleJSON(c.transport, methodGetForkState, transport.AccessOperator, c.handleGetForkState)
	transport.HandleJSON(c.transport, methodExchangeVoterMarks, transport.AccessNodes, c.handleExchangeVoterMarks)
	transport.HandleJSON(c.transport, methodPermitBootstrap, transport.AccessAll, c.handlePermitBootstrap)
	transport.HandleJSON(c.transport, methodGetRestartEvidence, transport.AccessNodes, c.handleGetRestartEvidence)
	c.transport.Handle(methodProbeLink, c.handleProbeLink)
	ctx, stop := context.WithCancel(context.Background())
	c.stop = stop
	c.goroutines.Go(func() { c.monitorLinks(ctx) })
	c.goroutines.Go(func() { c.adoptApplied(ctx) })
	c.goroutines.Go(func() { c.fetchFirstConfiguration(ctx) })
	c.goroutines.Go(func() { c.confirmFirstStart(ctx) })
	c.goroutines.Go(func() { c.discardBootstrapToken(ctx) })
	c.goroutines.Go(func() { c.runRestartCheck(ctx) })
	c.goroutines.Go(func() { c.renewLeases(ctx) })
	c.goroutines.Go(func() { c.recoverLostBuckets(ctx) })
	c.goroutines.Go(func() { c.joinSuccessors(ctx) })
	c.goroutines.Go(func() { c.adoptRenewals(ctx) })
	c.goroutines.Go(func() { c.sampleClocks(ctx) })
	c.goroutines.Go(func() { c.submitAuditEntries(ctx) })
	if c.options.SecretsKey != nil {
		c.goroutines.Go(func() { c.encryptStoredSecrets(ctx) })
	}
}

// Close stops the renewals and the calls of listeners.
func (c *Client) Close() {
	c.stop()
	c.goroutines.Wait()
	defer c.lockAdoption()()
	c.onAdopt = func(*control.Configuration) error { return control.ErrUnavailable }
}

// Subscribe calls listener with the current Configuration and then with newer
// ones, in order, each after it is durable. listener must not call the control group.
func (c *Client) Subscribe(listener func(*control.Configuration)) {
	defer c.lockAdoption()()
	c.listeners = append(c.listeners, listener)
	listener(c.GetConfiguration())
}

// GetStatistics returns the current counters.
func (c *Client) GetStatistics() Statistics {
	return Statistics{Renewals: c.renewalCount.Load(), RenewalFailures: c.renewalFailureCount.Load()}
}

// checkConfiguration returns an error unless the node may adopt configuration.
func (c *Client) checkConfiguration(configuration *control.Configuration) error {
	if err := c.stopIfUnusable(configuration); err != nil {
		return err
	}
	return c.checkSuccessor(configuration)
}

// stopIfUnusable stops the node if its release or one of its keys does not fit configuration.
func (c *Client) stopIfUnusable(configuration *control.Configuration) error {
	err := errors.Join(configuration.CheckFormat(), c.checkSecretsKey(configuration), c.checkMasterKey(configuration))
	if err != nil {
		c.options.OnFatal(err)
	}
	return err
}

// installConfiguration persists a newer Configuration and then publishes it.
func (c *Client) installConfiguration(configuration *control.Configuration) error {
	if err := c.keepLostState(configuration); err != nil {
		return err
	}
	if err := c.checkSave("the control configuration", c.files.SaveConfiguration(configuration)); err != nil {
		return err
	}
	c.inheritWatermarks(configuration)
	if configuration.PromotesRestoredDisks(c.self.GetSite()) {
		c.promotedGeneration.Store(configuration.GetGeneration())
	}
	previous := c.configuration.Swap(configuration)
	if err := c.forgetSuccessor(configuration); err != nil {
		c.options.Logger.Warn("obsolete record of a forced failover not removed", "error", err)
	}
	c.setLeaseConfiguration(configuration)
	if configuration.IsRetired(c.self) {
		c.options.OnFatal(fmt.Errorf("node %s: %w", c.self, ErrRetired))
		return nil
	}
	if configuration.Epoch != previous.Epoch {
		c.options.Logger.Info("epoch activated", "epoch", configuration.Epoch, "primary", configuration.GetPrimary())
		wait.Notify(c.renewNow)
	}
	for _, listener := range c.listeners {
		listener(configuration)
	}
	return nil
}

// adoptApplied adopts what the node's own replica of the control group applies.
func (c *Client) adoptApplied(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.onApplied:
			if err := c.Adopt(c.applied.Load()); err != nil && !errors.Is(err, errNoSpace) {
				c.options.OnFatal(err)
			}
		}
	}
}

func (c *Client) handleExchange(ctx context.Context, from topology.NodeID, request exchangeMessage) (exchangeMessage, error) {
	if c.GetConfiguration().IsRetired(from) {
		request.Configuration = nil
	}
	if err := c.authorizeOperatorOffer(ctx, request.Configuration); err != nil {
		return exchangeMessage{}, err
	}
	err := c.adoptFrom(ctx, request.CatalogSource, request.Configuration)
	if from == transport.Operator {
		c.recordOperatorOffer(request.Configuration)
	}
	if err != nil {
		return exchangeMessage{}, err
	}
	configuration := c.GetConfiguration()
	response := exchangeMessage{Revision: configuration.Revision, HasEarlierState: c.minRevision > 0 || c.hasEarlierState.Load()}
	// A retired node's own copy has a stale catalog, and a member that adopted it would keep revoked keys.
	if configuration.Revision > request.Revision && (!configuration.IsRetired(c.self) || configuration.IsRetired(from)) {
		response.Configuration = configuration
	}
	return response, nil
}

func (c *Client) handleReportShards(ctx context.Context, _ topology.NodeID, epoch object.Epoch) (NodeReport, error) {
	if epoch != 0 {
		if err := c.transport.RequireRole(ctx, pki.RoleFailover, "advance_epoch", ""); err != nil {
			return NodeReport{}, err
		}
		c.replicas.AdvanceEpoch(ctx, epoch)
	}
	return c.getReport(), nil
}

func (c *Client) getReport() NodeReport {
	return NodeReport{
		IsLeased:          c.GetRole().Role == RolePrimary,
		HoldsForwarding:   c.forwardingHoldCount.Load() > 0,
		Shards:            c.listShardReports(),
		Disk:              c.replicas.GetDiskUsage(),
		Latencies:         c.replicas.GetLatencies(),
		FailedLinks:       c.ListFailedLinks(),
		MaxClusterVersion: release.MaxClusterVersion,
		HasNoPlaintext:    c.options.HasNoPlaintext != nil && c.options.HasNoPlaintext(),
		SecretsKeyID:      c.options.SecretsKey.GetID(),
	}
}
