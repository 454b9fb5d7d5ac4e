package main

import "testing"

func TestGarbageLimitFallsOnlyForLargeHeapOfBodies(t *testing.T) {
	for _, test := range []struct{ liveMiB, scannedMiB, expectedMiB uint64 }{
		{0, 0, 96},
		{192, 4, 96},
		{224, 4, 64},
		{256, 4, 32},
		{1024, 4, 32},
		{280, 12, 48},
		{280, 24, 96},
		{600, 200, 800},
	} {
		if limit := computeGarbageLimit(test.liveMiB<<20, test.scannedMiB<<20); limit != test.expectedMiB<<20 {
			t.Errorf("%d MiB live and %d MiB scanned: the limit is %d MiB, expected %d MiB", test.liveMiB, test.scannedMiB, limit>>20, test.expectedMiB)
		}
	}
}
