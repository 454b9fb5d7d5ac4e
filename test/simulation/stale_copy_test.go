package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// slowDiskLatency makes a large body take much longer than the drain of a small one.
const slowDiskLatency = 200 * time.Millisecond

func (f bucketFixture) setDiskLatency(site topology.Site, latency time.Duration) {
	for _, m := range f.listMachines(site) {
		m.diskLatency.Store(int64(latency))
	}
}

func (f bucketFixture) sendToClusterB(request s3client.Request) *s3client.Response {
	options, response := f.makeWorkloadOptions("", nil).Client, new(s3client.Response)
	options.Timeout, request.Bucket = time.Hour, "simulation"
	client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterB)[0], options))
	defer client.CloseIdleConnections()
	if err := client.Do(&request, response); err != nil || response.Header.StatusCode() != http.StatusOK {
		f.t.Errorf("%s %s?%s has status %d and error %v, expected 200: %s", request.Method, request.Key, request.Query, response.Header.StatusCode(), err, response.Body)
	}
	return response
}

func reportsUndrained(response *s3client.Response) bool {
	return string(response.Header.Peek("x-epochstore-undrained")) == "true"
}

// createCopyUpload returns the query that names a new upload of the key "copy".
func (f bucketFixture) createCopyUpload() string {
	return "uploadId=" + string(f.sendToClusterB(s3client.Request{Method: http.MethodPost, Key: "copy", Query: "uploads="}).FindElement("UploadId"))
}

func makeCopyRequest(query string, headers ...s3client.Header) s3client.Request {
	return s3client.Request{Method: http.MethodPut, Key: "copy", Query: query, Headers: append(headers, s3client.Header{Name: "x-amz-copy-source", Value: "simulation/source"})}
}

func TestCopyReportsTheDrainStateOfItsSource(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("source", "", strings.Repeat("s", 32<<20))
		heal := f.failOverWithUnshippedUpload("source")
		upload := f.createCopyUpload()
		f.setDiskLatency(topology.ClusterB, slowDiskLatency)
		objectCopy, partCopy := make(chan *s3client.Response, 1), make(chan *s3client.Response, 1)
		go func() { objectCopy <- f.sendToClusterB(makeCopyRequest("")) }()
		go func() { partCopy <- f.sendToClusterB(makeCopyRequest("partNumber=1&" + upload)) }()
		time.Sleep(slowDiskLatency)
		for heal(); reportsUndrained(f.sendToClusterB(s3client.Request{Method: http.MethodHead})); {
			time.Sleep(100 * time.Millisecond)
		}
		part := <-partCopy
		completion := s3client.Request{Method: http.MethodPost, Key: "copy", Query: upload}
		completion.Body = fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", part.FindElement("ETag"))
		for name, response := range map[string]*s3client.Response{
			"CopyObject": <-objectCopy, "UploadPartCopy": part, "the completion": f.sendToClusterB(completion), "the repeated completion": f.sendToClusterB(completion),
		} {
			if !reportsUndrained(response) {
				f.t.Errorf("%s of a stale source has x-epochstore-undrained false, expected true", name)
			}
		}
		if reportsUndrained(f.sendToClusterB(makeCopyRequest(""))) {
			f.t.Error("a copy after the drain has x-epochstore-undrained true, expected false")
		}
	})
}

func TestPartCopyRefusesTheDateOfAnUnshippedUpload(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("source", "", "stale content")
		time.Sleep(5 * time.Second)
		date := time.Now().UTC().Format(http.TimeFormat)
		f.failOverWithUnshippedUpload("source")
		request := makeCopyRequest("partNumber=1&"+f.createCopyUpload(),
			s3client.Header{Name: "x-amz-copy-source-range", Value: "bytes=1-2"}, s3client.Header{Name: "x-amz-copy-source-if-unmodified-since", Value: date})
		f.requireStatus(topology.ClusterB, request, http.StatusPreconditionFailed, "UploadPartCopy")
	})
}
