package operation

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

type issuedKey struct {
	ID     string `json:"access_key_id"`
	Secret string `json:"secret_access_key"`
}

func TestRevocationStopsAnUploadInProgress(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{})
	client := cluster.NewClient(cluster.GetEndpoints(a)[2])
	cluster.RequireNoError(client.MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	const size = 32 << 20 // More than the sockets buffer, so the node has authenticated the request.
	body, writer := io.Pipe()
	defer body.Close()
	go func() {
		_, err := writer.Write(make([]byte, size-1))
		_, revokeErr := cluster.TryCommand("user", "revoke", cluster.GetConfig().Root.AccessKey)
		_, lastErr := writer.Write([]byte{0})
		writer.CloseWithError(errors.Join(err, revokeErr, lastErr))
	}()
	_, err := client.PutObject(t.Context(), "photos", "key", body, size, minio.PutObjectOptions{DisableMultipart: true})
	if minio.ToErrorResponse(err).Code != "InvalidAccessKeyId" {
		t.Errorf("PutObject returned %v, expected InvalidAccessKeyId", err)
	}
}

func TestKeyChangesTakeEffectOnEveryNodeAtOnce(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{})
	expectAccess := func(key issuedKey, expectedCode string) {
		t.Helper()
		for _, endpoint := range slices.Concat(cluster.GetEndpoints(a), cluster.GetEndpoints(b)) {
			client, err := minio.New(strings.TrimPrefix(endpoint, "http://"), &minio.Options{Creds: credentials.NewStaticV4(key.ID, key.Secret, ""), MaxRetries: 1})
			cluster.RequireNoError(err)
			if _, err = client.ListBuckets(t.Context()); minio.ToErrorResponse(err).Code != expectedCode || (err == nil) != (expectedCode == "") {
				t.Fatalf("ListBuckets on %s returned %v, expected the code %q", endpoint, err, expectedCode)
			}
		}
	}
	first := runJSONCommand[issuedKey](cluster, "user", "create", "ann")
	expectAccess(first, "")
	second := runJSONCommand[issuedKey](cluster, "user", "rotate", "ann")
	expectAccess(first, "")
	if list := cluster.RunCommand("user", "list", "--json"); !strings.Contains(list, second.ID) || strings.Contains(list, second.Secret) {
		t.Fatalf("user list printed %s", list)
	}
	cluster.RunCommand("user", "revoke", first.ID)
	expectAccess(first, "InvalidAccessKeyId")
	expectAccess(second, "")
	cluster.RunCommand("user", "delete", "ann")
	expectAccess(second, "InvalidAccessKeyId")
}
