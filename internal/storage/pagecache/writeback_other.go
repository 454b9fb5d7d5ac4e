//go:build !linux

package pagecache

import "github.com/cockroachdb/pebble/v2/vfs"

// DefaultFS differs from vfs.Default only on Linux.
var DefaultFS = vfs.Default
