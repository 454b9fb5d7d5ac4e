package deploy

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net"
	"strings"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/s3/routehint"
	"github.com/epochstore/epochstore/internal/topology"
)

// HAProxyFileName is the name of the load balancer's configuration.
const HAProxyFileName = "haproxy.cfg"

// haproxyScriptName is the name that the configuration derives from its own.
const haproxyScriptName = HAProxyFileName + ".lua"

// spareRetryCount is the number of retries that remain after a request has failed on every node.
const spareRetryCount = 3

type loadBalancer struct {
	Address       string
	UsesHTTPS     bool
	AuthorityFile string
	Servers       []server
	RetryCount    int
	HoldAddress   string // An abstract socket. Its name differs between the load balancers of one host.
	Domains       []string

	MaxRoutedBodySize, LeaderLoadFactor, LeaderLoadMargin, MaxBucketCount int // See package routehint.
}

type server struct {
	Name                     topology.NodeID
	Address, CertificateName string
}

func describeLoadBalancer(file *config.File) []output {
	balancer := loadBalancer{
		Address: ":80", UsesHTTPS: file.S3.CertificateFile != "", AuthorityFile: "@system-ca", Domains: strings.Fields(file.S3.Domain + " localhost"),
		MaxRoutedBodySize: routehint.MaxRoutedBodySize, MaxBucketCount: routehint.MaxBucketCount,
		LeaderLoadFactor: routehint.LeaderLoadFactor, LeaderLoadMargin: routehint.LeaderLoadMargin,
	}
	if balancer.UsesHTTPS {
		balancer.Address = ":443"
	}
	balancer.Address = cmp.Or(file.S3.LoadBalancerAddress, balancer.Address)
	certificateName := file.S3.Domain
	if generatedPath, _ := pki.GetPaths(file.CertificateDirectory, config.S3Identity); file.S3.CertificateFile == generatedPath {
		balancer.AuthorityFile, certificateName = pki.GetAuthorityPath("certificates"), config.S3Identity
	}
	for _, node := range file.Nodes {
		if host, _, err := net.SplitHostPort(node.S3Address); err == nil && !file.HasSuccessor(node.Name) {
			balancer.Servers = append(balancer.Servers, server{node.Name, node.S3Address, cmp.Or(certificateName, host)})
		}
	}
	balancer.RetryCount = len(balancer.Servers) + spareRetryCount
	balancer.HoldAddress = fmt.Sprintf("abns@epochstore-hold-%.8x", sha256.Sum256(fmt.Append(nil, balancer.Address, balancer.Servers)))
	return []output{{HAProxyFileName, HAProxyFileName, balancer}, {haproxyScriptName, haproxyScriptName, balancer}}
}
