package migration

import (
	"net/http"
	"testing"

	"github.com/minio/minio-go/v7"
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
	f.RequireNoError(startImportInto("unused"))

	f.BootCluster(clusterB)
	f.WaitUntil("the import opens after the collection", func() bool { return f.startImport() == nil })
	f.RunCommand("import", "status", f.bucket, "--wait")
	if state, err := f.readObject(client, "key", ""); err != nil || state.body != "source key" {
		t.Errorf("the key is %v with error %v, expected the source's object", state, err)
	}
}
