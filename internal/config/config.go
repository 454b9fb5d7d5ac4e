// Package config reads, validates and generates the one file that describes a deployment.
package config

import (
	"crypto/tls"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/topology"
)

// FormatVersion is the only format_version that this build reads.
const FormatVersion = 1

// File is the content of epochstore.toml. Every node and every operator uses the same file.
// Relative paths are relative to the directory of the file.
type File struct {
	FormatVersion        int       `toml:"format_version"`
	DeploymentID         string    `toml:"deployment_id" comment:"Stamped on every data directory. Never change it."`
	CreatedAt            time.Time `toml:"created_at"`
	IsCreatedEncrypted   bool      `toml:"created_encrypted,omitempty" comment:"Every node has had a master key since its first start. Never change it."`
	ShardCount           int       `toml:"shard_count" comment:"Fixed at the first start."`
	DataDirectory        string    `toml:"data_directory" comment:"Each node stores its data in a subdirectory with its name."`
	PackDirectories      []string  `toml:"pack_directories,omitempty" comment:"One mount point per pack disk, with a subdirectory for each node. If empty, packs stay in data_directory."`
	CertificateDirectory string    `toml:"certificate_directory"`
	SecretsKeyID         string    `toml:"secrets_key_id,omitempty" comment:"Identifies secrets.key in certificate_directory."`
	AutomaticFailover    bool      `toml:"automatic_failover"`
	SegmentSize          int       `toml:"segment_size,omitempty"`       // In bytes; zero selects the log's default.
	IndexMemoryBytes     int       `toml:"index_memory_bytes,omitempty"` // Zero selects the row store's default.
	PackAgeSeconds       int       `toml:"pack_age_seconds,omitempty"`   // Zero selects the default.
	ScrubDays            int       `toml:"scrub_days,omitempty"`         // Zero selects the default.
	ReserveBytes         uint64    `toml:"reserve_bytes,omitempty"`      // Zero selects the log's default.

	Root       Credentials `toml:"root" comment:"The first S3 user. Read at the first start only."`
	S3         S3          `toml:"s3"`
	Console    Console     `toml:"console"`
	MasterKeys []MasterKey `toml:"master_key,omitempty"`
	Nodes      []Node      `toml:"node"`

	// Path is the absolute path of the file.
	Path string `toml:"-"`
}

// Credentials is an S3 access key.
type Credentials struct {
	AccessKey string `toml:"access_key"`
	SecretKey string `toml:"secret_key,omitempty"` // Empty in the file of a witness.
}

// S3 configures the S3 endpoint of every node.
type S3 struct {
	Region          string `toml:"region"`
	Domain          string `toml:"domain" comment:"Enables virtual-host addressing: BUCKET.domain."`
	CertificateFile string `toml:"certificate_file" comment:"With key_file, enables HTTPS."`
	KeyFile         string `toml:"key_file"`
	// LoadBalancerAddress is the [HOST]:PORT on which the generated HAProxy configuration listens.
	LoadBalancerAddress string `toml:"load_balancer_address,omitempty"`
	// TrustedProxies holds the load balancers whose X-Forwarded-For names the client. If it is nil, a node cannot tell a client
	// from a proxy, and refuses policies on aws:SourceIp. An empty list states that there is no proxy (journal/bucket-policies.md).
	TrustedProxies []netip.Prefix `toml:"trusted_proxies,omitzero"`
	// AccessLogDirectory enables a record of who requested what. It is off by default, because it takes
	// about 300 bytes of disk a request. Set it for audits, and rotate the files (journal/deployment-files.md).
	AccessLogDirectory string `toml:"access_log_directory,omitempty"`
}

// Console configures the web console and the metrics on each admin_address.
type Console struct {
	Password string `toml:"password" comment:"HTTP basic authentication, with the user name admin."`
}

// Node describes one process.
type Node struct {
	Name          topology.NodeID `toml:"name"`
	FailureDomain string          `toml:"failure_domain"`
	PeerAddress   string          `toml:"peer_address"`
	S3Address     string          `toml:"s3_address,omitempty"`
	AdminAddress  string          `toml:"admin_address"`
	// Listen is the HOST[:PORT] to listen on, if it differs from the addresses that others dial.
	Listen string `toml:"listen,omitempty"`
	// PackDirectories, unless it is empty, replaces File.PackDirectories.
	PackDirectories []string `toml:"pack_directories,omitempty"`
	// Added marks a node that was not a member at the first start of the deployment.
	Added bool `toml:"added,omitempty"`
	// Predecessor names the node whose addresses this one takes over.
	Predecessor topology.NodeID `toml:"predecessor,omitempty"`
}

// GetTopology returns the node as other packages describe it.
func (n Node) GetTopology() topology.Node {
	return topology.Node{
		ID:            n.Name,
		FailureDomain: n.FailureDomain,
		PeerAddress:   n.PeerAddress,
		S3Address:     n.S3Address,
		AdminAddress:  n.AdminAddress,
	}
}

// GetNodes returns every node in the file.
func (f *File) GetNodes() []topology.Node {
	nodes := make([]topology.Node, len(f.Nodes))
	for index, node := range f.Nodes {
		nodes[index] = node.GetTopology()
	}
	return nodes
}

// GetInitialNodes returns the members at the first start of the deployment.
func (f *File) GetInitialNodes() []topology.Node {
	var nodes []topology.Node
	for _, node := range f.Nodes {
		if !node.Added {
			nodes = append(nodes, node.GetTopology())
		}
	}
	return nodes
}

// FindNode returns the node named id.
func (f *File) FindNode(id topology.NodeID) (Node, error) {
	for _, node := range f.Nodes {
		if node.Name == id {
			return node, nil
		}
	}
	return Node{}, fmt.Errorf("%s has no node named %s", f.Path, id)
}

// GetEndpoints returns the S3 URL of each node of cluster.
func (f *File) GetEndpoints(cluster topology.Site) []string {
	var endpoints []string
	for _, node := range f.Nodes {
		if node.Name.GetSite() == cluster && !f.HasSuccessor(node.Name) {
			endpoints = append(endpoints, f.GetS3Scheme()+"://"+node.S3Address)
		}
	}
	return endpoints
}

// GetS3Scheme returns "https" if the S3 endpoints have a certificate, else "http".
func (f *File) GetS3Scheme() string {
	if f.S3.CertificateFile != "" {
		return "https"
	}
	return "http"
}

// GetDataDirectory returns the absolute path of the data directory of node id.
func (f *File) GetDataDirectory(id topology.NodeID) string {
	return filepath.Join(f.resolvePath(f.DataDirectory), id.String())
}

// GetAccessLogDirectory returns the absolute path of the directory of the access log of node id, or "" if it has none.
func (f *File) GetAccessLogDirectory(id topology.NodeID) string {
	if f.S3.AccessLogDirectory == "" || id.GetSite() == topology.Witness {
		return ""
	}
	return filepath.Join(f.resolvePath(f.S3.AccessLogDirectory), id.String())
}

// GetCertificateDirectory returns the absolute path of certificate_directory.
func (f *File) GetCertificateDirectory() string { return f.resolvePath(f.CertificateDirectory) }

// LoadTLS returns the mutual TLS configuration of identity, which is a node name or pki.Operator.
func (f *File) LoadTLS(identity string) (*tls.Config, error) {
	configuration, err := pki.LoadMutualTLS(f.GetCertificateDirectory(), identity)
	if err != nil {
		return nil, fmt.Errorf("certificate_directory: %w", err)
	}
	return configuration, nil
}

// LoadS3TLS returns the server configuration of the S3 endpoints, or nil if they serve plain HTTP.
func (f *File) LoadS3TLS() (*tls.Config, error) {
	if f.S3.CertificateFile == "" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(f.resolvePath(f.S3.CertificateFile), f.resolvePath(f.S3.KeyFile))
	if err != nil {
		return nil, fmt.Errorf("s3.certificate_file and s3.key_file: %w", err)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}, nil
}

func (f *File) resolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(f.Path), path)
}

// GetUnusedID returns the ID after the highest one that the file has at site.
func (f *File) GetUnusedID(site topology.Site) topology.NodeID {
	index := 0
	for _, node := range f.Nodes {
		if node.Name.GetSite() == site {
			index = max(index, node.Name.GetIndex()+1)
		}
	}
	return topology.NewNodeID(site, index)
}

// HasSuccessor reports whether another node has taken over the addresses of node id.
func (f *File) HasSuccessor(id topology.NodeID) bool {
	return slices.ContainsFunc(f.Nodes, func(node Node) bool { return node.Predecessor == id })
}
