// Package notify pushes the change feeds to notification targets, in the format of Amazon S3.
//
// On the primary, the leader of each shard runs one subscription for each bucket and target. It logs
// its position in both clusters, so the next leader or primary repeats at most a few seconds of events.
package notify

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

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
		NewWorker: func(leader *maintenance.Leader) *worker { return newWorker(s, leader) },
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

// maxIdleStatusCount is the number of subscriptions above which ListStatuses omits the idle ones.
const maxIdleStatusCount = 1000

// ListStatuses describes the subscriptions of a shard. It returns nil unless the node leads the shard on the primary.
func (s *Service) ListStatuses(id topology.ShardID) (statuses []Status) {
	if w := s.runner.GetWorker(id); w != nil {
		w.subscriptionsMutex.Lock()
		defer w.subscriptionsMutex.Unlock()
		subscriptions := slices.Concat(slices.Collect(maps.Values(w.subscriptions))...)
		for _, running := range subscriptions {
			if status := running.getStatus(); len(subscriptions) <= maxIdleStatusCount || status.LagEvents > 0 || status.FailureCount > 0 {
				statuses = append(statuses, status)
			}
		}
	}
	return statuses
}
