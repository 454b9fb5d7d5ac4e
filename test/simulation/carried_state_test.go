package simulation

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

var privateACLHeader = s3client.Header{Name: "x-amz-acl", Value: "private"}

// runInEachVersioning runs test in an unversioned, a versioned and a suspended bucket.
func runInEachVersioning(t *testing.T, test func(f versionFixture, status control.VersioningStatus)) {
	t.Parallel()
	for name, status := range map[string]control.VersioningStatus{"unversioned": "", "versioned": control.VersioningEnabled, "suspended": control.VersioningSuspended} {
		t.Run(name, func(t *testing.T) {
			runVersionTest(t, func(f versionFixture) {
				if status != "" {
					f.putResource("", "versioning=", "<VersioningConfiguration><Status>"+string(status)+"</Status></VersioningConfiguration>")
				}
				test(f, status)
			})
		})
	}
}

// readSubresource returns the response of the primary to a GET of key.
func (f bucketFixture) readSubresource(key, query string) *s3client.Response {
	f.t.Helper()
	return f.requireStatus(f.findPrimary(), s3client.Request{Method: http.MethodGet, Key: key, Query: query}, http.StatusOK, "a GET of "+key)
}

// requireRefusal requires that user's request gets 503 SlowDown from the primary, and changes no version of its key.
func (f bucketFixture) requireRefusal(user bucketFixture, request s3client.Request) {
	f.t.Helper()
	readState := func() string {
		return string(f.readSubresource("", "prefix="+request.Key+"&versions=").Body) + string(f.readSubresource(request.Key, "").Header.Peek("x-epochstore-versions"))
	}
	expected := readState()
	response := user.requireStatus(f.findPrimary(), request, http.StatusServiceUnavailable, "a write of "+request.Key)
	if code := string(response.FindElement("Code")); code != "SlowDown" {
		f.t.Errorf("the refused write of %s has the code %s, expected SlowDown", request.Key, code)
	}
	if actual := readState(); actual != expected {
		f.t.Errorf("after a refused write, %s has the state %s, expected %s", request.Key, actual, expected)
	}
}

// startS3cmdEdit sends the first requests of "s3cmd modify": it reads the ACL, and copies key onto itself, which
// makes that private. It returns the last one, which writes the ACL back.
func (f bucketFixture) startS3cmdEdit(key string) s3client.Request {
	f.t.Helper()
	document := f.readSubresource(key, "acl=").Body
	f.sendPut(key, "", nil, makeSelfCopyHeaders(key, "", s3client.Header{Name: "cache-control", Value: "no-cache"})...)
	return s3client.Request{Method: http.MethodPut, Key: key, Query: "acl=", Body: document}
}

func TestHeaderEditOfS3cmdPublishesNoUnshippedChange(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, versioning control.VersioningStatus) {
		uploadPrivately := func(key string) { f.sendPut(key, "", []byte("unshipped")) }
		uploadPublicly := func(key string) { f.sendPut(key, "", []byte("unshipped"), publicACLHeader) }
		revoke := func(key string) { f.sendPut(key, "acl=", nil, privateACLHeader) }
		share := func(key string) { f.sendPut(key, "acl=", nil, publicACLHeader) }
		restoreACL := func(request s3client.Request) {
			if isShared := string(new(s3client.Response{Body: request.Body}).FindElement("URI")) != ""; isShared && versioning != "" {
				f.requireRefusal(f.bucketFixture, request)
			} else {
				f.sendPut(request.Key, request.Query, request.Body)
			}
		}
		edit := func(key string) { restoreACL(f.startS3cmdEdit(key)) }
		editWithRepetitions := func(key string) {
			request := f.startS3cmdEdit(key)
			f.startS3cmdEdit(key)
			restoreACL(request)
			restoreACL(request)
		}
		f.sendPut("template", "", nil, publicACLHeader)
		publicDocument := f.readSubresource("template", "acl=").Body
		shareByDocument := func(key string) { f.sendPut(key, "acl=", publicDocument) }
		type steps []func(key string)
		// In a versioned bucket, an edit leaves the object private.
		cases := map[string]struct {
			unshipped, stale               steps
			isPublic, isPublicWithVersions bool
		}{
			"private-upload":    {unshipped: steps{uploadPrivately}, stale: steps{edit}},
			"public-upload":     {unshipped: steps{uploadPublicly}, stale: steps{edit}, isPublic: true},
			"revocation":        {unshipped: steps{revoke}, stale: steps{edit}},
			"no-change":         {stale: steps{edit}, isPublic: true},
			"two-edits":         {unshipped: steps{uploadPrivately}, stale: steps{edit, edit}},
			"repeated-requests": {unshipped: steps{revoke}, stale: steps{editWithRepetitions}},
			"share-then-edit":   {unshipped: steps{uploadPrivately}, stale: steps{share, edit}, isPublic: true},
			"edit-then-share":   {unshipped: steps{uploadPrivately}, stale: steps{edit, share}, isPublic: true, isPublicWithVersions: true},
			"deliberate-share":  {unshipped: steps{uploadPrivately}, stale: steps{revoke, edit, shareByDocument}, isPublic: true, isPublicWithVersions: true},
			"only-a-document":   {unshipped: steps{uploadPrivately}, stale: steps{shareByDocument}, isPublic: true, isPublicWithVersions: true},
			"only-a-copy":       {unshipped: steps{uploadPublicly}, stale: steps{func(key string) { f.startS3cmdEdit(key) }}},
		}
		runSteps := func(key string, selected steps) {
			for _, step := range selected {
				step(key)
			}
		}
		for key := range cases {
			f.sendPut(key, "", []byte("shipped"), publicACLHeader)
		}
		f.runFailback(func(topology.Site) {
			for key, c := range cases {
				runSteps(key, c.unshipped)
			}
		}, func(topology.Site) {
			for key, c := range cases {
				runSteps(key, c.stale)
			}
		})
		for key, c := range cases {
			expected := http.StatusForbidden
			if c.isPublicWithVersions || (c.isPublic && versioning == "") {
				expected = http.StatusOK
			}
			f.requireOtherUserStatus(key, "", expected)
			if value := string(f.readSubresource(key, "").Header.Peek("cache-control")); value != "no-cache" && key != "only-a-document" {
				f.t.Errorf("%s has the Cache-Control %q, expected that of the edit", key, value)
			}
		}
		if superseded := f.listSupersededKeys(2); slices.Contains(superseded, "only-a-copy") {
			f.t.Errorf("epoch 2 reports %v as superseded, expected no self-copy that made its object private", superseded)
		}
	})
}

func (f bucketFixture) listSupersededKeys(epoch object.Epoch) (keys []string) {
	require.Value(f.admin.ListDrainedKeys(f.t.Context(), admin.DrainQuery{Epoch: epoch, OnlySuperseded: true}, func(key admin.DrainedKey) error {
		keys = append(keys, key.Key)
		return nil
	}))
	return keys
}

// "rclone touch" copies the object onto itself with a new time and with the checksum that it read.
func TestTimeEditOfRcloneKeepsTheChecksumOfAnUnshippedUpload(t *testing.T) {
	const checksumHeader, timeHeader = "x-amz-meta-md5chksum", "x-amz-meta-mtime"
	runInEachVersioning(t, func(f versionFixture, _ control.VersioningStatus) {
		putContent := func(key, content string) {
			f.sendPut(key, "", []byte(content), publicACLHeader, s3client.Header{Name: checksumHeader, Value: content})
		}
		editTime := func(key, checksum string) {
			headers := []s3client.Header{privateACLHeader, {Name: timeHeader, Value: "1"}, {Name: checksumHeader, Value: checksum}}
			f.sendPut(key, "", nil, makeSelfCopyHeaders(key, "", headers...)...)
		}
		expectedStates := map[string][3]string{ // The body, the checksum and the time.
			"overwritten": {"new", "new", ""}, "unchanged": {"old", "old", "1"}, "other-checksum": {"new", "stated", "1"},
		}
		for key := range expectedStates {
			putContent(key, "old")
		}
		f.runFailback(func(topology.Site) {
			putContent("overwritten", "new")
			putContent("other-checksum", "new")
		}, func(topology.Site) {
			editTime("overwritten", "old")
			editTime("overwritten", "old")
			editTime("unchanged", "old")
			editTime("other-checksum", "stated")
		})
		for key, expected := range expectedStates {
			for _, site := range topology.Clusters {
				response := f.requireStatus(site, s3client.Request{Method: http.MethodGet, Key: key}, http.StatusOK, "a read")
				if actual := [3]string{string(response.Body), string(response.Header.Peek(checksumHeader)), string(response.Header.Peek(timeHeader))}; actual != expected {
					f.t.Errorf("on cluster %s, %s has the body, checksum and time %q, expected %q", site, key, actual, expected)
				}
			}
			f.requireOtherUserStatus(key, "", http.StatusForbidden) // The revocation of the edit holds.
		}
	})
}

// mc restores a version with REPLACE and that version's own headers. An edit that changes nothing is the same request.
func TestSelfCopyThatRestatesTheMetadataWaitsUntilItCanRestore(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		author := s3client.Header{Name: "x-amz-meta-author", Value: "alice"}
		source := "versionId=" + string(f.sendPut("photo", "", []byte("source"), author).Header.Peek("x-amz-version-id"))
		restoration := s3client.Request{Method: http.MethodPut, Key: "photo", Headers: makeSelfCopyHeaders("photo", source, author)}
		f.runFailback(func(topology.Site) { f.putResource("photo", "", "unshipped") }, func(topology.Site) { f.requireRefusal(f.bucketFixture, restoration) })
		f.requireBodies(topology.ClusterB, map[string]string{"photo": "unshipped"})
		time.Sleep(3 * time.Minute) // Shortly after the drain, the request may still be an edit.
		f.requireStatus(topology.ClusterB, restoration, http.StatusOK, "the restoration after the drain")
		f.requireBodies(topology.ClusterB, map[string]string{"photo": "source"})
	})
}

// s3cmd repeats a request for 45 s after a 503, so the drain can fall between its copy and its last request.
func TestHeaderEditOfS3cmdAcrossTheDrainPublishesNothing(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, _ control.VersioningStatus) {
		expectedStatuses := map[string]int{"overwritten": http.StatusForbidden, "revoked": http.StatusForbidden, "unchanged": http.StatusOK}
		for key := range expectedStatuses {
			f.sendPut(key, "", []byte("shipped"), publicACLHeader)
		}
		requests := map[string]s3client.Request{}
		f.runFailback(func(topology.Site) {
			f.sendPut("overwritten", "", []byte("unshipped"))
			f.sendPut("revoked", "acl=", nil, privateACLHeader)
		}, func(topology.Site) {
			for key := range expectedStatuses {
				requests[key] = f.startS3cmdEdit(key)
			}
		})
		f.requireStatus(topology.ClusterB, requests["overwritten"], http.StatusPreconditionFailed, "the ACL edit above a drained upload")
		f.requireStatus(topology.ClusterB, requests["revoked"], http.StatusPreconditionFailed, "the ACL edit above a drained revocation")
		f.requireStatus(topology.ClusterB, requests["unchanged"], http.StatusOK, "the ACL edit of an unchanged key")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		for key, expected := range expectedStatuses {
			f.requireOtherUserStatus(key, "", expected)
		}
	})
}
