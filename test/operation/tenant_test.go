//go:build long

package operation

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

func TestSuspensionStopsAUsersKeysAndPublicBuckets(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	ctx, key := t.Context(), runJSONCommand[issuedKey](cluster, "user", "create", "ann")
	ann, root := newKeyClient(cluster, cluster.GetEndpoints(a)[0], credentials.NewStaticV4(key.ID, key.Secret, "")), cluster.NewClient(cluster.GetEndpoints(a)[1])
	cluster.RunCommand("user", "deny-bucket-creation", "ann")
	expectErrorCode(t, "CreateBucket without the permission", ann.MakeBucket(ctx, "photos", minio.MakeBucketOptions{}), "AccessDenied")
	cluster.RunCommand("user", "allow-bucket-creation", "ann")
	cluster.RequireNoError(ann.MakeBucket(ctx, "photos", minio.MakeBucketOptions{}))
	cluster.RequireNoError(ann.SetBucketPolicy(ctx, "photos",
		`{"Statement":{"Effect":"Allow","Principal":"*","Action":"s3:*","Resource":["arn:aws:s3:::photos","arn:aws:s3:::photos/*"]}}`))
	cluster.RequireNoError(errors.Join(uploadText(t, ann, "photos", "cat"), root.MakeBucket(ctx, "other", minio.MakeBucketOptions{})))
	cluster.WaitUntilDrained()
	expectPublicStatus := func(expected int) {
		t.Helper()
		for _, endpoint := range slices.Concat(cluster.GetEndpoints(a), cluster.GetEndpoints(b)) {
			if status := getStatusCode(cluster, endpoint+"/photos/cat"); status != expected {
				t.Errorf("an anonymous GET on %s returned status %d, expected %d", endpoint, status, expected)
			}
		}
	}
	expectPublicStatus(http.StatusOK)

	const size = 32 << 20 // More than the sockets buffer, so the node has authorized the request.
	body, writer := io.Pipe()
	defer body.Close()
	go func() {
		_, err := writer.Write(make([]byte, size-1))
		_, suspendError := cluster.TryCommand("user", "suspend", "ann")
		_, lastError := writer.Write([]byte{0})
		writer.CloseWithError(errors.Join(err, suspendError, lastError))
	}()
	_, err := root.PutObject(ctx, "photos", "video", body, size, minio.PutObjectOptions{DisableMultipart: true})
	expectErrorCode(t, "another user's upload in progress", err, "AccessDenied")
	expectPublicStatus(http.StatusForbidden)
	_, err = ann.ListBuckets(ctx)
	expectErrorCode(t, "ListBuckets", err, "AccessDenied")
	_, err = root.CopyObject(ctx, minio.CopyDestOptions{Bucket: "other", Object: "cat"}, minio.CopySrcOptions{Bucket: "photos", Object: "cat"})
	expectErrorCode(t, "a copy from the bucket", err, "AccessDenied")
	cluster.RunCommand("purge", "photos", "abuse/", "--yes")

	cluster.RunCommand("user", "resume", "ann")
	expectPublicStatus(http.StatusOK)
	cluster.RequireNoError(uploadText(t, ann, "photos", "dog"))
}

func TestQuotaRefusesUploadsButNoDrainedWriteAndNoDelete(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	ctx, onA, onB := t.Context(), cluster.NewClient(cluster.GetEndpoints(a)[0]), cluster.NewClient(cluster.GetEndpoints(b)[0])
	cluster.RequireNoError(onA.MakeBucket(ctx, "photos", minio.MakeBucketOptions{}))
	cluster.RunCommand("bucket", "set", "photos", "--quota-objects", "2")
	waitForQuota := func(isReached bool) {
		cluster.WaitUntil(fmt.Sprint("has_reached_quota is ", isReached), func() bool {
			return runJSONCommand[[]operator.BucketDescription](cluster, "bucket", "list")[0].HasReachedQuota == isReached
		})
	}
	cluster.CutLink()
	cluster.RequireNoError(uploadText(t, onA, "photos", "unshipped"))
	cluster.StopCluster(a)
	cluster.HealLink()
	cluster.FailOver(b)
	cluster.RequireNoError(errors.Join(uploadText(t, onB, "photos", "first"), uploadText(t, onB, "photos", "second")))
	waitForQuota(true)
	cluster.WaitUntil("an overwrite is refused", func() bool {
		return minio.ToErrorResponse(uploadText(t, onB, "photos", "first")).Code == "QuotaExceeded"
	})
	source := minio.CopySrcOptions{Bucket: "photos", Object: "first"}
	_, err := onB.CopyObject(ctx, minio.CopyDestOptions{Bucket: "photos", Object: "third"}, source)
	expectErrorCode(t, "a copy", err, "QuotaExceeded")
	if status := postForm(t, cluster, onB, "form"); status != http.StatusForbidden {
		t.Errorf("a form upload returned status %d, expected 403", status)
	}

	cluster.BootCluster(a)
	cluster.WaitUntilDrained()
	_, err = onB.StatObject(ctx, "photos", "unshipped", minio.StatObjectOptions{})
	expectErrorCode(t, "HEAD of the drained object", err, "")
	_, err = onB.CopyObject(ctx, minio.CopyDestOptions{Bucket: "photos", Object: "first", ReplaceMetadata: true, UserMetadata: map[string]string{"kind": "cat"}}, source)
	expectErrorCode(t, "a self-copy", err, "")
	for _, key := range []string{"first", "second"} {
		cluster.RequireNoError(onB.RemoveObject(ctx, "photos", key, minio.RemoveObjectOptions{}))
	}
	waitForQuota(false)
	cluster.WaitUntil("an upload succeeds", func() bool { return uploadText(t, onB, "photos", "third") == nil })
}

func TestQuotaCountsOpenUploadsAndTheirParts(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	ctx, client := t.Context(), minio.Core{Client: cluster.NewClient(cluster.GetEndpoints(a)[0])}
	cluster.RequireNoError(client.MakeBucket(ctx, "videos", minio.MakeBucketOptions{}))
	cluster.RunCommand("bucket", "set", "videos", "--quota-objects", "2", "--quota-bytes", "1000")
	uploadIDs := map[string]string{}
	for _, key := range []string{"completed", "aborted"} {
		uploadIDs[key] = require.Value(client.NewMultipartUpload(ctx, "videos", key, minio.PutObjectOptions{}))
	}
	uploadPart := func(key string, size int) (minio.ObjectPart, error) {
		return client.PutObjectPart(ctx, "videos", key, uploadIDs[key], 1, bytes.NewReader(make([]byte, size)), int64(size), minio.PutObjectPartOptions{})
	}
	cluster.WaitUntil("two open uploads have reached the limit on objects", func() bool {
		id, err := client.NewMultipartUpload(ctx, "videos", "third", minio.PutObjectOptions{})
		if err == nil {
			cluster.RequireNoError(client.AbortMultipartUpload(ctx, "videos", "third", id))
		}
		return minio.ToErrorResponse(err).Code == "QuotaExceeded"
	})

	part, err := uploadPart("completed", 600)
	expectErrorCode(t, "a part at the limit on objects", err, "")
	cluster.WaitUntil("the parts have reached the limit on bytes", func() bool {
		_, err := uploadPart("aborted", 600)
		return minio.ToErrorResponse(err).Code == "QuotaExceeded"
	})
	_, err = client.CompleteMultipartUpload(ctx, "videos", "completed", uploadIDs["completed"], []minio.CompletePart{{PartNumber: 1, ETag: part.ETag}}, minio.PutObjectOptions{})
	expectErrorCode(t, "a completion at both limits", err, "")

	cluster.RequireNoError(client.AbortMultipartUpload(ctx, "videos", "aborted", uploadIDs["aborted"]))
	cluster.WaitUntil("the abort has freed the quota", func() bool { return uploadText(t, client.Client, "videos", "text") == nil })
}
