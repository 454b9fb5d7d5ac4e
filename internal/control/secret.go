package control

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	encryptionBatchSize     = 512
	encryptionRetryInterval = time.Second
)

// Secret is a secret access key. Formatting or logging it prints a placeholder.
type Secret string

func (Secret) String() string { return "[redacted]" }

// LogValue implements slog.LogValuer.
func (s Secret) LogValue() slog.Value { return slog.StringValue(s.String()) }

// EncryptSecret returns k with its Secret replaced by a Ciphertext. It returns k
// unchanged if secretsKey is nil, as in a deployment of release 1.0.0.
func (k AccessKey) EncryptSecret(secretsKey *pki.SecretsKey) AccessKey {
	if secretsKey != nil {
		k.Secret, k.Ciphertext = "", secretsKey.Encrypt(k.ID, string(k.Secret))
	}
	return k
}

// DecryptSecret returns the secret of a key in the node's Configuration.
func (c *Client) DecryptSecret(key *AccessKey) (string, error) {
	if key.Ciphertext == nil {
		return string(key.Secret), nil
	}
	return c.options.SecretsKey.Decrypt(key.ID, key.Ciphertext)
}

// checkSecretsKey returns an error if a node that serves S3 could not decrypt the secrets of configuration.
func (c *Client) checkSecretsKey(configuration *Configuration) error {
	expected, actual := configuration.SecretsKeyID, c.options.SecretsKey.GetID()
	if expected == "" || expected == actual || c.self.GetSite() == topology.Witness {
		return nil
	}
	return fmt.Errorf("secrets_key_id of node %s is %q, but the deployment uses %q; copy %s and the configuration file from another node",
		c.self, actual, expected, pki.SecretsKeyFile)
}

// encryptSecrets sets SecretsKeyID if it is empty, and replaces plaintext secrets by their ciphertexts.
type encryptSecrets struct {
	SecretsKeyID string
	Keys         []AccessKey
}

func (e encryptSecrets) apply(c *Configuration, _ time.Time) error {
	if e.SecretsKeyID == "" || c.SecretsKeyID != "" && c.SecretsKeyID != e.SecretsKeyID {
		return newSecretsKeyError(e.SecretsKeyID, c)
	}
	c.SecretsKeyID = e.SecretsKeyID
	var rows []catalogRow
	for _, key := range e.Keys {
		if stored := c.GetAccessKey(key.ID); stored != nil && stored.Secret != "" && len(key.Ciphertext) > 0 {
			encrypted := *stored
			encrypted.Secret, encrypted.Ciphertext = "", key.Ciphertext
			rows = append(rows, newAccessKeyRow(encrypted))
		}
	}
	c.changeCatalog(rows...)
	return nil
}

func newSecretsKeyError(secretsKeyID string, c *Configuration) error {
	return newInvalidError("secrets_key_id is %q, but the deployment uses %q", secretsKeyID, c.SecretsKeyID)
}

func (c *Catalog) hasPlaintextSecrets() bool { return c.indexes[indexPlaintextSecrets].Len() > 0 }

// encryptStoredSecrets migrates a deployment that ran without a secrets key. Only control voters submit.
func (c *Client) encryptStoredSecrets(ctx context.Context) {
	for ctx.Err() == nil {
		configuration := c.GetConfiguration()
		if configuration.Revision > initialRevision && configuration.SecretsKeyID != "" && !configuration.hasPlaintextSecrets() {
			return
		}
		command := encryptSecrets{SecretsKeyID: c.options.SecretsKey.GetID()}
		if configuration.Revision > initialRevision && slices.Contains(configuration.Voters, c.self) && c.isSecretsKeyShared(ctx, configuration) {
			configuration.indexes[indexPlaintextSecrets].Scan(func(row *catalogRow) bool {
				command.Keys = append(command.Keys, row.AccessKey.EncryptSecret(c.options.SecretsKey))
				return len(command.Keys) < encryptionBatchSize
			})
			if _, err := c.Submit(ctx, command); err == nil {
				c.options.Logger.Info("secret keys encrypted", "count", len(command.Keys), "secrets_key_id", command.SecretsKeyID)
				continue
			}
		}
		_ = wait.Sleep(ctx, encryptionRetryInterval)
	}
}

// isSecretsKeyShared reports whether no running node of the clusters would be stopped by the use of this node's key.
func (c *Client) isSecretsKeyShared(ctx context.Context, configuration *Configuration) bool {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	nodes := configuration.ListNodeIDs(topology.Clusters[:]...)
	return len(nodes) == len(CallNodes(nodes, func(node topology.NodeID) error {
		if report, err := c.GetReport(ctx, node, 0); err == nil && report.SecretsKeyID != c.options.SecretsKey.GetID() {
			return ErrConflict
		}
		return nil
	}))
}
