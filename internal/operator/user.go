package operator

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// CreateUser adds a user and returns its first access key, with the secret.
func (o *Operator) CreateUser(ctx context.Context, name string, secretsKey *pki.SecretsKey) (control.AccessKey, error) {
	return o.issueKey(ctx, name, secretsKey, func(key control.AccessKey, secretsKeyID string) control.Command {
		return control.CreateUser{Name: name, Key: key, SecretsKeyID: secretsKeyID}
	})
}

// AddAccessKey returns a further access key of the named user, with the secret.
func (o *Operator) AddAccessKey(ctx context.Context, name string, secretsKey *pki.SecretsKey) (control.AccessKey, error) {
	return o.issueKey(ctx, name, secretsKey, func(key control.AccessKey, secretsKeyID string) control.Command {
		return control.AddAccessKey{UserName: name, Key: key, SecretsKeyID: secretsKeyID}
	})
}

func (o *Operator) issueKey(ctx context.Context, name string, secretsKey *pki.SecretsKey, newCommand func(control.AccessKey, string) control.Command) (control.AccessKey, error) {
	configuration, err := o.Refresh(ctx)
	if err != nil {
		return control.AccessKey{}, err
	}
	encryptionKey, err := configuration.SelectEncryptionKey(secretsKey)
	if err != nil {
		return control.AccessKey{}, err
	}
	key := control.GenerateAccessKey()
	if _, err := o.Submit(ctx, newCommand(key.EncryptSecret(encryptionKey), configuration.SecretsKeyID)); err != nil {
		return control.AccessKey{}, err
	}
	key.User, err = o.FindUserID(ctx, name)
	return key, err
}

// Revocation is the outcome of Revoke.
type Revocation struct {
	// UnreachableNodes accept no write with the revoked keys, but may serve reads until ReadsEndAt.
	UnreachableNodes []topology.NodeID `json:"unreachable_nodes"`
	ReadsEndAt       time.Time         `json:"reads_end_at,omitzero"`
}

// Revoke submits a RevokeAccessKey, ChangeUser or DeleteUser. It returns once every
// node has either adopted the change or lost its lease.
func (o *Operator) Revoke(ctx context.Context, command control.Command) (Revocation, error) {
	configuration, err := o.Submit(ctx, command)
	if err != nil {
		return Revocation{}, err
	}
	committedAt := time.Now()
	unreachable := o.enforceConfiguration(ctx, configuration, configuration.ListNodeIDs(topology.Clusters[:]...))
	if len(unreachable) == 0 {
		return Revocation{UnreachableNodes: unreachable}, nil
	}
	return Revocation{UnreachableNodes: unreachable, ReadsEndAt: committedAt.Add(controlrpc.RevocationDelay)}, ctx.Err()
}

// enforceConfiguration offers configuration to nodes until all have adopted it or their leases have expired. It returns those that have not.
func (o *Operator) enforceConfiguration(ctx context.Context, configuration *control.Configuration, nodes []topology.NodeID) []topology.NodeID {
	leases, cancel := context.WithTimeout(ctx, controlrpc.LeaseExpiry)
	defer cancel()
	for {
		nodes = control.SubtractNodes(nodes, o.Exchange(leases, nodes, configuration))
		if len(nodes) == 0 || wait.Sleep(leases, pollInterval) != nil {
			return nodes
		}
	}
}

// AllowClusterStaleReads calls AllowStaleReads on the nodes of cluster, and returns those that answered.
// It does not need the control group.
func (o *Operator) AllowClusterStaleReads(ctx context.Context, cluster topology.Site) ([]topology.NodeID, error) {
	o.Exchange(ctx, o.GetConfiguration().ListNodeIDs(cluster), nil)
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var refusal atomic.Pointer[error]
	answered := controlrpc.CallNodes(o.GetConfiguration().ListNodeIDs(cluster), func(node topology.NodeID) error {
		err := o.AllowStaleReads(ctx, node)
		if errors.Is(err, transport.ErrNotAuthorized) {
			refusal.Store(&err)
		}
		return err
	})
	if len(answered) == 0 && refusal.Load() != nil {
		return nil, *refusal.Load()
	} else if len(answered) == 0 {
		return nil, errors.New("no node of cluster " + cluster.String() + " is reachable")
	}
	return answered, nil
}
