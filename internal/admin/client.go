package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	reportTimeout = 2 * time.Second
	// failedNodeReportTimeout applies to a node that missed the previous report,
	// so that polling stays quick while nodes are down.
	failedNodeReportTimeout = reportConfirmationTimeout + 50*time.Millisecond
	// fullTimeoutInterval is the time between the rounds in which every node gets
	// reportTimeout, so that a distant node does not stay failed.
	fullTimeoutInterval = 10 * time.Second
	// relayDelay is longer than the transport needs to notice a silent link and choose the relay.
	relayDelay = 800 * time.Millisecond
	// leaderTimeout is how long a request waits for a shard to have a leader.
	leaderTimeout    = 5 * time.Second
	shardCallTimeout = time.Minute
	pollInterval     = 100 * time.Millisecond
)

// Client queries a deployment. It is safe for concurrent use.
type Client struct {
	transport     *transport.Transport
	ownsTransport bool

	mutex         sync.Mutex
	nodes         []topology.Node
	deployment    *deployment // The newest that any node has reported.
	latest        *snapshot
	fullTimeoutAt time.Time
	// recent holds the snapshots of GetStatus from which Traffic is derived, oldest first.
	recent []*snapshot
}

// Dial returns a client that authenticates with the operator certificate of
// file. It connects on first use.
func Dial(file *config.File) (*Client, error) {
	t, err := operator.NewTransport(file)
	if err != nil {
		return nil, err
	}
	client := NewClient(t, file.GetNodes())
	client.ownsTransport = true
	return client, nil
}

// NewClient returns a client that learns the members of the deployment from
// nodes. Status, inspection and drain reports work without the operator certificate.
func NewClient(t *transport.Transport, nodes []topology.Node) *Client {
	return &Client{transport: t, nodes: nodes}
}

// Close closes the transport that Dial created.
func (c *Client) Close() error {
	if !c.ownsTransport {
		return nil
	}
	return c.transport.Close()
}

// snapshot is one round of reports.
type snapshot struct {
	deployment *deployment
	takenAt    time.Time
	responses  map[topology.NodeID]nodeResponse
	// shards holds, for each cluster, the shards that have a confirmed leader.
	shards map[topology.Site]map[topology.ShardID]shardState
}

type nodeResponse struct {
	report *nodeReport
	err    error
}

type shardState struct {
	ShardReport
	leader topology.NodeID
}

// takeSnapshot asks every node for its report. It fails only if none answers.
func (c *Client) takeSnapshot(ctx context.Context) (*snapshot, error) {
	for {
		nodes, responses := c.collectReports(ctx)
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		current, err := c.adoptNewestDeployment(nodes, responses)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(current.Nodes, func(node topology.Node) bool { return !slices.Contains(nodes, node) }) {
			taken := newSnapshot(current, responses)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.latest = taken
			return taken, nil
		}
	}
}

func (c *Client) collectReports(ctx context.Context) ([]topology.Node, map[topology.NodeID]nodeResponse) {
	c.mutex.Lock()
	nodes, previous := c.nodes, c.latest
	if time.Since(c.fullTimeoutAt) >= fullTimeoutInterval {
		previous, c.fullTimeoutAt = nil, time.Now()
	}
	var request reportRequest
	if c.deployment != nil {
		request.KnownRevision = &c.deployment.Revision
	}
	c.mutex.Unlock()

	responses := make([]nodeResponse, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		timeout := reportTimeout
		if previous != nil && previous.responses[node.ID].err != nil {
			timeout = failedNodeReportTimeout
		}
		calls.Go(func() { responses[index] = c.fetchReport(ctx, node.ID, request, timeout) })
	}
	calls.Wait()
	responsesByNode := make(map[topology.NodeID]nodeResponse, len(nodes))
	for index, node := range nodes {
		responsesByNode[node.ID] = responses[index]
	}
	return nodes, responsesByNode
}

// fetchReport asks a node of the other cluster on the lane that the witness relays,
// so that a console still sees that cluster while the link is down.
func (c *Client) fetchReport(ctx context.Context, node topology.NodeID, request reportRequest, timeout time.Duration) nodeResponse {
	callNode := func(lane transport.Lane, timeout time.Duration) nodeResponse {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		report, err := transport.CallJSON[nodeReport](ctx, c.transport, node, lane, methodGetReport, request)
		return nodeResponse{report: &report, err: err}
	}
	if !transport.AreInOppositeClusters(c.transport.GetSelf(), node) {
		return callNode(transport.LaneRequest, timeout)
	}
	if first := callNode(transport.LaneControl, min(timeout, relayDelay)); first.err == nil || timeout <= relayDelay {
		return first
	}
	return callNode(transport.LaneControl, timeout)
}

func (c *Client) adoptNewestDeployment(nodes []topology.Node, responses map[topology.NodeID]nodeResponse) (*deployment, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	answerCount, lastError := 0, errors.New("the node list is empty")
	for _, node := range nodes {
		received := responses[node.ID]
		if received.err != nil {
			lastError = received.err
			continue
		}
		answerCount++
		if offered := received.report.Deployment; offered != nil && (c.deployment == nil || offered.Revision.isAfter(c.deployment.Revision)) {
			c.deployment, c.nodes = offered, offered.Nodes
			if c.transport.GetSelf() == transport.Operator {
				c.transport.SetNodes(c.nodes)
			}
		}
	}
	if answerCount == 0 {
		return nil, fmt.Errorf("none of the %d nodes answered: %w", len(nodes), lastError)
	}
	return c.deployment, nil
}

func newSnapshot(current *deployment, responses map[topology.NodeID]nodeResponse) *snapshot {
	s := &snapshot{
		deployment: current,
		takenAt:    time.Now(),
		responses:  responses,
		shards:     map[topology.Site]map[topology.ShardID]shardState{topology.ClusterA: {}, topology.ClusterB: {}},
	}
	for _, node := range current.Nodes {
		cluster, received := node.ID.GetSite(), responses[node.ID]
		if received.err != nil || cluster == topology.Witness {
			continue
		}
		for _, report := range received.report.Shards {
			if status := &report.Status; status.PeerIncarnation != uint64(current.Clusters[cluster.GetPeer()].GetShardIncarnation(report.ID)) {
				// What the shard has shipped went to another incarnation of the peer.
				status.Shipped, status.IsCopying = object.Version{}, true
			}
			// If the leadership moved during the round, either report is current enough.
			s.shards[cluster][report.ID] = shardState{ShardReport: report, leader: node.ID}
		}
	}
	return s
}

// shardAddress names a shard of one cluster.
type shardAddress struct {
	cluster topology.Site
	id      topology.ShardID
}

// callShard calls an idempotent method on a shard's leader, and follows changes
// of leader for leaderTimeout. The client must have taken a snapshot.
func callShard[Output, Input any](ctx context.Context, c *Client, address shardAddress, method transport.Method, input Input) (output Output, err error) {
	c.mutex.Lock()
	current := c.latest
	c.mutex.Unlock()
	var failingSince time.Time
	for {
		err = errors.New("no leader is reachable")
		if state, found := current.shards[address.cluster][address.id]; found {
			attempt, cancel := context.WithTimeout(ctx, shardCallTimeout)
			output, err = transport.CallJSON[Output](attempt, c.transport, state.leader, transport.LaneBulk, method, shardRequest[Input]{address.id, input})
			cancel()
		}
		if err == nil {
			return output, nil
		}
		if failingSince.IsZero() {
			failingSince = time.Now()
		}
		_, isHandlerError := errors.AsType[*transport.Error](err)
		if (isHandlerError && !errors.Is(err, errNotLeader)) || time.Since(failingSince) >= leaderTimeout {
			return output, fmt.Errorf("shard %d of cluster %s: %w", address.id, address.cluster, err)
		}
		if current, err = c.pollSnapshot(ctx); err != nil {
			return output, err
		}
	}
}

// pollSnapshot takes a snapshot after pollInterval.
func (c *Client) pollSnapshot(ctx context.Context) (*snapshot, error) {
	if err := wait.Sleep(ctx, pollInterval); err != nil {
		return nil, err
	}
	return c.takeSnapshot(ctx)
}

// waitForSnapshot polls until check accepts a snapshot, beginning with taken. After leaderTimeout it returns the error of check.
func (c *Client) waitForSnapshot(ctx context.Context, taken *snapshot, check func(*snapshot) error) (_ *snapshot, err error) {
	for start := time.Now(); err == nil; taken, err = c.pollSnapshot(ctx) {
		if err := check(taken); err == nil || time.Since(start) >= leaderTimeout {
			return taken, err
		}
	}
	return nil, err
}
