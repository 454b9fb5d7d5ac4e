package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestDriftingClockOfASiteWithMostVotesEndsNoRetention(t *testing.T) {
	runClockTest(t, func(f bucketFixture) {
		const a = topology.ClusterA
		f.enableObjectLock()
		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{RepairDelay: new(shortRepairDelay)}))
		f.stopSites(topology.ClusterB)
		time.Sleep(shortRepairDelay + expiryTimeout)
		until := time.Now().Add(4 * time.Minute).UTC().Format(time.RFC3339)
		version := f.uploadNamedVersion(a, "key", "x-amz-object-lock-mode", "COMPLIANCE", "x-amz-object-lock-retain-until-date", until)
		for _, offset := range []time.Duration{295 * time.Second, 590 * time.Second} {
			f.setSiteClock(a, offset)
			if status, _ := f.sendUnsigned(a, http.MethodDelete, "key?"+version, "", nil); status != http.StatusForbidden {
				f.t.Fatalf("with a clock %v ahead, the removal of the retained version has status %d, expected 403", offset, status)
			}
		}
	})
}
