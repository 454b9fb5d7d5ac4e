package config

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/topology"
)

// FileName is the name of the file that Create writes.
const FileName = "epochstore.toml"

const (
	shardsPerNode = 2
	s3Identity    = "s3"
)

// CreateOptions describes a new deployment. Directory and Nodes are required.
type CreateOptions struct {
	Directory     string // Receives the file and the certificates.
	Nodes         []Node
	ShardCount    int // The default follows the node count of the larger cluster.
	SegmentSize   int
	DataDirectory string
	Region        string
	Domain        string
	HTTPS         bool // Serve S3 with a certificate from the deployment's authority.
	// ManualFailover sets automatic_failover to false.
	ManualFailover bool
}

// Create writes the configuration, credentials and certificates of a new deployment.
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
	file.DataDirectory = cmp.Or(options.DataDirectory, file.DataDirectory)
	file.Root = Credentials{AccessKey: rand.Text()[:20], SecretKey: (rand.Text() + rand.Text())[:40]}
	file.Console.Password = rand.Text()
	file.S3.Region = cmp.Or(options.Region, file.S3.Region)
	file.S3.Domain = options.Domain
	file.Nodes = options.Nodes
	file.AutomaticFailover = !options.ManualFailover
	if options.HTTPS {
		file.S3.CertificateFile, file.S3.KeyFile = pki.GetPaths(file.CertificateDirectory, s3Identity)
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
	return file, file.Save()
}

func chooseShardCount(nodes []Node) int {
	nodeCounts := map[topology.Site]int{}
	for _, node := range nodes {
		nodeCounts[node.Name.GetSite()]++
	}
	return shardsPerNode * max(nodeCounts[topology.ClusterA], nodeCounts[topology.ClusterB], 1)
}

func (f *File) createCertificates() error {
	directory := f.GetCertificateDirectory()
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	authority, err := pki.NewAuthority(f.DeploymentID)
	if err != nil {
		return err
	}
	err = errors.Join(authority.Save(directory), authority.SaveIdentity(directory, pki.Operator))
	for _, node := range f.Nodes {
		err = errors.Join(err, authority.SaveIdentity(directory, node.Name.String(), node.getAdminHost()))
	}
	if f.S3.CertificateFile != "" {
		err = errors.Join(err, authority.SaveServer(directory, s3Identity, f.listS3Hosts()))
	}
	return err
}

// listS3Hosts returns the names under which clients may reach an S3 endpoint.
func (f *File) listS3Hosts() []string {
	var hosts []string
	if f.S3.Domain != "" {
		hosts = append(hosts, f.S3.Domain, "*."+f.S3.Domain)
	}
	for _, node := range f.Nodes {
		if host, _, err := net.SplitHostPort(node.S3Address); err == nil && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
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
	authority, err := pki.LoadAuthority(f.GetCertificateDirectory())
	if err != nil {
		return fmt.Errorf("certificate_directory: %w", err)
	}
	if err := authority.SaveIdentity(f.GetCertificateDirectory(), node.Name.String(), node.getAdminHost()); err != nil {
		return err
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
