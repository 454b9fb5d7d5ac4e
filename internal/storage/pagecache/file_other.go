//go:build !linux

package pagecache

import "github.com/cockroachdb/pebble/v2/vfs"

// EvictFile has an effect only on Linux.
func EvictFile(vfs.File) {}

// WriteDirect bypasses the cache only on Linux.
func WriteDirect(file vfs.File, data []byte) (int, error) { return file.Write(data) }
