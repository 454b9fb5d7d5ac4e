package pki

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
)

const (
	// SecretsKeyFile is the name of the SecretsKey in the certificate directory.
	SecretsKeyFile = "secrets.key"

	secretsKeyBlockType = "EPOCHSTORE AES-256-GCM KEY"
	secretsKeySize      = 32
)

// SecretsKey encrypts the secret access keys of a deployment. The nodes of both
// clusters and the operator hold it. The witness does not.
type SecretsKey struct {
	id       string
	aead     cipher.AEAD
	previous *SecretsKey // The key that this one replaced, or nil. Backups and old disks may need it.
}

// NewSecretsKey returns the SecretsKey with the given bytes.
func NewSecretsKey(material [secretsKeySize]byte) (*SecretsKey, error) {
	block, err := aes.NewCipher(material[:])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	digest := sha256.Sum256(material[:])
	return &SecretsKey{id: hex.EncodeToString(digest[:8]), aead: aead}, err
}

// CreateSecretsKey writes a random key to directory. It fails with fs.ErrExist if there is one.
func CreateSecretsKey(directory string) error {
	file, err := os.OpenFile(filepath.Join(directory, SecretsKeyFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(generateSecretsKeyBlock())
	return errors.Join(err, file.Sync(), file.Close())
}

// LoadSecretsKey returns the newest key that CreateSecretsKey or AddSecretsKey wrote.
func LoadSecretsKey(directory string) (*SecretsKey, error) {
	path := filepath.Join(directory, SecretsKeyFile)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var newest *SecretsKey
	for block, rest := pem.Decode(encoded); block != nil || newest == nil; block, rest = pem.Decode(rest) {
		if block == nil || block.Type != secretsKeyBlockType || len(block.Bytes) != secretsKeySize {
			return nil, fmt.Errorf("%s must hold PEM blocks of type %q with %d bytes", path, secretsKeyBlockType, secretsKeySize)
		}
		key, err := NewSecretsKey([secretsKeySize]byte(block.Bytes))
		if err != nil {
			return nil, err
		}
		key.previous, newest = newest, key
	}
	return newest, nil
}

// AddSecretsKey appends a random key to the key file in directory, and returns its ID.
func AddSecretsKey(directory string) (id string, err error) {
	path := filepath.Join(directory, SecretsKeyFile)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	if err := atomicfile.WritePrivate(path, fmt.Appendf(encoded, "\n%s", generateSecretsKeyBlock())); err != nil {
		return "", err
	}
	key, err := LoadSecretsKey(directory)
	return key.GetID(), err
}

func generateSecretsKeyBlock() []byte {
	material := make([]byte, secretsKeySize)
	rand.Read(material)
	return pem.EncodeToMemory(&pem.Block{Type: secretsKeyBlockType, Bytes: material})
}

// FindKey returns the one of k and its predecessors that has the given ID, or nil.
func (k *SecretsKey) FindKey(id string) *SecretsKey {
	for k != nil && k.id != id {
		k = k.previous
	}
	return k
}

// GetID returns a public fingerprint of k, which is empty if k is nil.
func (k *SecretsKey) GetID() string {
	if k == nil {
		return ""
	}
	return k.id
}

// Encrypt returns a ciphertext of secret that is valid only for accessKeyID.
func (k *SecretsKey) Encrypt(accessKeyID, secret string) []byte {
	return k.aead.Seal(nil, nil, []byte(secret), []byte(accessKeyID))
}

// Decrypt reverses Encrypt of k or a predecessor.
func (k *SecretsKey) Decrypt(accessKeyID string, ciphertext []byte) (string, error) {
	secret, err := k.aead.Open(nil, nil, ciphertext, []byte(accessKeyID))
	if err != nil && k.previous != nil {
		return k.previous.Decrypt(accessKeyID, ciphertext)
	}
	if err != nil {
		return "", fmt.Errorf("decrypt the secret of access key %s with secrets key %s: %w", accessKeyID, k.id, err)
	}
	return string(secret), nil
}
