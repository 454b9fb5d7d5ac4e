package controlrpc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// methodGetSecretsKeyUse is served by every node.
	methodGetSecretsKeyUse transport.Method = 587

	encryptionRetryInterval = time.Second
)

// DecryptSecret returns the secret of a key in the node's Configuration.
func (c *Client) DecryptSecret(key *control.AccessKey) (string, error) {
	if key.Ciphertext == nil {
		return string(key.Secret), nil
	}
	secret, err := c.options.SecretsKey.Decrypt(key.EncryptionKeyID, key.ID, key.Ciphertext)
	if errors.Is(err, pki.ErrKeyRetired) { // The node has started on an old disk, and has yet to adopt the current catalog.
		err = fmt.Errorf("%w: %w", control.ErrUnavailable, err)
	}
	return secret, err
}

// SecretsKeyUse says how far a node has come in a rotation of the secrets key.
type SecretsKeyUse struct {
	Stored   []pki.KeyID `json:"stored"`   // In its file. The witness has none.
	Required []pki.KeyID `json:"required"` // By its Configuration.
	Revision uint64      `json:"revision"` // Of that Configuration.
}

// GetSecretsKeyUse makes node read its secrets key again, and returns its SecretsKeyUse.
func (r *Remote) GetSecretsKeyUse(ctx context.Context, node topology.NodeID) (SecretsKeyUse, error) {
	return transport.CallJSON[SecretsKeyUse](ctx, r.transport, node, transport.LaneRequest, methodGetSecretsKeyUse, struct{}{})
}

func (c *Client) handleGetSecretsKeyUse(context.Context, topology.NodeID, struct{}) (use SecretsKeyUse, err error) {
	configuration := c.GetConfiguration()
	use.Required, use.Revision = configuration.ListRequiredKeys(), configuration.Revision
	if c.options.SecretsKey != nil {
		if use.Stored, err = c.options.SecretsKey.Reload(); err != nil {
			c.options.Logger.Warn("cannot reload the secrets key; keeping the previous one", "error", err)
		}
	}
	return use, err
}

// checkSecretsKey returns an error if a node that serves S3 could not decrypt the secrets of configuration.
func (c *Client) checkSecretsKey(configuration *control.Configuration) error {
	expected, actual := configuration.SecretsKeyID, c.options.SecretsKey.GetID()
	if expected == "" || c.self.GetSite() == topology.Witness {
		return nil
	} else if expected == actual {
		return c.checkEncryptionKey(configuration.EncryptionKeyID)
	}
	return fmt.Errorf("secrets_key_id of node %s is %q, but the deployment uses %q; copy %s and the configuration file from another node",
		c.self, actual, expected, pki.SecretsKeyFile)
}

// checkEncryptionKey returns an error if the node's file predates the rotation to key id.
// It accepts a retired key, because the node may have started on an old disk.
func (c *Client) checkEncryptionKey(id pki.KeyID) error {
	selectKey := func() error {
		if _, err := c.options.SecretsKey.SelectKey(id); !errors.Is(err, pki.ErrKeyRetired) {
			return err
		}
		return nil
	}
	if selectKey() == nil {
		return nil
	}
	_, err := c.options.SecretsKey.Reload()
	return errors.Join(err, selectKey())
}

// encryptStoredSecrets migrates a deployment that ran without a secrets key. Only control voters submit.
func (c *Client) encryptStoredSecrets(ctx context.Context) {
	for ctx.Err() == nil {
		configuration := c.GetConfiguration()
		if configuration.Revision > control.InitialRevision && configuration.SecretsKeyID != "" && !configuration.HasPlaintextSecrets() {
			return
		}
		command := control.EncryptSecrets{SecretsKeyID: c.options.SecretsKey.GetID()}
		encryptionKey, err := c.options.SecretsKey.SelectKey(configuration.EncryptionKeyID)
		if err == nil && configuration.Revision > control.InitialRevision && slices.Contains(configuration.Voters, c.self) && c.isSecretsKeyShared(ctx, configuration) {
			for _, key := range configuration.ListPlaintextKeys(control.EncryptionBatchLength) {
				command.Keys = append(command.Keys, key.EncryptSecret(encryptionKey))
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
