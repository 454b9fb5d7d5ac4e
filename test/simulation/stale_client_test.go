package simulation

import (
	"net/http"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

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

// "restic backup" uploads no pack that the repository already has.
func TestUnshippedGarbageCollectionKeepsTheTargetOfALaterReference(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.putResource("pack", "", "content")
		f.runFailback(func(a topology.Site) { f.deleteVersion(a, "pack", "") }, func(b topology.Site) {
			listing := f.requireStatus(b, s3client.Request{Method: http.MethodGet}, http.StatusOK, "the listing")
			if !strings.Contains(string(listing.Body), "<Key>pack</Key>") {
				f.putWithACL(b, s3client.Request{Key: "pack", Body: []byte("content")}, "private")
			}
			f.putWithACL(b, s3client.Request{Key: "snapshot", Body: []byte("pack")}, "private")
		})
		knownbug.ExpectFailure(f.t, "client6-03", f.checkStatusAfterDrain("pack", http.StatusOK))
	})
}
