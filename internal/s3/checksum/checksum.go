// Package checksum implements the algorithms of S3's x-amz-checksum-* headers.
package checksum

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"
)

// HeaderPrefix begins the name of every checksum header.
const HeaderPrefix = "x-amz-checksum-"

// Algorithm is one checksum algorithm. Its digests are big-endian.
type Algorithm struct {
	Name    string // As in x-amz-checksum-algorithm, such as "CRC32".
	Header  string // Such as "x-amz-checksum-crc32".
	Size    int    // Of a digest, in bytes.
	NewHash func() hash.Hash

	polynomial uint64 // Reflected; zero unless the algorithm is a CRC.
}

var algorithms = [...]*Algorithm{
	newAlgorithm("CRC32", crc32.IEEE, func() hash.Hash { return crc32.NewIEEE() }),
	newAlgorithm("CRC32C", crc32.Castagnoli, func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }),
	newAlgorithm("CRC64NVME", crc64nvme.NVME, func() hash.Hash { return crc64nvme.New() }),
	newAlgorithm("MD5", 0, md5.New),
	newAlgorithm("SHA1", 0, sha1.New),
	newAlgorithm("SHA256", 0, sha256.New),
	newAlgorithm("SHA512", 0, sha512.New),
	newAlgorithm("XXHASH64", 0, func() hash.Hash { return xxhash.New() }),
	newAlgorithm("XXHASH3", 0, func() hash.Hash { return xxh3.New() }),
	newAlgorithm("XXHASH128", 0, func() hash.Hash { return xxh3.New128() }),
}

func newAlgorithm(name string, polynomial uint64, newHash func() hash.Hash) *Algorithm {
	return &Algorithm{Name: name, Header: HeaderPrefix + strings.ToLower(name), Size: newHash().Size(), NewHash: newHash, polynomial: polynomial}
}

// FindAlgorithm returns the algorithm with the name, in any case, or nil.
func FindAlgorithm(name string) *Algorithm {
	for _, algorithm := range algorithms {
		if strings.EqualFold(algorithm.Name, name) {
			return algorithm
		}
	}
	return nil
}

// IsCRC reports whether Combine works for the algorithm.
func (a *Algorithm) IsCRC() bool { return a.polynomial != 0 }

// Combine returns the CRC of two concatenated messages from their CRCs and the
// length of the second. An empty first stands for the empty message.
//
// A CRC is linear over GF(2), so the result is first * x^(8*secondLength) + second
// modulo the polynomial.
func (a *Algorithm) Combine(first, second []byte, secondLength int64) []byte {
	shifted := decodeInteger(first)
	for power := a.getUnit() >> 8; secondLength > 0; secondLength >>= 1 { // power starts as x^8.
		if secondLength&1 == 1 {
			shifted = a.multiplyPolynomials(shifted, power)
		}
		power = a.multiplyPolynomials(power, power)
	}
	return binary.BigEndian.AppendUint64(nil, shifted^decodeInteger(second))[8-a.Size:]
}

// getUnit returns the polynomial 1, which is the highest bit in reflected order.
func (a *Algorithm) getUnit() uint64 { return 1 << (8*a.Size - 1) }

func (a *Algorithm) multiplyPolynomials(x, y uint64) uint64 {
	var product uint64
	for term := a.getUnit(); term != 0; term >>= 1 {
		if x&term != 0 {
			product ^= y
		}
		y = y>>1 ^ (y&1)*a.polynomial
	}
	return product
}

func decodeInteger(digest []byte) uint64 {
	var value uint64
	for _, octet := range digest {
		value = value<<8 | uint64(octet)
	}
	return value
}

// ListElementNames returns the name of each algorithm's XML element, such as "ChecksumCRC32".
func ListElementNames() []string {
	var names []string
	for _, algorithm := range algorithms {
		names = append(names, "Checksum"+algorithm.Name)
	}
	return names
}
