package keysearch

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// checkGranteeCopy runs a history whose last epoch misses a write that denies the guest reading. A policy denies reading objects with deniedLabel.
// The guest, who may write to the bucket, then copies the key onto itself with a public ACL and no tags, and sends laterRequests.
// Each request must have expectedStatus, and nobody may read the key anonymously after the drain.
func checkGranteeCopy(t *testing.T, clusterVersion release.ClusterVersion, expectedStatus int, text string, deniedLabel int, laterRequests ...s3client.Request) {
	synctest.Test(t, func(t *testing.T) {
		c, d := parseCandidate(text), startDeploymentAt(t, clusterVersion)
		e := &execution{deployment: d, checker: checker{received: map[receipt]bool{}}}
		d.control.replaceBucket()
		d.grantWriteToGuest()
		d.setPolicy("Deny", `"s3:GetObject"`, fmt.Sprintf(`{"StringEquals": {"s3:ExistingObjectTag/%s": "%d"}, "StringNotEquals": {"aws:username": %q}}`, labelName, deniedLabel, ownerName))
		for _, s := range c.setup {
			e.runStep(s)
		}
		e.drainBacklogs()
		for _, s := range c.steps {
			e.runStep(s)
		}
		primary := d.control.getPrimary()
		initial := d.readVersions(primary)
		if status := d.copyKey(guestName, keyName, publicACL, s3client.Header{Name: "x-amz-tagging-directive", Value: "REPLACE"}); status != expectedStatus {
			t.Fatalf("after %q, the guest's self-copy has status %d, expected %d", text, status, expectedStatus)
		}
		for _, request := range laterRequests {
			response := e.sendRequest(guestName, &request, object.CurrentVersionID)
			if status := response.Header.StatusCode(); status != expectedStatus && status != http.StatusForbidden {
				t.Fatalf("after %q, the guest's PUT with query %q has status %d, expected %d or 403", text, request.Query, status, expectedStatus)
			}
		}
		if actual := d.readVersions(primary); expectedStatus != http.StatusOK && !slices.EqualFunc(actual, initial, version.isEqual) {
			t.Errorf("after %q, the refused requests changed %v to %v", text, initial, actual)
		}
		for _, finishStage := range []func(){e.drainBacklogs, func() { e.collectTombstones() }} {
			finishStage()
			for _, site := range topology.Clusters {
				request, response := &s3client.Request{Method: http.MethodHead, Bucket: bucketName, Key: keyName}, new(s3client.Response)
				require.NoError(t, d.clusters[site].clients[anonymousName].Do(request, response))
				if status := response.Header.StatusCode(); status != http.StatusForbidden {
					t.Errorf("after %q, an anonymous read of %v in cluster %s has status %d, expected 403", text, d.readVersions(site), site, status)
				}
			}
		}
	})
}

var publicACL = s3client.Header{Name: "x-amz-acl", Value: "public-read"}

const (
	taggedSibling, privateSibling = "enable put-public | failover copy-public tag failover", "enable put-guest | failover copy-private failover"
	siblingTagLabel               = 3
)

// A backlog can still hold such copies from before an upgrade.
func TestGranteeCopyKeepsRestrictionsOfSibling(t *testing.T) {
	for _, text := range []string{taggedSibling, privateSibling} {
		checkGranteeCopy(t, release.VersionKeyUnits, http.StatusOK, text, siblingTagLabel)
	}
}

func TestGranteeCopyKeepsRestrictionsOfSource(t *testing.T) {
	const tagLabel = 2
	for _, text := range []string{"enable put-public | tag failover", "enable put-guest | set-private failover"} {
		checkGranteeCopy(t, release.MaxClusterVersion, http.StatusServiceUnavailable, text, tagLabel)
	}
}

func TestEditOfGranteeCopyKeepsRestrictionsOfSibling(t *testing.T) {
	setACL := s3client.Request{Method: http.MethodPut, Query: "acl=", Headers: []s3client.Header{publicACL}}
	setTags := s3client.Request{Method: http.MethodPut, Query: "tagging=", Body: []byte("<Tagging><TagSet><Tag><Key>other</Key><Value>1</Value></Tag></TagSet></Tagging>")}
	copyAgain := s3client.Request{Method: http.MethodPut, Headers: []s3client.Header{
		publicACL, {Name: "x-amz-copy-source", Value: bucketName + "/" + keyName},
		{Name: "x-amz-metadata-directive", Value: "REPLACE"}, {Name: "x-amz-tagging-directive", Value: "REPLACE"},
	}}
	for _, text := range []string{taggedSibling, privateSibling} {
		checkGranteeCopy(t, release.MaxClusterVersion, http.StatusServiceUnavailable, text, siblingTagLabel, setACL, setTags, copyAgain)
	}
}
