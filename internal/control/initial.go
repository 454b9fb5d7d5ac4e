package control

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// RootUserName names the user that a new deployment starts with.
	RootUserName = "root"
	// DefaultRepairDelay outlasts a reboot, so that one does not move data.
	DefaultRepairDelay = 5 * time.Minute

	// InitialRevision is the Revision of a Configuration that a node derives from its own file.
	InitialRevision = 1
)

// InitialOptions describes a new deployment.
type InitialOptions struct {
	Nodes      []topology.Node // At least three in each cluster, and one witness.
	ShardCount int             // Positive. Package config chooses and checks it.
	RootKey    AccessKey       // From GenerateAccessKey. It is zero on a witness.
	SecretsKey *pki.SecretsKey
	CreatedAt  time.Time

	IsEncrypted              bool // Every node has a master key from its first start.
	DisableAutomaticFailover bool
	RepairDelay              time.Duration // Zero selects DefaultRepairDelay.
}

// NewInitialConfiguration returns the first Configuration of a deployment, in
// which cluster a is the primary. Without a RootKey, it is a placeholder of
// revision zero, which the Configuration of any other node replaces.
func NewInitialConfiguration(options InitialOptions) (*Configuration, error) {
	c := &Configuration{
		FormatVersion:  FormatVersion,
		ClusterVersion: release.MaxClusterVersion,
		IsEncrypted:    options.IsEncrypted,
		Epoch:          1,
		Epochs:         []EpochRecord{{Epoch: 1, Reason: ReasonInitial, State: EpochActive}},
		ShardCount:     options.ShardCount,
		Clusters:       map[topology.Site]*Cluster{},
		Catalog:        NewCatalog(),
		Settings: Settings{
			AutomaticFailover: !options.DisableAutomaticFailover,
			RepairDelay:       cmp.Or(options.RepairDelay, DefaultRepairDelay),
			MinDrainRate:      DefaultMinDrainRate,
		},
	}
	if err := c.addNodes(options.Nodes); err != nil {
		return nil, err
	}
	if count := len(c.ListNodes(topology.Witness)); count != 1 {
		return nil, fmt.Errorf("the deployment has %d witnesses, expected 1", count)
	}
	for _, site := range topology.Clusters {
		if err := c.placeCluster(site, 1); err != nil {
			return nil, err
		}
	}
	c.Voters = placement.ChooseVoters(c.Nodes, nil, c.GetPrimary())
	c.InitialVoters = c.Voters
	if options.RootKey.ID == "" {
		return c, nil
	}
	encryptionKey := options.SecretsKey.SelectOldestKey()
	if encryptionKey != nil {
		c.SecretsKeyID, c.EncryptionKeyID = options.SecretsKey.GetID(), encryptionKey.ID
	}
	return c.Apply(CreateUser{Name: RootUserName, Key: options.RootKey.EncryptSecret(encryptionKey), SecretsKeyID: c.SecretsKeyID}, options.CreatedAt)
}

// addNodes adds members whose IDs and peer addresses are not in use.
func (c *Configuration) addNodes(nodes []topology.Node) error {
	for _, node := range nodes {
		site := node.ID.GetSite()
		switch {
		case site < topology.ClusterA || site > topology.Witness:
			return newInvalidError("the node at %q has no valid ID", node.PeerAddress)
		case c.IsRetired(node.ID):
			return newInvalidError("node ID %s is retired and cannot be reused", node.ID)
		case node.PeerAddress == "":
			return newInvalidError("node %s has no peer address", node.ID)
		case node.FailureDomain == "" && site != topology.Witness:
			return newInvalidError("node %s has no failure domain", node.ID)
		}
		for _, member := range c.Nodes {
			if member.ID == node.ID {
				return newInvalidError("node ID %s is already in use", node.ID)
			}
			if member.PeerAddress == node.PeerAddress && !slices.Contains(c.Leaving, member.ID) {
				return newInvalidError("nodes %s and %s have the same peer address %s", member.ID, node.ID, node.PeerAddress)
			}
		}
		c.Nodes = append(c.Nodes, node)
	}
	c.sortNodes()
	return nil
}

func (c *Configuration) sortNodes() {
	slices.SortFunc(c.Nodes, func(x, y topology.Node) int { return cmp.Compare(x.ID, y.ID) })
}

// placeCluster starts an incarnation of the cluster at site on its current members.
func (c *Configuration) placeCluster(site topology.Site, incarnation uint32) error {
	placeShards := placement.PlaceShards
	if c.ClusterVersion < release.VersionRecoveryRules {
		placeShards = placement.PlaceShardsOnNeighbors
	}
	replicas, err := placeShards(c.ListNodes(site), c.ShardCount)
	if err != nil {
		return newInvalidError("cluster %s: %v", site, err)
	}
	c.Clusters[site] = &Cluster{Incarnation: incarnation, Placement: replicas, InitialPlacement: replicas}
	return nil
}

// GenerateAccessKey returns a random credential that belongs to no user yet.
func GenerateAccessKey() AccessKey {
	return AccessKey{ID: "EP" + rand.Text()[:18], Secret: Secret((rand.Text() + rand.Text())[:40])}
}

// deriveUserID returns a canonical user ID in S3's form, 64 hexadecimal digits,
// from the ID of the user's first access key.
func deriveUserID(accessKeyID string) object.UserID {
	digest := sha256.Sum256([]byte(accessKeyID))
	return object.UserID(hex.EncodeToString(digest[:]))
}
