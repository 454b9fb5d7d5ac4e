package simulation

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func (f bucketFixture) setConsistency(consistency control.Consistency) {
	require.Value(f.operator.ChangeBucket(f.t.Context(), "simulation", operator.BucketChange{Consistency: &consistency}))
}

func runStrictTest(t *testing.T, test func(versionFixture)) {
	runVersionTest(t, func(f versionFixture) {
		f.setConsistency(control.ConsistencyStrict)
		test(f)
	})
}

// makeRequest takes the names and values of the headers in turn.
func makeRequest(method, key, query, body string, headers ...string) s3client.Request {
	request := s3client.Request{Method: method, Key: key, Query: query, Body: []byte(body)}
	for index := 0; index < len(headers); index += 2 {
		request.Headers = append(request.Headers, s3client.Header{Name: headers[index], Value: headers[index+1]})
	}
	return request
}

// requireAnswers requires the same status of every request.
func (f bucketFixture) requireAnswers(site topology.Site, expected int, requests ...s3client.Request) {
	f.t.Helper()
	for _, request := range requests {
		f.requireStatus(site, request, expected, fmt.Sprintf("%s %s?%s with %v", request.Method, request.Key, request.Query, request.Headers))
	}
}

// requireUnsettled requires cluster b to refuse each request with SlowDown.
func (f bucketFixture) requireUnsettled(requests ...s3client.Request) {
	f.t.Helper()
	for _, request := range requests {
		description := fmt.Sprintf("%s %s?%s with %v", request.Method, request.Key, request.Query, request.Headers)
		response := f.requireStatus(topology.ClusterB, request, http.StatusServiceUnavailable, description)
		if code := string(response.FindElement("Code")); request.Method != http.MethodHead && code != "SlowDown" {
			f.t.Errorf("%s has the code %q, expected SlowDown: %s", description, code, response.Body)
		}
	}
}

func (f bucketFixture) requireContent(site topology.Site, key, expected string) {
	f.t.Helper()
	if body := f.requireStatus(site, makeRequest(http.MethodGet, key, "", ""), http.StatusOK, "a GET of "+key).Body; string(body) != expected {
		f.t.Errorf("key %q has the content %q on cluster %s, expected %q", key, body, site, expected)
	}
}

func formatCompletion(partBody string) string {
	return fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", computeETag(partBody))
}

const emptyTagging = "<Tagging><TagSet></TagSet></Tagging>"

// listDependentRequests returns a request of each kind whose answer depends on the state of key.
func listDependentRequests(key string) []s3client.Request {
	const source = "x-amz-copy-source"
	return []s3client.Request{
		makeRequest(http.MethodGet, key, "", ""),
		makeRequest(http.MethodHead, key, "", ""),
		makeRequest(http.MethodGet, key, "", "", "if-match", "other"),
		makeRequest(http.MethodGet, key, "versionId=null", ""),
		makeRequest(http.MethodGet, key, "acl=", ""),
		makeRequest(http.MethodGet, key, "tagging=", ""),
		makeRequest(http.MethodGet, key, "attributes=", "", "x-amz-object-attributes", "ETag"),
		makeRequest(http.MethodPut, key, "", "conditional", "if-none-match", "*"),
		makeRequest(http.MethodPut, key, "", "conditional", "if-match", computeETag("shipped")),
		makeRequest(http.MethodDelete, key, "", "", "if-match", computeETag("shipped")),
		makeRequest(http.MethodPost, key, "uploads=", "", "if-none-match", "*"),
		makeRequest(http.MethodPut, key, "tagging=", emptyTagging, "if-match", computeETag("shipped")),
		makeRequest(http.MethodPut, key, "acl=&versionId=null", "", "x-amz-acl", "public-read"),
		makeRequest(http.MethodPut, key, "", "", source, "simulation/"+key, "x-amz-metadata-directive", "REPLACE"),
		makeRequest(http.MethodPut, "copy", "", "", source, "simulation/"+key),
	}
}

var listingRequests = []s3client.Request{
	makeRequest(http.MethodGet, "", "", ""), makeRequest(http.MethodGet, "", "list-type=2", ""),
	makeRequest(http.MethodGet, "", "versions=", ""), makeRequest(http.MethodGet, "", "uploads=", ""),
}

func TestStrictBucketRefusesWhatADrainMayChange(t *testing.T) {
	for name, isVersioned := range map[string]bool{"unversioned": false, "versioned": true} {
		t.Run(name, func(t *testing.T) {
			runStrictTest(t, func(f versionFixture) {
				f.putResource("replaced", "", "shipped")
				f.putResource("deleted", "", "shipped")
				if isVersioned {
					f.enableVersioning()
				}
				f.runFailback(func(a topology.Site) {
					f.putResource("replaced", "", "unshipped")
					f.putResource("created", "", "unshipped")
					f.deleteVersion(a, "deleted", "")
				}, func(b topology.Site) {
					for _, key := range []string{"replaced", "created", "deleted"} {
						f.requireUnsettled(listDependentRequests(key)...)
					}
					f.requireUnsettled(listingRequests...)
					f.requireUnsettled(makeRequest(http.MethodDelete, "", "", ""))
					f.requireAnswers(b, http.StatusOK, makeRequest(http.MethodHead, "", "", ""), makeRequest(http.MethodGet, "", "location=", ""))
				})
				f.requireContent(topology.ClusterB, "replaced", "unshipped")
				f.requireContent(topology.ClusterB, "created", "unshipped")
				f.requireAnswers(topology.ClusterB, http.StatusNotFound, makeRequest(http.MethodGet, "deleted", "", ""), makeRequest(http.MethodGet, "copy", "", ""))
				f.otherUser.requireAnswers(topology.ClusterB, http.StatusForbidden, makeRequest(http.MethodGet, "replaced", "", ""))
				f.requireAnswers(topology.ClusterB, http.StatusOK, listingRequests...)
			})
		})
	}
}

func TestStrictBucketAcceptsIndependentWritesDuringAnOutage(t *testing.T) {
	runStrictTest(t, func(f versionFixture) {
		for _, key := range []string{"edited", "deleted", "purged"} {
			f.putResource(key, "", "shipped")
		}
		f.runFailback(func(topology.Site) { f.putResource("edited", "", "unshipped") }, func(b topology.Site) {
			f.requireAnswers(b, http.StatusOK,
				makeRequest(http.MethodPut, "edited", "tagging=", emptyTagging),
				makeRequest(http.MethodPut, "edited", "acl=", "", "x-amz-acl", "public-read"),
				makeRequest(http.MethodDelete, "purged", "purge=", ""),
				makeRequest(http.MethodPut, "new", "", "first"),
				makeRequest(http.MethodPut, "new", "", "second", "if-match", computeETag("first")),
				makeRequest(http.MethodPut, "copy", "", "", "x-amz-copy-source", "simulation/new"))
			f.requireAnswers(b, http.StatusNoContent, makeRequest(http.MethodDelete, "deleted", "", ""))
			f.requireAnswers(b, http.StatusPreconditionFailed, makeRequest(http.MethodPut, "new", "", "third", "if-none-match", "*"))
			f.requireAnswers(b, http.StatusNotFound, makeRequest(http.MethodGet, "deleted", "", ""), makeRequest(http.MethodPut, "deleted", "tagging=", emptyTagging))
			f.requireContent(b, "copy", "second")
			f.requireUnsettled(makeRequest(http.MethodGet, "edited", "", "")) // An edit settles no content.
		})
		f.otherUser.requireContent(topology.ClusterB, "edited", "unshipped")
	})
}

func TestStrictBucketRemovesNoVersionOfAnUnsettledKey(t *testing.T) {
	runStrictTest(t, func(f versionFixture) {
		f.enableVersioning()
		shipped := f.putWithACL(topology.ClusterA, s3client.Request{Key: "photo", Body: []byte("shipped")}, "private")
		var unshipped, latest string
		f.runFailback(func(a topology.Site) {
			unshipped = f.putWithACL(a, s3client.Request{Key: "photo", Body: []byte("unshipped")}, "private")
		}, func(b topology.Site) {
			latest = f.putWithACL(b, s3client.Request{Key: "photo", Body: []byte("latest")}, "private")
			f.requireContent(b, "photo", "latest")
			for _, version := range []string{shipped, unshipped, latest} {
				f.requireUnsettled(makeRequest(http.MethodDelete, "photo", version, ""))
			}
			f.requireUnsettled(makeRequest(http.MethodGet, "photo", shipped, ""), makeRequest(http.MethodGet, "photo", unshipped, ""))
		})
		f.deleteVersion(topology.ClusterB, "photo", latest)
		f.requireContent(topology.ClusterB, "photo", "unshipped")
	})
}

func TestEditInAStrictBucketNamesNoStaleVersion(t *testing.T) {
	runStrictTest(t, func(f versionFixture) {
		f.enableVersioning()
		f.putResource("photo", "", "shipped")
		f.runFailback(func(topology.Site) { f.putResource("photo", "", "unshipped") }, func(b topology.Site) {
			sendEdit := func(request s3client.Request) string {
				return string(f.requireStatus(b, request, http.StatusOK, "the edit").Header.Peek("x-amz-version-id"))
			}
			edits := []s3client.Request{
				makeRequest(http.MethodPut, "photo", "tagging=", emptyTagging), makeRequest(http.MethodPut, "photo", "acl=", "", "x-amz-acl", "private"),
			}
			for _, edit := range edits {
				if id := sendEdit(edit); id != "" {
					f.t.Errorf("PUT ?%s names version %s beneath an unshipped one, expected no version ID", edit.Query, id)
				}
			}
			latest := f.putWithACL(b, s3client.Request{Key: "photo", Body: []byte("latest")}, "private")
			for _, edit := range edits {
				if query := "versionId=" + sendEdit(edit); query != latest {
					f.t.Errorf("PUT ?%s names %s, expected %s", edit.Query, query, latest)
				}
			}
		})
	})
}

func TestEditInAStrictBucketChangesNoNoncurrentVersion(t *testing.T) {
	runStrictTest(t, func(f versionFixture) {
		f.enableVersioning()
		shipped := f.putWithACL(topology.ClusterA, s3client.Request{Key: "photo", Body: []byte("shipped")}, "private")
		f.runFailback(func(topology.Site) { f.putResource("photo", "", "unshipped") }, func(b topology.Site) {
			f.putWithACL(b, s3client.Request{Key: "photo", Query: "acl="}, "public-read")
		})
		f.otherUser.requireContent(topology.ClusterB, "photo", "unshipped")
		acl := f.requireStatus(topology.ClusterB, makeRequest(http.MethodGet, "photo", "acl=&"+shipped, ""), http.StatusOK, "a GET of the ACL")
		if bytes.Contains(acl.Body, []byte("AllUsers")) {
			f.t.Error("the edit also shared a version that was noncurrent before the failover")
		}
	})
}

func TestEditInAStrictBucketReachesTheFoundVersionAsItsTargetOrAsARevocation(t *testing.T) {
	runStrictTest(t, func(f versionFixture) {
		f.enableVersioning()
		f.putWithACL(topology.ClusterA, s3client.Request{Key: "unchanged", Body: []byte("shipped")}, "private")
		shipped := f.putWithACL(topology.ClusterA, s3client.Request{Key: "replaced", Body: []byte("shipped")}, "public-read")
		f.runFailback(func(topology.Site) { f.putResource("replaced", "", "unshipped") }, func(b topology.Site) {
			f.putWithACL(b, s3client.Request{Key: "unchanged", Query: "acl="}, "public-read")
			f.putWithACL(b, s3client.Request{Key: "replaced", Query: "acl="}, "private")
		})
		f.setConsistency(control.ConsistencyAvailable) // The standby serves only such a bucket.
		for _, site := range topology.Clusters {
			f.otherUser.requireContent(site, "unchanged", "shipped")
			f.otherUser.requireAnswers(site, http.StatusForbidden, makeRequest(http.MethodGet, "replaced", shipped, ""))
		}
	})
}

func TestStrictBucketContinuesUploadsWithoutStaleAnswers(t *testing.T) {
	runStrictTest(t, func(f versionFixture) {
		shipped := f.startUpload("video")
		var unshipped string
		f.runFailback(func(topology.Site) {
			f.putResource("video", "partNumber=1&"+shipped, "unshipped part")
			unshipped = f.startUpload("video")
		}, func(b topology.Site) {
			for _, upload := range []string{shipped, unshipped} {
				f.requireUnsettled(makeRequest(http.MethodGet, "video", upload, ""), makeRequest(http.MethodDelete, "video", upload, ""),
					makeRequest(http.MethodPost, "video", upload, formatCompletion("unshipped part")))
			}
			f.requireUnsettled(makeRequest(http.MethodPut, "video", "partNumber=1&"+unshipped, "part"))
			completion := makeRequest(http.MethodPost, "video", shipped, formatCompletion("part"))
			f.requireAnswers(b, http.StatusOK, makeRequest(http.MethodPut, "video", "partNumber=1&"+shipped, "part"), completion, completion)
			f.requireContent(b, "video", "part")

			created := "uploadId=" + string(f.requireStatus(b, makeRequest(http.MethodPost, "new", "uploads=", ""), http.StatusOK, "a new upload").FindElement("UploadId"))
			f.requireAnswers(b, http.StatusOK, makeRequest(http.MethodGet, "new", created, ""))
			f.requireAnswers(b, http.StatusNoContent, makeRequest(http.MethodDelete, "new", created, ""))
		})
		f.requireAnswers(topology.ClusterB, http.StatusOK, makeRequest(http.MethodGet, "video", unshipped, ""))
	})
}

// A 403 beside the 503 of an absent key would show that a private key exists.
func TestStrictBucketAnswersAllKeysAlikeToAUserWithoutPermissions(t *testing.T) {
	runStrictTest(t, func(f versionFixture) {
		f.putResource("shared", "", "content")
		f.runFailback(func(a topology.Site) { f.putWithACL(a, s3client.Request{Key: "shared", Query: "acl="}, "public-read") }, func(b topology.Site) {
			f.putResource("private", "", "content")
			for _, key := range []string{"shared", "private", "absent"} {
				f.otherUser.requireUnsettled(makeRequest(http.MethodGet, key, "", ""), makeRequest(http.MethodPut, key, "acl=", "", "x-amz-acl", "private"))
			}
			f.putWithACL(b, s3client.Request{Key: "public", Body: []byte("content")}, "public-read")
			f.otherUser.requireContent(b, "public", "content")
		})
		f.otherUser.requireContent(topology.ClusterB, "shared", "content")
	})
}

func TestOnlyThePrimaryServesAStrictBucket(t *testing.T) {
	runStrictTest(t, func(f versionFixture) {
		f.putResource("photo", "", "content")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		reads := append([]s3client.Request{
			makeRequest(http.MethodGet, "photo", "", ""), makeRequest(http.MethodGet, "absent", "", ""), makeRequest(http.MethodHead, "", "", ""),
		}, listingRequests...)
		for _, user := range []bucketFixture{f.bucketFixture, f.otherUser} {
			user.requireAnswers(topology.ClusterB, http.StatusServiceUnavailable, reads...)
		}
		heal := f.cutRoutes(func(r route) bool {
			return r.isBetweenSites() && (r.from.GetSite() == topology.ClusterA || r.to.GetSite() == topology.ClusterA)
		})
		time.Sleep(pastLease)
		f.requireAnswers(topology.ClusterA, http.StatusServiceUnavailable, reads...)
		heal()
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		f.setConsistency(control.ConsistencyAvailable)
		f.requireObjectStatus("photo", http.StatusOK, "a read of an available bucket")
	})
}

func TestOperatorEndsTheRefusalsDuringAnOutage(t *testing.T) {
	runStrictTest(t, func(f versionFixture) {
		f.putResource("photo", "", "shipped")
		f.runFailback(func(topology.Site) { f.putResource("photo", "", "unshipped") }, func(b topology.Site) {
			f.setConsistency(control.ConsistencyAvailable)
			f.requireContent(b, "photo", "shipped")
			f.setConsistency(control.ConsistencyStrict)
			f.requireUnsettled(makeRequest(http.MethodGet, "photo", "", ""))
		})
	})
}

func TestPullSettlesAKeyBeforeTheDrainEnds(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		for _, key := range []string{"unchanged", "small", "large", "purged"} {
			f.putResource(key, "", "shipped")
		}
		f.enableVersioning()
		beneathLarge := f.putWithACL(topology.ClusterA, s3client.Request{Key: "large"}, "private")
		resume := f.failOverWithStalledDrain(func() {
			f.putResource("small", "", "unshipped")
			f.sendPut("large", "", make([]byte, 2*object.ChunkSize))
			f.requireAnswers(topology.ClusterA, http.StatusOK, makeRequest(http.MethodDelete, "purged", "purge=", ""))
		})
		f.setConsistency(control.ConsistencyStrict)
		time.Sleep(time.Second) // The filter arrives.
		f.requireContent(topology.ClusterB, "unchanged", "shipped")
		f.requireContent(topology.ClusterB, "small", "unshipped")
		f.requireAnswers(topology.ClusterB, http.StatusNotFound, makeRequest(http.MethodGet, "purged", "", ""), makeRequest(http.MethodGet, "absent", "", ""))
		f.requireAnswers(topology.ClusterB, http.StatusPreconditionFailed, makeRequest(http.MethodPut, "small", "", "", "if-none-match", "*"))
		f.requireUnsettled(makeRequest(http.MethodGet, "large", "", ""), makeRequest(http.MethodGet, "large", beneathLarge, ""), listingRequests[0])
		resume()
	})
}

// The aborted switchover leaves an undrained epoch, all of whose changes the primary has.
func TestUndrainedEpochOfThePrimaryRefusesNothing(t *testing.T) {
	runStrictTest(t, func(f versionFixture) {
		defer f.cutRoutes(isBetweenClusters)()
		f.putResource("photo", "", "content")
		require.Value(f.operator.Submit(f.t.Context(), control.BeginEpoch{Cluster: topology.ClusterB, Reason: control.ReasonSwitchover}))
		time.Sleep(2 * pastLease)
		if response := f.requireStatus(topology.ClusterA, listingRequests[0], http.StatusOK, "the listing"); !reportsUndrained(response) {
			f.t.Error("no epoch is undrained")
		}
		f.requireContent(topology.ClusterA, "photo", "content")
	})
}

func TestSecondFailoverUnsettlesAKeyAgain(t *testing.T) {
	runStrictTest(t, func(f versionFixture) {
		f.runFailback(func(topology.Site) { f.putResource("photo", "", "first") }, func(b topology.Site) {
			f.putResource("photo", "", "second")
			f.requireContent(b, "photo", "second")
			require.Value(f.operator.Failover(f.t.Context(), topology.ClusterA))
			f.requireAnswers(topology.ClusterA, http.StatusServiceUnavailable, listDependentRequests("photo")...)
			f.putResource("photo", "", "third")
			require.Value(f.operator.Failover(f.t.Context(), b))
			f.requireUnsettled(listDependentRequests("photo")...)
		})
		f.requireContent(topology.ClusterB, "photo", "third")
	})
}

func TestStrictSettingSurvivesAForcedFailoverThatMissedIt(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		heal, startSites := f.forceFailoverPast(func() {
			f.setConsistency(control.ConsistencyStrict)
			require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{DefaultConsistency: new(control.ConsistencyStrict)}))
		})
		startSites()
		heal()
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		f.requireBucketStatus(topology.ClusterB, http.MethodPut, "created", http.StatusOK)
		buckets := require.Value(f.operator.ListBuckets(f.t.Context()))
		if len(buckets) != 2 || buckets[0].Consistency != control.ConsistencyStrict || buckets[1].Consistency != control.ConsistencyStrict {
			f.t.Errorf("the buckets are %+v, expected two strict ones", buckets)
		}
		if names := require.Value(f.admin.GetBucketUsage(f.t.Context(), 0)).StrictBuckets; len(names) != 2 {
			f.t.Errorf("the usage report has the strict buckets %v, expected both", names)
		}
	})
}

func TestStrictBucketAfterAForcedFailoverServesOnlyNewContent(t *testing.T) {
	runStrictTest(t, func(f versionFixture) {
		f.putResource("photo", "", "shipped")
		heal, startSites := f.forceFailoverPast(func() { f.putResource("photo", "", "unshipped") })
		f.requireUnsettled(append(listDependentRequests("photo"), listingRequests...)...)
		f.requireAnswers(topology.ClusterB, http.StatusOK, makeRequest(http.MethodPut, "new", "", "content"))
		f.requireContent(topology.ClusterB, "new", "content")
		f.deleteVersion(topology.ClusterB, "new", "")
		f.requireAnswers(topology.ClusterB, http.StatusNotFound, makeRequest(http.MethodGet, "new", "", ""))
		startSites()
		heal()
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		f.requireContent(topology.ClusterB, "photo", "unshipped")
	})
}

// "restic prune" deletes the packs to which no listed index refers.
func TestStrictBucketListsNoPackWithoutItsUnshippedReference(t *testing.T) {
	runStrictTest(t, func(f versionFixture) {
		f.putResource("pack", "", "content")
		f.runFailback(func(topology.Site) { f.putResource("index", "", "pack") }, func(topology.Site) { f.requireUnsettled(listingRequests[0]) })
		if listing := f.requireStatus(topology.ClusterB, listingRequests[0], http.StatusOK, "the listing"); !bytes.Contains(listing.Body, []byte("<Key>index</Key>")) {
			f.t.Errorf("the first listing that succeeds lacks the index: %s", listing.Body)
		}
	})
}

// "restic backup" uploads no pack that the repository already has.
func TestStrictBucketShowsNoPackThatAnUnshippedPruneDeleted(t *testing.T) {
	runStrictTest(t, func(f versionFixture) {
		f.putResource("pack", "", "content")
		f.runFailback(func(a topology.Site) { f.deleteVersion(a, "pack", "") }, func(topology.Site) {
			f.requireUnsettled(listingRequests[0], makeRequest(http.MethodHead, "pack", "", ""))
		})
		if listing := f.requireStatus(topology.ClusterB, listingRequests[0], http.StatusOK, "the listing"); bytes.Contains(listing.Body, []byte("<Key>pack</Key>")) {
			f.t.Errorf("the first listing that succeeds has the deleted pack: %s", listing.Body)
		}
	})
}

// "mc cp -r" keeps only as many bytes of a download as its listing gave. The listing is repeated until it succeeds.
func TestListedSizeInAStrictBucketMatchesALaterDownload(t *testing.T) {
	runStrictTest(t, func(f versionFixture) {
		f.putResource("photo", "", "old")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		heal := f.cutRoutes(isBetweenClusters)
		f.sendPut("photo", "", make([]byte, 2*object.ChunkSize))
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		f.requireUnsettled(listingRequests[0])
		f.setLinkDelay(100 * time.Millisecond)
		heal()
		listedSize := string(f.waitForListing(topology.ClusterB).FindElement("Size"))
		if download := f.requireStatus(topology.ClusterB, makeRequest(http.MethodGet, "photo", "", ""), http.StatusOK, "the download"); listedSize != strconv.Itoa(len(download.Body)) {
			f.t.Errorf("the download has %d bytes, and the listing gave %s", len(download.Body), listedSize)
		}
	})
}

func (f bucketFixture) waitForListing(site topology.Site) *s3client.Response {
	client := require.Value(s3client.New(f.config.GetEndpoints(site)[0], f.client))
	defer client.CloseIdleConnections()
	for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		var response s3client.Response
		if require.NoError(f.t, client.Do(&s3client.Request{Method: http.MethodGet, Bucket: "simulation"}, &response)); response.Header.StatusCode() == http.StatusOK {
			return &response
		}
	}
	f.t.Fatalf("cluster %s answered no listing within %v", site, recoveryTimeout)
	return nil
}

// In an available bucket, a listing may precede an unshipped overwrite. Its header says so, and If-Match detects the difference.
func TestStaleListingOfAnAvailableBucketIsDetectable(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.putResource("photo", "", "old")
		f.runFailback(func(topology.Site) { f.putResource("photo", "", "longer content") }, func(b topology.Site) {
			listing := f.requireStatus(b, listingRequests[0], http.StatusOK, "the listing")
			if !reportsUndrained(listing) || !bytes.Contains(listing.Body, []byte(computeETag("old"))) {
				f.t.Errorf("expected the old ETag and an undrained epoch, got %s%s", &listing.Header, listing.Body)
			}
		})
		f.requireAnswers(topology.ClusterB, http.StatusPreconditionFailed, makeRequest(http.MethodGet, "photo", "", "", "if-match", computeETag("old")))
	})
}

func computeETag(body string) string { return fmt.Sprintf("%x", md5.Sum([]byte(body))) }

func TestWriteOffOfTheOldPrimarySettlesEveryKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeploymentWithSpares(t)
		d.newDriver(drawBodySize)
		f := bucketFixture{d, d.makeWorkloadOptions("", nil).Client}
		f.setConsistency(control.ConsistencyStrict)
		f.putResource("photo", "", "shipped")
		require.Value(f.operator.Switchover(t.Context(), topology.ClusterB))
		f.cutRoutes(isBetweenClusters)
		f.putResource("photo", "", "lost")
		require.Value(f.operator.Failover(t.Context(), topology.ClusterA))
		f.requireAnswers(topology.ClusterA, http.StatusServiceUnavailable, makeRequest(http.MethodGet, "photo", "", ""), listingRequests[0])
		f.rebuildStoppedStandby()
		f.requireContent(topology.ClusterA, "photo", "shipped")
		f.requireAnswers(topology.ClusterA, http.StatusOK, listingRequests...)
	})
}
