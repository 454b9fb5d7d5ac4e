package bench

import (
	"testing"

	"github.com/epochstore/epochstore/internal/tools/workload"
)

func TestEachOldObjectReplacesAtMostOneNewKey(t *testing.T) {
	const keyCount = 100 * workload.NewUploadPercent
	for objectCount, expectedCount := range map[int]int{0: 0, 1: 1, 1000: 1000, 1_000_000: 2500} {
		names, oldCount := map[string]bool{}, 0
		for number := range uint32(keyCount) {
			if name, isOld := (OldObjects{OldObjectCount: objectCount, OldChangePercent: 25}).findOldName(number); isOld {
				names[name], oldCount = true, oldCount+1
			}
		}
		if oldCount != expectedCount || len(names) != expectedCount {
			t.Errorf("%d keys have the names of %d of %d old objects, expected %d each", oldCount, len(names), objectCount, expectedCount)
		}
	}
}
