package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// commandTimeout bounds an operator command that another fault may block.
	commandTimeout = 15 * time.Second
	pollInterval   = 200 * time.Millisecond
)

// deployment is the system under test, with the log of what was done to it.
type deployment struct {
	cluster *devcluster.Cluster
	admin   *admin.Client
	binary  string
	history *history.History // Its clock stamps events and pauses.
	events  *os.File

	mutex   sync.Mutex
	pauses  []history.Pause
	retired []topology.NodeID
}

func newDeployment(cluster *devcluster.Cluster, options Options, record *history.History) (*deployment, error) {
	client, err := admin.Dial(cluster.GetConfig())
	if err != nil {
		return nil, err
	}
	events, err := os.Create(filepath.Join(options.Directory, "faults.txt"))
	if err != nil {
		return nil, errors.Join(err, client.Close())
	}
	return &deployment{cluster: cluster, admin: client, binary: options.Binary, history: record, events: events}, nil
}

func (d *deployment) close() { _, _ = d.admin.Close(), d.events.Close() }

// logEvent appends a line to faults.txt, with the clock of the nodes' logs and that of history.txt.
func (d *deployment) logEvent(format string, arguments ...any) {
	_, _ = fmt.Fprintf(d.events, "%s %7.3fs %s\n", time.Now().Format("15:04:05.000"), d.history.GetTime().Seconds(), fmt.Sprintf(format, arguments...))
}

func (d *deployment) addPause(node topology.NodeID, start time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.pauses = append(d.pauses, history.Pause{Node: d.findEndpointOwner(node), Start: start, End: d.history.GetTime()})
}

func (d *deployment) listPauses() []history.Pause {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.pauses)
}

// listMembers returns the nodes at site that have not been replaced.
func (d *deployment) listMembers(site topology.Site) []topology.NodeID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.DeleteFunc(d.cluster.ListNodes(site), func(node topology.NodeID) bool { return slices.Contains(d.retired, node) })
}

// runCommand runs an operator command against the deployment.
func (d *deployment) runCommand(ctx context.Context, arguments ...string) error {
	line := strings.Join(arguments, " ")
	d.logEvent("run %s", line)
	command := exec.CommandContext(ctx, d.binary, arguments...)
	command.Env = append(os.Environ(), d.cluster.GetEnvironment()...)
	output, err := command.CombinedOutput()
	d.logEvent("%s returned %v: %q", line, err, output)
	if err != nil {
		return fmt.Errorf("epochstore %s: %w: %s", line, err, output)
	}
	return nil
}

// findPrimary returns the owner of the latest epoch that any node reports.
func (i *injection) findPrimary() topology.Site {
	status, err := i.admin.GetStatus(i.ctx)
	if err != nil { // Every node is down, so either cluster is as good a target.
		return topology.ClusterA
	}
	return status.Primary
}

// waitForStatus polls the status until check accepts it, or a node crashes.
func (d *deployment) waitForStatus(ctx context.Context, check func(*admin.Status) error) error {
	var crashes error
	err := retryUntilSuccess(ctx, func() error {
		if crashes = d.cluster.FindCrashes(); crashes != nil {
			return nil
		}
		status, err := d.admin.GetStatus(ctx)
		if err != nil {
			return err
		}
		return check(status)
	})
	return errors.Join(err, crashes)
}

// waitUntilReplicated returns when CheckReplicated accepts the status.
func (d *deployment) waitUntilReplicated(ctx context.Context) error {
	return d.waitForStatus(ctx, CheckReplicated)
}

// CheckReplicated returns nil if every node runs, every replica can vote and every pack is at full strength.
func CheckReplicated(status *admin.Status) error {
	replicaCount := 0
	for _, node := range status.Nodes {
		switch replicaCount += node.Replicas; {
		case !node.IsReachable:
			return fmt.Errorf("node %s is unreachable: %s", node.ID, node.Error)
		case node.RecoveringReplicas > 0:
			return fmt.Errorf("node %s has %d recovering replicas", node.ID, node.RecoveringReplicas)
		case node.IsLeaving:
			return fmt.Errorf("node %s has not left yet", node.ID)
		}
	}
	if expected := len(topology.Clusters) * placement.ReplicaCount * status.ShardCount; replicaCount < expected {
		return fmt.Errorf("the nodes host %d replicas, expected %d", replicaCount, expected)
	}
	for site, cluster := range status.Clusters {
		if cluster.Packs == nil || !cluster.Packs.IsAtFullStrength {
			return fmt.Errorf("the packs of cluster %s are not known to be at full strength: %+v", site, cluster.Packs)
		}
	}
	return nil
}

// waitUntilServing returns when the deployment has recovered from every fault,
// and each node of the primary acknowledges a write.
func (d *deployment) waitUntilServing(ctx context.Context, clients *load) error {
	return d.waitForStatus(ctx, func(status *admin.Status) error {
		if status.Pending != nil {
			return fmt.Errorf("epoch %d is still pending", status.Pending.Epoch)
		}
		if err := CheckReplicated(status); err != nil {
			return err
		}
		nodes := d.listMembers(status.Primary)
		for index, node := range nodes {
			nodes[index] = d.findEndpointOwner(node)
		}
		return clients.writeThroughEveryNode(nodes)
	})
}

func (d *deployment) waitUntilDrained(ctx context.Context) error {
	return d.waitForStatus(ctx, CheckDrained)
}

// CheckDrained returns nil if status is settled. Its error names the unmet conditions and the diagnosed problems.
func CheckDrained(status *admin.Status) error {
	sentences := status.ListUnsettled()
	if len(sentences) == 0 {
		return nil
	}
	for _, problem := range status.Problems {
		sentences = append(sentences, problem.Title+": "+problem.Detail)
	}
	return fmt.Errorf("the clusters have not drained in epoch %d:\n%s", status.Epoch, strings.Join(sentences, "\n"))
}

// retryUntilSuccess calls attempt for up to recoveryTimeout, and returns its last error.
func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	deadline := time.Now().Add(recoveryTimeout)
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || wait.Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("no recovery within %v: %w", recoveryTimeout, err)
		}
	}
}
