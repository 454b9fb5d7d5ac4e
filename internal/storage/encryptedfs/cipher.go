package encryptedfs

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
)

const fileKeyLabel = "epochstore file key "

// Cipher is AES-256 in counter mode under the key of one file. The counter is the number of the block in the file's content.
type Cipher struct{ block cipher.Block }

func newCipher(dataKey []byte, fileNonce nonce) (*Cipher, error) {
	fileKey, err := hkdf.Expand(sha256.New, dataKey, fileKeyLabel+string(fileNonce[:]), keySize)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(fileKey)
	return &Cipher{block: block}, err
}

// XORKeyStreamAt encrypts or decrypts source, the bytes at offset of the content, into destination. They may be the same slice.
func (c *Cipher) XORKeyStreamAt(destination, source []byte, offset int64) {
	counter := make([]byte, aes.BlockSize)
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(c.block, counter)
	skipped := counter[:offset%aes.BlockSize] // The stream has copied counter.
	stream.XORKeyStream(skipped, skipped)
	stream.XORKeyStream(destination, source)
}
