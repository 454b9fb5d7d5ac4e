package simulation

import (
	"net/http"
	"testing"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestCopiesOfADeletedBucketCanBeRestoredAndPurged(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		listRetainedBuckets := func(name string) (buckets []string) {
			require.Value(f.admin.ListDrainedKeys(f.t.Context(), admin.DrainQuery{Epoch: 1, Bucket: name}, func(key admin.DrainedKey) error {
				if key.IsRetained {
					buckets = append(buckets, key.Bucket)
				}
				return nil
			}))
			return buckets
		}
		heal := f.failOverWithUnshippedUpload("key")
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: "key"}, http.StatusNoContent, "DeleteObject")
		heal()
		require.Value(f.admin.Verify(f.t.Context(), admin.VerifyOptions{ShippingTimeout: recoveryTimeout}))
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodDelete}, http.StatusNoContent, "DeleteBucket")
		f.putResource("", "", "")

		deleted := listRetainedBuckets("")[0]
		restoration := gateway.Restoration{Bucket: deleted, Key: "key", Epoch: 1, NewBucket: "simulation", NewKey: "restored"}
		require.Value(f.admin.RestoreObject(f.t.Context(), restoration))
		require.NoError(f.t, f.admin.PurgePrefix(f.t.Context(), deleted, "k", false))
		restoration.NewKey = "purged"
		if _, err := f.admin.RestoreObject(f.t.Context(), restoration); err == nil {
			f.t.Error("RestoreObject wrote a purged copy, expected an error")
		}
		require.Value(f.admin.Verify(f.t.Context(), admin.VerifyOptions{ShippingTimeout: recoveryTimeout}))
		if buckets := listRetainedBuckets(deleted); len(buckets) > 0 {
			f.t.Errorf("buckets %q have copies after the purge, expected none", buckets)
		}
		f.requireObjectStatus("restored", http.StatusOK, "the restored object")
	})
}
