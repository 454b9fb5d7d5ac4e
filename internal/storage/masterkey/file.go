package masterkey

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
)

const (
	blockType = "EPOCHSTORE MASTER KEY"
	keySize   = 32
)

// File is a Provider whose keys are the PEM blocks of a file. The first is the current one.
type File struct {
	FS   vfs.FS
	Path string
}

// fileKey is a key for AES-256-GCM with random nonces.
type fileKey []byte

func (k fileKey) getID() string {
	digest := sha256.Sum256(k)
	return hex.EncodeToString(digest[:8])
}

func (k fileKey) newAEAD() (cipher.AEAD, error) {
	block, err := aes.NewCipher(k)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// readKeys returns at least one key.
func (f File) readKeys() (keys []fileKey, err error) {
	encoded, err := atomicfile.Read(f.FS, f.Path)
	if err != nil {
		return nil, fmt.Errorf("read the master key: %w", err)
	}
	for block, rest := pem.Decode(encoded); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != blockType || len(block.Bytes) != keySize {
			return nil, fmt.Errorf("%s has a PEM block of type %q with %d bytes, expected type %q with %d bytes", f.Path, block.Type, len(block.Bytes), blockType, keySize)
		}
		keys = append(keys, block.Bytes)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s has no PEM block of type %q", f.Path, blockType)
	}
	return keys, nil
}

// Create writes a random key durably. It keeps a valid file that exists.
func (f File) Create() error {
	_, err := f.readKeys()
	if errors.Is(err, fs.ErrNotExist) {
		_, err = f.writeWithNewKey(nil)
	}
	return err
}

// Rotate makes a random key the current one, keeps the others, and returns the new ID.
func (f File) Rotate() (keyID string, err error) {
	keys, err := f.readKeys()
	if err != nil {
		return "", err
	}
	return f.writeWithNewKey(keys)
}

func (f File) writeWithNewKey(earlier []fileKey) (keyID string, err error) {
	added := make(fileKey, keySize)
	rand.Read(added)
	return added.getID(), f.writeKeys(slices.Insert(earlier, 0, added))
}

// GetCurrentID returns the ID of the current key.
func (f File) GetCurrentID() (string, error) {
	keys, err := f.readKeys()
	if err != nil {
		return "", err
	}
	return keys[0].getID(), nil
}

// RemoveEarlierKeys keeps only the current key.
func (f File) RemoveEarlierKeys() error {
	keys, err := f.readKeys()
	if err != nil {
		return err
	}
	return f.writeKeys(keys[:1])
}

func (f File) writeKeys(keys []fileKey) error {
	var encoded []byte
	for _, key := range keys {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: blockType, Headers: map[string]string{"ID": key.getID()}, Bytes: key})...)
	}
	return atomicfile.Write(privateFS{f.FS}, f.Path, encoded)
}

// privateFS creates files that only their owner can read.
type privateFS struct{ vfs.FS }

func (f privateFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if vfs.Root(f.FS) != vfs.Default {
		return f.FS.Create(path, category)
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(path, category)
}

// Wrap implements Provider.
func (f File) Wrap(_ context.Context, secret []byte) (Wrapped, error) {
	keys, err := f.readKeys()
	if err != nil {
		return Wrapped{}, err
	}
	aead, err := keys[0].newAEAD()
	if err != nil {
		return Wrapped{}, err
	}
	return Wrapped{MasterKeyID: keys[0].getID(), Ciphertext: aead.Seal(nil, nil, secret, nil)}, nil
}

// Unwrap implements Provider.
func (f File) Unwrap(_ context.Context, wrapped Wrapped) ([]byte, error) {
	keys, err := f.readKeys()
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(keys, func(key fileKey) bool { return key.getID() == wrapped.MasterKeyID })
	if index < 0 {
		return nil, fmt.Errorf("%s does not have master key %s; its current key is %s", f.Path, wrapped.MasterKeyID, keys[0].getID())
	}
	aead, err := keys[index].newAEAD()
	if err != nil {
		return nil, err
	}
	secret, err := aead.Open(nil, nil, wrapped.Ciphertext, nil)
	if err != nil {
		return nil, fmt.Errorf("decrypt with master key %s of %s: %w", wrapped.MasterKeyID, f.Path, err)
	}
	return secret, nil
}
