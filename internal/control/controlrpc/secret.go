package controlrpc

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	encryptionBatchSize     = 512
	encryptionRetryInterval = time.Second
)

// DecryptSecret returns the secret of a key in the node's Configuration.
func (c *Client) DecryptSecret(key *control.AccessKey) (string, error) {
	if key.Ciphertext == nil {
		return string(key.Secret), nil
	}
	return c.options.SecretsKey.Decrypt(key.ID, key.Ciphertext)
}

// checkSecretsKey returns an error if a node that serves S3 could not decrypt the secrets of configuration.
func (c *Client) checkSecretsKey(configuration *control.Configuration) error {
	expected, actual := configuration.SecretsKeyID, c.options.SecretsKey.GetID()
	if expected == "" || expected == actual || c.self.GetSite() == topology.Witness {
		return nil
	}
	return fmt.Errorf("secrets_key_id of node %s is %q, but the deployment uses %q; copy %s and the configuration file from another node",
		c.self, actual, expected, pki.SecretsKeyFile)
}

// encryptStoredSecrets migrates a deployment that ran without a secrets key. Only control voters submit.
func (c *Client) encryptStoredSecrets(ctx context.Context) {
	for ctx.Err() == nil {
		configuration := c.GetConfiguration()
		if configuration.Revision > control.InitialRevision && configuration.SecretsKeyID != "" && !configuration.HasPlaintextSecrets() {
			return
		}
		command := control.EncryptSecrets{SecretsKeyID: c.options.SecretsKey.GetID()}
		if configuration.Revision > control.InitialRevision && slices.Contains(configuration.Voters, c.self) && c.isSecretsKeyShared(ctx, configuration) {
			for _, key := range configuration.ListPlaintextKeys(encryptionBatchSize) {
				command.Keys = append(command.Keys, key.EncryptSecret(c.options.SecretsKey))
			}
			if _, err := c.Submit(ctx, command); err == nil {
				c.options.Logger.Info("secret keys encrypted", "count", len(command.Keys), "secrets_key_id", command.SecretsKeyID)
				continue
			}
		}
		_ = wait.Sleep(ctx, encryptionRetryInterval)
	}
}

// isSecretsKeyShared reports whether no running node of the clusters would be stopped by the use of this node's key.
func (c *Client) isSecretsKeyShared(ctx context.Context, configuration *control.Configuration) bool {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	nodes := configuration.ListNodeIDs(topology.Clusters[:]...)
	return len(nodes) == len(CallNodes(nodes, func(node topology.NodeID) error {
		if report, err := c.GetReport(ctx, node, 0); err == nil && report.SecretsKeyID != c.options.SecretsKey.GetID() {
			return control.ErrConflict
		}
		return nil
	}))
}
