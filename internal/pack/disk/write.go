package disk

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/pagecache"
	"github.com/epochstore/epochstore/internal/topology"
)

// writebackSize is the number of bytes after which their writeback starts, so that the
// final sync does not queue a whole fragment ahead of the other users of the device.
const writebackSize = 8 * PieceSize

// Write stores a fragment of size bytes durably. receivePiece supplies its bytes in
// order, in pieces of PieceSize but for the last. After an error the fragment is
// absent or complete. The DamageUnit at each of damagedOffsets, which ascend, stays unreadable.
func (d *Disk) Write(ctx context.Context, id pack.FragmentID, size int64, receivePiece func() ([]byte, error), damagedOffsets ...int64) error {
	path := d.fs.PathJoin(d.directory, incomingDirectory, strconv.FormatUint(rand.Uint64(), 10))
	operation := d.operations.beginOperation()
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	d.operations.endOperation(operation)
	if err != nil {
		return d.observeWriteError(err)
	}
	writePieces := d.writePieces
	if scheduler.GetClass(ctx) != scheduler.ClassUser && !d.rejectsDirectWrites.Load() && pagecache.SetDirect(file, true) == nil {
		writePieces = d.writePiecesDirectly
	}
	if err = writePieces(ctx, file, blockEncoder{newChecksumSeed(id), damagedOffsets}, size, receivePiece); err == nil {
		err = d.observeWriteError(d.measureSync(func() error { return d.publishFile(file, path, id) }))
	}
	defer d.operations.endOperation(d.operations.beginOperation())
	if scheduler.GetClass(ctx) != scheduler.ClassUser {
		pagecache.EvictFile(file) // A drain or a repair would otherwise displace the index and the recent uploads.
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, ignoreNotExist(d.fs.Remove(path)))
	}
	d.AddUnsettled(id)
	d.addRecentFragment(id)
	return nil
}

func (d *Disk) writePieces(ctx context.Context, file vfs.File, encoder blockEncoder, size int64, receivePiece func() ([]byte, error)) error {
	for offset, writebackStart := int64(0), int64(0); offset < size; offset += PieceSize {
		piece, err := receiveWholePiece(receivePiece, offset, size)
		if err != nil {
			return err
		}
		end := offset + int64(len(piece))
		err = d.observeError(d.writeBlocks(file, encoder, offset/blockDataSize, piece, end == size))
		isWritebackDue := end-writebackStart >= d.resource.LimitOperationSize(ctx, writebackSize)
		if end == size { // The final sync follows, but takes no credit.
			isWritebackDue = scheduler.GetClass(ctx) != scheduler.ClassUser
		}
		if err == nil && isWritebackDue {
			err, writebackStart = d.writeBack(ctx, file, writebackStart, end), end
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// receiveWholePiece returns the piece at offset of a fragment of size bytes.
func receiveWholePiece(receivePiece func() ([]byte, error), offset, size int64) ([]byte, error) {
	piece, err := receivePiece()
	if expected := min(PieceSize, size-offset); err == nil && int64(len(piece)) != expected {
		return nil, fmt.Errorf("the piece at offset %d has %d bytes, expected %d", offset, len(piece), expected)
	}
	return piece, err
}

// writeBack sends the fragment's bytes from start to end to the device. Background work holds a credit until
// they are written, because the duration of a write to the page cache says nothing about the device's queue.
func (d *Disk) writeBack(ctx context.Context, file vfs.File, start, end int64) error {
	fileEnd := (end + blockDataSize - 1) / blockDataSize * blockSize
	if scheduler.GetClass(ctx) == scheduler.ClassUser {
		if d.hasBlockingWriteback.Load() {
			return nil
		}
		defer d.operations.endOperation(d.operations.beginOperation())
		isFullSync, err := file.SyncTo(fileEnd)
		d.hasBlockingWriteback.Store(isFullSync)
		return d.observeError(err)
	}
	credit, err := d.resource.Acquire(ctx, end-start)
	if err != nil {
		return err
	}
	err = d.measureSync(func() error {
		isWritten, err := file.SyncTo(fileEnd)
		if err == nil && !isWritten {
			_, err = file.SyncTo(fileEnd) // Each call waits for the writeback that the previous one started.
		}
		return err
	})
	credit.Release(err)
	return err
}

func (d *Disk) writeBlocks(file vfs.File, encoder blockEncoder, blockIndex int64, piece []byte, isLast bool) error {
	buffer := borrowBlockBuffer(len(piece)/blockDataSize + 1)
	defer returnBlockBuffer(buffer)
	blocks := encoder.appendBlocks((*buffer)[:0], blockIndex, piece)
	if isLast && len(piece)%blockDataSize == 0 {
		blocks = encoder.appendBlock(blocks, blockIndex+int64(len(piece)/blockDataSize), nil)
	}
	defer d.operations.endOperation(d.operations.beginOperation())
	return d.appendBytes(file, blocks)
}

func (d *Disk) appendBytes(file vfs.File, blocks []byte) error {
	size, err := file.Write(blocks)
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
