package pki

import (
	"bytes"
	"cmp"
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
	"slices"
	"strings"
	"sync"
)

// The file is a key ring: one PEM block for each key, oldest first. The header retiredKeysHeader of the
// first block lists the IDs of the keys that preceded it, so the ID of the ring survives every rotation.

const (
	// SecretsKeyFile is the name of the SecretsKey in the certificate directory.
	SecretsKeyFile = "secrets.key"

	secretsKeyBlockType = "EPOCHSTORE AES-256-GCM KEY"
	retiredKeysHeader   = "Retired"
	secretsKeySize      = 32
)

// ErrKeyRetired means that a ciphertext is older than the last rotation of the SecretsKey.
var ErrKeyRetired = errors.New("the key is retired")

// KeyID is the public fingerprint of one key of a SecretsKey. The zero KeyID names the ring's first key, as does its fingerprint.
type KeyID string

// SecretsKey is the key ring that encrypts the secret access keys of a deployment. The nodes of both
// clusters and the operator hold it. The witness does not. It is safe for concurrent use.
type SecretsKey struct {
	id        KeyID // The fingerprint of the first key.
	directory string

	mutex   sync.RWMutex
	history []KeyID // Oldest first. It includes the retired keys.
	ciphers map[KeyID]cipher.AEAD
}

// secretsKeyFile is the content of SecretsKeyFile.
type secretsKeyFile struct {
	retired   []string
	materials [][]byte // At least one.
}

func computeKeyID(material []byte) KeyID {
	digest := sha256.Sum256(material)
	return KeyID(hex.EncodeToString(digest[:8]))
}

func generateKeyMaterial() []byte {
	material := make([]byte, secretsKeySize)
	rand.Read(material)
	return material
}

func readSecretsKeyFile(directory string) (file secretsKeyFile, err error) {
	path := filepath.Join(directory, SecretsKeyFile)
	remainder, err := os.ReadFile(path)
	if err != nil {
		return file, err
	}
	for len(file.materials) == 0 || len(bytes.TrimSpace(remainder)) > 0 {
		var block *pem.Block
		if block, remainder = pem.Decode(remainder); block == nil || block.Type != secretsKeyBlockType || len(block.Bytes) != secretsKeySize {
			return file, fmt.Errorf("key %d of %s is no PEM block of type %q with %d bytes", len(file.materials)+1, path, secretsKeyBlockType, secretsKeySize)
		}
		file.retired, file.materials = append(file.retired, strings.Fields(block.Headers[retiredKeysHeader])...), append(file.materials, block.Bytes)
	}
	return file, nil
}

func (f secretsKeyFile) encodeBlocks() (encoded []byte) {
	for index, material := range f.materials {
		block := pem.Block{Type: secretsKeyBlockType, Bytes: material}
		if index == 0 && len(f.retired) > 0 {
			block.Headers = map[string]string{retiredKeysHeader: strings.Join(f.retired, " ")}
		}
		encoded = append(encoded, pem.EncodeToMemory(&block)...)
	}
	return encoded
}

func (f secretsKeyFile) listHistory() (history []KeyID) {
	for _, id := range f.retired {
		history = append(history, KeyID(id))
	}
	for _, material := range f.materials {
		history = append(history, computeKeyID(material))
	}
	return history
}

// CreateSecretsKey writes a random key to directory. It fails with fs.ErrExist if there is one.
func CreateSecretsKey(directory string) error {
	file, err := os.OpenFile(filepath.Join(directory, SecretsKeyFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(secretsKeyFile{materials: [][]byte{generateKeyMaterial()}}.encodeBlocks())
	return errors.Join(err, file.Sync(), file.Close())
}

// LoadSecretsKey reads SecretsKeyFile in directory.
func LoadSecretsKey(directory string) (*SecretsKey, error) {
	file, err := readSecretsKeyFile(directory)
	if err != nil {
		return nil, err
	}
	k := &SecretsKey{id: file.listHistory()[0], directory: directory, ciphers: map[KeyID]cipher.AEAD{}}
	return k, k.addKeys(file)
}

func (k *SecretsKey) addKeys(file secretsKeyFile) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, material := range file.materials {
		block, err := aes.NewCipher(material)
		if err != nil {
			return err
		}
		aead, err := cipher.NewGCMWithRandomNonce(block)
		if err != nil {
			return err
		}
		k.ciphers[computeKeyID(material)] = aead
	}
	for _, id := range file.listHistory() {
		if !slices.Contains(k.history, id) {
			k.history = append(k.history, id)
		}
	}
	return nil
}

func (k *SecretsKey) readOwnFile() (secretsKeyFile, error) {
	file, err := readSecretsKeyFile(k.directory)
	if err == nil && file.listHistory()[0] != k.id {
		err = fmt.Errorf("%s in %s has the ID %s, expected %s", SecretsKeyFile, k.directory, file.listHistory()[0], k.id)
	}
	return file, err
}

// Reload adds the keys that the file has gained, and returns all that it has now, oldest first.
// It forgets no key, so a wrong file does not affect a running node.
func (k *SecretsKey) Reload() (stored []KeyID, err error) {
	file, err := k.readOwnFile()
	if err != nil {
		return nil, err
	}
	for _, material := range file.materials {
		stored = append(stored, k.normalizeID(computeKeyID(material)))
	}
	return stored, k.addKeys(file)
}

// normalizeID returns the form of id that is stored with a ciphertext.
func (k *SecretsKey) normalizeID(id KeyID) KeyID {
	if id == k.id {
		return ""
	}
	return id
}

// AppendKey adds a random key to the file.
func (k *SecretsKey) AppendKey() error {
	file, err := k.readOwnFile()
	if err != nil {
		return err
	}
	file.materials = append(file.materials, generateKeyMaterial())
	return replaceFile(filepath.Join(k.directory, SecretsKeyFile), file.encodeBlocks())
}

// RetireKeysBefore deletes from the file the keys that are older than id.
func (k *SecretsKey) RetireKeysBefore(id KeyID) error {
	file, err := k.readOwnFile()
	if err != nil {
		return err
	}
	index := slices.IndexFunc(file.materials, func(material []byte) bool { return computeKeyID(material) == cmp.Or(id, k.id) })
	if index < 0 {
		return k.newMissingKeyError(id)
	}
	for _, material := range file.materials[:index] {
		file.retired = append(file.retired, string(computeKeyID(material)))
	}
	file.materials = file.materials[index:]
	return replaceFile(filepath.Join(k.directory, SecretsKeyFile), file.encodeBlocks())
}

// GetID returns a public fingerprint of the ring, which no rotation changes. It is empty if k is nil.
func (k *SecretsKey) GetID() string {
	if k == nil {
		return ""
	}
	return string(k.id)
}

// SelectOldestKey returns the oldest key that is not retired, or nil if k is nil.
func (k *SecretsKey) SelectOldestKey() *EncryptionKey {
	if k == nil {
		return nil
	}
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	id := k.history[slices.IndexFunc(k.history, func(id KeyID) bool { return k.ciphers[id] != nil })]
	return &EncryptionKey{ID: k.normalizeID(id), aead: k.ciphers[id]}
}

// SelectKey returns the key with the given id. It fails with ErrKeyRetired if the ring no longer has it.
func (k *SecretsKey) SelectKey(id KeyID) (*EncryptionKey, error) {
	aead, err := k.findCipher(id)
	if err != nil {
		return nil, err
	}
	return &EncryptionKey{ID: k.normalizeID(id), aead: aead}, nil
}

func (k *SecretsKey) findCipher(id KeyID) (cipher.AEAD, error) {
	if k == nil {
		return nil, errors.New("the configuration file has no secrets_key_id")
	}
	id = cmp.Or(id, k.id)
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	if aead := k.ciphers[id]; aead != nil {
		return aead, nil
	} else if slices.Contains(k.history, id) {
		return nil, fmt.Errorf("secrets key %s: %w", id, ErrKeyRetired)
	}
	return nil, k.newMissingKeyError(id)
}

func (k *SecretsKey) newMissingKeyError(id KeyID) error {
	return fmt.Errorf("%s in %s lacks key %s; copy the file from a node", SecretsKeyFile, k.directory, cmp.Or(id, k.id))
}

// Decrypt reverses EncryptionKey.Encrypt of the key with the given id.
func (k *SecretsKey) Decrypt(id KeyID, name string, ciphertext []byte) (string, error) {
	aead, err := k.findCipher(id)
	if err != nil {
		return "", err
	}
	secret, err := aead.Open(nil, nil, ciphertext, []byte(name))
	if err != nil {
		return "", fmt.Errorf("decrypt the secret of %s with secrets key %s: %w", name, cmp.Or(id, k.id), err)
	}
	return string(secret), nil
}

// EncryptionKey is one key of a SecretsKey.
type EncryptionKey struct {
	ID   KeyID // Zero for the first key.
	aead cipher.AEAD
}

// Encrypt returns a ciphertext of secret that is valid only for name.
func (k *EncryptionKey) Encrypt(name, secret string) []byte {
	return k.aead.Seal(nil, nil, []byte(secret), []byte(name))
}
