//go:build long

package operation

import (
	"bytes"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

func assumeRole(endpoint string, parent credentials.Value, policy string) (credentials.Value, error) {
	provider := credentials.STSAssumeRole{STSEndpoint: endpoint, Options: credentials.STSAssumeRoleOptions{
		AccessKey: parent.AccessKeyID, SecretKey: parent.SecretAccessKey, SessionToken: parent.SessionToken, Policy: policy, RoleSessionName: "phone",
	}}
	return provider.RetrieveWithCredContext(nil)
}

func TestSessionHasTheRightsOfItsPolicyUntilItsParentKeyIsRevoked(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	ctx, root := t.Context(), cluster.NewClient(cluster.GetEndpoints(a)[0])
	for _, bucket := range []string{"photos", "other"} {
		cluster.RequireNoError(root.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}))
	}
	key := runJSONCommand[issuedKey](cluster, "user", "rotate", "root")
	// The standby issues the session, and the primary accepts it.
	session, err := assumeRole(cluster.GetEndpoints(b)[1], credentials.Value{AccessKeyID: key.ID, SecretAccessKey: key.Secret},
		`{"Statement":{"Effect":"Allow","Action":["s3:GetObject","s3:PutObject"],"Resource":"arn:aws:s3:::photos/ann/*"}}`)
	cluster.RequireNoError(err)
	if _, err := assumeRole(cluster.GetEndpoints(a)[0], session, ""); err == nil || !strings.Contains(err.Error(), "cannot issue") {
		t.Errorf("AssumeRole with a session returned %v, expected a refusal", err)
	}
	connect := func(site topology.Site) *minio.Client {
		return newKeyClient(cluster, cluster.GetEndpoints(site)[2], credentials.NewStaticV4(session.AccessKeyID, session.SecretAccessKey, session.SessionToken))
	}
	client := connect(a)
	expectErrorCode(t, "an upload under the prefix", uploadText(t, client, "photos", "ann/cat"), "")
	expectErrorCode(t, "an upload outside it", uploadText(t, client, "photos", "bob/cat"), "AccessDenied")
	expectErrorCode(t, "an upload to another bucket", uploadText(t, client, "other", "ann/cat"), "AccessDenied")
	expectErrorCode(t, "a delete", client.RemoveObject(ctx, "photos", "ann/cat", minio.RemoveObjectOptions{}), "AccessDenied")
	expectErrorCode(t, "CreateBucket", client.MakeBucket(ctx, "third", minio.MakeBucketOptions{}), "AccessDenied")
	expectErrorCode(t, "DeleteBucketPolicy", client.SetBucketPolicy(ctx, "photos", ""), "AccessDenied")
	_, err = client.ListBuckets(ctx)
	expectErrorCode(t, "ListBuckets", err, "AccessDenied")
	cluster.RequireNoError(uploadText(t, root, "photos", "bob/dog"))
	_, err = client.CopyObject(ctx, minio.CopyDestOptions{Bucket: "photos", Object: "ann/dog"}, minio.CopySrcOptions{Bucket: "photos", Object: "bob/dog"})
	expectErrorCode(t, "a copy from outside the prefix", err, "AccessDenied")
	for name, expected := range map[string]int{"ann/form": http.StatusNoContent, "bob/form": http.StatusForbidden} {
		if status := postForm(t, cluster, client, name); status != expected {
			t.Errorf("a form upload to %s returned status %d, expected %d", name, status, expected)
		}
	}

	cluster.WaitUntilDrained()
	presigned, err := connect(b).PresignedGetObject(ctx, "photos", "ann/cat", time.Hour, nil)
	cluster.RequireNoError(err)
	if status := getStatusCode(cluster, presigned.String()); status != http.StatusOK {
		t.Errorf("a presigned GET on the standby returned status %d, expected 200", status)
	}

	// Only the replaced control group has the revocation.
	cluster.StopCluster(b)
	cluster.RunCommand("user", "revoke", key.ID)
	forceFailoverToStoppedStandby(cluster)
	cluster.BootCluster(a)
	for _, site := range []topology.Site{a, b} {
		cluster.WaitUntil("cluster "+site.String()+" refuses the session", func() bool {
			return minio.ToErrorResponse(uploadText(t, connect(site), "photos", "ann/cat")).Code == "InvalidAccessKeyId"
		})
	}
}

func TestSessionCreatesABucketOnlyWithSettingsThatItMayChange(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	key, endpoint := runJSONCommand[issuedKey](cluster, "user", "create", "ann"), cluster.GetEndpoints(a)[0]
	createBucket := func(actions, name, header, value string) int {
		session, err := assumeRole(endpoint, credentials.Value{AccessKeyID: key.ID, SecretAccessKey: key.Secret}, `{"Statement":{"Effect":"Allow","Action":[`+actions+`],"Resource":"*"}}`)
		cluster.RequireNoError(err)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, endpoint+"/"+name, nil)
		cluster.RequireNoError(err)
		request.Header = http.Header{header: {value}, "X-Amz-Content-Sha256": {"UNSIGNED-PAYLOAD"}}
		response, err := cluster.NewTransport().RoundTrip(signer.SignV4(*request, session.AccessKeyID, session.SecretAccessKey, session.SessionToken, "us-east-1"))
		cluster.RequireNoError(err)
		defer response.Body.Close()
		return response.StatusCode
	}
	for name, test := range map[string]struct{ header, value, actions string }{
		"public": {"X-Amz-Acl", "public-read-write", `"s3:PutBucketAcl"`},
		"owned":  {"X-Amz-Object-Ownership", "ObjectWriter", `"s3:PutBucketOwnershipControls"`},
		"locked": {"X-Amz-Bucket-Object-Lock-Enabled", "true", `"s3:PutBucketVersioning","s3:PutBucketObjectLockConfiguration"`},
	} {
		if status := createBucket(`"s3:CreateBucket"`, name, test.header, test.value); status != http.StatusForbidden {
			t.Errorf("CreateBucket with %s returned status %d, expected 403", test.header, status)
		}
		if status := createBucket(`"s3:CreateBucket",`+test.actions, name, test.header, test.value); status != http.StatusOK {
			t.Errorf("CreateBucket with %s and %s returned status %d, expected 200", test.header, test.actions, status)
		}
	}
	if status := createBucket(`"s3:CreateBucket"`, "private", "X-Amz-Acl", "private"); status != http.StatusOK {
		t.Errorf("CreateBucket with a private ACL returned status %d, expected 200", status)
	}
}

func postForm(t *testing.T, cluster *testcluster.Cluster, client *minio.Client, name string) int {
	policy := minio.NewPostPolicy()
	for _, err := range []error{policy.SetBucket("photos"), policy.SetKey(name), policy.SetExpires(time.Now().Add(time.Hour))} {
		cluster.RequireNoError(err)
	}
	target, fields, err := client.PresignedPostPolicy(t.Context(), policy)
	cluster.RequireNoError(err)
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for field, value := range fields {
		cluster.RequireNoError(form.WriteField(field, value))
	}
	_, err = form.CreateFormFile("file", "empty")
	cluster.RequireNoError(err)
	cluster.RequireNoError(form.Close())
	response, err := (&http.Client{Transport: cluster.NewTransport()}).Post(target.String(), form.FormDataContentType(), &body)
	cluster.RequireNoError(err)
	defer response.Body.Close()
	return response.StatusCode
}

func newKeyClient(cluster *testcluster.Cluster, endpoint string, key *credentials.Credentials) *minio.Client {
	client, err := minio.New(strings.TrimPrefix(endpoint, "http://"), &minio.Options{Creds: key, MaxRetries: 1, Region: "us-east-1", Transport: cluster.NewTransport()})
	cluster.RequireNoError(err)
	return client
}

func uploadText(t *testing.T, client *minio.Client, bucket, key string) error {
	_, err := client.PutObject(t.Context(), bucket, key, strings.NewReader("body"), 4, minio.PutObjectOptions{})
	return err
}

func getStatusCode(cluster *testcluster.Cluster, url string) int {
	response, err := (&http.Client{Transport: cluster.NewTransport()}).Get(url)
	cluster.RequireNoError(err)
	defer response.Body.Close()
	return response.StatusCode
}

// expectErrorCode expects a success if expected is empty.
func expectErrorCode(t *testing.T, request string, err error, expected string) {
	t.Helper()
	if minio.ToErrorResponse(err).Code != expected || (err == nil) != (expected == "") {
		t.Errorf("%s returned %v, expected the code %q", request, err, expected)
	}
}

// forceFailoverToStoppedStandby stops a and the witness, and promotes b with the state that it had when it stopped.
func forceFailoverToStoppedStandby(cluster *testcluster.Cluster) {
	cluster.StopCluster(a)
	cluster.KillNode(topology.NewNodeID(witness, 0))
	cluster.BootCluster(b)
	forceFailoverAfterRestart(cluster)
}
