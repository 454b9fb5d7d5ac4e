package operator

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/network/pki"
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
	if configuration.SecretsKeyID == "" { // Some node may not have the key yet.
		secretsKey = nil
	}
	key := control.GenerateAccessKey()
	if _, err := o.Submit(ctx, newCommand(key.EncryptSecret(secretsKey), secretsKey.GetID())); err != nil {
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

// Revoke submits a RevokeAccessKey or DeleteUser. It returns once every
// node has either adopted the change or lost its lease.
func (o *Operator) Revoke(ctx context.Context, command control.Command) (Revocation, error) {
	configuration, err := o.Submit(ctx, command)
	if err != nil {
		return Revocation{}, err
	}
	committedAt := time.Now()
	leases, cancel := context.WithDeadline(ctx, committedAt.Add(controlrpc.LeaseExpiry))
	defer cancel()
	remaining := configuration.ListNodeIDs(topology.Clusters[:]...)
	for {
		confirmed := o.Exchange(leases, remaining, configuration)
		remaining = slices.DeleteFunc(remaining, func(node topology.NodeID) bool { return slices.Contains(confirmed, node) })
		if len(remaining) == 0 {
			return Revocation{UnreachableNodes: remaining}, nil
		}
		if wait.Sleep(leases, pollInterval) != nil {
			return Revocation{UnreachableNodes: remaining, ReadsEndAt: committedAt.Add(controlrpc.RevocationDelay)}, ctx.Err()
		}
	}
}

// AllowClusterStaleReads calls AllowStaleReads on the nodes of cluster, and returns those that answered.
// It does not need the control group.
func (o *Operator) AllowClusterStaleReads(ctx context.Context, cluster topology.Site) ([]topology.NodeID, error) {
	o.Exchange(ctx, o.GetConfiguration().ListNodeIDs(cluster), nil)
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	answered := controlrpc.CallNodes(o.GetConfiguration().ListNodeIDs(cluster), func(node topology.NodeID) error { return o.AllowStaleReads(ctx, node) })
	if len(answered) == 0 {
		return nil, errors.New("no node of cluster " + cluster.String() + " is reachable")
	}
	return answered, nil
}
