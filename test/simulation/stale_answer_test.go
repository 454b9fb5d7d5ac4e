package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// The client reads the object after the drain has made it private, and shares it again on purpose.
func TestSelfCopyAppliesTheGrantsThatTheDrainHasJustRevoked(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.putWithACL(topology.ClusterA, s3client.Request{Key: "photo", Body: []byte("content")}, "public-read")
		f.drainChanges(func() { f.makePrivate("photo") })
		f.readSubresource("photo", "acl=")
		f.sendPut("photo", "", nil, publicACLHeader,
			s3client.Header{Name: "x-amz-copy-source", Value: "simulation/photo"}, s3client.Header{Name: "x-amz-metadata-directive", Value: "REPLACE"})
		var violation error
		if acl := f.readSubresource("photo", "acl="); !bytes.Contains(acl.Body, []byte("AllUsers")) {
			violation = errors.New("a self-copy with public-read has succeeded, and the object is private")
		}
		knownbug.ExpectFailure(f.t, "K-22", violation)
	})
}

// A slow link keeps the overwrite in the backlog while the old primary answers pulls.
func TestListingAgreesWithAReadAfterTheOldPrimaryHasReturned(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		const b = topology.ClusterB
		f.putResource("photo", "", "old")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		heal := f.cutRoutes(isBetweenClusters)
		f.putResource("photo", "", strings.Repeat("x", 512<<10))
		require.Value(f.operator.Failover(f.t.Context(), b))
		f.setLinkDelay(100 * time.Millisecond)
		heal()
		var violation error
		for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			listedSize := string(f.requireStatus(b, listingRequests[0], http.StatusOK, "the listing").FindElement("Size"))
			response := f.requireStatus(b, s3client.Request{Method: http.MethodGet, Key: "photo"}, http.StatusOK, "the read")
			if size := fmt.Sprint(len(response.Body)); size != listedSize {
				violation = fmt.Errorf("the listing has the size %s, and the read that follows it %s bytes", listedSize, size)
			}
			if string(response.Body) != "old" {
				break
			}
		}
		knownbug.ExpectFailure(f.t, "K-24", violation)
	})
}
