// Package devcluster runs a whole deployment as processes on the loopback interface, and injects faults.
//
// The process that calls Start supervises the nodes. They exit when it does, however it ends.
package devcluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/tools/faultinject"
	"github.com/epochstore/epochstore/internal/topology"
)

// DefaultNodeCount is the default of Options.NodeCount.
const DefaultNodeCount = 20

const pollInterval = 20 * time.Millisecond

// Options configures Start. Only Directory is required. If Directory already holds a cluster, it
// restarts with its own settings, and a nonzero option that differs from them is an error.
type Options struct {
	Directory  string
	NodeCount  int  // Per cluster.
	ShardCount int  // The default follows NodeCount.
	DiskCount  int  // Pack disks per node. Zero keeps the packs in the data directory.
	BasePort   int  // The port of the single endpoint; nodes use the next ones. Zero selects free ports.
	HTTPS      bool // Serve S3 over HTTPS. GetAuthorityPath names the certificate to trust.
	// PackAgeSeconds sets pack_age_seconds. A small one makes packing and rewrites frequent.
	PackAgeSeconds int
	// SegmentSize sets segment_size. A small one makes checkpoints and compaction frequent.
	SegmentSize int
	// ManualFailover sets automatic_failover to false.
	ManualFailover bool
	// NoEncryption is that of config.CreateOptions.
	NoEncryption bool
	// Binary is the epochstore executable that the nodes run. The default is the current executable.
	Binary string
	// Environment holds additional KEY=VALUE entries for the nodes.
	Environment []string
}

// Cluster is a running development deployment. Its methods are safe for concurrent use until Stop.
type Cluster struct {
	options  Options
	lock     *os.File
	basePort int
	// coreCount is read once, because a benchmark lowers GOMAXPROCS afterwards.
	coreCount int
	faults    *faultinject.Table
	endpoint  *endpoint

	mutex     sync.Mutex
	file      *config.File
	processes map[topology.NodeID]*process
	isStopped bool
}

// Start creates or reopens the cluster in options.Directory, starts every node, and returns when one
// of its two clusters accepts writes. ctx bounds the start only.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{options: options, coreCount: runtime.GOMAXPROCS(0), processes: map[topology.NodeID]*process{}}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if c.options.Binary == "" {
		if c.options.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if c.options.Directory, err = filepath.Abs(c.options.Directory); err != nil {
		return err
	}
	if err := os.MkdirAll(c.getPath(logDirectory), 0o700); err != nil {
		return err
	}
	if c.lock, err = lockDirectory(c.options.Directory); err != nil {
		return err
	}
	if err := writeJSON(c.getPath(supervisorFile), supervisorState{PID: os.Getpid()}); err != nil {
		return err
	}
	listener, err := c.openDeployment()
	if err != nil {
		return err
	}
	if err := c.startEndpoint(listener); err != nil {
		return errors.Join(err, listener.Close())
	}
	if err := os.RemoveAll(c.getPath(faultTableFile)); err != nil {
		return err
	}
	if c.faults, err = faultinject.OpenTable(c.getPath(faultTableFile)); err != nil {
		return err
	}
	if err := c.startNodes(c.ListNodes(topology.Witness, topology.ClusterA, topology.ClusterB)); err != nil {
		return err
	}
	return c.waitUntil(ctx, "a cluster accepts writes", func() bool {
		return c.isLive(topology.ClusterA) && c.isLive(topology.ClusterB) &&
			(c.isWritable(topology.ClusterA) || c.isWritable(topology.ClusterB))
	})
}

func (c *Cluster) startEndpoint(listener net.Listener) error {
	serverTLS, err := c.file.LoadS3TLS()
	if err != nil {
		return err
	}
	roots, err := pki.LoadRoots(c.file.GetCertificateDirectory())
	if err != nil {
		return err
	}
	if serverTLS != nil {
		listener = tls.NewListener(listener, serverTLS)
	}
	c.endpoint = startEndpoint(listener, c.file.GetS3Scheme(), &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12})
	for _, node := range c.file.Nodes {
		c.endpoint.addBackend(node)
	}
	return nil
}

// Stop kills every node and waits for it to exit. The data stays. Stop may be called more than once.
func (c *Cluster) Stop() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return nil
	}
	c.isStopped = true
	for _, process := range c.processes {
		process.requestKill()
	}
	for _, process := range c.processes {
		<-process.exited
	}
	var err error
	if c.endpoint != nil {
		err = c.endpoint.close()
	}
	if c.faults != nil {
		err = errors.Join(err, c.faults.Close())
	}
	if c.lock != nil {
		err = errors.Join(err, unlockDirectory(c.lock))
	}
	return err
}

// GetConfig returns the current configuration: credentials, node addresses and the path of the file.
// The caller must not modify it.
func (c *Cluster) GetConfig() *config.File {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.file
}

// GetEndpoint returns the URL of the single S3 endpoint, which follows the primary.
func (c *Cluster) GetEndpoint() string { return formatEndpoint(c.GetConfig(), c.basePort) }

// GetEndpoints returns the S3 URL of each node of cluster.
func (c *Cluster) GetEndpoints(cluster topology.Site) []string {
	return c.GetConfig().GetEndpoints(cluster)
}

// GetAuthorityPath returns the path of the certificate that HTTPS clients must trust.
func (c *Cluster) GetAuthorityPath() string {
	return pki.GetAuthorityPath(c.GetConfig().GetCertificateDirectory())
}

// GetEnvironment returns the KEY=VALUE entries that point S3 clients and operator commands at the cluster.
func (c *Cluster) GetEnvironment() []string { return buildEnvironment(c.GetConfig(), c.basePort) }

// GetLogPath returns the file that receives the output of node id across its restarts.
func (c *Cluster) GetLogPath(id topology.NodeID) string {
	return c.getPath(logDirectory, id.String()+".log")
}

// ListNodes returns the nodes at sites, running or not.
func (c *Cluster) ListNodes(sites ...topology.Site) []topology.NodeID {
	var ids []topology.NodeID
	for _, node := range c.GetConfig().Nodes {
		if slices.Contains(sites, node.Name.GetSite()) {
			ids = append(ids, node.Name)
		}
	}
	return ids
}

// WaitUntilWritable returns when every running, unpaused node of cluster holds a lease.
func (c *Cluster) WaitUntilWritable(ctx context.Context, cluster topology.Site) error {
	return c.waitUntil(ctx, "cluster "+cluster.String()+" accepts writes", func() bool { return c.isWritable(cluster) })
}

// WaitUntilLive returns when every running, unpaused node of cluster answers on its S3 port.
func (c *Cluster) WaitUntilLive(ctx context.Context, cluster topology.Site) error {
	return c.waitUntil(ctx, "cluster "+cluster.String()+" answers requests", func() bool { return c.isLive(cluster) })
}

func (c *Cluster) isWritable(cluster topology.Site) bool { return c.hasHealth(cluster, healthPrimary) }

func (c *Cluster) isLive(cluster topology.Site) bool { return c.hasHealth(cluster, healthLive) }

// hasHealth reports whether cluster has active nodes and a new probe finds each at expected or above.
func (c *Cluster) hasHealth(cluster topology.Site, expected health) bool {
	activeCount := 0
	for _, id := range c.ListNodes(cluster) {
		if process := c.getRunningProcess(id); process != nil && !process.isPaused.Load() {
			if c.endpoint.probeNode(id) < expected {
				return false
			}
			activeCount++
		}
	}
	return activeCount > 0
}

// waitUntil polls condition. It fails early if a node exits on its own while it waits.
func (c *Cluster) waitUntil(ctx context.Context, description string, condition func() bool) error {
	startedAt := time.Now()
	for {
		isMet := condition()
		if err := c.findCrashes(startedAt); err != nil || isMet {
			return err
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("wait until %s (logs are in %s): %w", description, c.getPath(logDirectory), err)
		}
	}
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(append([]string{c.options.Directory}, elements...)...)
}
