package migration

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestRequestsThatCannotImportTheirKey(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "archive", "")
	f.RequireNoError(f.source.MakeBucket(t.Context(), f.bucket, minio.MakeBucketOptions{}))
	f.putSourceKeys(minio.PutObjectOptions{}, "broken", "private", "public/key")
	f.RequireNoError(f.clients[clusterA].SetBucketPolicy(t.Context(), f.bucket,
		`{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::archive/public/*"}]}`))
	f.isListingBlocked.Store(true)
	f.failingKey.Store(new("broken"))
	f.RequireNoError(f.startImport())

	for _, test := range []struct {
		method, path              string
		isAnonymous, isSourceDown bool
		expectedStatus            int
	}{
		{method: http.MethodGet, path: "invalid//name", expectedStatus: http.StatusNotFound},
		{method: http.MethodGet, path: "absent", isAnonymous: true, expectedStatus: http.StatusForbidden},
		{method: http.MethodGet, path: "private", isAnonymous: true, expectedStatus: http.StatusForbidden},
		{method: http.MethodGet, path: "broken", isAnonymous: true, expectedStatus: http.StatusForbidden},
		{method: http.MethodGet, path: "broken?acl=", isAnonymous: true, expectedStatus: http.StatusForbidden},
		{method: http.MethodGet, path: "private", isAnonymous: true, isSourceDown: true, expectedStatus: http.StatusForbidden},
		{method: http.MethodGet, path: "absent", isAnonymous: true, isSourceDown: true, expectedStatus: http.StatusForbidden},
		{method: http.MethodGet, path: "public/key", isAnonymous: true, isSourceDown: true, expectedStatus: http.StatusServiceUnavailable},
		{method: http.MethodHead, isSourceDown: true, expectedStatus: http.StatusOK},
		{method: http.MethodGet, path: "?location=", isSourceDown: true, expectedStatus: http.StatusOK},
	} {
		f.isSourceDown.Store(test.isSourceDown)
		if status := f.sendRequest(test.method, test.path, test.isAnonymous); status != test.expectedStatus {
			t.Errorf("request %+v has status %d", test, status)
		}
	}
}

func TestImportRefusesABucketWithTombstones(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, "archive", ""), t.Context()
	client := f.clients[clusterA]
	f.RequireNoError(f.source.MakeBucket(ctx, f.bucket, minio.MakeBucketOptions{}))
	f.putSourceKeys(minio.PutObjectOptions{}, "key")
	for _, bucket := range []string{"purged", "versioned", "unused"} {
		f.RequireNoError(client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}))
	}
	f.RequireNoError(client.EnableVersioning(ctx, "versioned"))
	f.StopCluster(clusterB) // No tombstone is collected before the standby has it.
	f.RequireNoError(f.WaitUntilWritable(f.NewContext(), clusterA))
	f.RequireNoError(f.deleteObject(client, "key"))
	f.RunCommand("purge", "purged", "k", "--yes")
	uploaded, err := client.PutObject(ctx, "versioned", "key", http.NoBody, 0, minio.PutObjectOptions{})
	f.RequireNoError(err)
	f.RequireNoError(client.RemoveObject(ctx, "versioned", "key", minio.RemoveObjectOptions{VersionID: uploaded.VersionID}))
	startImportInto := func(bucket string) error {
		_, err := f.TryCommand("import", "start", bucket, "--source-bucket", f.bucket, "--endpoint", f.endpoint, "--key-file", f.keyPath)
		return err
	}
	for _, bucket := range []string{f.bucket, "purged", "versioned"} {
		f.requireError(startImportInto(bucket), "has tombstones")
	}
	f.requireError(startImportInto("unused"), "cluster b must answer")

	f.BootCluster(clusterB)
	f.WaitUntil("the import into an unused bucket opens", func() bool { return startImportInto("unused") == nil })
	f.WaitUntil("the import opens after the collection", func() bool { return f.startImport() == nil })
	f.RunCommand("import", "status", f.bucket, "--wait")
	if state, err := f.readObject(client, "key", ""); err != nil || state.body != "source key" {
		t.Errorf("the key is %v with error %v, expected the source's object", state, err)
	}
}

// Only the standby has the tombstone, because its collection waits for the date of the deleted object.
func TestImportWaitsForAStandbyThatMayHaveTombstones(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, "archive", ""), t.Context()
	f.RequireNoError(f.source.MakeBucket(ctx, f.bucket, minio.MakeBucketOptions{}))
	f.putSourceKeys(minio.PutObjectOptions{}, "key")
	f.isListingBlocked.Store(true)
	f.SetClockOffset(clusterB, -4*time.Minute)
	f.RequireNoError(f.putObject(f.clients[clusterA], "key", "trial", minio.PutObjectOptions{}))
	f.RequireNoError(f.deleteObject(f.clients[clusterA], "key"))
	f.WaitUntil("only the standby has the tombstone", func() bool {
		return strings.Contains(fmt.Sprint(f.startImport()), "has tombstones on cluster b")
	})
	f.StopCluster(clusterB)
	f.RequireNoError(f.WaitUntilWritable(f.NewContext(), clusterA))
	err := f.startImport()
	f.BootCluster(clusterB)
	if err != nil {
		f.requireError(err, "cluster b must answer")
		f.SetClockOffset(clusterB, 0)
		f.WaitUntil("the import opens after the collection", func() bool { return f.startImport() == nil })
	}

	f.FailOver(clusterB)
	f.WaitUntilDrained()
	f.isListingBlocked.Store(false)
	f.RunCommand("import", "status", f.bucket, "--wait")
	if state, err := f.readObject(f.clients[clusterB], "key", ""); err != nil || state.body != "source key" {
		t.Errorf("the key is %v with error %v, expected the source's object", state, err)
	}
}

func TestVersionRemovalDoesNotRevealWhichKeysTheSourceHas(t *testing.T) {
	for _, isVersioned := range []bool{false, true} {
		t.Run(fmt.Sprint("isVersioned=", isVersioned), func(t *testing.T) {
			t.Parallel()
			f, ctx := startFixture(t, "archive", ""), t.Context()
			client, hiddenStatus, readableStatus := f.clients[clusterA], http.StatusNoContent, http.StatusNoContent
			f.RequireNoError(f.source.MakeBucket(ctx, f.bucket, minio.MakeBucketOptions{}))
			f.putSourceKeys(minio.PutObjectOptions{}, "broken", "intact", "batch", "readable/broken")
			if isVersioned {
				f.RequireNoError(client.EnableVersioning(ctx, f.bucket))
				hiddenStatus, readableStatus = http.StatusForbidden, http.StatusServiceUnavailable
			}
			f.RequireNoError(client.SetBucketPolicy(ctx, f.bucket, `{"Version": "2012-10-17", "Statement": [
				{"Effect": "Allow", "Principal": "*", "Action": ["s3:DeleteObject", "s3:DeleteObjectVersion"], "Resource": "arn:aws:s3:::archive/*"},
				{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::archive/readable/*"}]}`))
			f.isListingBlocked.Store(true)
			f.failingKey.Store(new("broken"))
			f.RequireNoError(f.startImport())
			checkRemoval := func(key string, expectedStatus int) {
				t.Helper()
				if status := f.sendRequest(http.MethodDelete, key+"?versionId=null", true); status != expectedStatus {
					t.Errorf("the removal of key %q has status %d, expected %d", key, status, expectedStatus)
				}
			}
			for _, key := range []string{"broken", "intact", "absent"} {
				checkRemoval(key, hiddenStatus)
			}
			checkRemoval("readable/broken", readableStatus)
			checkRemoval("readable/absent", http.StatusNoContent)

			f.failingKey.Store(new("batch"))
			anonymous := require.Value(minio.New(client.EndpointURL().Host, &minio.Options{Region: f.GetConfig().S3.Region, Transport: f.NewTransport(), MaxRetries: 1}))
			batch := []minio.ObjectInfo{{Key: "batch", VersionID: "null"}, {Key: "absent-batch", VersionID: "null"}}
			var codes []string
			for result := range require.Value(anonymous.RemoveObjectsWithIter(ctx, f.bucket, slices.Values(batch), minio.RemoveObjectsOptions{})) {
				codes = append(codes, minio.ToErrorResponse(result.Err).Code)
			}
			if expected := map[bool]string{true: "AccessDenied"}[isVersioned]; !slices.Equal(codes, []string{expected, expected}) {
				t.Errorf("DeleteObjects has the error codes %q, expected %q for both keys", codes, expected)
			}

			f.failingKey.Store(nil)
			f.isListingBlocked.Store(false)
			f.RunCommand("import", "status", f.bucket, "--wait")
			for _, key := range []string{"broken", "intact", "batch"} {
				if state, err := f.readObject(client, key, ""); err != nil || (state.body != "") != isVersioned {
					t.Errorf("key %q is %v with error %v, expected it to exist only if its removal was refused", key, state, err)
				}
			}
			f.RunCommand("import", "close", f.bucket)
			f.WaitUntil("the removal is permitted after the import", func() bool {
				return f.sendRequest(http.MethodDelete, "intact?versionId=null", true) == http.StatusNoContent
			})
		})
	}
}
