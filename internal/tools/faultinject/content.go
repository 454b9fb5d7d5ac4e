package faultinject

import (
	"crypto/subtle"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
)

// FlipBits durably inverts the bits of mask at offset of a file's content, which fileSystem may encrypt.
func FlipBits(fileSystem vfs.FS, path string, offset int, mask ...byte) error {
	if _, err := fileSystem.Stat(path); err != nil { // OpenReadWrite would create it.
		return err
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	stored, data := encryptedfs.GetStoredFile(file), make([]byte, len(mask))
	if _, err = stored.ReadAt(data, int64(offset)); err == nil {
		subtle.XORBytes(data, data, mask)
		_, err = stored.WriteAt(data, int64(offset))
	}
	return errors.Join(err, file.Sync(), file.Close())
}
