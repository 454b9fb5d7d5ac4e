package deploy

import (
	"cmp"
	"net"
	"strings"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/s3/routehint"
	"github.com/epochstore/epochstore/internal/topology"
)

// HAProxyFileName is the name of the load balancer's configuration.
const HAProxyFileName = "haproxy.cfg"

type loadBalancer struct {
	Address        string
	MaxConnections uint32
	UsesHTTPS      bool
	AuthorityFile  string
	Servers        []server
	Domains        []string

	MaxRoutedBodySize, LeaderLoadFactor, LeaderLoadMargin, MaxBucketCount int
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
	balancer.MaxConnections = file.S3.LoadBalancerMaxConnections
	certificateName := file.S3.Domain
	if generatedPath, _ := pki.GetPaths(file.CertificateDirectory, config.S3Identity); file.S3.CertificateFile == generatedPath {
		balancer.AuthorityFile, certificateName = pki.GetAuthorityPath("certificates"), config.S3Identity
	}
	for _, node := range file.Nodes {
		if host, _, err := net.SplitHostPort(node.S3Address); err == nil && !file.HasSuccessor(node.Name) {
			balancer.Servers = append(balancer.Servers, server{node.Name, node.S3Address, cmp.Or(certificateName, host)})
		}
	}
	return []output{{HAProxyFileName, HAProxyFileName, balancer}, {HAProxyFileName + ".lua", HAProxyFileName + ".lua", balancer}}
}
