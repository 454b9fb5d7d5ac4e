package controlrpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// Nodes that have lost their disks look like those of a new deployment. So a node creates the replicas
// of the initial Configuration only after each of its members has answered that it has no earlier state, and with a permission.

// firstStartLogInterval is the time between two log records about the nodes that delay the first start.
const firstStartLogInterval = 10 * time.Second

// RecordEarlierState makes this node prevent the start of a new deployment, because its disks hold data of an existing one.
func (c *Client) RecordEarlierState() { c.hasEarlierState.Store(true) }

// SubscribeAssignments is Subscribe for the listener that creates the node's replicas. It withholds
// the initial Configuration until the deployment is known to be new. Call it once, before Start.
func (c *Client) SubscribeAssignments(listener func(*control.Configuration)) {
	c.onFirstStart = listener
	c.Subscribe(func(configuration *control.Configuration) {
		if !c.isInitial(configuration) {
			listener(configuration)
		}
	})
}

// isInitial reports whether known derives from a configuration file. One with a damaged catalog does not, although its Revision is zero.
func (c *Client) isInitial(known *control.Configuration) bool {
	return max(known.Revision, c.minRevision) <= control.InitialRevision
}

// confirmFirstStart calls onFirstStart once every initial member has answered as an empty node and the start is permitted, unless a later Configuration arrives first.
func (c *Client) confirmFirstStart(ctx context.Context) {
	unconfirmed, loggedAt := c.options.Initial.ListMemberIDs(), time.Now()
	for c.options.Initial.IsMember(c.self) && c.isInitial(c.GetConfiguration()) {
		empty, used := c.FindEmptyNodes(ctx, unconfirmed)
		if unconfirmed = control.SubtractNodes(unconfirmed, empty); len(unconfirmed) == 0 {
			if !c.waitForBootstrapPermission(ctx) {
				return
			}
			c.restartCheck.isPassed.Store(true) // Every member has answered.
			unlock := c.lockAdoption()
			if known := c.GetConfiguration(); c.isInitial(known) {
				c.onFirstStart(known)
			}
			unlock()
			return
		}
		if time.Since(loggedAt) >= firstStartLogInterval {
			loggedAt = time.Now()
			c.options.Logger.Warn("not starting a new deployment", "silent_nodes", control.SubtractNodes(unconfirmed, used), "nodes_with_data", used)
		}
		retryDelay := searchInterval
		if len(used) > 0 {
			retryDelay = exchangeTimeout
		}
		if wait.Sleep(ctx, retryDelay) != nil {
			return
		}
	}
}

// FindEmptyNodes divides those of nodes that answer by whether they have state of an existing deployment. It adopts the newest Configuration.
func (r *Remote) FindEmptyNodes(ctx context.Context, nodes []topology.NodeID) (empty, used []topology.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	var mutex sync.Mutex
	answered := CallNodes(nodes, func(node topology.NodeID) error {
		response, err := r.callExchange(ctx, node, nil)
		if response.Revision > control.InitialRevision || response.HasEarlierState {
			mutex.Lock()
			defer mutex.Unlock()
			used = append(used, node)
		}
		return err
	})
	slices.Sort(used)
	return control.SubtractNodes(answered, used), used
}
