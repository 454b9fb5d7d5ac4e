package disk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/bits"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/base/freelist"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/pagecache"
)

// MaxReadSize is the largest range of one Read. It holds any photo or chunk.
const MaxReadSize = 1 << 20

// ErrDamaged reports that a fragment cannot be opened, or that a block of it is unreadable or has a wrong checksum.
var ErrDamaged = errors.New("the fragment is damaged")

// blockBuffers holds buffers by the logarithm of their number of blocks. A range may start inside a block.
var blockBuffers = make([]freelist.List[[]byte], getBufferClass(MaxReadSize/blockDataSize+2)+1)

func getBufferClass(blockCount int) int { return bits.Len(uint(blockCount - 1)) }

// borrowBlockBuffer returns room for at least blockCount blocks, to be passed to returnBlockBuffer.
func borrowBlockBuffer(blockCount int) *[]byte {
	class := getBufferClass(blockCount)
	if pooled := blockBuffers[class].Get(); pooled != nil {
		return pooled
	}
	return new(make([]byte, blockSize<<class))
}

func returnBlockBuffer(buffer *[]byte) {
	blockBuffers[getBufferClass(len(*buffer)/blockSize)].Put(buffer)
}

// Read verifies size bytes of a fragment from offset on, and passes them to use as consecutive
// parts that are valid only during the call. The error for an absent fragment is fs.ErrNotExist.
func (d *Disk) Read(ctx context.Context, id pack.FragmentID, offset int64, size int, use func(parts ...[]byte)) error {
	if offset < 0 || size <= 0 || size > MaxReadSize {
		return fmt.Errorf("read of %d bytes at offset %d: expected 1 to %d bytes at a non-negative offset", size, offset, MaxReadSize)
	}
	start := int(offset % blockDataSize)
	lastIndex, end := (start+size-1)/blockDataSize, (start+size-1)%blockDataSize+1
	// A background read that waits for its credit holds nothing that a user's read needs.
	credit, err := d.resource.Acquire(ctx, int64(size))
	if err != nil {
		return err
	}
	buffer := borrowBlockBuffer(lastIndex + 1)
	defer returnBlockBuffer(buffer)
	parts, err := d.readFragmentBlocks(id, offset/blockDataSize, (*buffer)[:(lastIndex+1)*blockSize])
	if credit.Release(err); err != nil {
		return err
	}
	if len(parts) <= lastIndex || len(parts[lastIndex]) < end {
		return fmt.Errorf("read of %d bytes at offset %d passes the end of fragment %s", size, offset, id)
	}
	parts[lastIndex] = parts[lastIndex][:end]
	parts[0] = parts[0][start:]
	use(parts...)
	return nil
}

func (d *Disk) readFragmentBlocks(id pack.FragmentID, firstIndex int64, buffer []byte) ([][]byte, error) {
	defer d.readerCount.Add(-1)
	if d.readerCount.Add(1) > maxOperationCount {
		return nil, ErrOverloaded
	}
	file, err := d.openFragment(id)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return d.readBlocks(id, file, firstIndex, buffer)
}

// openFragment records a file that cannot be opened on a working disk as damaged. That includes one without read permission.
func (d *Disk) openFragment(id pack.FragmentID, options ...vfs.OpenOption) (vfs.File, error) {
	defer d.operations.endOperation(d.operations.beginOperation())
	file, err := d.fs.Open(d.getFragmentPath(id), options...)
	if d.isInodeDamage(err) || (errors.Is(err, fs.ErrPermission) && d.CheckAttached(d.GetID()) == nil) {
		err = d.recordDamage(id, err)
	}
	return file, d.observeError(err)
}

// Verify reads a whole fragment from the medium, not from the page cache, and checks every block.
func (d *Disk) Verify(ctx context.Context, id pack.FragmentID) error {
	file, err := d.openFragment(id, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	pagecache.EvictFile(file)
	defer pagecache.EvictFile(file)

	const blockCount = PieceSize / blockDataSize
	buffer := borrowBlockBuffer(blockCount)
	defer returnBlockBuffer(buffer)
	for blockIndex := int64(0); ; blockIndex += blockCount {
		credit, err := d.resource.Acquire(ctx, PieceSize)
		if err != nil {
			return err
		}
		parts, err := d.readBlocks(id, file, blockIndex, (*buffer)[:blockCount*blockSize])
		if credit.Release(err); err != nil || len(parts[len(parts)-1]) < blockDataSize {
			return err
		}
	}
}

// readBlocks returns the data of the blocks from firstIndex on, until buffer is full or the fragment ends.
func (d *Disk) readBlocks(id pack.FragmentID, file vfs.File, firstIndex int64, buffer []byte) ([][]byte, error) {
	operation := d.operations.beginOperation()
	size, err := file.ReadAt(buffer, firstIndex*blockSize)
	d.operations.endOperation(operation)
	if err != nil && err != io.EOF {
		return nil, d.observeError(d.recordDamage(id, err))
	}
	d.readBytes.Add(uint64(size))
	seed, parts := newChecksumSeed(id), make([][]byte, 0, len(buffer)/blockSize+1) // A reply appends a part.
	for start := 0; start < len(buffer) && start <= size; start += blockSize {
		blockIndex := firstIndex + int64(len(parts))
		data, isIntact := seed.decodeBlock(blockIndex, buffer[start:min(start+blockSize, size)])
		if !isIntact {
			return nil, d.recordDamage(id, fmt.Errorf("block %d is truncated or has a wrong checksum", blockIndex))
		}
		parts = append(parts, data)
	}
	return parts, nil
}
