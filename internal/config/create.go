package config

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/topology"
)

// FileName is the name of the file that Create writes.
const FileName = "epochstore.toml"

const shardsPerNode = 2

// CreateOptions describes a new deployment. Directory and Nodes are required.
type CreateOptions struct {
	Directory       string // Receives the file and the certificates.
	Nodes           []Node
	ShardCount      int // The default follows the node count of the larger cluster.
	PackAgeSeconds  int
	SegmentSize     int
	DataDirectory   string
	PackDirectories []string
	Region          string
	Domain          string
	HTTPS           bool // Serve S3 with a certificate from the deployment's authority.
	// NoEncryption creates no master keys, which saves about 3% of the CPU time of a write. It is off by default, because a
	// stolen disk would reveal its objects. Set it for disks that the operating system encrypts (journal/encryption-at-rest.md).
	NoEncryption bool
	// ManualFailover sets automatic_failover to false, so that no client meets a stale read without an operator's decision. It is off by default, because
	// writes then stop until the operator acts. Set it where that outage costs less than the stale reads (journal/failover-limits.md).
	ManualFailover bool

	LoadBalancerAddress string
	TrustedProxies      []netip.Prefix
	AccessLogDirectory  string
}

// Create writes the configuration, credentials, certificates and bootstrap token of a new deployment.
// It refuses to replace an existing one.
func Create(options CreateOptions) (*File, error) {
	path, err := filepath.Abs(filepath.Join(options.Directory, FileName))
	if err != nil {
		return nil, err
	}
	file := newDefaultFile()
	file.Path = path
	file.FormatVersion = FormatVersion
	file.DeploymentID = strings.ToLower(rand.Text())
	file.CreatedAt = time.Now().UTC().Truncate(time.Second)
	file.ShardCount = cmp.Or(options.ShardCount, chooseShardCount(options.Nodes))
	file.SegmentSize = options.SegmentSize
	file.PackAgeSeconds = options.PackAgeSeconds
	file.DataDirectory = cmp.Or(options.DataDirectory, file.DataDirectory)
	file.PackDirectories = options.PackDirectories
	file.Root = Credentials{AccessKey: rand.Text()[:20], SecretKey: (rand.Text() + rand.Text())[:40]}
	file.Console.Password = rand.Text()
	file.S3.Region = cmp.Or(options.Region, file.S3.Region)
	file.S3.Domain = options.Domain
	file.S3.LoadBalancerAddress = options.LoadBalancerAddress
	file.S3.TrustedProxies = options.TrustedProxies
	file.S3.AccessLogDirectory = options.AccessLogDirectory
	file.Nodes = options.Nodes
	file.AutomaticFailover = !options.ManualFailover
	if file.IsCreatedEncrypted = !options.NoEncryption; file.IsCreatedEncrypted {
		file.setDefaultMasterKeys()
	}
	if options.HTTPS {
		file.S3.CertificateFile, file.S3.KeyFile = pki.GetPaths(file.CertificateDirectory, S3Identity)
	}
	if err := file.Validate(); err != nil {
		return nil, err
	}
	for _, output := range []string{file.Path, file.GetCertificateDirectory()} {
		if _, err := os.Lstat(output); !errors.Is(err, fs.ErrNotExist) {
			return nil, cmp.Or(err, fmt.Errorf("%s already exists", output))
		}
	}
	if err := file.createCertificates(); err != nil {
		return nil, err
	}
	if err := file.createMasterKeyFiles(); err != nil {
		return nil, err
	}
	if err := file.CreateSecretsKey(); err != nil {
		return nil, err
	}
	token := file.GetBootstrapToken(vfs.Default)
	if err := token.Write(); err != nil {
		return nil, err
	}
	return file, os.Chmod(token.Path, 0o600)
}

func chooseShardCount(nodes []Node) int {
	nodeCounts := map[topology.Site]int{}
	for _, node := range nodes {
		nodeCounts[node.Name.GetSite()]++
	}
	return shardsPerNode * max(nodeCounts[topology.ClusterA], nodeCounts[topology.ClusterB], 1)
}

// AddNode issues a certificate for node, which joins a running deployment, and saves the file with
// the node appended. The certificate directory must hold the key of the authority.
func (f *File) AddNode(node Node) error {
	node.Added = true
	updated := *f
	updated.Nodes = append(slices.Clip(f.Nodes), node)
	if err := updated.Validate(); err != nil {
		return err
	}
	authority, err := f.loadAuthority()
	if err != nil {
		return err
	}
	if err := authority.SaveIdentity(f.GetCertificateDirectory(), node.Name.String(), node.getAdminHost()); err != nil {
		return err
	}
	if !slices.Equal(updated.listS3Hosts(), f.listS3Hosts()) {
		if err := updated.reissueS3Certificate(authority, authority); err != nil {
			return err
		}
	}
	if err := updated.Save(); err != nil {
		return err
	}
	f.Nodes = updated.Nodes
	return nil
}

// getAdminHost returns the host of admin_address, which Validate has checked.
func (n Node) getAdminHost() string {
	host, _, _ := net.SplitHostPort(n.AdminAddress)
	return host
}
