package simulation

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestHeaderEditKeepsTheTypeAndDigestOfAnUnshippedUpload(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		const digestHeader = "x-amz-meta-fingerprint"
		describeContent := func(content string) []s3client.Header {
			return []s3client.Header{{Name: "content-type", Value: "image/" + content}, {Name: digestHeader, Value: content}}
		}
		f.sendPut("photo", "", []byte("png"), describeContent("png")...)
		f.runFailback(func(topology.Site) {
			f.sendPut("photo", "", []byte("jpeg"), describeContent("jpeg")...)
		}, func(topology.Site) {
			headers := append(describeContent("png"), s3client.Header{Name: "cache-control", Value: "no-cache"})
			f.sendPut("photo", "", nil, makeSelfCopyHeaders("photo", "", headers...)...)
		})
		response := f.readSubresource("photo", "")
		body, contentType, digest := string(response.Body), string(response.Header.ContentType()), string(response.Header.Peek(digestHeader))
		if contentType != "image/"+body || digest != body {
			f.t.Errorf("the body %q has Content-Type %q and %s %q, expected those of its upload", body, contentType, digestHeader, digest)
		}
	})
}

func TestHeaderEditWithoutADigestKeepsTheTypeOfAnUnshippedUpload(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		oldType := s3client.Header{Name: "content-type", Value: "image/png"}
		f.sendPut("photo", "", []byte("png"), oldType)
		f.runFailback(func(topology.Site) {
			f.sendPut("photo", "", []byte("jpeg"), s3client.Header{Name: "content-type", Value: "image/jpeg"})
		}, func(topology.Site) {
			f.sendPut("photo", "", nil, makeSelfCopyHeaders("photo", "", oldType, s3client.Header{Name: "x-amz-meta-caption", Value: "summer"})...)
		})
		response := f.readSubresource("photo", "")
		if caption := string(response.Header.Peek("x-amz-meta-caption")); caption != "summer" {
			f.t.Errorf("the object has the caption %q, expected that of the acknowledged edit", caption)
		}
		var violation error
		if contentType := string(response.Header.ContentType()); contentType != "image/jpeg" {
			violation = fmt.Errorf("the body %q has Content-Type %q, expected that of its upload", response.Body, contentType)
		}
		knownbug.ExpectFailure(f.t, "K-20-type", violation)
	})
}

func TestReadOfAnUnknownSubresourceIsRefused(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("photo", "", "content")
		request := s3client.Request{Method: http.MethodGet, Key: "photo", Query: "futureSubresource="}
		f.requireStatus(topology.ClusterA, request, http.StatusOK, "a web page's read with its own parameter")
		request.Headers = []s3client.Header{{Name: "amz-sdk-invocation-id", Value: "1"}}
		f.requireStatus(topology.ClusterA, request, http.StatusNotImplemented, "an SDK's read of an unknown subresource")
	})
}

func TestEmptyStorageClassSelectsTheDefault(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("photo", "", "content")
		request := s3client.Request{Method: http.MethodPut, Key: "photo", Body: []byte("content"), Headers: []s3client.Header{{Name: "x-amz-storage-class"}}}
		var violation error
		if status := f.sendToNode(0, request).Header.StatusCode(); status != http.StatusOK {
			violation = fmt.Errorf("an upload with an empty x-amz-storage-class has status %d, expected 200", status)
		}
		knownbug.ExpectFailure(f.t, "outside-12", violation)
	})
}
