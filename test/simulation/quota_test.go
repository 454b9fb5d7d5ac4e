package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// quotaTimeout exceeds the longest interval between two measurements of a quota.
const quotaTimeout = 70 * time.Second

func (f bucketFixture) setObjectQuota(objectCount int64) {
	require.Value(f.operator.ChangeBucket(f.t.Context(), "simulation", operator.BucketChange{QuotaObjects: &objectCount}))
}

func TestQuotaAdmitsAnEditInPlaceWhileVersioningIsSuspended(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("", "versioning=", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>")
		f.putResource("photo", "", "content")
		f.setObjectQuota(1)
		time.Sleep(quotaTimeout)
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Key: "other"}, http.StatusForbidden, "an upload beyond the quota")
		headers := makeSelfCopyHeaders("photo", "", s3client.Header{Name: "cache-control", Value: "no-cache"})
		var violation error
		if response := f.sendToNode(0, s3client.Request{Method: http.MethodPut, Key: "photo", Headers: headers}); response.Header.StatusCode() != http.StatusOK {
			violation = fmt.Errorf("the self-copy has status %d %s, expected 200", response.Header.StatusCode(), response.FindElement("Code"))
		}
		knownbug.ExpectFailure(f.t, "tenants-07", violation)
	})
}
