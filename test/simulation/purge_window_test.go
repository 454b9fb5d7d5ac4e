package simulation

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// The object is uploaded after the drain has ended, so no client can have read a state that the drain replaced.
func TestSelfCopySharesAnUploadThatFollowsADrainedPurge(t *testing.T) {
	for _, hasPurge := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasPurge=%t", hasPurge), func(t *testing.T) {
			runVersionTest(t, func(f versionFixture) {
				f.runFailback(func(topology.Site) {
					if hasPurge {
						f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Bucket: "simulation", Key: "album/", Query: "purge="}, http.StatusOK, "the purge")
					}
				}, func(topology.Site) {})
				f.sendPut("album/photo", "", []byte("new"))
				require.Value(f.operator.Switchover(f.t.Context(), topology.ClusterA))
				require.Value(f.operator.Switchover(f.t.Context(), topology.ClusterB))
				f.sendPut("album/photo", "", nil, publicACLHeader,
					s3client.Header{Name: "x-amz-copy-source", Value: "simulation/album/photo"}, s3client.Header{Name: "x-amz-metadata-directive", Value: "REPLACE"})
				f.requireReplicatedStatus("album/photo", http.StatusOK)
			})
		})
	}
}
