package pack

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
)

// Key is the AES-128 key of one packed body. It is stored only in the body's
// row, so removing the row erases the body. No key encrypts two bodies, which
// lets the counter start at zero.
type Key [16]byte

// Encrypt writes the ciphertext of body, under a fresh random key, to the first
// len(body) bytes of target. The two slices are identical or do not overlap.
func Encrypt(target, body []byte) Key {
	var key Key
	rand.Read(key[:])
	key.newStream(0).XORKeyStream(target, body)
	return key
}

// Decrypt decrypts data in place. offset is the position of data[0] in the body.
func (k Key) Decrypt(data []byte, offset int64) { k.newStream(offset).XORKeyStream(data, data) }

func (k Key) newStream(offset int64) cipher.Stream {
	block, _ := aes.NewCipher(k[:]) // It fails only for other key lengths.
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(block, counter[:])
	skipped := counter[:offset%aes.BlockSize] // NewCTR has copied counter.
	stream.XORKeyStream(skipped, skipped)
	return stream
}
