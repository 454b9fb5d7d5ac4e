package simulation

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

const enforcedOwnership = "<OwnershipControls><Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule></OwnershipControls>"

func makeBucketACLRequest(name, value string) s3client.Request {
	return s3client.Request{Method: http.MethodPut, Query: "acl=", Headers: []s3client.Header{{Name: name, Value: value}}}
}

// sendToNode returns the response of the node of cluster a at index, whatever its status.
func (f bucketFixture) sendToNode(index int, request s3client.Request) *s3client.Response {
	client, response := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterA)[index], f.client)), new(s3client.Response)
	defer client.CloseIdleConnections()
	if request.Bucket = "simulation"; client.Do(&request, response) != nil {
		f.t.Errorf("%s %s?%s has no response", request.Method, request.Key, request.Query)
	}
	return response
}

// runConcurrently starts second offset after first, and waits for both.
func runConcurrently(offset time.Duration, first, second func()) {
	var requests sync.WaitGroup
	requests.Go(first)
	time.Sleep(offset)
	second()
	requests.Wait()
}

func TestConcurrentChangeDoesNotUndoARevocation(t *testing.T) {
	runBucketTest(t, func(owner bucketFixture) {
		guest, guestID := owner.createUser("guest")
		grant := makeBucketACLRequest("x-amz-grant-full-control", "id="+string(guestID))
		for offset := time.Duration(0); offset < 10*time.Millisecond; offset += time.Millisecond {
			owner.requireStatus(topology.ClusterA, grant, http.StatusOK, "the grant")
			runConcurrently(offset,
				func() {
					require.NoError(t, owner.sendToNode(0, makeBucketACLRequest("x-amz-acl", "private")).CheckStatus())
				},
				func() { guest.sendToNode(1, grant) })
			guest.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodGet}, http.StatusForbidden, "a listing after the revocation")
		}
	})
}

func TestConcurrentChangesDoNotCombineGrantsWithDisabledACLs(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		for offset := time.Duration(0); offset < 10*time.Millisecond; offset += time.Millisecond {
			var grant, enforcement *s3client.Response
			runConcurrently(offset,
				func() { grant = f.sendToNode(0, makeBucketACLRequest("x-amz-acl", "public-read")) },
				func() {
					enforcement = f.sendToNode(1, s3client.Request{Method: http.MethodPut, Query: "ownershipControls=", Body: []byte(enforcedOwnership)})
				})
			if grant.CheckStatus() == nil && enforcement.CheckStatus() == nil {
				f.t.Fatalf("at offset %s, both a public ACL and BucketOwnerEnforced were accepted", offset)
			}
			f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Query: "ownershipControls="}, http.StatusNoContent, "the reset")
			f.requireStatus(topology.ClusterA, makeBucketACLRequest("x-amz-acl", "private"), http.StatusOK, "the reset")
		}
	})
}

// beginSlowSwitchover returns once a switchover to cluster b holds the writes of the first node of cluster a.
func (f bucketFixture) beginSlowSwitchover() (wait func()) {
	f.setLinkDelay(200 * time.Millisecond)
	switchover := make(chan error, 1)
	go func() {
		_, err := f.operator.Switchover(f.t.Context(), topology.ClusterB)
		switchover <- err
	}()
	for f.sendWithShortTimeout(s3client.Request{Method: http.MethodDelete, Key: "probe"}) == nil && len(switchover) == 0 {
		time.Sleep(20 * time.Millisecond)
	}
	return func() { require.NoError(f.t, <-switchover) }
}

func (f bucketFixture) sendWithShortTimeout(request s3client.Request) error {
	f.client.Timeout, request.Bucket = 200*time.Millisecond, "simulation"
	client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterA)[0], f.client))
	defer client.CloseIdleConnections()
	return client.Do(&request, new(s3client.Response))
}

func TestSwitchoverDropsAbandonedBucketChange(t *testing.T) {
	runBucketTest(t, func(owner bucketFixture) {
		otherUser, _ := owner.createUser("stranger")
		waitForSwitchover := owner.beginSlowSwitchover()
		if owner.sendWithShortTimeout(makeBucketACLRequest("x-amz-acl", "public-read")) == nil {
			owner.t.Error("the change ended within its timeout, expected the switchover to hold it")
		}
		waitForSwitchover()
		time.Sleep(pastLease)
		otherUser.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodGet}, http.StatusForbidden, "a listing after an abandoned grant")
	})
}

func TestForwardedWritesReportTheirLeaseAndVersion(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		creation := s3client.Request{Method: http.MethodPost, Key: "video", Query: "uploads="}
		createUpload := func() string { return "uploadId=" + string(f.sendToNode(0, creation).FindElement("UploadId")) }
		f.putResource("source", "", "content")
		requests := map[string]s3client.Request{
			"CreateMultipartUpload": creation,
			"UploadPart":            {Method: http.MethodPut, Key: "video", Query: "partNumber=1&" + createUpload()},
			"UploadPartCopy": {
				Method: http.MethodPut, Key: "video", Query: "partNumber=1&" + createUpload(),
				Headers: []s3client.Header{{Name: "x-amz-copy-source", Value: "simulation/source"}},
			},
			"AbortMultipartUpload": {Method: http.MethodDelete, Key: "video", Query: createUpload()},
			"PutBucketAcl":         makeBucketACLRequest("x-amz-acl", "private"),
		}
		f.client.Timeout = time.Minute
		defer f.beginSlowSwitchover()()
		var writes sync.WaitGroup
		for name, request := range requests {
			writes.Go(func() {
				response := f.sendToNode(0, request)
				role, cluster := string(response.Header.Peek("x-epochstore-role")), string(response.Header.Peek("x-epochstore-cluster"))
				version, err := object.ParseVersion(string(response.Header.Peek("x-epochstore-version")))
				if response.CheckStatus() != nil || role != "primary" || cluster != "b" || err != nil || version.Epoch != 2 {
					f.t.Errorf("%s has the response\n%sexpected success on the primary b, with a version of epoch 2", name, &response.Header)
				}
			})
		}
		writes.Wait()
	})
}
