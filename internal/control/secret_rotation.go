package control

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

// Each ciphertext names its key, so the keys that a Configuration needs follow from its content, also after a merge.
// No command retires a key. An operator deletes it from the file once the Configuration of no member needs it.

const encryptionKeyRegister RegisterName = "encryption-key"

// ListRequiredKeys returns EncryptionKeyID, and then every other key that has encrypted a stored secret. It reads all access keys.
func (c *Configuration) ListRequiredKeys() []pki.KeyID {
	ids := []pki.KeyID{c.EncryptionKeyID}
	for _, secret := range c.listOutdatedSecrets() {
		if !slices.Contains(ids, secret.keyID) {
			ids = append(ids, secret.keyID)
		}
	}
	return ids
}

// storedSecret is the ciphertext of an access key, of the token of a notification target, or of the key of an import's source.
type storedSecret struct {
	importBucket            object.BucketID
	accessKeyID, targetName string
	keyID                   pki.KeyID
	ciphertext              []byte
}

func (c *Configuration) listOutdatedSecrets() (secrets []storedSecret) {
	for name, target := range c.NotificationTargets {
		if len(target.EncryptedToken) > 0 && target.EncryptionKeyID != c.EncryptionKeyID {
			secrets = append(secrets, storedSecret{targetName: name, keyID: target.EncryptionKeyID, ciphertext: target.EncryptedToken})
		}
	}
	for id, open := range c.Imports {
		if source := &open.Source; source.EncryptionKeyID != c.EncryptionKeyID {
			secrets = append(secrets, storedSecret{importBucket: id, keyID: source.EncryptionKeyID, ciphertext: source.EncryptedSecret})
		}
	}
	c.rows[kindAccessKey].Scan(func(_ string, row *catalogRow) bool {
		if key := row.AccessKey; key != nil && len(key.Ciphertext) > 0 && key.EncryptionKeyID != c.EncryptionKeyID {
			secrets = append(secrets, storedSecret{accessKeyID: key.ID, keyID: key.EncryptionKeyID, ciphertext: key.Ciphertext})
		}
		return true
	})
	return secrets
}

// PlanReencryption returns a replacement, under EncryptionKeyID, of each ciphertext of another key.
func (c *Configuration) PlanReencryption(secretsKey *pki.SecretsKey) (replacements []CiphertextReplacement, err error) {
	current, err := secretsKey.SelectKey(c.EncryptionKeyID)
	if err != nil {
		return nil, err
	}
	for _, stored := range c.listOutdatedSecrets() {
		name := stored.accessKeyID
		if stored.importBucket != 0 {
			name = c.Imports[stored.importBucket].Source.getSecretName()
		} else if name == "" {
			name = targetRegisterPrefix + stored.targetName
		}
		secret, err := secretsKey.Decrypt(stored.keyID, name, stored.ciphertext)
		if err != nil {
			return nil, err
		}
		replacements = append(replacements, CiphertextReplacement{
			AccessKeyID: stored.accessKeyID, TargetName: stored.targetName, ImportBucket: stored.importBucket, Previous: stored.ciphertext, Next: current.Encrypt(name, secret),
		})
	}
	return replacements, nil
}

// checkEncryptionKey refuses a new ciphertext of any key but the current one, because an older key may be about to be retired.
func (c *Configuration) checkEncryptionKey(id pki.KeyID) error {
	if id != c.EncryptionKeyID {
		return fmt.Errorf("%w: the secrets key was rotated from %q to %q; repeat the command", ErrConflict, id, c.EncryptionKeyID)
	}
	return nil
}

// ActivateSecretsKey changes EncryptionKeyID from Previous to Next. Its submitter has confirmed that every node of the clusters has Next.
type ActivateSecretsKey struct {
	Previous, Next pki.KeyID
}

// GetClusterVersion implements release.VersionedCommand.
func (ActivateSecretsKey) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

func (a ActivateSecretsKey) apply(c *Configuration, _ time.Time) error {
	switch {
	case a.Next == "" || c.SecretsKeyID == "":
		return newInvalidError("key %q cannot succeed secrets key %q", a.Next, c.SecretsKeyID)
	case a.Next == c.EncryptionKeyID:
		return nil
	}
	if err := c.checkEncryptionKey(a.Previous); err != nil {
		return err
	}
	c.EncryptionKeyID = a.Next
	c.recordChange(encryptionKeyRegister)
	return nil
}

// CiphertextReplacement has an AccessKeyID, a TargetName or an ImportBucket.
type CiphertextReplacement struct {
	AccessKeyID    string          `json:",omitempty"`
	TargetName     string          `json:",omitempty"`
	ImportBucket   object.BucketID `json:",omitempty"`
	Previous, Next []byte
}

// ReencryptSecrets applies each of Replacements whose Previous is still stored.
type ReencryptSecrets struct {
	EncryptionKeyID pki.KeyID
	Replacements    []CiphertextReplacement
}

// GetClusterVersion implements release.VersionedCommand.
func (ReencryptSecrets) GetClusterVersion() release.ClusterVersion { return release.VersionSettledKeys }

func (r ReencryptSecrets) apply(c *Configuration, _ time.Time) error {
	if err := c.checkEncryptionKey(r.EncryptionKeyID); err != nil {
		return err
	}
	var rows []catalogRow
	for _, replacement := range r.Replacements {
		open := c.Imports[replacement.ImportBucket]
		switch key, target := c.GetAccessKey(replacement.AccessKeyID), c.NotificationTargets[replacement.TargetName]; {
		case len(replacement.Previous) == 0 || len(replacement.Next) == 0:
			return newInvalidError("a ciphertext of %q is empty", replacement.AccessKeyID+replacement.TargetName)
		case key != nil && bytes.Equal(key.Ciphertext, replacement.Previous):
			rows = append(rows, c.newEncryptedKeyRow(*key, replacement.Next))
		case open != nil && bytes.Equal(open.Source.EncryptedSecret, replacement.Previous):
			open.Source.EncryptionKeyID, open.Source.EncryptedSecret = r.EncryptionKeyID, replacement.Next
		case target != nil && bytes.Equal(target.EncryptedToken, replacement.Previous):
			// The register keeps its revision, so that a merge still takes a change of the target that a replaced group has made.
			changed := *target
			changed.EncryptionKeyID, changed.EncryptedToken = r.EncryptionKeyID, replacement.Next
			c.storeNotificationTarget(replacement.TargetName, &changed)
		}
	}
	c.changeCatalog(rows...)
	return nil
}
