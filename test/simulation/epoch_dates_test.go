package simulation

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// putDatedObject uploads key in a later second than any earlier upload, and returns its Last-Modified.
func (f bucketFixture) putDatedObject(key string) time.Time {
	time.Sleep(2 * time.Second)
	f.putResource(key, "", "content")
	response := f.requireStatus(f.findPrimary(), s3client.Request{Method: http.MethodHead, Key: key}, http.StatusOK, "a HEAD")
	return require.Value(http.ParseTime(string(response.Header.Peek("Last-Modified"))))
}

// failOverAtClockOffset activates an epoch of site at offset from the time of the client's requests.
func (f bucketFixture) failOverAtClockOffset(site topology.Site, offset time.Duration) {
	runWithClockOffset(f.machines, offset)
	require.Value(f.operator.Failover(f.t.Context(), site))
	runWithClockOffset(f.machines, 0)
}

// requireLatestDates waits for the drain, and compares EpochRecord.LatestDate of the first epochs with expected.
func (f bucketFixture) requireLatestDates(expected ...time.Time) {
	f.t.Helper()
	require.NoError(f.t, f.waitUntilDrained())
	epochs := require.Value(f.admin.GetStatus(f.t.Context())).Epochs
	for index, date := range expected {
		if epoch := epochs[index]; epoch.LatestDate != date.Unix() {
			f.t.Errorf("epoch %d has LatestDate %d, expected %d", epoch.Epoch, epoch.LatestDate, date.Unix())
		}
	}
}

func TestVersionOfAnOutageValidatesAfterTheDrain(t *testing.T) {
	for name, laterPrimaries := range map[string][]topology.Site{
		"no failback":                  nil,
		"failback before the drain":    {topology.ClusterA},
		"two epochs drain in one step": {topology.ClusterA, topology.ClusterB},
	} {
		t.Run(name, func(t *testing.T) {
			runBucketTest(t, func(f bucketFixture) {
				f.putResource("", "versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
				heal := f.cutRoutes(isBetweenClusters)
				unshippedDate := f.putDatedObject("unshipped")
				f.failOverAtClockOffset(topology.ClusterB, -time.Hour)
				date := f.putDatedObject("key")
				for _, site := range laterPrimaries {
					f.failOverAtClockOffset(site, time.Hour)
					f.putDatedObject("later")
				}
				if undrained := require.Value(f.admin.GetStatus(f.t.Context())).UndrainedEpochs; !slices.Contains(undrained, 1) {
					f.t.Fatalf("the undrained epochs are %v, expected epoch 1 among them", undrained)
				}
				heal()
				f.requireLatestDates(unshippedDate)
				time.Sleep(pastLease) // Every node receives the configuration.
				headers := []s3client.Header{{Name: "if-modified-since", Value: date.Format(http.TimeFormat)}}
				for _, site := range topology.Clusters {
					f.requireStatus(site, s3client.Request{Method: http.MethodGet, Key: "key", Headers: headers}, http.StatusNotModified, "a GET with the object's date")
				}
			})
		})
	}
}

func TestSwitchoverRecordsTheLatestDate(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		date := f.putDatedObject("key")
		require.Value(f.operator.Switchover(f.t.Context(), topology.ClusterB))
		f.putDatedObject("later")
		f.requireLatestDates(date)
	})
}
