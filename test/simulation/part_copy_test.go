package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// copyTwoParts copies two ranges of "source" if that is unmodified since date, runs betweenParts, and requires the status of the completion.
func (f bucketFixture) copyTwoParts(date string, betweenParts func(), expectedStatus int) {
	f.t.Helper()
	primary := f.findPrimary()
	creation := f.requireStatus(primary, s3client.Request{Method: http.MethodPost, Key: "copy", Query: "uploads="}, http.StatusOK, "the creation")
	upload, parts := "uploadId="+string(creation.FindElement("UploadId")), ""
	for index, byteRange := range []string{fmt.Sprint("bytes=0-", gateway.MinPartSize-1), fmt.Sprintf("bytes=%d-%[1]d", gateway.MinPartSize)} {
		part := f.requireStatus(primary, makeCopyRequest(fmt.Sprintf("partNumber=%d&%s", index+1, upload),
			s3client.Header{Name: "x-amz-copy-source-range", Value: byteRange}, s3client.Header{Name: "x-amz-copy-source-if-unmodified-since", Value: date}), http.StatusOK, "UploadPartCopy")
		if parts += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, part.FindElement("ETag")); index == 0 {
			betweenParts()
		}
	}
	completion := s3client.Request{Method: http.MethodPost, Key: "copy", Query: upload, Body: []byte("<CompleteMultipartUpload>" + parts + "</CompleteMultipartUpload>")}
	f.requireStatus(primary, completion, expectedStatus, "the completion")
}

func (f bucketFixture) putCopySource(letter string) (lastModified string) {
	f.putResource("source", "", strings.Repeat(letter, gateway.MinPartSize+1))
	return string(f.requireStatus(f.findPrimary(), s3client.Request{Method: http.MethodHead, Key: "source"}, http.StatusOK, "a HEAD").Header.Peek("Last-Modified"))
}

func TestPartCopyAcceptsADateThatHolds(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("", "versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		f.putCopySource("a")
		time.Sleep(3 * time.Second)
		f.copyTwoParts(time.Now().UTC().Format(http.TimeFormat), func() {}, http.StatusOK)
		f.failOverWithUnshippedUpload("other")
		f.copyTwoParts(f.putCopySource("b"), func() {}, http.StatusOK)
	})
}

func TestCompletionRefusesPartsOfTwoContentsUnderOneDate(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putCopySource("a")
		f.copyTwoParts(time.Now().Add(time.Minute).UTC().Format(http.TimeFormat), func() { f.putCopySource("b") }, http.StatusPreconditionFailed)
	})
}

func TestForwardedListPartsShowsOnlyShippedParts(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		creation := f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPost, Key: "video", Query: "uploads="}, http.StatusOK, "the creation")
		upload := "uploadId=" + string(creation.FindElement("UploadId"))
		require.Value(f.operator.Submit(f.t.Context(), control.BeginEpoch{Cluster: topology.ClusterB, Reason: control.ReasonSwitchover}))
		require.Value(f.operator.WaitUntil(f.t.Context(), func(c *control.Configuration) bool { return c.Forwarding }))
		time.Sleep(500 * time.Millisecond)               // Every node has adopted the epoch.
		f.setDiskLatency(topology.ClusterA, time.Minute) // It stands for a part that needs long on the link.
		defer f.setDiskLatency(topology.ClusterA, 0)
		f.sendToClusterB(s3client.Request{Method: http.MethodPut, Key: "video", Query: "partNumber=1&" + upload, Body: []byte("part")})

		f.client.Timeout = time.Minute
		client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterA)[0], f.client))
		defer client.CloseIdleConnections()
		var response s3client.Response
		require.NoError(f.t, client.Do(&s3client.Request{Method: http.MethodGet, Bucket: "simulation", Key: "video", Query: upload}, &response))
		if response.FindElement("PartNumber") != nil {
			f.t.Errorf("the old primary lists a part that it will lack once it stops forwarding: %s", response.Body)
		}
	})
}
