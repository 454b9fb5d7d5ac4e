package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected one with %q", err, expected)
	}
}

// formatReadStatement returns a statement on everyone's reads of the keys that match pattern. condition may be empty.
func formatReadStatement(effect, pattern, condition string) string {
	if condition != "" {
		condition = `, "Condition": {` + condition + `}`
	}
	return fmt.Sprintf(`{"Effect": %q, "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::simulation/%s"%s}`, effect, pattern, condition)
}

func (f versionFixture) setPolicyStatements(site topology.Site, statements ...string) {
	f.t.Helper()
	policy := `{"Version": "2012-10-17", "Statement": [` + strings.Join(statements, ",") + `]}`
	f.requireStatus(site, s3client.Request{Method: http.MethodPut, Query: "policy=", Body: []byte(policy)}, http.StatusNoContent, "the policy")
	time.Sleep(pastLease) // Every node has the policy.
}

// retainPhoto leaves cluster b as the primary, and cluster a with a retained copy of the deleted key "photo".
func (f versionFixture) retainPhoto(body string) {
	f.runFailback(func(topology.Site) { f.putResource("photo", "", body) }, func(b topology.Site) { f.deleteVersion(b, "photo", "") })
}

// The owner revokes the tag on cluster b, so no copy has that edit.
func TestRestoredTagsGrantNothingUntilTheyAreSet(t *testing.T) {
	const b, audience = topology.ClusterB, `"s3:ExistingObjectTag/audience"`
	runVersionTest(t, func(f versionFixture) {
		f.runFailback(func(a topology.Site) {
			for _, key := range []string{"overwritten", "deleted", "untagged"} {
				f.putResource(key, "", "first")
			}
			f.setAudience(a, "overwritten", "public")
			f.setAudience(a, "deleted", "public")
		}, func(topology.Site) {
			for _, key := range []string{"overwritten", "deleted", "untagged"} {
				f.setAudience(b, key, "family")
			}
			f.putWithACL(b, s3client.Request{Key: "overwritten", Body: []byte("second")}, "private")
			f.deleteVersion(b, "deleted", "")
			f.deleteVersion(b, "untagged", "")
			time.Sleep(offerLossDelay)
		})
		restoration := gateway.Restoration{Bucket: "simulation", Key: "overwritten", Epoch: 1, NewKey: "retained"}
		require.Value(f.admin.RestoreObject(f.t.Context(), restoration))
		restoration.NewKey = "held"
		require.Value(f.admin.RestoreHeldCopy(f.t.Context(), restoration))
		f.requireUndo(firstEpochUndo, "deleted", "untagged")
		f.requireStatus(b, s3client.Request{Method: http.MethodPut, Key: "copied", Headers: []s3client.Header{{Name: "x-amz-copy-source", Value: "simulation/deleted"}}}, http.StatusOK, "the copy")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))

		keys, allowAll := []string{"retained", "held", "deleted", "untagged", "copied"}, formatReadStatement("Allow", "*", "")
		for _, statements := range [][]string{
			{formatReadStatement("Allow", "*", `"StringEquals": {`+audience+`: "public"}`)},
			{formatReadStatement("Allow", "*", `"StringNotEquals": {`+audience+`: "family"}`)},
			{formatReadStatement("Allow", "*", `"StringNotLike": {`+audience+`: "fam*"}`)},
			{formatReadStatement("Allow", "*", `"StringEqualsIfExists": {`+audience+`: "public"}`)},
			{formatReadStatement("Allow", "*", `"ForAllValues:StringEquals": {`+audience+`: "public"}`)},
			{formatReadStatement("Allow", "*", `"Null": {`+audience+`: "true"}`)},
			{allowAll, formatReadStatement("Deny", "*", `"StringEquals": {`+audience+`: "family"}`)},
		} {
			f.setPolicyStatements(b, statements...)
			for _, key := range keys {
				f.requireOtherUserStatus(key, "", http.StatusForbidden)
				f.requireBody(key, "first")
			}
		}
		for _, key := range keys {
			f.setAudience(b, key, "public")
			require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
			f.requireOtherUserStatus(key, "", http.StatusOK)
		}
	})
}

func TestRestoreRefusesANameThatPublishesTheObject(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.retainPhoto("first")
		f.setPolicyStatements(topology.ClusterB, formatReadStatement("Allow", "*", ""), formatReadStatement("Deny", "photo*", ""))
		restoration := gateway.Restoration{Bucket: "simulation", Key: "photo", Epoch: 1, NewKey: "recovered/photo"}
		_, err := f.admin.RestoreObject(f.t.Context(), restoration)
		requireErrorText(f.t, err, "would not be private")
		restoration.NewKey = "photo-recovered"
		require.Value(f.admin.RestoreObject(f.t.Context(), restoration))
	})
}

func TestRestoreRefusesANameThatIsPublicForSomeClients(t *testing.T) {
	const isFromWebsite, isCrawler = `"StringLike": {"aws:Referer": "https://www.example.com/*"}`, `"StringNotLike": {"aws:UserAgent": "Mozilla*"}`
	runVersionTest(t, func(f versionFixture) {
		f.retainPhoto("first")
		restoration := gateway.Restoration{Bucket: "simulation", Key: "photo", Epoch: 1, NewKey: "public/photo"}
		for _, statements := range [][]string{
			{formatReadStatement("Allow", "public/*", isFromWebsite)},
			{formatReadStatement("Allow", "public/*", ""), formatReadStatement("Deny", "*", isCrawler)},
			{formatReadStatement("Allow", "*", ""), formatReadStatement("Deny", "photo*", isCrawler)},
		} {
			f.setPolicyStatements(topology.ClusterB, statements...)
			_, err := f.admin.RestoreObject(f.t.Context(), restoration)
			requireErrorText(f.t, err, "would not be private")
		}
		f.setPolicyStatements(topology.ClusterB, formatReadStatement("Allow", "*", isFromWebsite)) // It opens both names alike.
		require.Value(f.admin.RestoreObject(f.t.Context(), restoration))
	})
}

func TestRestoreReplacesNoUnshippedUpload(t *testing.T) {
	const a, b = topology.ClusterA, topology.ClusterB
	runVersionTest(t, func(f versionFixture) {
		f.retainPhoto("first")
		heal := f.cutRoutes(isBetweenClusters)
		f.putWithACL(b, s3client.Request{Key: "photo", Body: []byte("newest")}, "private")
		require.Value(f.operator.Failover(f.t.Context(), a))
		for _, mayOverwrite := range []bool{false, true} {
			_, err := f.admin.RestoreObject(f.t.Context(), gateway.Restoration{Bucket: "simulation", Key: "photo", Epoch: 1, NewKey: "photo", Overwrite: mayOverwrite})
			requireErrorText(f.t, err, gateway.ErrKeyUnsettled.Error())
		}
		heal()
		f.requireBody("photo", "newest")
	})
}

// Only cluster a has the body of "unshipped", and its pack disks are unmounted.
func TestDryRunOfAnUndoGivesTheRealVerdict(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.putResource("shipped", "", "content")
		f.runFailback(func(topology.Site) { f.putResource("unshipped", "", strings.Repeat("x", object.ChunkSize+1)) }, func(b topology.Site) {
			f.deleteVersion(b, "shipped", "")
			f.deleteVersion(b, "unshipped", "")
		})
		for _, m := range f.listMachines(topology.ClusterA) {
			m.unmountPackDisk()
		}
		for _, isDryRun := range []bool{true, false} {
			f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodGet, Key: "shipped"}, http.StatusNotFound, "the read before the undo")
			request := admin.UndoRequest{Epoch: 1, Bucket: "simulation", IsDryRun: isDryRun}
			summary := require.Value(f.admin.UndoRemovals(f.t.Context(), request, func(admin.UndoneKey) error { return nil }))
			if summary.RestoredCount != 1 || summary.FailedCount != 1 {
				f.t.Errorf("the undo %+v gave %+v, expected 1 restored and 1 failed object", request, summary)
			}
		}
	})
}
