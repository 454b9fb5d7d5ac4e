package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"hash"
	"strings"
	"sync"
)

// maxCachedSigningKeys bounds the cache. Keys change daily, so a full cache
// holds mostly expired keys and is simply emptied.
const maxCachedSigningKeys = 4096

// signingKey is a Signature Version 4 key, derived from a secret and a scope.
type signingKey struct {
	secret string
	scope  string    // date/region/s3/aws4_request
	macs   sync.Pool // Of *keyedMAC. A reused HMAC skips hashing the padded key.
}

type keyedMAC struct {
	hash.Hash
	digest [sha256.Size]byte
}

func deriveSigningKey(secret, scope string) *signingKey {
	material := []byte("AWS4" + secret)
	for element := range strings.SplitSeq(scope, "/") {
		mac := hmac.New(sha256.New, material)
		mac.Write([]byte(element))
		material = mac.Sum(nil)
	}
	key := &signingKey{secret: secret, scope: strings.Clone(scope)}
	key.macs.New = func() any { return &keyedMAC{Hash: hmac.New(sha256.New, material)} }
	return key
}

// verifySignature reports whether signature is the hexadecimal HMAC of message.
func (k *signingKey) verifySignature(message []byte, signature string) bool {
	mac := k.macs.Get().(*keyedMAC)
	defer k.macs.Put(mac)
	mac.Reset()
	mac.Write(message)
	var expected, actual [2 * sha256.Size]byte
	hex.Encode(expected[:], mac.Sum(mac.digest[:0]))
	copy(actual[:], signature)
	return len(signature) == len(expected) && subtle.ConstantTimeCompare(expected[:], actual[:]) == 1
}

// appendPrefix appends the three lines that begin every string to sign.
func (k *signingKey) appendPrefix(buffer []byte, algorithm, timestamp string) []byte {
	return appendLines(buffer, algorithm, timestamp, k.scope)
}

func appendLines(buffer []byte, lines ...string) []byte {
	for _, line := range lines {
		buffer = append(append(buffer, line...), '\n')
	}
	return buffer
}

// signingKeyCache saves the four HMACs of a derivation. It is indexed by the
// secret itself, so a replaced secret can never match a cached key.
type signingKeyCache struct {
	mutex sync.RWMutex
	keys  map[[2]string]*signingKey
}

func (c *signingKeyCache) getKey(secret, scope string) (key *signingKey, isCached bool) {
	c.mutex.RLock()
	key, isCached = c.keys[[2]string{secret, scope}]
	c.mutex.RUnlock()
	if !isCached {
		key = deriveSigningKey(secret, scope)
	}
	return key, isCached
}

// addKey must be called only after key has verified a signature, so that
// requests without the secret cannot evict anything.
func (c *signingKeyCache) addKey(key *signingKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keys == nil || len(c.keys) >= maxCachedSigningKeys {
		c.keys = make(map[[2]string]*signingKey)
	}
	c.keys[[2]string{key.secret, key.scope}] = key
}
