package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func (f bucketFixture) enableObjectLock() {
	f.putResource("", "versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	f.putResource("", "object-lock=", "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
}

// uploadNamedVersion returns the query that names the new version.
func (f bucketFixture) uploadNamedVersion(site topology.Site, key string, headers ...string) string {
	response := f.requireStatus(site, makeRequest(http.MethodPut, key, "", "content", headers...), http.StatusOK, "an upload")
	return "versionId=" + string(response.Header.Peek("x-amz-version-id"))
}

func TestWrongClockOfASiteWithMostVotesEndsNoRetention(t *testing.T) {
	for name, test := range map[string]struct {
		survivor  topology.Site
		moveVotes func(bucketFixture)
	}{
		"lost witness":    {topology.ClusterA, func(f bucketFixture) { f.stopSites(topology.Witness) }},
		"lost standby":    {topology.ClusterA, func(f bucketFixture) { f.stopSites(topology.ClusterB) }},
		"forced failover": {topology.ClusterB, func(f bucketFixture) { f.forceFailoverPast(func() {}) }},
	} {
		t.Run(name, func(t *testing.T) {
			runClockTest(t, func(f bucketFixture) {
				f.enableObjectLock()
				require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{RepairDelay: new(shortRepairDelay)}))
				test.moveVotes(f)
				time.Sleep(shortRepairDelay + expiryTimeout)
				until := time.Now().Add(oneYear / 2).UTC().Format(time.RFC3339)
				version := f.uploadNamedVersion(test.survivor, "key", "x-amz-object-lock-mode", "COMPLIANCE", "x-amz-object-lock-retain-until-date", until)
				f.uploadNamedVersion(test.survivor, "key")
				f.setLifecycleRule("<Filter/><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>")
				f.setSiteClock(test.survivor, oneYear)
				if status, _ := f.sendUnsigned(test.survivor, http.MethodDelete, "key?"+version, "", nil); status != http.StatusForbidden {
					f.t.Errorf("the removal of the retained version has status %d, expected 403", status)
				}
				f.setSiteClock(test.survivor, 0)
				f.requireAnswers(test.survivor, http.StatusOK, makeRequest(http.MethodGet, "key", version, ""))
			})
		})
	}
}

func TestRemovalOfAVersionAwaitsNoSilentVoter(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.enableObjectLock()
		version := f.uploadNamedVersion(topology.ClusterA, "key")
		f.cutRoutes(func(r route) bool { return r.to == f.listMachines(topology.ClusterB)[0].id })
		start := time.Now()
		f.requireAnswers(topology.ClusterA, http.StatusNoContent, makeRequest(http.MethodDelete, "key", version, ""))
		if elapsed, limit := time.Since(start), 500*time.Millisecond; elapsed > limit {
			f.t.Errorf("the removal took %v of virtual time, expected at most %v", elapsed, limit)
		}
	})
}
