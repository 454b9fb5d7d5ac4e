package control

import (
	"log/slog"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/release"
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

// EncryptSecrets sets SecretsKeyID if it is empty, and replaces plaintext secrets by their ciphertexts.
type EncryptSecrets struct {
	SecretsKeyID string
	Keys         []AccessKey
}

func (e EncryptSecrets) apply(c *Configuration, _ time.Time) error {
	if e.SecretsKeyID == "" || c.SecretsKeyID != "" && c.SecretsKeyID != e.SecretsKeyID {
		return newSecretsKeyError(e.SecretsKeyID, c)
	}
	c.SecretsKeyID = e.SecretsKeyID
	var rows []catalogRow
	for _, key := range e.Keys {
		if stored := c.GetAccessKey(key.ID); stored != nil && stored.Secret != "" && len(key.Ciphertext) > 0 {
			encrypted := *stored
			encrypted.Secret, encrypted.Ciphertext = "", key.Ciphertext
			row := newAccessKeyRow(encrypted)
			if c.ClusterVersion >= release.VersionKeyUnits {
				row.CreationRevision = new(c.getRow(kindAccessKey, key.ID)).getCreationRevision()
			}
			rows = append(rows, row)
		}
	}
	c.changeCatalog(rows...)
	return nil
}

func newSecretsKeyError(secretsKeyID string, c *Configuration) error {
	return newInvalidError("secrets_key_id is %q, but the deployment uses %q", secretsKeyID, c.SecretsKeyID)
}

// ListPlaintextKeys returns up to maxCount access keys whose secrets are not encrypted. maxCount must be positive.
func (c *Catalog) ListPlaintextKeys(maxCount int) (keys []*AccessKey) {
	c.indexes[indexPlaintextSecrets].Scan(func(row *catalogRow) bool {
		keys = append(keys, row.AccessKey)
		return len(keys) < maxCount
	})
	return keys
}

// HasPlaintextSecrets reports whether the secret of some access key is not encrypted.
func (c *Catalog) HasPlaintextSecrets() bool { return c.indexes[indexPlaintextSecrets].Len() > 0 }
