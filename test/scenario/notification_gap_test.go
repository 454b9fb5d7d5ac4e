package scenario

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/notification"

	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// addTarget adds a webhook that answers 429 to the records that isAccepted refuses. Later calls of setRule name it.
func (f *webhookFixture) addTarget(isAccepted func(records []notification.Event) bool) {
	var mutex sync.Mutex
	webhook := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var message struct{ Records []notification.Event }
		body, err := io.ReadAll(request.Body)
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil || json.Unmarshal(body, &message) != nil || (len(message.Records) > 0 && !isAccepted(message.Records)) {
			writer.WriteHeader(http.StatusTooManyRequests)
		} else {
			f.log.addMessage(f.t, body)
		}
	}))
	f.t.Cleanup(webhook.Close)
	f.arn = require.Value(notification.NewArnFromString(strings.TrimSpace(f.RunCommand("notification-target", "add", "second", "--webhook", webhook.URL))))
}

// addTargetAwaitingKey adds a webhook that accepts only the requests that name key, so that no earlier request can arrive late.
func (f *webhookFixture) addTargetAwaitingKey(key string) {
	f.addTarget(func(records []notification.Event) bool {
		return slices.ContainsFunc(records, func(record notification.Event) bool { return record.S3.Object.Key == key })
	})
}

func TestPendingNotificationSurvivesTheDeletionOfItsBucket(t *testing.T) {
	t.Parallel()
	f := startWebhookFixture(t)
	f.addTargetAwaitingKey("2026/last")
	f.setRule("2026/", notification.ObjectCreatedAll, notification.ObjectRemovedAll)
	f.putObject("2026/deleted")
	require.NoError(t, f.client.RemoveObject(t.Context(), "photos", "2026/deleted", minio.RemoveObjectOptions{}))
	f.WaitUntilDrained()
	require.NoError(t, f.client.RemoveBucket(t.Context(), "photos"))
	require.NoError(t, f.client.MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	f.setRule("2026/", notification.ObjectCreatedAll, notification.ObjectRemovedAll)
	knownbug.ExpectFailure(t, "connectors-02", f.findMissingEvent("ObjectRemoved:Delete 2026/deleted", "2026/last"))
}

func TestRateLimitedWebhookReceivesABacklog(t *testing.T) {
	t.Parallel()
	const eventCount = 250 // More than two requests.
	f := startWebhookFixture(t)
	var hasBacklog, hasRepetition atomic.Bool
	var acceptedCount atomic.Int64
	acceptedKeys, wasAccepted := map[string]bool{}, false
	f.addTarget(func(records []notification.Event) bool {
		if wasAccepted = hasBacklog.Load() && !wasAccepted; !wasAccepted { // The limit admits every second request.
			return false
		}
		for _, record := range records {
			hasRepetition.CompareAndSwap(false, acceptedKeys[record.S3.Object.Key])
			acceptedKeys[record.S3.Object.Key] = true
		}
		acceptedCount.Store(int64(len(acceptedKeys)))
		return true
	})
	f.setRule("2026/", notification.ObjectRemovedAll)
	objects := make(chan minio.ObjectInfo, eventCount)
	for index := range eventCount {
		objects <- minio.ObjectInfo{Key: fmt.Sprint("2026/", index)}
	}
	close(objects)
	for failure := range f.client.RemoveObjects(t.Context(), "photos", objects, minio.RemoveObjectsOptions{}) {
		require.NoError(t, failure.Err)
	}
	hasBacklog.Store(true)
	f.WaitUntil("the webhook has every event or a repeated one", func() bool { return hasRepetition.Load() || acceptedCount.Load() == eventCount })
	var violation error
	if hasRepetition.Load() {
		violation = fmt.Errorf("the webhook received acknowledged records again after %d of %d events, expected the next ones", acceptedCount.Load(), eventCount)
	}
	knownbug.ExpectFailure(t, "connectors-09", violation)
}

func TestNotificationOfASelfCopyHasAGreaterSequencer(t *testing.T) {
	t.Parallel()
	f := startWebhookFixture(t)
	var sequencers sync.Map // By event name.
	f.addTarget(func(records []notification.Event) bool {
		for _, record := range records {
			sequencers.Store(record.EventName, record.S3.Object.Sequencer)
		}
		return true
	})
	waitForSequencer := func(eventName string) (sequencer any) {
		f.WaitUntil("the webhook has the event "+eventName, func() bool {
			sequencer, _ = sequencers.Load(eventName)
			return sequencer != nil
		})
		return sequencer
	}
	f.setRule("2026/", notification.ObjectCreatedAll)
	f.putObject("2026/photo")
	uploadSequencer := waitForSequencer("ObjectCreated:Put")
	destination := minio.CopyDestOptions{Bucket: "photos", Object: "2026/photo", ReplaceMetadata: true, UserMetadata: map[string]string{"album": "summer"}}
	require.Value(f.client.CopyObject(t.Context(), destination, minio.CopySrcOptions{Bucket: "photos", Object: "2026/photo"}))
	if copySequencer := waitForSequencer("ObjectCreated:Copy"); copySequencer.(string) <= uploadSequencer.(string) {
		t.Errorf("the self-copy has the sequencer %s, expected a greater one than %s of the upload", copySequencer, uploadSequencer)
	}
}

func TestNotificationFilterReadsBackUnchanged(t *testing.T) {
	t.Parallel()
	const prefix = "year=2026/summer%20trip/"
	f := startWebhookFixture(t)
	f.setRule(prefix, notification.ObjectCreatedAll)
	if actual := require.Value(f.client.GetBucketNotification(t.Context(), "photos")).QueueConfigs[0].Filter.S3Key.FilterRules[0].Value; actual != prefix {
		t.Errorf("the filter has the prefix %q, expected %q", actual, prefix)
	}
	f.putObject("year=2026/summer trip/photo")
	f.WaitUntil("the webhook has the upload", func() bool {
		return slices.Contains(f.log.listDistinctEvents(), "ObjectCreated:Put year%3D2026/summer+trip/photo")
	})
}
