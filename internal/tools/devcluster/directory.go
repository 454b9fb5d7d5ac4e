package devcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/tools/faultinject"
	"github.com/epochstore/epochstore/internal/topology"
)

// The entries of a cluster's directory, besides those of config.Create.
const (
	settingsFile   = "dev.json"
	supervisorFile = "supervisor.json"
	lockFile       = "dev.lock"
	faultTableFile = "faults"
	logDirectory   = "logs"
	dataDirectory  = "data"
	copyDirectory  = "disk-copies"
)

// failureDomainCount is the number of failure domains over which a cluster's nodes are spread.
const failureDomainCount = 5

// ErrRunning reports that the cluster in a directory is already running.
var ErrRunning = errors.New("the cluster is already running")

// settings marks a directory as a development cluster.
type settings struct {
	BasePort int `json:"base_port"`
}

// loadDirectory returns the configuration and the base port of the cluster in directory.
func loadDirectory(directory string) (*config.File, int, error) {
	var stored settings
	if err := readJSON(filepath.Join(directory, settingsFile), &stored); err != nil {
		return nil, 0, fmt.Errorf("%s holds no development cluster: %w", directory, err)
	}
	file, err := config.Load(filepath.Join(directory, config.FileName))
	return file, stored.BasePort, err
}

// openDeployment loads or creates the configuration, and returns the listener of the single endpoint.
func (c *Cluster) openDeployment() (listener net.Listener, err error) {
	if _, err := os.Stat(c.getPath(settingsFile)); errors.Is(err, fs.ErrNotExist) {
		return c.createDeployment()
	}
	if c.file, c.basePort, err = loadDirectory(c.options.Directory); err != nil {
		return nil, err
	}
	nodeCount, diskCount := len(c.file.GetInitialNodes())/2, max(1, len(c.file.PackDirectories))
	if cmp.Or(c.options.NodeCount, nodeCount) != nodeCount || cmp.Or(c.options.BasePort, c.basePort) != c.basePort ||
		cmp.Or(c.options.ShardCount, c.file.ShardCount) != c.file.ShardCount || cmp.Or(c.options.DiskCount, diskCount) != diskCount ||
		(c.options.HTTPS && c.file.GetS3Scheme() != "https") || (c.options.ManualFailover && c.file.AutomaticFailover) || (c.options.NoEncryption && len(c.file.MasterKeys) > 0) {
		return nil, fmt.Errorf("%s holds a cluster with other settings (nodes %d, shards %d, disks %d, base port %d, %s, automatic failover %t, encryption %t)",
			c.options.Directory, nodeCount, c.file.ShardCount, diskCount, c.basePort, c.file.GetS3Scheme(), c.file.AutomaticFailover, len(c.file.MasterKeys) > 0)
	}
	if c.file.SecretsKeyID == "" {
		if err := c.file.CreateSecretsKey(); err != nil {
			return nil, err
		}
	}
	return reservePorts(c.basePort, nodeCount)
}

func (c *Cluster) createDeployment() (listener net.Listener, err error) {
	nodeCount := cmp.Or(c.options.NodeCount, DefaultNodeCount)
	if nodeCount < config.MinFailureDomains || nodeCount > maxNodeCount {
		return nil, fmt.Errorf("the node count is %d, expected %d to %d", nodeCount, config.MinFailureDomains, maxNodeCount)
	}
	if c.options.BasePort == 0 {
		listener, err = ReserveFreePorts(nodeCount)
	} else {
		listener, err = reservePorts(c.options.BasePort, nodeCount)
	}
	if err != nil {
		return nil, err
	}
	c.basePort = int(getListenAddress(listener).Port())
	if err := c.writeDeployment(nodeCount); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

func (c *Cluster) writeDeployment(nodeCount int) (err error) {
	var nodes []config.Node
	for _, cluster := range topology.Clusters {
		for index := range nodeCount {
			nodes = append(nodes, c.describeNode(topology.NewNodeID(cluster, index)))
		}
	}
	mountPoints, err := c.createMountPoints()
	if err != nil {
		return err
	}
	c.file, err = config.Create(config.CreateOptions{
		Directory:       c.options.Directory,
		Nodes:           append(nodes, c.describeNode(topology.NewNodeID(topology.Witness, 0))),
		ShardCount:      c.options.ShardCount,
		PackAgeSeconds:  c.options.PackAgeSeconds,
		SegmentSize:     c.options.SegmentSize,
		DataDirectory:   dataDirectory,
		PackDirectories: mountPoints,
		Domain:          "localhost",
		HTTPS:           c.options.HTTPS,
		TrustedProxies:  []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")},
		ManualFailover:  c.options.ManualFailover,
		NoEncryption:    c.options.NoEncryption,
	})
	if err != nil {
		return err
	}
	if err := c.createPackDirectories(); err != nil {
		return err
	}
	return writeJSON(c.getPath(settingsFile), settings{BasePort: c.basePort})
}

func (c *Cluster) describeNode(id topology.NodeID) config.Node {
	return config.NewNode(id, loopback, getNodePort(c.basePort, id), "rack"+strconv.Itoa(id.GetIndex()%failureDomainCount))
}

// LoadEnvironment returns Cluster.GetEnvironment of the cluster in directory.
func LoadEnvironment(directory string) ([]string, error) {
	file, basePort, err := loadDirectory(directory)
	if err != nil {
		return nil, err
	}
	return buildEnvironment(file, basePort), nil
}

// OpenNode returns the configuration and the fault table for a node of the cluster in directory.
func OpenNode(directory string) (*config.File, *faultinject.Table, error) {
	file, _, err := loadDirectory(directory)
	if err != nil {
		return nil, nil, err
	}
	faults, err := faultinject.OpenTable(filepath.Join(directory, faultTableFile))
	return file, faults, err
}

func buildEnvironment(file *config.File, basePort int) []string {
	environment := []string{
		"AWS_ACCESS_KEY_ID=" + file.Root.AccessKey,
		"AWS_SECRET_ACCESS_KEY=" + file.Root.SecretKey,
		"AWS_REGION=" + file.S3.Region,
		"AWS_DEFAULT_REGION=" + file.S3.Region,
		"AWS_ENDPOINT_URL=" + formatEndpoint(file, basePort),
		"EPOCHSTORE_CONFIG=" + file.Path,
		"EPOCHSTORE_CONSOLE_URL=" + formatConsoleURL(file),
		"EPOCHSTORE_CONSOLE_PASSWORD=" + file.Console.Password,
		"EPOCHSTORE_ENDPOINTS_A=" + strings.Join(file.GetEndpoints(topology.ClusterA), ","),
		"EPOCHSTORE_ENDPOINTS_B=" + strings.Join(file.GetEndpoints(topology.ClusterB), ","),
	}
	if file.GetS3Scheme() == "https" {
		environment = append(environment, "AWS_CA_BUNDLE="+pki.GetAuthorityPath(file.GetCertificateDirectory()))
	}
	return environment
}

// LoadConsoleURL returns the address of a console of the cluster in directory.
func LoadConsoleURL(directory string) (string, error) {
	file, _, err := loadDirectory(directory)
	if err != nil {
		return "", err
	}
	return formatConsoleURL(file), nil
}

// formatConsoleURL prefers the witness, whose console outlasts the failure of either cluster.
func formatConsoleURL(file *config.File) string {
	index := slices.IndexFunc(file.Nodes, func(node config.Node) bool { return node.Name.GetSite() == topology.Witness })
	return "http://" + file.Nodes[max(index, 0)].AdminAddress
}

func formatEndpoint(file *config.File, basePort int) string {
	return file.GetS3Scheme() + "://" + formatAddress(basePort)
}

// lockDirectory takes the lock of the cluster in directory, or returns ErrRunning. The nodes inherit
// the lock, so it is free only when the supervisor and all nodes have exited.
func lockDirectory(directory string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(directory, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrRunning
		}
		return nil, errors.Join(fmt.Errorf("lock %s: %w", directory, err), file.Close())
	}
	return file, nil
}

func unlockDirectory(lock *os.File) error {
	return errors.Join(unix.Flock(int(lock.Fd()), unix.LOCK_UN), lock.Close())
}

func readJSON(path string, value any) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}

func writeJSON(path string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o600)
}
