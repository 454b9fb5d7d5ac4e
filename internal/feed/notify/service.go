// Package notify pushes the change feeds to notification targets, in the format of Amazon S3.
//
// On the primary, the leader of each shard runs one subscription for each bucket and target. It logs
// its position in both clusters, so the next leader or primary repeats at most a few seconds of events.
package notify

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/bucket/notification"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// updateInterval bounds the delay before deliveries follow a change of the rules or of the primary.
const updateInterval = 250 * time.Millisecond

// Options configures a Service.
type Options struct {
	Cluster          topology.Site
	Region           string
	Host             *multiraft.Host
	Router           *shardrpc.Router
	GetConfiguration func() *control.Configuration
	IsPrimary        func() bool     // Whether the node holds a lease.
	SecretsKey       *pki.SecretsKey // Nil in a deployment without one.
	Now              func() time.Time
	Logger           *slog.Logger
}

// Service delivers the events of the shards that one node leads.
type Service struct {
	options Options
	runner  *maintenance.Runner[*worker]

	deliveredCount, failureCount atomic.Uint64

	mutex   sync.Mutex
	senders map[string]targetSender // By the name of the target.
}

type targetSender struct {
	sender
	target *control.NotificationTarget
}

// Start runs a worker for each shard that the node leads.
func Start(options Options) *Service {
	s := &Service{options: options, senders: map[string]targetSender{}}
	s.runner = maintenance.StartRunner(maintenance.RunnerOptions[*worker]{
		Host: options.Host, Logger: options.Logger,
		NewWorker: func(leader *maintenance.Leader) *worker {
			return &worker{Service: s, Leader: leader, subscriptions: map[subscriptionKey]*subscription{}}
		},
	})
	return s
}

// Close stops every delivery and waits for it.
func (s *Service) Close() {
	s.runner.Close()
	s.closeOutdatedSenders(nil)
}

// closeOutdatedSenders closes the connections that do not belong to one of targets.
func (s *Service) closeOutdatedSenders(targets map[string]*control.NotificationTarget) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, existing := range s.senders {
		if !reflect.DeepEqual(existing.target, targets[name]) {
			go existing.close() // It may wait for a connection attempt.
			delete(s.senders, name)
		}
	}
}

func (s *Service) getSender(name string) (sender, error) {
	targets := s.options.GetConfiguration().NotificationTargets
	s.mutex.Lock()
	existing := s.senders[name]
	s.mutex.Unlock()
	if existing.sender != nil && reflect.DeepEqual(existing.target, targets[name]) {
		return existing.sender, nil
	}
	if s.closeOutdatedSenders(targets); targets[name] == nil {
		return nil, fmt.Errorf("notification target %q does not exist", name)
	}
	token, err := targets[name].DecryptToken(name, s.options.SecretsKey)
	if err != nil {
		return nil, fmt.Errorf("decrypt the token of notification target %q: %w", name, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.senders[name].sender == nil {
		s.senders[name] = targetSender{newSender(targets[name], token), targets[name]}
	}
	return s.senders[name].sender, nil
}

// SendTestEvent returns nil once target has acknowledged an s3:TestEvent for bucket.
func (s *Service) SendTestEvent(ctx context.Context, target, bucket string) error {
	destination, err := s.getSender(target)
	if err != nil {
		return err
	}
	return destination.sendMessages(ctx, [][]byte{encodeNotice("s3:TestEvent", bucket, "", s.options.Now())})
}

// GetCounts returns the records that the node has delivered since it started, and its failed attempts.
func (s *Service) GetCounts() (deliveredCount, failureCount uint64) {
	return s.deliveredCount.Load(), s.failureCount.Load()
}

// ListStatuses describes the subscriptions of a shard. It returns nil unless the node leads the shard on the primary.
func (s *Service) ListStatuses(id topology.ShardID) (statuses []Status) {
	if w := s.runner.GetWorker(id); w != nil {
		w.subscriptionsMutex.Lock()
		defer w.subscriptionsMutex.Unlock()
		for _, running := range w.subscriptions {
			statuses = append(statuses, running.getStatus())
		}
	}
	return statuses
}

// worker runs the subscriptions of one shard during one term of leadership.
type worker struct {
	*Service
	*maintenance.Leader

	subscriptionsMutex sync.Mutex
	subscriptions      map[subscriptionKey]*subscription
}

// subscriptionKey holds everything that is constant in a subscription.
type subscriptionKey struct {
	bucket object.BucketID
	feedID uint64
	start  notification.Start
	target string
	epoch  object.Epoch
}

// Run implements maintenance.Worker.
func (w *worker) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	for previous := new(control.Configuration); ; {
		if configuration := w.options.GetConfiguration(); configuration != previous {
			w.closeOutdatedSenders(configuration.NotificationTargets)
			w.updateSubscriptions(ctx, configuration, &goroutines)
			previous = configuration
		}
		if wait.Sleep(ctx, updateInterval) != nil {
			return
		}
	}
}

func (w *worker) updateSubscriptions(ctx context.Context, configuration *control.Configuration, goroutines *sync.WaitGroup) {
	bucketNames := map[subscriptionKey]string{}
	for bucket := range configuration.IterateFeedBuckets() {
		for _, target := range bucket.Notifications.ListTargets() {
			if configuration.NotificationTargets[target] != nil && configuration.GetPrimary() == w.options.Cluster {
				bucketNames[subscriptionKey{bucket.ID, bucket.FeedID, bucket.Notifications.FindStart(target), target, configuration.Epoch}] = bucket.Name
			}
		}
	}
	w.subscriptionsMutex.Lock()
	defer w.subscriptionsMutex.Unlock()
	for key, running := range w.subscriptions {
		if bucketNames[key] == "" {
			running.cancel()
			delete(w.subscriptions, key)
		}
	}
	for key, name := range bucketNames {
		if w.subscriptions[key] == nil {
			ctx, cancel := context.WithCancel(ctx)
			started := newSubscription(w, key, name, cancel)
			w.subscriptions[key] = started
			goroutines.Go(func() { started.deliverEvents(ctx) })
			goroutines.Go(func() { started.recordProgress(ctx) })
		}
	}
}
