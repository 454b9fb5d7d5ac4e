package operation

import (
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/tools/testcluster"
)

type issuedKey struct {
	ID     string `json:"access_key_id"`
	Secret string `json:"secret_access_key"`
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
