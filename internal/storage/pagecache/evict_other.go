//go:build !linux

package pagecache

import "github.com/cockroachdb/pebble/v2/vfs"

// EvictFile has an effect only on Linux.
func EvictFile(vfs.File) {}
