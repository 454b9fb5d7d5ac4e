package scenario

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/notification"

	"github.com/epochstore/epochstore/internal/admin/console"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

var goroutineSeries = regexp.MustCompile(`(?m)^go_goroutines\S* (\d+)$`)

func (f *notificationFixture) countPrimaryGoroutines() (count int) {
	for _, id := range f.ListNodes(topology.ClusterA) {
		host := require.Value(f.GetConfig().FindNode(id)).AdminAddress
		address := url.URL{Scheme: "http", User: url.UserPassword(console.UserName, f.GetConfig().Console.Password), Host: host, Path: "/metrics"}
		response, err := http.Get(address.String())
		require.NoError(f.t, err)
		metrics := require.Value(io.ReadAll(response.Body))
		require.NoError(f.t, response.Body.Close())
		count += require.Value(strconv.Atoi(string(goroutineSeries.FindSubmatch(metrics)[1])))
	}
	return count
}

func TestIdleNotificationRulesNeedNoGoroutinesWhileTheStandbyIsDown(t *testing.T) {
	t.Parallel()
	const bucketCount, targetCount = 25, 16
	f := startNotificationFixture(t)
	silentTarget := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer silentTarget.Close()
	var configuration notification.Configuration
	for index := range targetCount {
		name := fmt.Sprint("target", index)
		f.RunCommand("notification-target", "add", name, "--webhook", silentTarget.URL)
		rule := notification.NewConfig(notification.NewArn("epochstore", "sqs", "", "", name))
		rule.AddEvents(notification.ObjectCreatedAll)
		rule.AddFilterPrefix(name + "/")
		configuration.AddQueue(rule)
	}
	client, initialCount := f.NewClient(f.GetEndpoint()), f.countPrimaryGoroutines()
	for index := range bucketCount {
		require.NoError(t, client.MakeBucket(t.Context(), fmt.Sprint("idle", index), minio.MakeBucketOptions{}))
		require.NoError(t, client.SetBucketNotification(t.Context(), fmt.Sprint("idle", index), configuration))
	}
	f.addRuleAndStopTarget()
	f.isDown.Store(false)
	f.StopCluster(topology.ClusterB)

	f.putObject()
	f.WaitUntil("the target has the upload's event", func() bool { return slices.Contains(f.log.listDistinctEvents(), "ObjectCreated:Put cat.jpg") })
	f.WaitUntil("the rules take less than one goroutine each", func() bool { return f.countPrimaryGoroutines()-initialCount < bucketCount*targetCount })
}
