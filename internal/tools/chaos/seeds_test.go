//go:build long

package chaos_test

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/chaos"
)

func TestSeededRunsPass(t *testing.T) {
	const seedCount = 4
	for seed := uint64(1); seed <= seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			result := runChaos(t, chaos.Options{Seed: seed, Binary: testcluster.GetBinary(t), Duration: chaos.DefaultDuration})
			if err := result.GetError(); err != nil {
				t.Fatalf("faults %v: %v", result.Faults, err)
			}
		})
	}
}
