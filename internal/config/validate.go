package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/topology"
)

const (
	maxPackAgeSeconds   = 3600
	minSegmentSize      = 64 << 10
	maxSegmentSize      = 1 << 30
	minIndexMemoryBytes = 16 << 20
	maxIndexMemoryBytes = 16 << 30
	// MinFailureDomains is the number of failure domains that a cluster needs for three replicas.
	MinFailureDomains = 3

	maxShardCount   = 4096
	minSecretLength = 16
)

// Validate returns an error that names the first invalid setting.
func (f *File) Validate() error {
	switch {
	case f.FormatVersion == 0:
		return errors.New("format_version is missing")
	case f.FormatVersion != FormatVersion:
		return fmt.Errorf("format_version is %d, but this build reads only version %d", f.FormatVersion, FormatVersion)
	case f.DeploymentID == "":
		return errors.New("deployment_id is missing")
	case f.ShardCount < 1 || f.ShardCount > maxShardCount:
		return fmt.Errorf("shard_count is %d, expected 1 to %d", f.ShardCount, maxShardCount)
	case f.PackAgeSeconds < 0 || f.PackAgeSeconds > maxPackAgeSeconds:
		return fmt.Errorf("pack_age_seconds is %d, expected 1 to %d", f.PackAgeSeconds, maxPackAgeSeconds)
	case f.SegmentSize != 0 && (f.SegmentSize < minSegmentSize || f.SegmentSize > maxSegmentSize):
		return fmt.Errorf("segment_size is %d, expected %d to %d", f.SegmentSize, minSegmentSize, maxSegmentSize)
	case f.IndexMemoryBytes != 0 && (f.IndexMemoryBytes < minIndexMemoryBytes || f.IndexMemoryBytes > maxIndexMemoryBytes):
		return fmt.Errorf("index_memory_bytes is %d, expected %d to %d", f.IndexMemoryBytes, minIndexMemoryBytes, maxIndexMemoryBytes)
	case f.DataDirectory == "":
		return errors.New("data_directory is empty")
	case f.Root.AccessKey == "":
		return errors.New("root.access_key is missing")
	case f.Root.SecretKey != "" && len(f.Root.SecretKey) < minSecretLength:
		return fmt.Errorf("root.secret_key is shorter than %d characters", minSecretLength)
	case len(f.Console.Password) < minSecretLength:
		return fmt.Errorf("console.password is shorter than %d characters", minSecretLength)
	case f.S3.Region == "":
		return errors.New("s3.region is empty")
	case (f.S3.CertificateFile == "") != (f.S3.KeyFile == ""):
		return errors.New("s3.certificate_file and s3.key_file must be set together")
	case f.S3.LoadBalancerAddress != "" && !isListenAddress(f.S3.LoadBalancerAddress):
		return fmt.Errorf("s3.load_balancer_address is %q, expected host:port or :port", f.S3.LoadBalancerAddress)
	}
	if err := f.validateNodes(); err != nil {
		return err
	}
	return cmp.Or(validateSites(f.GetInitialNodes()), f.validateMasterKeys())
}

func (f *File) validateNodes() error {
	names := map[topology.NodeID]bool{}
	settingByAddress := map[string]string{}
	for index, node := range f.Nodes {
		switch {
		case node.Name.GetSite() < topology.ClusterA || node.Name.GetSite() > topology.Witness:
			return fmt.Errorf("[[node]] number %d needs a name such as a0, b12 or witness0", index+1)
		case names[node.Name]:
			return fmt.Errorf("node.name %s occurs twice", node.Name)
		case node.FailureDomain == "":
			return fmt.Errorf("failure_domain of node %s is missing", node.Name)
		case node.Listen != "" && !isHost(node.Listen) && !isHostPort(node.Listen):
			return fmt.Errorf("listen of node %s is %q, expected host or host:port", node.Name, node.Listen)
		}
		if err := f.validateDisks(node); err != nil {
			return err
		}
		names[node.Name] = true
		if f.HasSuccessor(node.Name) {
			continue
		}

		addresses := [][2]string{{"peer_address", node.PeerAddress}, {"admin_address", node.AdminAddress}}
		if node.Name.GetSite() != topology.Witness {
			addresses = append(addresses, [2]string{"s3_address", node.S3Address})
		} else if node.S3Address != "" {
			return fmt.Errorf("s3_address of node %s is set, but a witness does not serve S3", node.Name)
		}
		for _, entry := range addresses {
			setting, address := entry[0]+" of node "+node.Name.String(), entry[1]
			if !isHostPort(address) {
				return fmt.Errorf("%s is %q, expected host:port", setting, address)
			}
			if other, found := settingByAddress[address]; found {
				return fmt.Errorf("%s and %s are both %s", other, setting, address)
			}
			settingByAddress[address] = setting
		}
	}
	return nil
}

func isHostPort(address string) bool {
	host, portText, err := net.SplitHostPort(address)
	if err != nil || !isHost(host) {
		return false
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	return err == nil && port != 0
}

func isListenAddress(address string) bool {
	return isHostPort(address) || (strings.HasPrefix(address, ":") && isHostPort("0.0.0.0"+address))
}

func validateSites(initialNodes []topology.Node) error {
	domains := map[topology.Site]map[string]bool{topology.ClusterA: {}, topology.ClusterB: {}}
	witnessCount := 0
	for _, node := range initialNodes {
		if site := node.ID.GetSite(); site == topology.Witness {
			witnessCount++
		} else {
			domains[site][node.FailureDomain] = true
		}
	}
	for _, cluster := range topology.Clusters {
		if count := len(domains[cluster]); count < MinFailureDomains {
			return fmt.Errorf("the nodes of cluster %s have %d distinct values of failure_domain, expected at least %d",
				cluster, count, MinFailureDomains)
		}
	}
	if witnessCount != 1 {
		return fmt.Errorf("the deployment has %d initial witness nodes, expected exactly 1", witnessCount)
	}
	return nil
}
