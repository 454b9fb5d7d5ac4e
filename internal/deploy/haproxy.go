package deploy

import (
	"cmp"
	"net"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/topology"
)

// HAProxyFileName is the name of the load balancer's configuration.
const HAProxyFileName = "haproxy.cfg"

type loadBalancer struct {
	Address       string
	UsesHTTPS     bool
	AuthorityFile string
	Servers       []server
}

type server struct {
	Name                     topology.NodeID
	Address, CertificateName string
}

func describeLoadBalancer(file *config.File) []output {
	balancer := loadBalancer{Address: ":80", UsesHTTPS: file.S3.CertificateFile != "", AuthorityFile: "@system-ca"}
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
	return []output{{HAProxyFileName, HAProxyFileName, balancer}, {"haproxy.lua", "haproxy.lua", nil}}
}
