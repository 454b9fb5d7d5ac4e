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
	id   string
	aead cipher.AEAD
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
	material := make([]byte, secretsKeySize)
	rand.Read(material)
	file, err := os.OpenFile(filepath.Join(directory, SecretsKeyFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(file, &pem.Block{Type: secretsKeyBlockType, Bytes: material}), file.Sync(), file.Close())
}

// LoadSecretsKey reads what CreateSecretsKey wrote.
func LoadSecretsKey(directory string) (*SecretsKey, error) {
	path := filepath.Join(directory, SecretsKeyFile)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(encoded)
	if block == nil || block.Type != secretsKeyBlockType || len(block.Bytes) != secretsKeySize {
		return nil, fmt.Errorf("%s holds no PEM block of type %q with %d bytes", path, secretsKeyBlockType, secretsKeySize)
	}
	return NewSecretsKey([secretsKeySize]byte(block.Bytes))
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

// Decrypt reverses Encrypt.
func (k *SecretsKey) Decrypt(accessKeyID string, ciphertext []byte) (string, error) {
	secret, err := k.aead.Open(nil, nil, ciphertext, []byte(accessKeyID))
	if err != nil {
		return "", fmt.Errorf("decrypt the secret of access key %s with secrets key %s: %w", accessKeyID, k.id, err)
	}
	return string(secret), nil
}
