// Package cpucache starts to load memory into the processor's cache. A load that misses
// the cache takes up to ten times as long as each of many loads that are in flight together.
package cpucache

import "unsafe"

// Prefetch starts to load the cache line at which value begins. It reads nothing, so it needs no lock.
func Prefetch[T any](value *T) { prefetchRange(unsafe.Pointer(value), 1) }

// PrefetchBytes is Prefetch for the first maxLength bytes of data.
func PrefetchBytes(data []byte, maxLength int) {
	if length := min(len(data), maxLength); length > 0 {
		prefetchRange(unsafe.Pointer(&data[0]), length)
	}
}
