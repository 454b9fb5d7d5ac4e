package simulation

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// sendMultipartSelfCopy replaces the headers of key, which has gateway.MinPartSize+1 bytes, with a copy in two parts.
func (f bucketFixture) sendMultipartSelfCopy(site topology.Site, key string) {
	f.t.Helper()
	creation := s3client.Request{Method: http.MethodPost, Key: key, Query: "uploads=", Headers: []s3client.Header{{Name: "cache-control", Value: "no-cache"}}}
	upload, parts := "uploadId="+string(f.requireStatus(site, creation, http.StatusOK, "the creation").FindElement("UploadId")), ""
	for index, byteRange := range []string{fmt.Sprint("bytes=0-", gateway.MinPartSize-1), fmt.Sprintf("bytes=%d-%[1]d", gateway.MinPartSize)} {
		part := s3client.Request{Method: http.MethodPut, Key: key, Query: fmt.Sprintf("partNumber=%d&%s", index+1, upload), Headers: []s3client.Header{
			{Name: "x-amz-copy-source", Value: "simulation/" + key}, {Name: "x-amz-copy-source-range", Value: byteRange},
		}}
		parts += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, f.requireStatus(site, part, http.StatusOK, "UploadPartCopy").FindElement("ETag"))
	}
	completion := s3client.Request{Method: http.MethodPost, Key: key, Query: upload, Body: []byte("<CompleteMultipartUpload>" + parts + "</CompleteMultipartUpload>")}
	f.requireStatus(site, completion, http.StatusOK, "the completion")
}

func TestMultipartSelfCopyStaysBeneathAnUnshippedUpload(t *testing.T) {
	for name, isVersioned := range map[string]bool{"unversioned": false, "versioned": true} {
		t.Run(name, func(t *testing.T) {
			runVersionTest(t, func(f versionFixture) {
				if isVersioned {
					f.enableVersioning()
				}
				f.putResource("video", "", strings.Repeat("s", gateway.MinPartSize+1))
				f.runFailback(func(topology.Site) { f.putResource("video", "", "unshipped") }, func(b topology.Site) { f.sendMultipartSelfCopy(b, "video") })
				var violation error
				if current := f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodGet, Key: "video"}, http.StatusOK, "the read"); string(current.Body) != "unshipped" {
					violation = errors.New("the multipart self-copy has superseded the unshipped upload")
				}
				knownbug.ExpectFailure(f.t, "client6-02", violation)
			})
		})
	}
}
