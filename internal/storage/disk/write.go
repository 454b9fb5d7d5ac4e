package disk

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/pagecache"
	"github.com/epochstore/epochstore/internal/topology"
)

// writebackSize is the number of bytes that go to the device together, so that the
// final sync does not queue a whole fragment ahead of the other users of the device.
const writebackSize = 8 * PieceSize

// Write stores a fragment of size bytes durably. receivePiece supplies its bytes in
// order, in pieces of PieceSize but for the last. After an error the fragment is
// absent or complete. The DamageUnit at each of damagedOffsets, which ascend, stays unreadable.
func (d *Disk) Write(ctx context.Context, id pack.FragmentID, size int64, receivePiece func() ([]byte, error), damagedOffsets ...int64) error {
	path := d.fs.PathJoin(d.directory, incomingDirectory, strconv.FormatUint(rand.Uint64(), 10))
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return d.observeWriteError(err)
	}
	if err = d.writePieces(ctx, file, blockEncoder{newChecksumSeed(id), damagedOffsets}, size, receivePiece); err == nil {
		err = d.observeWriteError(d.measureSync(func() error { return d.publishFile(file, path, id) }))
	}
	if admission.GetClass(ctx) != admission.ClassUser {
		pagecache.EvictFile(file) // A drain or a repair would otherwise displace the index and the recent uploads.
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, ignoreNotExist(d.fs.Remove(path)))
	}
	d.AddUnsettled(id)
	return nil
}

func (d *Disk) writePieces(ctx context.Context, file vfs.File, encoder blockEncoder, size int64, receivePiece func() ([]byte, error)) error {
	buffer := borrowBlockBuffer(int(min(size, writebackSize-1)/blockDataSize + 1))
	defer returnBlockBuffer(buffer)
	blocks, blockIndex := (*buffer)[:0], int64(0)
	for offset := int64(0); offset < size; {
		piece, err := receivePiece()
		if err != nil {
			return err
		}
		if expected := min(PieceSize, size-offset); int64(len(piece)) != expected {
			return fmt.Errorf("the piece at offset %d has %d bytes, expected %d", offset, len(piece), expected)
		}
		for data := range slices.Chunk(piece, blockDataSize) {
			blocks = encoder.appendBlock(blocks, blockIndex, data)
			blockIndex++
		}
		if offset += int64(len(piece)); offset%writebackSize == 0 || offset == size {
			wholeSize := len(blocks) / blockSize * blockSize
			if err := d.writeBlocks(ctx, file, blocks[:wholeSize], blockIndex*blockSize); err != nil {
				return err
			}
			blocks = append(blocks[:0], blocks[wholeSize:]...)
		}
	}
	if len(blocks) == 0 {
		blocks = encoder.appendBlock(blocks, blockIndex, nil)
	}
	return d.observeError(d.countWrite(file.Write(blocks)))
}

// writeBlocks sends whole blocks, which end at fileEnd, to the device. Background work bypasses
// the page cache, and holds a credit until the device has taken them.
func (d *Disk) writeBlocks(ctx context.Context, file vfs.File, blocks []byte, fileEnd int64) error {
	if admission.GetClass(ctx) == admission.ClassUser {
		err := d.countWrite(file.Write(blocks))
		if err == nil {
			_, err = file.SyncTo(fileEnd)
		}
		return d.observeError(err)
	}
	credit, err := d.resource.Acquire(ctx, int64(len(blocks)))
	if err != nil {
		return err
	}
	err = d.measureSync(func() error {
		if err := d.countWrite(pagecache.WriteDirect(file, blocks)); err != nil {
			return err
		}
		return waitForWriteback(file, fileEnd)
	})
	credit.Release(err)
	return err
}

// waitForWriteback returns at once unless the file system has cached a direct write.
func waitForWriteback(file vfs.File, fileEnd int64) error {
	isWritten, err := file.SyncTo(fileEnd)
	if err == nil && !isWritten {
		_, err = file.SyncTo(fileEnd) // Each call waits for the writeback that the previous one started.
	}
	return err
}

func (d *Disk) countWrite(size int, err error) error {
	d.writtenBytes.Add(uint64(size))
	return err
}

// publishFile syncs the complete file at path and durably gives it the name of fragment id.
func (d *Disk) publishFile(file vfs.File, path string, id pack.FragmentID) error {
	if err := file.SyncData(); err != nil {
		return err
	}
	if err := d.createShardDirectory(id.Pack.Shard); err != nil {
		return err
	}
	if err := d.fs.Rename(path, d.getFragmentPath(id)); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(d.fs, d.getShardDirectory(id.Pack.Shard))
}

func (d *Disk) createShardDirectory(shard topology.ShardID) error {
	d.mutex.Lock()
	durableShards := d.durableShards
	isDurable := durableShards[shard]
	d.mutex.Unlock()
	if isDurable {
		return nil
	}
	if err := d.createDirectory(d.getShardDirectory(shard)); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	durableShards[shard] = true
	return nil
}
