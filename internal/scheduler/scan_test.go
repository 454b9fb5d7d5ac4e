package scheduler

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestScanPausesOnlyWhileTheNodeHasUsers(t *testing.T) {
	for hasUsers, expected := range map[bool]time.Duration{false: 0, true: (scanDutyDivisor - 1) * SliceDuration} {
		synctest.Test(t, func(t *testing.T) {
			s, start := New(), time.Now()
			if hasUsers {
				s.idleAt.Store(int64(time.Hour))
			}
			require.NoError(t, s.PauseScan(WithClass(t.Context(), ClassMaintenance), SliceDuration))
			if elapsed := time.Since(start); elapsed != expected {
				t.Errorf("PauseScan took %v with hasUsers %t, expected %v", elapsed, hasUsers, expected)
			}
		})
	}
}
