package simulation

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

var (
	// twoPartBody is the smallest body that can be copied in two parts.
	twoPartBody    = strings.Repeat("s", gateway.MinPartSize+1)
	firstPartRange = fmt.Sprint("bytes=0-", gateway.MinPartSize-1)
	lastPartRange  = fmt.Sprintf("bytes=%d-%[1]d", gateway.MinPartSize)
	noCacheHeader  = s3client.Header{Name: "cache-control", Value: "no-cache"}
)

// multipartCopy is an open upload whose parts are copied from its own key.
type multipartCopy struct {
	fixture    bucketFixture
	key, query string
	parts      []string // The elements of its completion.
}

func (f bucketFixture) startMultipartCopy(key string, headers ...s3client.Header) *multipartCopy {
	f.t.Helper()
	response := f.requireStatus(f.findPrimary(), s3client.Request{Method: http.MethodPost, Key: key, Query: "uploads=", Headers: headers}, http.StatusOK, "the creation")
	return &multipartCopy{fixture: f, key: key, query: "uploadId=" + string(response.FindElement("UploadId"))}
}

// makePartRequest returns the request that copies byteRange of the version that sourceQuery selects into the next part.
func (c *multipartCopy) makePartRequest(sourceQuery, byteRange string, headers ...s3client.Header) s3client.Request {
	source := strings.TrimSuffix("simulation/"+c.key+"?"+sourceQuery, "?")
	headers = append(headers, s3client.Header{Name: "x-amz-copy-source", Value: source}, s3client.Header{Name: "x-amz-copy-source-range", Value: byteRange})
	return s3client.Request{Method: http.MethodPut, Key: c.key, Query: fmt.Sprintf("partNumber=%d&%s", len(c.parts)+1, c.query), Headers: headers}
}

func (c *multipartCopy) addPart(etag []byte) {
	c.parts = append(c.parts, fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", len(c.parts)+1, etag))
}

func (c *multipartCopy) copyPart(sourceQuery, byteRange string, headers ...s3client.Header) *multipartCopy {
	c.fixture.t.Helper()
	c.addPart(c.fixture.requireStatus(c.fixture.findPrimary(), c.makePartRequest(sourceQuery, byteRange, headers...), http.StatusOK, "UploadPartCopy").FindElement("ETag"))
	return c
}

// copyBothParts copies the range of a twoPartBody.
func (c *multipartCopy) copyBothParts(sourceQuery string, headers ...s3client.Header) *multipartCopy {
	c.fixture.t.Helper()
	return c.copyPart(sourceQuery, firstPartRange, headers...).copyPart(sourceQuery, lastPartRange, headers...)
}

func (c *multipartCopy) requireCompletionStatus(expected int, headers ...s3client.Header) *s3client.Response {
	c.fixture.t.Helper()
	body := "<CompleteMultipartUpload>" + strings.Join(c.parts, "") + "</CompleteMultipartUpload>"
	request := s3client.Request{Method: http.MethodPost, Key: c.key, Query: c.query, Body: []byte(body), Headers: headers}
	return c.fixture.requireStatus(c.fixture.findPrimary(), request, expected, "the completion of "+c.key)
}

// requireHeader requires both clusters to return a header of the current version of key. An empty value stands for its absence.
func (f bucketFixture) requireHeader(key string, expected s3client.Header) {
	f.t.Helper()
	for _, site := range topology.Clusters {
		if value := f.readHeader(site, key, expected.Name); value != expected.Value {
			f.t.Errorf("%s has the %s %q on cluster %s, expected %q", key, expected.Name, value, site, expected.Value)
		}
	}
}

func (f bucketFixture) readHeader(site topology.Site, key, name string) string {
	f.t.Helper()
	return string(f.requireStatus(site, s3client.Request{Method: http.MethodHead, Key: key}, http.StatusOK, "a HEAD of "+key).Header.Peek(name))
}

func TestMultipartSelfCopyStaysBeneathAnUnshippedUpload(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, _ control.VersioningStatus) {
		uploads := map[string]*s3client.Response{}
		for _, key := range []string{"unchanged", "deleted", "part-condition", "version-id", "completion-condition"} {
			uploads[key] = f.sendPut(key, "", []byte(twoPartBody))
		}
		etag := string(uploads["unchanged"].Header.Peek("ETag"))
		sourceQuery := "versionId=null"
		if id := uploads["version-id"].Header.Peek("x-amz-version-id"); id != nil {
			sourceQuery = "versionId=" + string(id)
		}
		expectedBodies := map[string]string{"part-condition": "unshipped", "version-id": "unshipped", "completion-condition": "unshipped"}
		f.runFailback(func(a topology.Site) {
			for key, body := range expectedBodies {
				f.putResource(key, "", body)
			}
			f.deleteVersion(a, "deleted", "")
		}, func(b topology.Site) {
			completed := f.startMultipartCopy("unchanged", noCacheHeader).copyBothParts("")
			if reported := completed.requireCompletionStatus(http.StatusOK).FindElement("ETag"); !bytes.Contains(reported, []byte(strings.Trim(etag, `"`))) {
				f.t.Errorf("the completion reports the ETag %s, expected the source's %s", reported, etag)
			}
			completed.requireCompletionStatus(http.StatusNotFound)
			f.startMultipartCopy("deleted", noCacheHeader).copyBothParts("").requireCompletionStatus(http.StatusOK)
			partCondition := s3client.Header{Name: "x-amz-copy-source-if-match", Value: etag}
			f.startMultipartCopy("part-condition", noCacheHeader).copyBothParts("", partCondition).requireCompletionStatus(http.StatusOK)
			f.startMultipartCopy("version-id", noCacheHeader).copyBothParts(sourceQuery).requireCompletionStatus(http.StatusOK)
			conditional := f.startMultipartCopy("completion-condition", noCacheHeader).copyBothParts("")
			conditional.requireCompletionStatus(http.StatusPreconditionFailed, s3client.Header{Name: "if-match", Value: "other"})
			conditional.requireCompletionStatus(http.StatusOK, s3client.Header{Name: "if-match", Value: etag})
			for key := range uploads {
				if value := f.readHeader(b, key, noCacheHeader.Name); value != noCacheHeader.Value {
					f.t.Errorf("%s has the Cache-Control %q before the drain, expected %q", key, value, noCacheHeader.Value)
				}
			}
		})
		expectedBodies["unchanged"] = twoPartBody
		for _, site := range topology.Clusters {
			f.requireBodies(site, expectedBodies)
			if listing := f.requireStatus(site, s3client.Request{Method: http.MethodGet, Query: "uploads="}, http.StatusOK, "the listing"); listing.FindElement("UploadId") != nil {
				f.t.Errorf("cluster %s lists an open upload: %s", site, listing.Body)
			}
		}
		f.requireObjectStatus("deleted", http.StatusNotFound, "the deleted object")
		f.requireHeader("unchanged", noCacheHeader)
		f.requireHeader("part-condition", noCacheHeader)
		f.requireHeader("version-id", s3client.Header{Name: noCacheHeader.Name})
		f.requireHeader("completion-condition", s3client.Header{Name: noCacheHeader.Name})
	})
}

func TestMultipartSelfCopyLeavesRestatedTagsAndGrantsToUnshippedEdits(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, _ control.VersioningStatus) {
		tags := s3client.Header{Name: "x-amz-tagging", Value: "album=1&year=2020"}
		f.sendPut("video", "", []byte(twoPartBody), tags, publicACLHeader)
		f.runFailback(func(a topology.Site) {
			f.deleteVersion(a, "video", "tagging=")
			f.putWithACL(a, s3client.Request{Key: "video", Query: "acl="}, "private")
		}, func(topology.Site) {
			f.startMultipartCopy("video", noCacheHeader, tags, publicACLHeader).copyBothParts("").requireCompletionStatus(http.StatusOK)
		})
		f.requireOtherUserStatus("video", "", http.StatusForbidden)
		f.requireHeader("video", noCacheHeader)
		f.requireHeader("video", s3client.Header{Name: "x-amz-tagging-count"})
	})
}

func TestMultipartSelfCopyFailsOnceADrainHasReplacedItsSource(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, _ control.VersioningStatus) {
		unshippedBody := strings.Repeat("u", len(twoPartBody))
		for _, key := range []string{"overwritten", "deleted", "spliced", "unchanged"} {
			f.putResource(key, "", twoPartBody)
		}
		var overwritten, deleted, spliced, unchanged *multipartCopy
		f.runFailback(func(a topology.Site) {
			f.putResource("overwritten", "", unshippedBody)
			f.putResource("spliced", "", unshippedBody)
			f.deleteVersion(a, "deleted", "")
		}, func(topology.Site) {
			overwritten = f.startMultipartCopy("overwritten").copyBothParts("")
			deleted = f.startMultipartCopy("deleted").copyBothParts("")
			spliced = f.startMultipartCopy("spliced").copyPart("", firstPartRange)
			unchanged = f.startMultipartCopy("unchanged").copyBothParts("")
		})
		overwritten.requireCompletionStatus(http.StatusPreconditionFailed)
		deleted.requireCompletionStatus(http.StatusPreconditionFailed)
		spliced.copyPart("", lastPartRange).requireCompletionStatus(http.StatusPreconditionFailed)
		f.requireBodies(topology.ClusterB, map[string]string{"overwritten": unshippedBody, "spliced": unshippedBody})
		f.requireObjectStatus("deleted", http.StatusNotFound, "the deleted object")

		for range 2 { // The key is settled, so this is an ordinary completion, which can be repeated.
			if etag := unchanged.requireCompletionStatus(http.StatusOK).FindElement("ETag"); !bytes.Contains(etag, []byte("-2")) {
				f.t.Errorf("the completion reports the ETag %s, expected that of two parts", etag)
			}
		}
	})
}

func TestMultipartSelfCopyThatSpansAFailoverStaysBeneathAnUnshippedUpload(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.putResource("video", "", twoPartBody)
		upload := f.startMultipartCopy("video", noCacheHeader).copyBothParts("")
		heal := f.failOverWithUnshippedUpload("video")
		upload.requireCompletionStatus(http.StatusOK)
		heal()
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		f.requireBodies(topology.ClusterB, map[string]string{"video": "unshipped"})
	})
}

func TestMultipartCopyThatChangesTheBytesRemainsAnUpload(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		restoredQuery := f.putWithACL(topology.ClusterA, s3client.Request{Key: "restored", Body: []byte(twoPartBody)}, "private")
		f.putResource("restored", "", "current")
		f.putResource("appended", "", twoPartBody)
		f.putResource("trimmed", "", twoPartBody)
		expectedBodies := map[string]string{"restored": twoPartBody, "appended": twoPartBody + "tail", "trimmed": twoPartBody[:gateway.MinPartSize]}
		f.runFailback(func(topology.Site) {
			for key := range expectedBodies {
				f.putResource(key, "", "unshipped")
			}
		}, func(topology.Site) {
			f.startMultipartCopy("restored").copyBothParts(restoredQuery).requireCompletionStatus(http.StatusOK)
			f.startMultipartCopy("trimmed").copyPart("", firstPartRange).requireCompletionStatus(http.StatusOK)
			appended := f.startMultipartCopy("appended").copyPart("", fmt.Sprint("bytes=0-", gateway.MinPartSize))
			appended.addPart(f.sendPut("appended", "partNumber=2&"+appended.query, []byte("tail")).Header.Peek("ETag"))
			appended.requireCompletionStatus(http.StatusOK)
		})
		f.requireBodies(topology.ClusterB, expectedBodies)
	})
}

func TestOnlyItsInitiatorCompletesAMultipartSelfCopyOfAnUnsettledKey(t *testing.T) {
	runVersionTest(t, func(owner versionFixture) {
		guest, guestID := owner.createUser("guest")
		owner.sendPut("", "acl=", nil, s3client.Header{Name: "x-amz-grant-write", Value: "id=" + string(guestID)})
		guest.putResource("video", "", twoPartBody)
		owner.runFailback(func(topology.Site) { owner.putResource("video", "", "unshipped") }, func(topology.Site) {
			upload := guest.startMultipartCopy("video", publicACLHeader).copyBothParts("")
			upload.fixture = owner.bucketFixture
			upload.requireCompletionStatus(http.StatusServiceUnavailable)
			upload.fixture = guest
			upload.requireCompletionStatus(http.StatusOK)
		})
		owner.requireBodies(topology.ClusterB, map[string]string{"video": "unshipped"})
		owner.requireOtherUserStatus("video", "", http.StatusForbidden)
	})
}
