package disk

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
)

// CreateAppendable durably creates the empty file of a fragment.
func (d *Disk) CreateAppendable(id pack.FragmentID) error {
	if err := d.createShardDirectory(id.Pack.Shard); err != nil {
		return err
	}
	file, err := d.fs.Create(d.getFragmentPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return d.observeWriteError(err)
	}
	d.AddUnsettled(id)
	return errors.Join(file.Close(), atomicfile.SyncDirectory(d.fs, d.getShardDirectory(id.Pack.Shard)))
}

// WriteCell durably writes cell at offset of an appendable fragment. Both are multiples of DamageUnit,
// so no write shares a page with an earlier one. The last cell also ends the file.
func (d *Disk) WriteCell(id pack.FragmentID, offset int64, cell []byte, isLast bool) error {
	buffer := make([]byte, 0, (len(cell)/blockDataSize+1)*blockSize)
	encoder, blockIndex := blockEncoder{seed: newChecksumSeed(id)}, offset/blockDataSize
	for data := range slices.Chunk(cell, blockDataSize) {
		buffer = encoder.appendBlock(buffer, blockIndex, data)
		blockIndex++
	}
	if isLast {
		buffer = encoder.appendBlock(buffer, blockIndex, nil)
	}
	file, err := d.fs.OpenReadWrite(d.getFragmentPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return d.observeWriteError(err)
	}
	size, err := file.WriteAt(buffer, offset/blockDataSize*blockSize)
	if d.writtenBytes.Add(uint64(size)); err == nil {
		err = d.measureSync(file.SyncData)
	}
	return errors.Join(d.observeWriteError(err), file.Close())
}

// seekTime makes each pack disk perform one sync at a time, for that long, to compare the designs on spinning disks.
var seekTime, _ = time.ParseDuration(os.Getenv("EPOCHSTORE_SEEK_TIME"))

func (d *Disk) simulateSeek() {
	if seekTime > 0 {
		d.head.Lock()
		defer d.head.Unlock()
		time.Sleep(seekTime)
	}
}
