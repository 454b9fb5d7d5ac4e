package scenario

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/notification"
	natsserver "github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const targetToken = "a-token-of-the-target"

// eventLog collects the messages of one target as "EVENT KEY".
type eventLog struct {
	mutex   sync.Mutex
	events  []string
	reasons []string // Of each element of events. Only a notice has one.
}

// addMessage parses data with the types of another S3 implementation.
func (l *eventLog) addMessage(t *testing.T, data []byte) {
	var message struct {
		Event   string
		Reason  string
		Records []notification.Event
	}
	if err := json.Unmarshal(data, &message); err != nil {
		t.Errorf("message %s is invalid: %v", data, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if message.Event != "" {
		l.events, l.reasons = append(l.events, message.Event), append(l.reasons, message.Reason)
	}
	for _, record := range message.Records {
		l.reasons = append(l.reasons, "")
		if l.events = append(l.events, record.EventName+" "+record.S3.Object.Key); record.S3.Bucket.Name != "photos" || record.S3.Object.Sequencer == "" {
			t.Errorf("record %+v lacks its bucket or its sequencer", record)
		}
	}
}

func (l *eventLog) listDistinctEvents() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(l.events)))
}

// natsServer is a JetStream server that keeps its port and its stream across restarts.
type natsServer struct {
	t       *testing.T
	options natsserver.Options
	server  *natsserver.Server
}

func (n *natsServer) start() jetstream.JetStream {
	n.server = require.Value(natsserver.NewServer(n.options.Clone()))
	if n.server.Start(); !n.server.ReadyForConnections(time.Minute) {
		n.t.Fatal("the NATS server did not start")
	}
	n.t.Cleanup(n.server.WaitForShutdown)
	n.t.Cleanup(n.server.Shutdown)
	n.options.Port = n.server.Addr().(*net.TCPAddr).Port
	connection := require.Value(nats.Connect(n.server.ClientURL(), nats.Token(targetToken), nats.NoReconnect()))
	n.t.Cleanup(connection.Close)
	return require.Value(jetstream.New(connection))
}

func TestNotificationsSurviveDeadTargetsAndAFailback(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	client := cluster.NewClient(cluster.GetEndpoint())
	require.NoError(t, client.MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	putObject := func(key string) {
		require.Value(client.PutObject(t.Context(), "photos", key, strings.NewReader(key), int64(len(key)), minio.PutObjectOptions{}))
	}

	var webhookLog, natsLog eventLog
	var isWebhookDown atomic.Bool
	webhook := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err != nil || isWebhookDown.Load() || request.Header.Get("Authorization") != "Bearer "+targetToken {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			webhookLog.addMessage(t, body)
		}
	}))
	defer webhook.Close()
	broker := natsServer{t: t, options: natsserver.Options{Host: "127.0.0.1", Port: natsserver.RANDOM_PORT, JetStream: true, StoreDir: t.TempDir(), Authorization: targetToken, NoSigs: true}}
	streams := broker.start()

	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(targetToken+"\n"), 0o600))
	var configuration notification.Configuration
	addRule := func(suffix string, arguments ...string) {
		arn := strings.TrimSpace(cluster.RunCommand(append([]string{"notification-target", "add", "--token-file", tokenPath}, arguments...)...))
		rule := notification.NewConfig(require.Value(notification.NewArnFromString(arn)))
		rule.AddEvents(notification.ObjectCreatedAll, notification.ObjectRemovedAll)
		rule.AddFilterSuffix(suffix)
		configuration.AddQueue(rule)
	}
	addRule(".jpg", "hook", "--webhook", webhook.URL)
	addRule(".mp4", "stream", "--nats", broker.server.ClientURL())
	if listed := cluster.RunCommand("notification-target", "list", "--json"); !strings.Contains(listed, "epochstore.stream") || strings.Contains(listed, targetToken) {
		t.Errorf("the list of targets is %s, expected the subject and no token", listed)
	}
	if err := client.SetBucketNotification(t.Context(), "photos", configuration); minio.ToErrorResponse(err).Code != "InvalidArgument" || strings.Contains(err.Error(), "127.0.0.1") {
		t.Errorf("a subject without a stream gave the error %v, expected InvalidArgument without the address", err)
	}
	require.Value(streams.CreateStream(t.Context(), jetstream.StreamConfig{Name: "events", Subjects: []string{"epochstore.>"}}))
	cluster.RunCommand("bucket", "set", "photos", "--feed", "on")
	putObject("earlier.jpg")
	cluster.WaitUntilDrained() // A new primary repeats the changes that it merged in one command with an undelivered one.
	require.NoError(t, client.SetBucketNotification(t.Context(), "photos", configuration))
	if stored := require.Value(client.GetBucketNotification(t.Context(), "photos")).QueueConfigs; len(stored) != 2 || stored[1].Queue != configuration.QueueConfigs[1].Queue || stored[1].Filter.S3Key.FilterRules[0].Value != ".mp4" {
		t.Errorf("the stored rules are %+v, expected %+v", stored, configuration.QueueConfigs)
	}
	if _, err := cluster.TryCommand("bucket", "set", "photos", "--feed", "off"); err == nil {
		t.Error("the feed of a bucket with notifications was disabled")
	}

	putObject("a cat.jpg")
	cluster.WaitUntil("the webhook has the first upload", func() bool { return slices.Contains(webhookLog.listDistinctEvents(), "ObjectCreated:Put a+cat.jpg") })
	isWebhookDown.Store(true)
	broker.server.Shutdown()
	broker.server.WaitForShutdown()
	changeObjects := func(name string) {
		putObject(name + ".jpg")
		putObject(name + ".mp4")
		require.NoError(t, client.RemoveObject(t.Context(), "photos", name+"-deleted.jpg", minio.RemoveObjectOptions{}))
	}
	changeObjects("shipped")
	readStatus := func() (status admin.Status) {
		require.NoError(t, json.Unmarshal([]byte(cluster.RunCommand("status", "--json")), &status))
		return status
	}
	isDelayed := func(found problem.Problem) bool { return found.Kind == problem.NotificationsDelayed }
	cluster.WaitUntil("status reports both dead targets", func() bool {
		status := readStatus()
		lags := status.Notifications
		return slices.ContainsFunc(status.Problems, isDelayed) && len(lags) == 2 && lags[0].LagEvents > 0 && strings.Contains(lags[0].LastError, "503") && lags[1].FailureCount > 0
	})
	cluster.WaitUntilDrained()
	cluster.CutLink()
	changeObjects("drained")
	cluster.StopCluster(topology.ClusterA)
	cluster.FailOver(topology.ClusterB)
	cluster.WaitUntilRoutedTo(cluster.GetEndpoint(), topology.ClusterB)
	changeObjects("promoted")

	isWebhookDown.Store(false)
	consumer := require.Value(broker.start().OrderedConsumer(t.Context(), "events", jetstream.OrderedConsumerConfig{}))
	defer require.Value(consumer.Consume(func(message jetstream.Msg) { natsLog.addMessage(t, message.Data()) })).Stop()
	webhookEvents, natsEvents := []string{"s3:TestEvent", "ObjectCreated:Put a+cat.jpg"}, []string{"s3:TestEvent"}
	waitForEvents := func(names ...string) {
		for _, name := range names {
			webhookEvents = append(webhookEvents, "ObjectCreated:Put "+name+".jpg", "ObjectRemoved:Delete "+name+"-deleted.jpg")
			natsEvents = append(natsEvents, "ObjectCreated:Put "+name+".mp4")
		}
		for log, expected := range map[*eventLog][]string{&webhookLog: webhookEvents, &natsLog: natsEvents} {
			cluster.WaitUntil(fmt.Sprint("a target has the events ", expected), func() bool { return len(log.listDistinctEvents()) >= len(expected) })
			if actual := log.listDistinctEvents(); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
				t.Fatalf("a target has the events %q, expected %q", actual, expected)
			}
		}
	}
	waitForEvents("shipped", "promoted")
	cluster.HealLink()
	cluster.BootCluster(topology.ClusterA)
	waitForEvents("drained")
	cluster.WaitUntil("status reports no dead target", func() bool { return !slices.ContainsFunc(readStatus().Problems, isDelayed) })
}

// notificationFixture has the bucket photos and the target hook, which no rule names yet.
type notificationFixture struct {
	*testcluster.Cluster
	t      *testing.T
	log    eventLog
	isDown atomic.Bool
}

func startNotificationFixture(t *testing.T) *notificationFixture {
	f := &notificationFixture{Cluster: testcluster.Start(t, devcluster.Options{ManualFailover: true}), t: t}
	webhook := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err != nil || f.isDown.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			f.log.addMessage(t, body)
		}
	}))
	t.Cleanup(webhook.Close)
	f.RunCommand("notification-target", "add", "hook", "--webhook", webhook.URL)
	require.NoError(t, f.NewClient(f.GetEndpoint()).MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	return f
}

// addRuleAndStopTarget makes the target refuse every message after the test event.
func (f *notificationFixture) addRuleAndStopTarget() {
	rule := notification.NewConfig(notification.NewArn("epochstore", "sqs", "", "", "hook"))
	rule.AddEvents(notification.ObjectCreatedAll)
	var configuration notification.Configuration
	configuration.AddQueue(rule)
	require.NoError(f.t, f.NewClient(f.GetEndpoint()).SetBucketNotification(f.t.Context(), "photos", configuration))
	f.isDown.Store(true)
}

func (f *notificationFixture) putObject() {
	require.Value(f.NewClient(f.GetEndpoint()).PutObject(f.t.Context(), "photos", "cat.jpg", strings.NewReader("cat"), 3, minio.PutObjectOptions{}))
}

func (f *notificationFixture) waitForUploadOrReconcile() {
	f.isDown.Store(false)
	f.WaitUntil("the target has the upload's event or a Reconcile message", func() bool {
		events := f.log.listDistinctEvents()
		return slices.Contains(events, "ObjectCreated:Put cat.jpg") || slices.Contains(events, "epochstore:Reconcile")
	})
}

func TestStandbyThatMissedARuleLosesNoEventSilently(t *testing.T) {
	t.Parallel()
	f := startNotificationFixture(t)
	f.StopCluster(topology.ClusterB)
	f.addRuleAndStopTarget()
	f.putObject()
	f.BootCluster(topology.ClusterB)
	f.WaitUntilDrained()
	f.FailOver(topology.ClusterB)
	f.waitForUploadOrReconcile()
}

func TestOldPrimaryReportsAChangeThatDrainedAfterARule(t *testing.T) {
	t.Parallel()
	f := startNotificationFixture(t)
	f.RunCommand("bucket", "set", "photos", "--feed", "on")
	f.CutLink()
	f.putObject()
	f.StopCluster(topology.ClusterA)
	f.FailOver(topology.ClusterB)
	f.WaitUntilRoutedTo(f.GetEndpoint(), topology.ClusterB)
	f.addRuleAndStopTarget()
	f.HealLink()
	f.BootCluster(topology.ClusterA)
	f.WaitUntilDrained()
	f.FailOver(topology.ClusterA)
	f.waitForUploadOrReconcile()
}
