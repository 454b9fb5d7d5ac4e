package simulation

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// pastRetention exceeds the default retention of superseded changes.
const pastRetention = 8 * 24 * time.Hour

// runWithClockOffset sets the wall clocks of machines, and lets the tasks that delete by age run.
func runWithClockOffset(machines []*machine, offset time.Duration) {
	for _, m := range machines {
		m.clockOffset.Store(int64(offset))
	}
	time.Sleep(expiryTimeout)
}

// failOverWithUnshippedUpload leaves epoch 1 undrained until heal is called.
func (f bucketFixture) failOverWithUnshippedUpload(key string) (heal func()) {
	time.Sleep(10 * time.Second) // Earlier uploads ship.
	heal = f.cutRoutes(isBetweenClusters)
	f.putResource(key, "", "unshipped")
	require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
	return heal
}

func (f bucketFixture) hasRetainedCopy() (isRetained bool) {
	f.t.Helper()
	require.Value(f.admin.ListDrainedKeys(f.t.Context(), admin.DrainQuery{Epoch: 1}, func(key admin.DrainedKey) error {
		isRetained = isRetained || key.IsRetained
		return nil
	}))
	return isRetained
}

func TestRetentionIgnoresAMinorityOfWrongClocks(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		heal := f.failOverWithUnshippedUpload("key")
		f.putResource("key", "", "newer")
		runWithClockOffset(f.listMachines(topology.ClusterA), -pastRetention)
		heal()
		require.NoError(f.t, f.waitUntilReplicated())
		for _, offset := range []time.Duration{-pastRetention, 0, pastRetention} {
			if runWithClockOffset(f.listMachines(topology.ClusterA), offset); !f.hasRetainedCopy() {
				f.t.Fatalf("the copy expired with an offset of %v on cluster a", offset)
			}
		}
		if runWithClockOffset(f.machines, pastRetention); f.hasRetainedCopy() {
			f.t.Error("the copy outlasted its retention by every clock")
		}
	})
}

func TestRetentionStartsAfterTheDrain(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		heal := f.cutRoutes(isBetweenClusters)
		f.putResource("key", "", "unshipped")
		f.putResource("video", "", strings.Repeat("v", 16<<20))
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		f.putResource("key", "", "newer")
		f.setDiskLatency(topology.ClusterB, slowDiskLatency)
		for heal(); !f.hasRetainedCopy(); {
			time.Sleep(10 * time.Millisecond)
		}
		heal = f.cutRoutes(isBetweenClusters)
		f.setDiskLatency(topology.ClusterB, 0)
		time.Sleep(expiryTimeout)
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodHead, Key: "video"}, http.StatusNotFound, "the unshipped video")
		runWithClockOffset(f.machines, pastRetention)
		heal()
		require.NoError(f.t, f.waitUntilReplicated())
		if time.Sleep(expiryTimeout); !f.hasRetainedCopy() {
			f.t.Error("the copy expired during its epoch's drain")
		}
	})
}

func TestSlowClockDoesNotAgeNewUploads(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.setLifecycleRule("<Filter/><Expiration><Days>1</Days></Expiration>")
		// An anonymous upload has no signature, whose age would reveal the slow clock.
		policy := []byte(`{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:PutObject", "Resource": "arn:aws:s3:::simulation/*"}]}`)
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Query: "policy=", Body: policy}, http.StatusNoContent, "PutBucketPolicy")
		runWithClockOffset(f.listMachines(topology.ClusterA), -pastRetention)
		transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return f.dialS3(ctx, address) }}
		url := f.config.GetEndpoints(topology.ClusterA)[0] + "/simulation/key"
		response, err := transport.RoundTrip(require.Value(http.NewRequestWithContext(f.t.Context(), http.MethodPut, url, strings.NewReader("content"))))
		require.NoError(f.t, err)
		if require.NoError(f.t, response.Body.Close()); response.StatusCode != http.StatusOK {
			f.t.Fatalf("the anonymous upload has status %d, expected 200", response.StatusCode)
		}
		runWithClockOffset(f.machines, 0)
		f.setLifecycleRule("<Filter/><Expiration><Days>2</Days></Expiration>") // It starts a new scan.
		time.Sleep(expiryTimeout)
		f.requireObjectStatus("key", http.StatusOK, "the new upload")
	})
}

func TestOneClockOfABareQuorumDatesNoWrite(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		for _, m := range f.listMachines(topology.ClusterB) {
			m.stop(0)
		}
		f.listMachines(topology.Witness)[0].clockOffset.Store(int64(30 * 24 * time.Hour))
		time.Sleep(pastLease)
		f.putResource("key", "", "content")
		response := f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodHead, Key: "key"}, http.StatusOK, "a HEAD")
		if date := require.Value(http.ParseTime(string(response.Header.Peek("Last-Modified")))); time.Until(date) > time.Minute {
			f.t.Errorf("Last-Modified is %v ahead", time.Until(date))
		}
	})
}

func TestCompactRunsWhileAgesAreSuspended(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		for _, site := range []topology.Site{topology.ClusterB, topology.ClusterA} {
			heal := f.cutRoutes(isBetweenClusters)
			f.putResource("superseded", "", "content")
			require.Value(f.operator.Failover(f.t.Context(), site))
			f.putResource("superseded", "", "content")
			if site == topology.ClusterB {
				heal()
				require.NoError(f.t, f.waitUntilReplicated())
			}
		}
		if _, err := f.operator.Compact(f.t.Context()); err != nil && strings.Contains(err.Error(), control.ErrUnavailable.Error()) {
			f.t.Errorf("compact returned %v, although the control group is available", err)
		}
	})
}
