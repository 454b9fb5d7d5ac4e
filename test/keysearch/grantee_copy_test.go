package keysearch

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// checkGranteeCopy runs a history whose last epoch misses a write that denies the guest reading. A policy denies reading objects with deniedLabel.
// The guest, who may write to the bucket, then copies the key onto itself with a public ACL and no tags.
// It then runs laterRequests, and returns an error if anyone may read the key after the drain.
func checkGranteeCopy(t *testing.T, text string, deniedLabel int, laterRequests ...func(*deployment)) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		c, d := parseCandidate(text), startDeployment(t)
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
		headers := []s3client.Header{{Name: "x-amz-acl", Value: "public-read"}, {Name: "x-amz-tagging-directive", Value: "REPLACE"}}
		if status := d.copyKey(guestName, keyName, headers...); status != http.StatusOK {
			t.Fatalf("after %q, the guest's self-copy has status %d, expected 200", text, status)
		}
		for _, sendRequest := range laterRequests {
			sendRequest(d)
		}
		for _, finishStage := range []func(){e.drainBacklogs, func() { e.collectTombstones() }} {
			finishStage()
			for _, site := range topology.Clusters {
				request, response := &s3client.Request{Method: http.MethodHead, Bucket: bucketName, Key: keyName}, new(s3client.Response)
				require.NoError(t, d.clusters[site].clients[anonymousName].Do(request, response))
				if status := response.Header.StatusCode(); status != http.StatusForbidden {
					violation = errors.Join(violation, fmt.Errorf("after %q, an anonymous read of %v in cluster %s has status %d, expected 403", text, d.readVersions(site), site, status))
				}
			}
		}
	})
	return violation
}

func TestGranteeCopyKeepsRestrictionsOfSibling(t *testing.T) {
	const tagLabel = 3
	for _, text := range []string{
		"enable put-public | failover copy-public tag failover",
		"enable put-guest | failover copy-private failover",
	} {
		if err := checkGranteeCopy(t, text, tagLabel); err != nil {
			t.Error(err)
		}
	}
}

func TestGranteeCopyKeepsRestrictionsOfSource(t *testing.T) {
	const tagLabel = 2
	knownbug.ExpectFailure(t, "fix20-grantee-copy-source", errors.Join(
		checkGranteeCopy(t, "enable put-public | tag failover", tagLabel),
		checkGranteeCopy(t, "enable put-guest | set-private failover", tagLabel),
	))
}

func TestEditOfGranteeCopyKeepsRestrictionsOfSibling(t *testing.T) {
	const tagLabel = 3
	const taggedSibling, privateSibling = "enable put-public | failover copy-public tag failover", "enable put-guest | failover copy-private failover"
	publicACL := s3client.Header{Name: "x-amz-acl", Value: "public-read"}
	makeSender := func(request s3client.Request) func(*deployment) {
		return func(d *deployment) {
			request.Method, request.Bucket, request.Key = http.MethodPut, bucketName, keyName
			response := new(s3client.Response)
			require.NoError(d.t, d.clusters[d.control.getPrimary()].clients[guestName].Do(&request, response))
			if status := response.Header.StatusCode(); status != http.StatusOK {
				d.t.Fatalf("the guest's PUT with query %q has status %d, expected 200", request.Query, status)
			}
		}
	}
	setACL := makeSender(s3client.Request{Query: "acl=", Headers: []s3client.Header{publicACL}})
	copyAgain := func(d *deployment) {
		if status := d.copyKey(guestName, keyName, publicACL, s3client.Header{Name: "x-amz-tagging-directive", Value: "REPLACE"}); status != http.StatusOK {
			d.t.Fatalf("the guest's second self-copy has status %d, expected 200", status)
		}
	}
	setTags := makeSender(s3client.Request{Query: "tagging=", Body: []byte("<Tagging><TagSet><Tag><Key>other</Key><Value>1</Value></Tag></TagSet></Tagging>")})
	t.Run("ACL", func(t *testing.T) {
		knownbug.ExpectFailure(t, "fix25-02", checkGranteeCopy(t, privateSibling, tagLabel, setACL))
	})
	t.Run("tags", func(t *testing.T) {
		knownbug.ExpectFailure(t, "fix25-02", checkGranteeCopy(t, taggedSibling, tagLabel, setTags))
	})
	t.Run("copy", func(t *testing.T) {
		knownbug.ExpectFailure(t, "fix25-02", checkGranteeCopy(t, taggedSibling, tagLabel, copyAgain))
	})
}
