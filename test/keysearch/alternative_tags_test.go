package keysearch

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
)

// alternativeLabel is the label of the only tag set that startWithAlternativeTags leaves as an alternative.
const alternativeLabel = 3

// startWithAlternativeTags returns a drained deployment in epoch 3. Its current version is public, shows no tags, and has one alternative.
func startWithAlternativeTags(t *testing.T) *deployment {
	c, d := parseCandidate("enable put-public | failover copy-public failover dated-tagging-copy-public"), startDeployment(t)
	d.runHistory(c.setup, c.steps, false)
	if current := d.readVersions(d.control.getPrimary())[0]; current.tags != 0 || current.alternativeTags != 1<<alternativeLabel {
		t.Fatalf("the current version is %v, expected no tags and the alternative %d", current, alternativeLabel)
	}
	return d
}

// setPolicy gives the bucket one statement for every user and object. condition is a JSON object.
func (d *deployment) setPolicy(effect, actions, condition string) {
	document := fmt.Sprintf(`{"Version": "2012-10-17", "Statement": [{"Effect": %q, "Principal": "*", "Action": %s, "Resource": "arn:aws:s3:::%s/*", "Condition": %s}]}`,
		effect, actions, bucketName, condition)
	parsed := require.Value(policy.Parse(document, bucketName, func(policy.UserReference) object.UserID { return "" }))
	d.control.applyCommand(control.SetBucketPolicy{Bucket: d.control.getBucket().GetReference(), Policy: parsed})
}

func (d *deployment) grantWriteToGuest() {
	grants := []object.Grant{{Grantee: d.control.initial.FindUser(guestName).ID, Permission: object.PermissionWrite}}
	d.control.applyCommand(control.SetBucketGrants{Bucket: d.control.getBucket().GetReference(), Grants: grants})
}

// copyKey copies keyName to destination with new headers, and returns the status code.
func (d *deployment) copyKey(user, destination string, headers ...s3client.Header) int {
	request, response := &s3client.Request{Method: http.MethodPut, Bucket: bucketName, Key: destination, Headers: append(headers,
		s3client.Header{Name: "x-amz-copy-source", Value: bucketName + "/" + keyName}, s3client.Header{Name: "x-amz-metadata-directive", Value: "REPLACE"},
	)}, new(s3client.Response)
	require.NoError(d.t, d.clusters[d.control.getPrimary()].clients[user].Do(request, response))
	return response.Header.StatusCode()
}

func TestCopyOfAlternativeTagsNeedsPermissionToReadTags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startWithAlternativeTags(t)
		d.grantWriteToGuest()
		checkDenial := func(destination string) {
			if status := d.copyKey(guestName, destination); status != http.StatusForbidden {
				t.Errorf("with versioning %q, the guest's copy to %q has status %d, expected 403", d.control.getBucket().Versioning, destination, status)
			}
		}
		checkDenial("other")
		checkDenial(keyName)
		if status := d.copyKey(guestName, "other", s3client.Header{Name: "x-amz-tagging-directive", Value: "REPLACE"}); status != http.StatusOK {
			t.Errorf("the guest's copy without tags has status %d, expected 200", status)
		}
		// The self-copy of a null version is an edit.
		d.control.applyCommand(control.SetBucketVersioning{Bucket: d.control.getBucket().GetReference(), Status: control.VersioningSuspended})
		configuration := *d.control.configuration.Load()
		configuration.DrainedThrough = configuration.Epoch - 1
		d.control.configuration.Store(&configuration)
		if status := d.copyKey(ownerName, keyName, s3client.Header{Name: "x-amz-acl", Value: "public-read"}); status != http.StatusOK {
			t.Fatalf("the owner's self-copy has status %d, expected 200", status)
		}
		checkDenial(keyName)
	})
}

func TestCopyOfAlternativeTagsNeedsPermissionToWriteThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startWithAlternativeTags(t)
		for _, action := range []string{`"s3:PutObject"`, `"s3:PutObjectTagging"`} {
			for deniedLabel, expected := range map[int]int{alternativeLabel: http.StatusForbidden, alternativeLabel + 1: http.StatusOK} {
				d.setPolicy("Deny", action, fmt.Sprintf(`{"StringEquals": {"s3:RequestObjectTag/%s": "%d"}}`, labelName, deniedLabel))
				if status := d.copyKey(ownerName, "other"); status != expected {
					t.Errorf("with a Deny of %s for the label %d, the copy has status %d, expected %d", action, deniedLabel, status, expected)
				}
			}
		}
	})
}

func TestRestorationKeepsAlternativeTags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startWithAlternativeTags(t)
		primary := d.clusters[d.control.getPrimary()].gateway
		require.Value(primary.RestoreObject(t.Context(), gateway.Restoration{Bucket: bucketName, Key: keyName, Epoch: 3, NewKey: "restored"}))
		var restored version
		restored.setRecord(new(require.Value(primary.HeadObject(t.Context(), require.Value(primary.ResolveBucket(t.Context(), bucketName)), "restored"))))
		if restored.alternativeTags != 1<<alternativeLabel {
			t.Errorf("the restored object is %v, expected the alternative %d", restored, alternativeLabel)
		}
	})
}
