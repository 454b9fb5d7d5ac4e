package migration

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/minio/minio-go/v7/pkg/tags"

	"github.com/epochstore/epochstore/internal/admin/console"
	"github.com/epochstore/epochstore/internal/importer"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const oddKey = "odd/ü ?#%+&\x01.txt"

// sendRequest returns the status of a request to the first node of cluster a, which is signed unless isAnonymous.
func (f *fixture) sendRequest(method, path string, isAnonymous bool) int {
	request := require.Value(http.NewRequestWithContext(f.t.Context(), method, f.GetEndpoints(clusterA)[0]+"/"+f.bucket+"/"+path, nil))
	if file := f.GetConfig(); !isAnonymous {
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		request = signer.SignV4(*request, file.Root.AccessKey, file.Root.SecretKey, "", file.S3.Region)
	}
	response, err := f.NewTransport().RoundTrip(request)
	f.RequireNoError(err)
	defer response.Body.Close()
	require.Value(io.Copy(io.Discard, response.Body))
	return response.StatusCode
}

func (f *fixture) putSourceKeys(options minio.PutObjectOptions, keys ...string) {
	for _, key := range keys {
		f.RequireNoError(f.putObject(f.source, key, "source "+key, options))
	}
}

func TestImportKeepsVersionsAndReportsFailures(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, "archive", ""), t.Context()
	client := f.clients[clusterA]
	f.RequireNoError(f.source.MakeBucket(ctx, f.bucket, minio.MakeBucketOptions{}))
	f.putSourceKeys(minio.PutObjectOptions{}, "history", oddKey, "broken", "modified")
	f.RequireNoError(f.source.EnableVersioning(ctx, f.bucket))
	rich := minio.PutObjectOptions{ContentEncoding: "gzip", CacheControl: "no-cache", UserMetadata: map[string]string{"camera": "x"}, UserTags: map[string]string{"a": "b c"}}
	for _, body := range []string{strings.Repeat("multipart", partSize/4), "", strings.Repeat("i", 900<<10), strings.Repeat("b", 900<<10)} {
		f.RequireNoError(f.putObject(f.source, "history", body, rich))
		f.RequireNoError(f.deleteObject(f.source, "history"))
	}
	f.putSourceKeys(rich, "history")
	f.putSourceKeys(minio.PutObjectOptions{}, slices.Repeat([]string{"history-long"}, 20)...)
	f.putSourceKeys(minio.PutObjectOptions{UserMetadata: map[string]string{"x-amz-acl": "public-read"}}, "public")

	f.requireError(f.startImport(), "enable versioning")
	f.RequireNoError(client.EnableVersioning(ctx, f.bucket))
	f.requireError(f.startImport("--source-bucket", "missing"), "NoSuchBucket")
	f.requireError(f.startImport("--endpoint", strings.Replace(f.endpoint, "//", "//user:password@", 1)), "must have the form")
	f.RequireNoError(client.MakeBucket(ctx, "used", minio.MakeBucketOptions{}))
	f.RequireNoError(client.EnableVersioning(ctx, "used"))
	f.RequireNoError(client.RemoveObject(ctx, "used", "key", minio.RemoveObjectOptions{}))
	f.RequireNoError(client.MakeBucket(ctx, "locked", minio.MakeBucketOptions{ObjectLocking: true}))
	for bucket, expected := range map[string]string{"used": "is not empty", "locked": "has object lock"} {
		_, err := f.TryCommand("import", "start", bucket, "--source-bucket", f.bucket, "--endpoint", f.endpoint, "--key-file", f.keyPath)
		f.requireError(err, expected)
	}

	f.isListingBlocked.Store(true)
	f.failingKey.Store(new("broken"))
	f.RequireNoError(f.startImport())
	f.requireError(client.RemoveBucket(ctx, f.bucket), "open import")
	f.requireError(client.SetObjectLockConfig(ctx, f.bucket, nil, nil, nil), "open import")
	_, err := f.TryCommand("import", "close", f.bucket)
	f.requireError(err, "has not ended")
	f.WaitUntil("the status shows the throttling", func() bool { return strings.Contains(f.RunCommand("status"), "answered 503") })
	for _, step := range []string{"add", "reencrypt", "finish"} {
		f.RunCommand("secrets-key", "rotate", step)
	}
	node := f.ListNodes(clusterA)[0] // After a restart it has only the new key.
	f.KillNode(node)
	f.RequireNoError(f.StartNode(node))
	f.RequireNoError(f.WaitUntilWritable(f.NewContext(), clusterA))
	f.WaitUntilHealthy()
	f.checkObject(clusterA, "history-long", require.Value(f.readObject(f.source, "history-long", "")))
	if status := f.sendRequest(http.MethodGet, "broken", false); status != http.StatusServiceUnavailable {
		t.Errorf("a key that the source cannot serve has status %d, expected 503", status)
	}

	f.isListingBlocked.Store(false)
	_, err = f.TryCommand("import", "status", f.bucket, "--wait")
	f.requireError(err, "missing or differ")
	if status := f.getImportStatus(); status.KeyCount != 6 || status.FailedCount != 1 || status.Failures[0].Key != "broken" {
		t.Fatalf("the status is %+v, expected 6 keys and the failure of \"broken\"", status)
	}
	_, err = f.TryCommand("import", "close", f.bucket)
	f.requireError(err, "1 keys")
	f.failingKey.Store(nil)
	f.RunCommand("import", "retry", f.bucket)
	f.RunCommand("import", "status", f.bucket, "--wait")

	f.WaitUntilDrained()
	histories, reports := f.listHistories(f.source), f.readReports()
	for site, client := range f.clients {
		f.checkHistories(site, histories, func(string) bool { return false })
		for key, history := range histories {
			for index, pair := range reports[key].Versions {
				if strings.HasPrefix(history[index], "true") { // A delete marker.
					continue
				}
				expected := require.Value(f.readObject(f.source, key, pair.SourceVersionID))
				if actual := require.Value(f.readObject(client, key, pair.VersionID)); actual != expected || expected.etag == "" || pair.VersionID == "" {
					t.Errorf("version %+v of %q on cluster %s is %v, expected %v", pair, key, site, actual, expected)
				}
			}
			if report := reports[key]; report.Outcome != importer.OutcomeImported || len(report.Versions) != len(history) {
				t.Errorf("the report of %q is %+v, expected %d imported versions", key, report, len(history))
			}
		}
	}
	if public, private := f.sendRequest(http.MethodGet, "public", true), f.sendRequest(http.MethodGet, "history", true); public != http.StatusOK || private != http.StatusForbidden {
		t.Errorf("anonymous reads have statuses %d and %d, expected 200 and 403", public, private)
	}
	f.putSourceKeys(minio.PutObjectOptions{}, "modified")
	if report := f.readReports()["modified"]; report.Outcome != importer.OutcomeDifferent {
		t.Errorf("the report of a key that has changed in the source is %+v, expected %s", report, importer.OutcomeDifferent)
	}
	f.RunCommand("import", "close", f.bucket)
	f.WaitUntil("the audit log has the import", func() bool {
		audit := f.RunCommand("audit", "--json")
		return strings.Contains(audit, "open_import") && strings.Contains(audit, "close_import")
	})
	if strings.Contains(f.RunCommand("audit", "--json")+string(require.Value(os.ReadFile(f.GetLogPath(node)))), f.secret) {
		t.Error("the audit log or a node's log has the source's secret")
	}
}

// hasQueuedTombstones reports whether the collection queue of any shard has an entry.
func (f *fixture) hasQueuedTombstones() bool {
	for _, id := range f.ListNodes(clusterA, clusterB) {
		request := require.Value(http.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://"+require.Value(f.GetConfig().FindNode(id)).AdminAddress+"/metrics", nil))
		request.SetBasicAuth(console.UserName, f.GetConfig().Console.Password)
		response, err := f.NewTransport().RoundTrip(request)
		f.RequireNoError(err)
		metrics := string(require.Value(io.ReadAll(response.Body)))
		f.RequireNoError(response.Body.Close())
		for line := range strings.Lines(metrics) {
			if response.StatusCode != http.StatusOK || (strings.HasPrefix(line, "epochstore_shard_tombstones{") && !strings.HasSuffix(line, " 0\n")) {
				return true
			}
		}
	}
	return false
}

// countTombstones returns the number of clusters that have a tombstone for key.
func (f *fixture) countTombstones(bucket, key string) int {
	return strings.Count(f.RunCommand("inspect", bucket, key, "--json"), `"state": "deleted"`)
}

func TestImportNeverOverridesUsers(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, "archive", ""), t.Context()
	old, current := f.clients[clusterA], f.clients[clusterB]
	f.RequireNoError(f.source.MakeBucket(ctx, f.bucket, minio.MakeBucketOptions{}))
	deleted := []string{"deleted", "purged/key", "unshipped-delete", "deleted-over-import"}
	uploaded := []string{"uploaded", "unshipped-upload", "uploaded-over-import"}
	f.putSourceKeys(minio.PutObjectOptions{}, slices.Concat(deleted, uploaded, []string{"edited", "conditional", "untouched", "purged"})...)
	f.isListingBlocked.Store(true)
	f.RequireNoError(f.startImport())

	f.RequireNoError(f.deleteObject(old, "deleted"))
	f.RunCommand("purge", f.bucket, "purged/", "--yes")
	f.RequireNoError(f.putObject(old, "uploaded", "user", minio.PutObjectOptions{}))
	f.RequireNoError(old.PutObjectTagging(ctx, f.bucket, "edited", require.Value(tags.MapToObjectTags(map[string]string{"a": "b"})), minio.PutObjectTaggingOptions{}))
	var ifAbsent minio.PutObjectOptions
	ifAbsent.SetMatchETagExcept("*")
	if err := f.putObject(old, "conditional", "user", ifAbsent); minio.ToErrorResponse(err).StatusCode != http.StatusPreconditionFailed {
		t.Fatalf("If-None-Match on a key of the source has error %v, expected 412", err)
	}
	f.checkObject(clusterA, "absent", objectState{})
	f.WaitUntilDrained()
	f.WaitUntil("the collection has passed every tombstone", func() bool { return !f.hasQueuedTombstones() })
	f.checkObject(clusterA, "deleted", objectState{})
	f.checkObject(clusterA, "purged/key", objectState{})

	f.CutLink()
	f.RequireNoError(f.deleteObject(old, "unshipped-delete"))
	f.RequireNoError(f.putObject(old, "unshipped-upload", "user", minio.PutObjectOptions{}))
	for _, key := range []string{"deleted-over-import", "uploaded-over-import"} {
		f.checkObject(clusterA, key, require.Value(f.readObject(f.source, key, "")))
	}
	f.StopCluster(clusterA)
	f.HealLink()
	f.FailOver(clusterB)
	f.isListingBlocked.Store(false)
	f.RequireNoError(f.deleteObject(current, "deleted-over-import"))
	f.RequireNoError(f.putObject(current, "uploaded-over-import", "user", minio.PutObjectOptions{}))
	if state, err := f.readObject(current, "unshipped-delete", ""); minio.ToErrorResponse(err).StatusCode != http.StatusServiceUnavailable {
		t.Fatalf("an unsettled key is %v with error %v, expected 503", state, err)
	}
	f.WaitUntil("the import waits for the drain", func() bool { return strings.Contains(f.getImportStatus().LastError, "cannot be imported yet") })
	f.BootCluster(clusterA)
	f.RunCommand("import", "status", f.bucket, "--wait")
	f.WaitUntilDrained()

	checkKeys := func() {
		t.Helper()
		for site, client := range f.clients {
			for _, key := range deleted {
				f.checkObject(site, key, objectState{})
			}
			for _, key := range uploaded {
				if state := require.Value(f.readObject(client, key, "")); state.body != "user" {
					t.Errorf("key %q on cluster %s is %v, expected the user's upload", key, site, state)
				}
			}
			for key, tags := range map[string]string{"edited": "map[a:b]", "conditional": "", "untouched": "", "purged": ""} {
				expected := require.Value(f.readObject(f.source, key, ""))
				expected.tags = tags
				f.checkObject(site, key, expected)
			}
		}
	}
	checkKeys()
	counts := map[importer.Outcome]int{}
	for _, report := range f.readReports() {
		counts[report.Outcome]++
	}
	if actual, expected := fmt.Sprint(counts), "map[changed:1 imported:3 skipped:7]"; actual != expected {
		t.Errorf("the outcomes are %s, expected %s", actual, expected)
	}
	if count := f.countTombstones(f.bucket, "deleted"); count != 2 {
		t.Errorf("%d clusters have kept the tombstone, expected 2", count)
	}
	f.RunCommand("import", "close", f.bucket)
	f.WaitUntil("the kept tombstone is collected", func() bool { return f.countTombstones(f.bucket, "deleted") == 0 })
	checkKeys()
}

func TestRebuiltClusterKeepsTheTombstonesOfAnImport(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, "archive", ""), t.Context()
	f.RequireNoError(f.source.MakeBucket(ctx, f.bucket, minio.MakeBucketOptions{}))
	f.putSourceKeys(minio.PutObjectOptions{}, "deleted", "purged/key", "untouched")
	f.isListingBlocked.Store(true)
	f.RequireNoError(f.startImport())
	f.RequireNoError(f.deleteObject(f.clients[clusterA], "deleted"))
	f.RunCommand("purge", f.bucket, "purged/", "--yes")
	f.RequireNoError(f.clients[clusterA].MakeBucket(ctx, "other", minio.MakeBucketOptions{}))
	f.RequireNoError(f.clients[clusterA].RemoveObject(ctx, "other", "deleted", minio.RemoveObjectOptions{}))
	f.WaitUntil("only the importing bucket has tombstones", func() bool { return f.countTombstones("other", "deleted") == 0 && !f.hasQueuedTombstones() })

	f.StopCluster(clusterB)
	arguments := []string{"rebuild", "b"}
	var node topology.Node
	for range 3 {
		node = require.Value(f.AddNode(clusterB))
		arguments = append(arguments, node.ID.String())
	}
	f.RunCommand(arguments...)
	f.WaitUntil("cluster b is promoted", func() bool {
		_, err := f.TryCommand("failover", "--to", "b")
		return err == nil
	})
	f.isListingBlocked.Store(false)
	f.RunCommand("import", "status", f.bucket, "--wait")
	f.clients[clusterB] = f.NewClient("http://" + node.S3Address)
	f.checkObject(clusterB, "deleted", objectState{})
	f.checkObject(clusterB, "purged/key", objectState{})
	f.checkObject(clusterB, "untouched", require.Value(f.readObject(f.source, "untouched", "")))
}

func TestImportMapsGranteesAndPausesAtTheQuota(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, "archive", ""), t.Context()
	createUser := func(cluster *testcluster.Cluster) string {
		var user struct {
			ID string `json:"id"`
		}
		f.RequireNoError(json.Unmarshal([]byte(cluster.RunCommand("user", "create", "ann", "--json")), &user))
		return user.ID
	}
	sourceID, localID := createUser(f.sourceCluster), createUser(f.Cluster)
	f.RequireNoError(f.source.MakeBucket(ctx, f.bucket, minio.MakeBucketOptions{}))
	f.putSourceKeys(minio.PutObjectOptions{UserMetadata: map[string]string{"x-amz-grant-read": "id=" + sourceID}}, "shared")
	f.isListingBlocked.Store(true)
	f.RequireNoError(f.startImport())
	f.RunCommand("bucket", "set", f.bucket, "--quota-objects", "1")
	f.WaitUntil("the quota is reached", func() bool { return f.putObject(f.clients[clusterA], "own", "user", minio.PutObjectOptions{}) != nil })
	f.isListingBlocked.Store(false)
	f.WaitUntil("the copy pauses", func() bool { return strings.Contains(f.getImportStatus().LastError, "quota") })
	f.RunCommand("bucket", "set", f.bucket, "--quota-objects", "0")
	_, err := f.TryCommand("import", "status", f.bucket, "--wait")
	f.requireError(err, "no --grantee maps")

	f.RequireNoError(f.startImport("--grantee", sourceID+"=ann"))
	f.RunCommand("import", "retry", f.bucket)
	f.RunCommand("import", "status", f.bucket, "--wait")
	if record := f.RunCommand("inspect", f.bucket, "shared", "--json"); !strings.Contains(record, localID+"=READ") {
		t.Errorf("the record is %s, expected a grant to %s", record, localID)
	}
}

func TestImportCannotCloseOnceItsSourceHasObjectLock(t *testing.T) {
	t.Parallel()
	f := startVersionedFixture(t, "contract", "signed")
	f.isListingBlocked.Store(true)
	f.RequireNoError(f.startImport())
	f.RequireNoError(f.source.SetObjectLockConfig(t.Context(), f.bucket, nil, nil, nil))
	f.isListingBlocked.Store(false)
	_, err := f.TryCommand("import", "status", f.bucket, "--wait")
	f.requireError(err, "has object lock")
	_, err = f.TryCommand("import", "close", f.bucket)
	f.requireError(err, "--force")
}
