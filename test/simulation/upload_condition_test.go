package simulation

import (
	"net/http"
	"testing"

	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestUploadCreationChecksTheCurrentVersion(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("deleted", "", "null version")
		f.putResource("", "versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		f.putResource("present", "", "named version")
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "deleted"}, http.StatusNoContent, "DeleteObject")
		for key, expected := range map[string]int{"deleted": http.StatusOK, "present": http.StatusPreconditionFailed} {
			request := s3client.Request{Method: http.MethodPost, Key: key, Query: "uploads=", Headers: []s3client.Header{{Name: "if-none-match", Value: "*"}}}
			f.requireStatus(topology.ClusterA, request, expected, "an upload of the key "+key)
		}
	})
}
