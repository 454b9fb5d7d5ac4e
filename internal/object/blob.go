package object

import "hash/crc32"

// ChunkSize is the length of every chunk of a blob but the last, and the
// largest inline body.
const ChunkSize = 1 << 20

// MaxSmallBodySize is the largest body that is handled like a request without one. Larger
// bodies have their own memory budgets and connections, so that they delay no small request.
const MaxSmallBodySize = 64 << 10

// BlobID is the random name of an immutable sequence of chunks. A blob has the
// same ID in both clusters, which lets an interrupted transfer resume.
type BlobID [16]byte

// CountChunks returns the number of chunks in a blob of size bytes.
func CountChunks(size int64) uint32 { return uint32((size + ChunkSize - 1) / ChunkSize) }

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeCRC returns the CRC-32C that accompanies an inline body or a chunk
// from the gateway to the disks of both clusters.
func ComputeCRC(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }
