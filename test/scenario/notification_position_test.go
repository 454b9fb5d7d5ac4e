package scenario

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRestartedPrimaryRecordsItsDeliveryPositionsInTheStandby(t *testing.T) {
	t.Parallel()
	const keyCount, recordDelay = 60, 4 * time.Second // A position is recorded each second.
	f := startNotificationFixture(t)
	f.addRuleAndStopTarget()
	f.isDown.Store(false)
	putObjects := func(site topology.Site, prefix string) {
		client := f.NewClient(f.GetEndpoints(site)[0])
		for index := range keyCount {
			require.Value(client.PutObject(t.Context(), "photos", prefix+strconv.Itoa(index), strings.NewReader(""), 0, minio.PutObjectOptions{}))
		}
	}
	countEvents := func(prefix string) int {
		f.log.mutex.Lock()
		defer f.log.mutex.Unlock()
		return len(slices.DeleteFunc(slices.Clone(f.log.events), func(event string) bool { return !strings.HasPrefix(event, "ObjectCreated:Put "+prefix) }))
	}
	f.StopCluster(topology.ClusterB)
	putObjects(topology.ClusterA, "outage")
	f.WaitUntil("the target has the events of the outage", func() bool { return countEvents("outage") >= keyCount })
	time.Sleep(recordDelay)
	f.StopCluster(topology.ClusterA)
	f.BootCluster(topology.ClusterA)
	f.BootCluster(topology.ClusterB)
	f.WaitUntilHealthy()
	f.WaitUntilDrained()
	time.Sleep(recordDelay)
	deliveredCount := countEvents("outage")
	f.FailOver(topology.ClusterB)
	putObjects(topology.ClusterB, "later")
	f.WaitUntil("the target has the events of the new primary", func() bool { return countEvents("later") >= keyCount })
	if repeatedCount := countEvents("outage") - deliveredCount; repeatedCount >= keyCount {
		t.Errorf("the new primary repeated %d events, expected fewer than the %d of the outage", repeatedCount, keyCount)
	}
}
