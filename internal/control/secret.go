package control

import (
	"log/slog"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/release"
)

// EncryptionBatchLength is the number of ciphertexts that one command should carry at most.
const EncryptionBatchLength = 512

// Secret is a secret access key. Formatting or logging it prints a placeholder.
type Secret string

func (Secret) String() string { return "[redacted]" }

// LogValue implements slog.LogValuer.
func (s Secret) LogValue() slog.Value { return slog.StringValue(s.String()) }

// EncryptSecret returns k with its Secret replaced by a Ciphertext. It returns k
// unchanged if encryptionKey is nil, as in a deployment of release 1.0.0.
func (k AccessKey) EncryptSecret(encryptionKey *pki.EncryptionKey) AccessKey {
	if encryptionKey != nil {
		k.Secret, k.Ciphertext, k.EncryptionKeyID = "", encryptionKey.Encrypt(k.ID, string(k.Secret)), encryptionKey.ID
	}
	return k
}

// SelectEncryptionKey returns the key of secretsKey that encrypts new secrets. It returns nil without a SecretsKeyID, because some node may lack the key.
func (c *Configuration) SelectEncryptionKey(secretsKey *pki.SecretsKey) (*pki.EncryptionKey, error) {
	if c.SecretsKeyID == "" {
		return nil, nil
	} else if secretsKey.GetID() != c.SecretsKeyID {
		return nil, newSecretsKeyError(secretsKey.GetID(), c)
	}
	return secretsKey.SelectKey(c.EncryptionKeyID)
}

// EncryptSecrets sets SecretsKeyID if it is empty, and replaces plaintext secrets by their ciphertexts.
type EncryptSecrets struct {
	SecretsKeyID string
	Keys         []AccessKey
}

func (e EncryptSecrets) apply(c *Configuration, _ time.Time) error {
	if e.SecretsKeyID == "" || (c.SecretsKeyID != "" && c.SecretsKeyID != e.SecretsKeyID) {
		return newSecretsKeyError(e.SecretsKeyID, c)
	}
	c.SecretsKeyID = e.SecretsKeyID
	var rows []catalogRow
	for _, key := range e.Keys {
		if stored := c.GetAccessKey(key.ID); stored != nil && stored.Secret != "" && len(key.Ciphertext) > 0 {
			if err := c.checkEncryptionKey(key.EncryptionKeyID); err != nil {
				return err
			}
			rows = append(rows, c.newEncryptedKeyRow(*stored, key.Ciphertext))
		}
	}
	c.changeCatalog(rows...)
	return nil
}

// newEncryptedKeyRow returns the row of a stored key with a ciphertext of EncryptionKeyID.
func (c *Configuration) newEncryptedKeyRow(key AccessKey, ciphertext []byte) catalogRow {
	key.Secret, key.Ciphertext, key.EncryptionKeyID = "", ciphertext, c.EncryptionKeyID
	row := newAccessKeyRow(key)
	if c.ClusterVersion >= release.VersionKeyUnits {
		row.CreationRevision = new(c.getRow(kindAccessKey, key.ID)).getCreationRevision()
	}
	return row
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
