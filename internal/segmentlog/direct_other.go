//go:build !linux

package segmentlog

import "github.com/cockroachdb/pebble/v2/vfs"

func enableDirectWrites(file vfs.File) vfs.File { return file }
