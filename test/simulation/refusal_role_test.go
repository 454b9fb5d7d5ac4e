package simulation

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// The shard refuses the first attempt of the copy in epoch 1, because an overwrite has replaced the record
// that it read. The second attempt waits for the switchover, and its read of cluster b fails the condition.
func TestRepeatedWriteReportsTheEpochOfItsLastAttempt(t *testing.T) {
	const syncDelay = 200 * time.Millisecond
	runBucketTest(t, func(f bucketFixture) {
		put := s3client.Request{Method: http.MethodPut, Key: "key", Body: []byte("old")}
		etag := string(f.requireStatus(topology.ClusterA, put, http.StatusOK, "the upload").Header.Peek("ETag"))
		for _, m := range f.listMachines(topology.ClusterA)[1:] { // Node a0 is a control voter.
			syncsResumeAt := time.Now().Add(syncDelay)
			m.process.trap.Store(new(func(operation errorfs.Op) error {
				if isLogSync(operation) {
					time.Sleep(time.Until(syncsResumeAt))
				}
				return nil
			}))
		}
		var background sync.WaitGroup
		defer background.Wait()
		background.Go(func() {
			put.Body = []byte("new")
			f.requireStatus(topology.ClusterA, put, http.StatusOK, "the overwrite")
		})
		background.Go(func() {
			time.Sleep(syncDelay / 2)
			require.Value(f.operator.Submit(f.t.Context(), control.BeginEpoch{Cluster: topology.ClusterB, Reason: control.ReasonSwitchover}))
		})
		time.Sleep(syncDelay / 4)
		response := f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Key: "key", Headers: []s3client.Header{
			{Name: "x-amz-copy-source", Value: "simulation/key"},
			{Name: "x-amz-copy-source-if-match", Value: etag},
			{Name: "x-amz-metadata-directive", Value: "REPLACE"},
		}}, http.StatusPreconditionFailed, "the self-copy")
		if epoch := string(response.Header.Peek("x-epochstore-epoch")); epoch != "2" {
			f.t.Errorf("the refusal reports epoch %s, expected 2", epoch)
		}
	})
}

// startUpload returns the query that names a new upload of key in cluster a.
func (f bucketFixture) startUpload(key string) string {
	response := f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPost, Key: key, Query: "uploads="}, http.StatusOK, "the start of an upload")
	return "uploadId=" + string(response.FindElement("UploadId"))
}

// Node a0 forwards the read of each write to cluster b, which answers only after a failover back to cluster a.
func TestRefusedWriteReportsTheClusterThatItRead(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		uploadQuery := f.startUpload("key")
		require.Value(f.operator.Submit(f.t.Context(), control.BeginEpoch{Cluster: topology.ClusterB, Reason: control.ReasonSwitchover}))
		require.Value(f.operator.WaitUntil(f.t.Context(), func(c *control.Configuration) bool { return c.Forwarding }))
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Key: "other"}, http.StatusOK, "a forwarded upload")
		heal := f.cutRoutes(isBetweenClusters)
		var writes sync.WaitGroup
		defer writes.Wait()
		defer heal()
		completion := []byte(`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>00000000000000000000000000000000</ETag></Part></CompleteMultipartUpload>`)
		for expectedStatus, request := range map[int]s3client.Request{
			http.StatusNotFound:   {Method: http.MethodPut, Key: "key", Headers: []s3client.Header{{Name: "x-amz-copy-source", Value: "simulation/absent"}}},
			http.StatusBadRequest: {Method: http.MethodPost, Key: "key", Query: uploadQuery, Body: completion},
			http.StatusConflict:   {Method: http.MethodDelete},
		} {
			writes.Go(func() {
				header := &f.requireStatus(topology.ClusterA, request, expectedStatus, "a "+request.Method).Header
				reported := fmt.Sprintf("%s %s %s", header.Peek("x-epochstore-role"), header.Peek("x-epochstore-cluster"), header.Peek("x-epochstore-epoch"))
				if expected := "fenced b 2"; reported != expected {
					f.t.Errorf("the refused %s reports the role, cluster and epoch %q, expected %q", request.Method, reported, expected)
				}
			})
		}
		time.Sleep(time.Millisecond)
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterA))
	})
}

// The part's upload is read in epoch 1, and its body ends in epoch 2.
func TestRefusalOfABodyReportsTheCurrentEpoch(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		request := s3client.Request{
			Method: http.MethodPut, Key: "key", Query: "partNumber=1&" + f.startUpload("key"), Body: make([]byte, 512<<10),
			Headers: []s3client.Header{{Name: "content-md5", Value: base64.StdEncoding.EncodeToString(make([]byte, md5.Size))}},
		}
		f.client.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := f.dialS3(ctx, address)
			return slowConnection{connection, 250 * time.Millisecond}, err
		}
		var background sync.WaitGroup
		defer background.Wait()
		background.Go(func() {
			time.Sleep(time.Second)
			require.Value(f.operator.Submit(f.t.Context(), control.BeginEpoch{Cluster: topology.ClusterB, Reason: control.ReasonSwitchover}))
		})
		response := f.requireStatus(topology.ClusterA, request, http.StatusBadRequest, "the part")
		if epoch := string(response.Header.Peek("x-epochstore-epoch")); epoch != "2" {
			f.t.Errorf("the refusal reports epoch %s, expected 2", epoch)
		}
	})
}
