package scenario

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
)

// pullResponse is a response with its header x-epochstore-pulled.
type pullResponse struct {
	status       int
	pulled, body string
}

func (f *fixture) sendToClusterB(method, key string, isSigned bool, header http.Header) pullResponse {
	request := f.newRequest(method, clusterB, key, "")
	if file := f.GetConfig(); isSigned {
		request.Header = header
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		request = signer.SignV4(*request, file.Root.AccessKey, file.Root.SecretKey, "", file.S3.Region)
	}
	response, err := f.transport.RoundTrip(request)
	f.RequireNoError(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	f.RequireNoError(err)
	return pullResponse{response.StatusCode, response.Header.Get("x-epochstore-pulled"), string(body)}
}

// While the bodies of a backlog wait for a slow link, requests see the photos that they ask for.
func TestRequestsPullPhotosDuringByteBoundDrain(t *testing.T) {
	const photoCount, photoSize = 40, 30 << 10
	f := startFixture(t)
	expected, keys := map[string]objectState{"purged/photo": {}}, make([]string, photoCount)
	for index := range keys {
		keys[index] = fmt.Sprint("photo", index)
		f.applyChanges(clusterA, keys[index], uploadObject("outdated"), setACL("public-read"))
	}
	taggedKeys := []string{"tagged0", "tagged1", "tagged2"}
	for _, key := range taggedKeys {
		f.applyChanges(clusterA, key, uploadObject("outdated"), setTag("shared"))
	}
	f.RequireNoError(f.clients[clusterA].SetBucketPolicy(t.Context(), bucket, `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
		"Resource": "arn:aws:s3:::`+bucket+`/*", "Condition": {"StringEquals": {"s3:ExistingObjectTag/`+tagName+`": "shared"}}}}`))
	f.applyChanges(clusterA, "purged/photo", uploadObject("outdated"))
	f.WaitUntilDrained()
	f.CutLink()
	f.uploadVideos(clusterA, expected)
	for _, key := range slices.Concat(keys, taggedKeys, []string{"created"}) {
		expected[key] = objectState{body: key + strings.Repeat("p", photoSize)}
		f.applyChanges(clusterA, key, uploadObject(expected[key].body))
	}
	f.RunCommand("purge", bucket, "purged/", "--yes")
	f.StopCluster(clusterA)
	f.FailOver(clusterB)
	if response := f.sendToClusterB(http.MethodGet, taggedKeys[0], false, nil); response.body != "outdated" {
		t.Fatalf("before the drain, the policy gives %+v, expected the outdated photo", response)
	}
	f.SetLinkDelay(40 * time.Millisecond)
	f.SetLinkRate(256 << 10) // At the rate of the reads, the photos would drain before the first one.
	f.restoreClusterA()
	f.WaitUntil("every shard of a has a leader", func() bool { return f.GetStatus().GetBacklog(clusterA) > 0 })
	time.Sleep(3 * time.Second)
	f.SetLinkRate(2 << 20)

	// On a busy machine a pull can miss its deadline. The response must then say so.
	pulledCount, isRead := 0, map[string]bool{}
	requireCurrent := func(key string, response pullResponse, isCurrent bool) {
		t.Helper()
		if response.pulled == "true" && !isRead[key] {
			pulledCount++
		}
		isRead[key] = true
		if !isCurrent && response.pulled != "incomplete" {
			t.Errorf("the response for %q is stale: %+.40v", key, response)
		}
	}
	for _, key := range keys[:photoCount/2] {
		f.WaitUntil("a read of "+key+" has no incomplete pull", func() bool {
			response := f.sendToClusterB(http.MethodGet, key, true, http.Header{})
			requireCurrent(key, response, response.body == expected[key].body)
			return response.pulled != "incomplete"
		})
		if repeated := f.sendToClusterB(http.MethodGet, key, true, http.Header{}); repeated.pulled != "" {
			t.Errorf("the repeated read of %q has x-epochstore-pulled: %s", key, repeated.pulled)
		}
	}
	for _, key := range slices.Concat(taggedKeys, keys[photoCount/2:]) { // The new uploads are private and have no tags.
		response := f.sendToClusterB(http.MethodGet, key, false, nil)
		requireCurrent(key, response, response.status == http.StatusForbidden)
	}
	response := f.sendToClusterB(http.MethodGet, "purged/photo", true, http.Header{})
	requireCurrent("purged/photo", response, response.status == http.StatusNotFound)
	response = f.sendToClusterB(http.MethodPut, "created", true, http.Header{"If-None-Match": {"*"}})
	if requireCurrent("created", response, response.status == http.StatusPreconditionFailed); response.status == http.StatusOK {
		f.applyChanges(clusterB, "created", uploadObject(expected["created"].body))
	}
	t.Logf("%d first requests pulled", pulledCount)
	if status := f.GetStatus(); pulledCount < photoCount/4 || len(status.UndrainedEpochs) == 0 {
		t.Errorf("%d requests pulled, expected at least %d during the drain; the status is %+v", pulledCount, photoCount/4, status)
	}
	f.SetLinkRate(0)
	f.requireConvergence(expected)
}
