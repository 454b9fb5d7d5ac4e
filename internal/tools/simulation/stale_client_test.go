package simulation

import (
	"net/http"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/tools/knownbug"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// "s3cmd modify" copies the object onto itself, and then writes back the ACL that it read before.
func TestHeaderEditOfS3cmdPublishesNoUnshippedUpload(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.putWithACL(topology.ClusterA, s3client.Request{Key: "photo"}, "public-read")
		f.runFailback(func(topology.Site) { f.putResource("photo", "", "private") }, func(b topology.Site) {
			headers := []s3client.Header{{Name: "x-amz-copy-source", Value: "simulation/photo"}, {Name: "x-amz-metadata-directive", Value: "REPLACE"}}
			f.requireStatus(b, s3client.Request{Method: http.MethodPut, Key: "photo", Headers: headers}, http.StatusOK, "the copy")
			f.putWithACL(b, s3client.Request{Key: "photo", Query: "acl="}, "public-read")
		})
		knownbug.ExpectFailure(f.t, "client5-02", f.otherUser.checkStatusAfterDrain("photo", http.StatusForbidden))
	})
}

// "restic prune" deletes the packs to which no listed index refers.
func TestGarbageCollectionKeepsTheTargetOfAnUnshippedReference(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.putResource("pack", "", "content")
		f.runFailback(func(topology.Site) { f.putResource("index", "", "pack") }, func(b topology.Site) {
			listing := f.requireStatus(b, s3client.Request{Method: http.MethodGet}, http.StatusOK, "the listing")
			if !strings.Contains(string(listing.Body), "<Key>index</Key>") {
				f.deleteVersion(b, "pack", "")
			}
		})
		knownbug.ExpectFailure(f.t, "client5-03", f.checkStatusAfterDrain("pack", http.StatusOK))
	})
}
