//go:build !linux

package pagecache

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SetDirect is supported only on Linux.
func SetDirect(vfs.File, bool) error { return errors.ErrUnsupported }
