package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/notification"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// listKeyEvents returns the events of key and the Reconcile messages about repeated events, in the order of their arrival.
func (l *eventLog) listKeyEvents(key string) (events []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, event := range l.events {
		if strings.HasSuffix(event, " "+key) || (event == "epochstore:Reconcile" && strings.Contains(l.reasons[index], "repeated outdated events of shard 0,")) {
			events = append(events, event)
		}
	}
	return events
}

// waitUntilDelivered uploads markerKey to primary, and waits for its event, which follows all earlier ones.
func (f *webhookFixture) waitUntilDelivered(primary topology.Site, markerKey string) {
	f.client = f.NewClient(f.GetEndpoints(primary)[0])
	f.WaitUntil("the upload of "+markerKey+" succeeds", func() bool {
		_, err := f.client.PutObject(f.t.Context(), "photos", markerKey, strings.NewReader("x"), 1, minio.PutObjectOptions{})
		return err == nil
	})
	f.WaitUntil("the webhook has the upload of "+markerKey, func() bool { return slices.Contains(f.log.listDistinctEvents(), "ObjectCreated:Put "+markerKey) })
}

// startStandbyFeed enables the feed while cluster b is the primary, because a standby may start its feed late.
func (f *webhookFixture) startStandbyFeed() {
	for _, site := range []topology.Site{topology.ClusterB, topology.ClusterA} {
		f.RunCommand("switchover", "--to", site.String())
		f.WaitUntilDrained()
		f.RunCommand("bucket", "set", "photos", "--feed", "on")
	}
	f.WaitUntilRoutedTo(f.GetEndpoint(), topology.ClusterA)
}

func TestLastNotificationAfterTwoFailoversIsTheStateOfItsKey(t *testing.T) {
	t.Parallel()
	const key = "2026/deleted"
	f := startWebhookFixture(t)
	f.startStandbyFeed()
	f.setRule("2026/", notification.ObjectCreatedAll, notification.ObjectRemovedAll)
	f.isWebhookDown.Store(true)
	f.putObject(key)
	f.WaitUntilDrained()
	f.CutLink()
	f.isWebhookDown.Store(false)
	require.NoError(t, f.client.RemoveObject(t.Context(), "photos", key, minio.RemoveObjectOptions{}))
	f.waitUntilDelivered(topology.ClusterA, "2026/cut")
	// Cluster a has stored a position beyond the delete once a restart repeats no event of key.
	for restartCount, isStored := 0, false; !isStored; restartCount++ {
		time.Sleep(2 * time.Second) // This only saves restarts.
		f.StopCluster(topology.ClusterA)
		eventCount := len(f.log.listKeyEvents(key))
		f.BootCluster(topology.ClusterA)
		f.waitUntilDelivered(topology.ClusterA, fmt.Sprint("2026/restart", restartCount))
		isStored = len(f.log.listKeyEvents(key)) == eventCount
	}
	f.FailOver(topology.ClusterB)
	f.waitUntilDelivered(topology.ClusterB, "2026/failover")
	f.FailOver(topology.ClusterA)
	f.waitUntilDelivered(topology.ClusterA, "2026/failback") // Cluster a resumes before it can learn the position of b.
	f.HealLink()
	f.WaitUntilDrained()
	f.waitUntilDelivered(topology.ClusterA, "2026/last")
	if events := f.log.listKeyEvents(key); events[len(events)-1] == "ObjectCreated:Put "+key {
		t.Errorf("the deleted object has the events %q, expected its delete or a Reconcile message about repeated events last", events)
	}
}

func TestQuickSwitchoversSendNoReconcileMessage(t *testing.T) {
	t.Parallel()
	f := startWebhookFixture(t)
	f.startStandbyFeed()
	f.setRule("2026/", notification.ObjectCreatedAll)
	for index, site := range []topology.Site{topology.ClusterB, topology.ClusterA, topology.ClusterB, topology.ClusterA} {
		f.waitUntilDelivered(site.GetPeer(), fmt.Sprint("2026/", index))
		if index == 0 {
			time.Sleep(2 * time.Second) // Cluster a logs a position beyond that event.
		}
		f.RunCommand("switchover", "--to", site.String())
	}
	f.waitUntilDelivered(topology.ClusterA, "2026/last")
	if events := f.log.listDistinctEvents(); slices.Contains(events, "epochstore:Reconcile") {
		t.Errorf("the webhook has the events %q, expected no Reconcile message", events)
	}
}
