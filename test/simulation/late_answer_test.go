package simulation

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

const batchKeyCount = 1000

// deleteBatchDuringEpochChange sends a DeleteObjects to node a0, and calls changeEpoch once the first key is deleted.
func (f bucketFixture) deleteBatchDuringEpochChange(changeEpoch func()) (response *s3client.Response) {
	const syncDelay = 100 * time.Millisecond
	f.putResource("key0", "", "content")
	for _, m := range f.listMachines(topology.ClusterA)[1:] { // Node a0 is a control voter.
		m.process.trap.Store(new(func(operation errorfs.Op) error {
			if isLogSync(operation) {
				time.Sleep(syncDelay)
			}
			return nil
		}))
		defer m.process.trap.Store(nil)
	}
	body := []byte("<Delete>")
	for index := range batchKeyCount {
		body = fmt.Appendf(body, "<Object><Key>key%d</Key></Object>", index)
	}
	request := s3client.Request{Method: http.MethodPost, Query: "delete=", Body: append(body, "</Delete>"...)}
	f.client.Timeout = time.Minute
	runConcurrently(0, func() { response = f.sendToNode(0, request) }, func() {
		for f.sendToNode(0, s3client.Request{Method: http.MethodHead, Key: "key0"}).CheckStatus() == nil {
			time.Sleep(syncDelay / 10)
		}
		changeEpoch()
	})
	return response
}

// Clients do not repeat the keys that have an error in a 200, and s3cmd reports them as deleted.
func TestBatchDeletionThatAFailoverInterruptsAnswers500(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		response := f.deleteBatchDuringEpochChange(func() { require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB)) })
		if status := response.Header.StatusCode(); status != http.StatusInternalServerError {
			f.t.Errorf("the status is %d with %d errors, expected 500", status, bytes.Count(response.Body, []byte("<Error>")))
		}
	})
}

func TestBatchDeletionContinuesAfterASwitchover(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		response := f.deleteBatchDuringEpochChange(func() { require.Value(f.operator.Switchover(f.t.Context(), topology.ClusterB)) })
		if count := bytes.Count(response.Body, []byte("<Deleted>")); count != batchKeyCount {
			f.t.Errorf("the status is %d with %d deleted keys, expected %d", response.Header.StatusCode(), count, batchKeyCount)
		}
		f.checkReportedRole(response, "primary b 2")
	})
}

func (f bucketFixture) checkReportedRole(response *s3client.Response, expected string) {
	f.t.Helper()
	header := &response.Header
	reported := fmt.Sprintf("%s %s %s", header.Peek("x-epochstore-role"), header.Peek("x-epochstore-cluster"), header.Peek("x-epochstore-epoch"))
	if reported != expected {
		f.t.Errorf("the response reports the role, cluster and epoch %q, expected %q", reported, expected)
	}
}

// changeBucketBeforeSwitchover commits a change of permissions in epoch 1. It waits for a stopped node while a switchover completes.
// delay is the time from the first acknowledgement of epoch 2 to the response.
func (f bucketFixture) changeBucketBeforeSwitchover() (response *s3client.Response, delay time.Duration) {
	f.listMachines(topology.ClusterB)[2].stop(0)
	time.Sleep(3 * pastLease)
	revision := require.Value(f.operator.Refresh(f.t.Context())).CatalogRevision
	var answeredAt, servedAt time.Time
	runConcurrently(0, func() {
		response, answeredAt = f.sendToNode(0, makeBucketACLRequest("x-amz-acl", "public-read")), time.Now()
	}, func() {
		require.Value(f.operator.WaitUntil(f.t.Context(), func(c *control.Configuration) bool { return c.CatalogRevision > revision }))
		require.Value(f.operator.Submit(f.t.Context(), control.BeginEpoch{Cluster: topology.ClusterB, Reason: control.ReasonSwitchover}))
		require.Value(f.operator.WaitUntil(f.t.Context(), func(c *control.Configuration) bool { return c.Forwarding }))
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodPut, Key: "key"}, http.StatusOK, "an upload in epoch 2")
		servedAt = time.Now()
	})
	require.NoError(f.t, response.CheckStatus())
	return response, answeredAt.Sub(servedAt)
}

func TestLateBucketChangeDoesNotClaimAnEndedLease(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		response, _ := f.changeBucketBeforeSwitchover()
		f.checkReportedRole(response, "fenced a 1")
	})
}

func TestBucketChangeIsAcknowledgedWithinItsEpoch(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		var violation error
		if response, delay := f.changeBucketBeforeSwitchover(); delay > time.Second && string(response.Header.Peek("x-epochstore-epoch")) == "1" {
			violation = fmt.Errorf("a change was acknowledged in epoch 1, %s after an upload in epoch 2", delay)
		}
		knownbug.ExpectFailure(f.t, "record6-01-late", violation)
	})
}
