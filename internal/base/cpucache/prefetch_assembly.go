//go:build amd64 || arm64

package cpucache

import "unsafe"

// prefetchRange starts to load the cache lines of length bytes from start on. length must be positive.
//
//go:noescape
func prefetchRange(start unsafe.Pointer, length int)
