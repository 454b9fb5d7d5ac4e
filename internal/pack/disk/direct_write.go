package disk

import (
	"context"
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/pagecache"
)

// Nobody reads a background fragment soon. Allocating, filling and evicting its pages in the page cache
// would take most of the processor time of its write (journal/drain-at-scale.md).

// writePiecesDirectly is writePieces for a background class and a file in the mode of pagecache.SetDirect.
func (d *Disk) writePiecesDirectly(ctx context.Context, file vfs.File, encoder blockEncoder, size int64, receivePiece func() ([]byte, error)) error {
	buffer := borrowBlockBuffer(writebackSize / blockDataSize) // The runtime aligns an allocation of this size to a page.
	defer returnBlockBuffer(buffer)
	blocks := (*buffer)[:0]
	for offset := int64(0); offset < size; offset += PieceSize {
		piece, err := receiveWholePiece(receivePiece, offset, size)
		if err != nil {
			return err
		}
		blocks = encoder.appendBlocks(blocks, offset/blockDataSize, piece)
		if offset+PieceSize < size && int64(len(blocks)) < d.resource.LimitOperationSize(ctx, writebackSize) {
			continue
		}
		alignedSize := len(blocks) / blockSize * blockSize
		if err := d.writeAlignedBlocks(ctx, file, blocks[:alignedSize]); err != nil {
			return err
		}
		blocks = append(blocks[:0], blocks[alignedSize:]...)
	}
	if len(blocks) == 0 {
		blocks = encoder.appendBlock(blocks, size/blockDataSize, nil)
	}
	if err := pagecache.SetDirect(file, false); err != nil { // The last block is shorter than a page.
		return err
	}
	return d.observeError(d.operations.trackOperation(func() error { return d.appendBytes(file, blocks) }))
}

// writeAlignedBlocks holds a credit until blocks have reached the device.
func (d *Disk) writeAlignedBlocks(ctx context.Context, file vfs.File, blocks []byte) error {
	if len(blocks) == 0 {
		return nil
	}
	credit, err := d.resource.Acquire(ctx, int64(len(blocks)))
	if err != nil {
		return err
	}
	err = d.measureSync(func() error {
		size, err := file.Write(blocks)
		if d.writtenBytes.Add(uint64(size)); !errors.Is(err, syscall.EINVAL) {
			return err
		}
		d.rejectsDirectWrites.Store(true)
		if err := pagecache.SetDirect(file, false); err != nil {
			return err
		}
		return d.appendBytes(file, blocks[size:])
	})
	credit.Release(err)
	return err
}
