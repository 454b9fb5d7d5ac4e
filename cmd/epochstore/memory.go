package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// targetRuntimeMemory leaves room within 1 GB for the binary and for
	// Pebble's allocations, which the Go runtime does not count.
	targetRuntimeMemory = 704 << 20
	// The limit stays 1/minHeadroomDivisor above the live heap, so that a node
	// which needs more than the target does not collect continuously.
	minHeadroomDivisor = 5
	// A collection costs what it must scan, which excludes the buffers of bodies. So garbage
	// may grow to garbagePerScannedByte times that size, or to minGarbageBytes, even below the target.
	garbagePerScannedByte = 4
	minGarbageBytes       = 96 << 20
	// Above largeHeapBytes of live heap, that minimum falls by the excess, down to minLargeHeapGarbageBytes.
	largeHeapBytes           = 192 << 20
	minLargeHeapGarbageBytes = 32 << 20
)

// computeGarbageLimit returns the bytes that may be allocated before the next collection.
func computeGarbageLimit(liveBytes, scannedBytes uint64) uint64 {
	excessBytes := min(max(liveBytes, largeHeapBytes)-largeHeapBytes, minGarbageBytes-minLargeHeapGarbageBytes)
	return max(minGarbageBytes-excessBytes, garbagePerScannedByte*scannedBytes)
}

// limitRuntimeMemory keeps the garbage collector from doubling a large heap. It
// sets the collector's goal and the soft memory limit now and after every collection,
// unless the operator has set GOMEMLIMIT.
func limitRuntimeMemory() {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/gc/scan/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	liveBytes, overheadBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	for _, heapClass := range samples[3:] {
		overheadBytes -= heapClass.Value.Uint64()
	}
	garbageBytes := computeGarbageLimit(liveBytes, samples[2].Value.Uint64())
	// A lower memory limit would have the same effect, but the next allocation would wait until the excess is unmapped.
	debug.SetGCPercent(int(min(100, 1+100*garbageBytes/max(liveBytes, 1))))
	debug.SetMemoryLimit(int64(max(targetRuntimeMemory, overheadBytes+liveBytes+liveBytes/minHeadroomDivisor)))
	// The next collection frees this object. It holds a pointer, so it shares no allocation.
	runtime.AddCleanup(new(*byte), func(struct{}) { limitRuntimeMemory() }, struct{}{})
}
