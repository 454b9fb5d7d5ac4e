package encryptedfs

import (
	"crypto/rand"
	"fmt"
	"slices"
)

const (
	keyIDSize   = 8
	keySize     = 32
	dataKeySize = keyIDSize + keySize
)

// keyID is random, so a body in a plaintext file cannot imitate a header that names a later key.
type keyID [keyIDSize]byte

// Keyring holds the data keys of one directory. The last one encrypts new files. It is immutable, and its zero value is empty.
type Keyring struct {
	encoded []byte // An ID and a key for each data key.
}

// ParseKeyring reverses Keyring.Encode.
func ParseKeyring(encoded []byte) (Keyring, error) {
	if len(encoded) == 0 || len(encoded)%dataKeySize != 0 {
		return Keyring{}, fmt.Errorf("the data keys have %d bytes, expected a positive multiple of %d", len(encoded), dataKeySize)
	}
	return Keyring{encoded: slices.Clone(encoded)}, nil
}

// Encode returns the keys in plaintext.
func (k Keyring) Encode() []byte { return slices.Clone(k.encoded) }

// WithNewKey returns k followed by a random key.
func (k Keyring) WithNewKey() Keyring {
	added := make([]byte, dataKeySize)
	rand.Read(added)
	return Keyring{encoded: slices.Concat(k.encoded, added)}
}

func (k Keyring) isEmpty() bool { return len(k.encoded) == 0 }

// getCurrentID requires a keyring that is not empty.
func (k Keyring) getCurrentID() keyID { return keyID(k.encoded[len(k.encoded)-dataKeySize:]) }

// findKey returns nil if k has no key with id.
func (k Keyring) findKey(id keyID) []byte {
	for entry := range slices.Chunk(k.encoded, dataKeySize) {
		if keyID(entry) == id {
			return entry[keyIDSize:]
		}
	}
	return nil
}
