package shard

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/topology"
)

// The row prefixes of the pack table. Like those in keys.go, they are part of the storage format.
const (
	prefixPackTotals    = 'A' // -> PackTotals
	prefixDiskPack      = 'D' // disk, pack number -> nothing
	prefixPackHold      = 'H' // pack number -> nothing; the pack is reserved or open
	prefixPackLayout    = 'L' // pack number -> pack.Layout
	prefixManifest      = 'M' // pack number -> the pack's trimmed Manifest as the body
	prefixPackUsage     = 'N' // pack number -> PackUsage
	prefixUncheckedPack = 'Q' // pack number -> nothing; see CommitUncheckedPack
	prefixDroppedPack   = 'X' // pack number -> pack.Layout
)

func makePackKey(prefix byte, number uint64) []byte { return appendPositionKey(nil, prefix, number) }

func makeDiskPackKey(disk topology.DiskID, number uint64) []byte {
	return binary.BigEndian.AppendUint64(appendPositionKey(nil, prefixDiskPack, uint64(disk)), number)
}
