// Package topology names the clusters, nodes and shards of a deployment.
package topology

import (
	"fmt"
	"math/bits"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/object"
)

// Site is one of the two clusters or the witness. The zero Site is none.
type Site uint8

// The sites of a deployment.
const (
	ClusterA Site = iota + 1
	ClusterB
	Witness
)

// Clusters lists the sites that store objects.
var Clusters = [2]Site{ClusterA, ClusterB}

var siteNames = [...]string{"", "a", "b", "witness"}

// GetOwner returns the cluster that issues the versions of epoch.
func GetOwner(epoch object.Epoch) Site {
	if epoch%2 == 1 {
		return ClusterA
	}
	return ClusterB
}

// GetPeer returns the other cluster. s must be ClusterA or ClusterB.
func (s Site) GetPeer() Site { return ClusterA + ClusterB - s }

func (s Site) String() string {
	if int(s) >= len(siteNames) {
		return "site" + strconv.Itoa(int(s))
	}
	return siteNames[s]
}

// ParseCluster parses "a" or "b".
func ParseCluster(name string) (Site, error) {
	for _, cluster := range Clusters {
		if name == cluster.String() {
			return cluster, nil
		}
	}
	return 0, fmt.Errorf("cluster %q is neither a nor b", name)
}

// ParseSite parses "a", "b" or "witness".
func ParseSite(name string) (Site, error) {
	for site := ClusterA; site <= Witness; site++ {
		if name == site.String() {
			return site, nil
		}
	}
	return 0, fmt.Errorf("site %q is not a, b or witness", name)
}

// MarshalText implements encoding.TextMarshaler.
func (s Site) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Site) UnmarshalText(text []byte) (err error) {
	if len(text) == 0 {
		*s = 0
		return nil
	}
	*s, err = ParseSite(string(text))
	return err
}

// NodeID identifies a process by site and index, as in "a3" or "witness0".
// The zero NodeID is none.
type NodeID uint32

// NewNodeID returns the ID of the node with the zero-based index at site.
func NewNodeID(site Site, index int) NodeID { return NodeID(site)<<16 | NodeID(uint16(index)) }

// GetSite returns the node's site.
func (n NodeID) GetSite() Site { return Site(n >> 16) }

// GetIndex returns the node's zero-based index at its site.
func (n NodeID) GetIndex() int { return int(uint16(n)) }

func (n NodeID) String() string {
	if n == 0 {
		return ""
	}
	return n.GetSite().String() + strconv.Itoa(n.GetIndex())
}

// ParseNodeID parses the form that String returns.
func ParseNodeID(name string) (NodeID, error) {
	for site := ClusterA; site <= Witness; site++ {
		prefix := site.String()
		if len(name) > len(prefix) && name[:len(prefix)] == prefix {
			if index, err := strconv.ParseUint(name[len(prefix):], 10, 16); err == nil {
				return NewNodeID(site, int(index)), nil
			}
		}
	}
	return 0, fmt.Errorf("node name %q is not a site and an index, such as a0, b12 or witness0", name)
}

// MarshalText implements encoding.TextMarshaler.
func (n NodeID) MarshalText() ([]byte, error) { return []byte(n.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *NodeID) UnmarshalText(text []byte) (err error) {
	if len(text) == 0 {
		*n = 0
		return nil
	}
	*n, err = ParseNodeID(string(text))
	return err
}

// Node describes one member of a deployment.
type Node struct {
	ID            NodeID `json:"id"`
	FailureDomain string `json:"failure_domain"`
	PeerAddress   string `json:"peer_address"`  // host:port of the mutual TLS transport.
	S3Address     string `json:"s3_address"`    // host:port; empty for the witness.
	AdminAddress  string `json:"admin_address"` // host:port of metrics and the console.
}

// ShardID is the zero-based index of a shard. It is the same in both clusters.
type ShardID uint32

// FindShard returns the shard that stores key. The hash is part of the storage format.
func FindShard(key object.Key, shardCount int) ShardID {
	key = key.GetObjectKey()
	shard, _ := bits.Mul64(xxh3.HashStringSeed(key.Name, uint64(key.Bucket)), uint64(shardCount))
	return ShardID(shard)
}
