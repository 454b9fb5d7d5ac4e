package encryptedfs

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"syscall"
)

// docs/formats.md describes the layout that this file implements.
const (
	headerMagic       = "epochenc"
	nonceSize         = 32
	encodedHeaderSize = len(headerMagic) + keyIDSize + nonceSize + crc32.Size
	pageSize          = 4 << 10

	// ContentOffset is where the content of an encrypted file starts. Each of the two pages before it holds
	// the header, so that the loss of one page loses at most that page's content, as in a plaintext file.
	ContentOffset = 2 * pageSize
)

// ErrUnknownKey reports an intact file whose data key the keyring lacks. It is not damage.
var ErrUnknownKey = errors.New("the file is encrypted with a data key that the data directory does not have")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// nonce is random for each file, and selects its key.
type nonce [nonceSize]byte

type header struct {
	keyID keyID
	nonce nonce
}

func newHeader(keys Keyring) *header {
	created := &header{keyID: keys.getCurrentID()}
	rand.Read(created.nonce[:])
	return created
}

// encodePages returns the first ContentOffset bytes of the file.
func (h *header) encodePages() []byte {
	pages := make([]byte, ContentOffset)
	encoded := append(append(append(pages[:0], headerMagic...), h.keyID[:]...), h.nonce[:]...)
	encoded = binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable))
	copy(pages[pageSize:], encoded)
	return pages
}

// parseHeader returns nil unless encoded is a valid header.
func parseHeader(encoded *[encodedHeaderSize]byte) *header {
	fields, checksum := encoded[:encodedHeaderSize-crc32.Size], encoded[encodedHeaderSize-crc32.Size:]
	if string(fields[:len(headerMagic)]) != headerMagic || binary.LittleEndian.Uint32(checksum) != crc32.Checksum(fields, castagnoliTable) {
		return nil
	}
	return &header{keyID: keyID(fields[len(headerMagic):]), nonce: nonce(fields[len(headerMagic)+keyIDSize:])}
}

// readHeader returns nil for a plaintext file, and for one that has lost both copies of its header.
// The content of the latter then fails the checksums of its reader. It fails with errHeaderUnreadable if neither copy could be read.
func readHeader(file io.ReaderAt, path string, keys Keyring) (*header, error) {
	var encoded [encodedHeaderSize]byte
	missingError := errHeaderUnreadable
	for offset := int64(0); offset < ContentOffset; offset += pageSize {
		switch length, err := file.ReadAt(encoded[:], offset); {
		case length == len(encoded):
		case errors.Is(err, io.EOF):
			return nil, nil
		case errors.Is(err, syscall.EIO):
			continue
		default:
			return nil, err
		}
		missingError = nil
		switch found := parseHeader(&encoded); {
		case found == nil:
		case keys.findKey(found.keyID) != nil:
			return found, nil
		case offset == 0: // In a plaintext segment, a client may have chosen the bytes of the second page.
			return nil, fmt.Errorf("%s: %w (key %x)", path, ErrUnknownKey, found.keyID)
		}
	}
	return nil, missingError
}
