package scenario

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"github.com/minio/minio-go/v7/pkg/notification"

	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// webhookFixture has the bucket "photos" and one target. Its only shard delivers all events in order.
type webhookFixture struct {
	*testcluster.Cluster
	t             *testing.T
	client        *minio.Client
	arn           notification.Arn
	log           eventLog
	isWebhookDown atomic.Bool
}

func startWebhookFixture(t *testing.T) *webhookFixture {
	t.Helper()
	f := &webhookFixture{t: t}
	webhook := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err != nil || f.isWebhookDown.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			f.log.addMessage(t, body)
		}
	}))
	t.Cleanup(webhook.Close)
	f.Cluster = testcluster.Start(t, devcluster.Options{ManualFailover: true, ShardCount: 1})
	f.client = f.NewClient(f.GetEndpoint())
	require.NoError(t, f.client.MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	f.arn = require.Value(notification.NewArnFromString(strings.TrimSpace(f.RunCommand("notification-target", "add", "hook", "--webhook", webhook.URL))))
	return f
}

func (f *webhookFixture) setRule(prefix string, events ...notification.EventType) {
	rule := notification.NewConfig(f.arn)
	rule.AddEvents(events...)
	rule.AddFilterPrefix(prefix)
	var configuration notification.Configuration
	configuration.AddQueue(rule)
	require.NoError(f.t, f.client.SetBucketNotification(f.t.Context(), "photos", configuration))
}

func (f *webhookFixture) putObject(key string) {
	require.Value(f.client.PutObject(f.t.Context(), "photos", key, strings.NewReader(key), int64(len(key)), minio.PutObjectOptions{}))
}

// findMissingEvent resumes the webhook, and waits for the event of an upload to lastKey. It returns an error unless expected or a Reconcile message precedes that.
func (f *webhookFixture) findMissingEvent(expected, lastKey string) error {
	f.putObject(lastKey)
	f.isWebhookDown.Store(false)
	f.WaitUntil("the webhook has the last upload", func() bool { return slices.Contains(f.log.listDistinctEvents(), "ObjectCreated:Put "+lastKey) })
	if events := f.log.listDistinctEvents(); !slices.Contains(events, expected) && !slices.Contains(events, "epochstore:Reconcile") {
		return fmt.Errorf("the webhook has the events %q, expected %q or a Reconcile message among them", events, expected)
	}
	return nil
}

func TestPendingExpiryNotificationSurvivesASwitchover(t *testing.T) {
	t.Parallel()
	f := startWebhookFixture(t)
	f.setRule("2026/", notification.ObjectCreatedAll, "s3:LifecycleExpiration:*")
	f.isWebhookDown.Store(true)
	f.putObject("2026/expiring")
	f.WaitUntilDrained()
	expiration := lifecycle.Expiration{Date: lifecycle.ExpirationDate{Time: time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)}}
	rule := lifecycle.Rule{ID: "expiry", Status: "Enabled", RuleFilter: lifecycle.Filter{Prefix: "2026/expiring"}, Expiration: expiration}
	require.NoError(t, f.client.SetBucketLifecycle(t.Context(), "photos", &lifecycle.Configuration{Rules: []lifecycle.Rule{rule}}))
	f.WaitUntil("the object has expired", func() bool {
		_, err := f.client.StatObject(t.Context(), "photos", "2026/expiring", minio.StatObjectOptions{})
		return minio.ToErrorResponse(err).StatusCode == http.StatusNotFound
	})
	f.WaitUntilDrained()
	f.RunCommand("switchover", "--to", topology.ClusterB.String())
	knownbug.ExpectFailure(t, "clients11-04", f.findMissingEvent("LifecycleExpiration:Delete 2026/expiring", "2026/last"))
}

func TestPendingNotificationSurvivesAChangeOfItsRule(t *testing.T) {
	t.Parallel()
	f := startWebhookFixture(t)
	f.setRule("2026/", notification.ObjectCreatedAll)
	f.isWebhookDown.Store(true)
	f.putObject("2026/pending")
	f.setRule("2027/", notification.ObjectCreatedAll)
	knownbug.ExpectFailure(t, "clients11-05", f.findMissingEvent("ObjectCreated:Put 2026/pending", "2027/last"))
}
