// Package importer copies a bucket from another S3 store while users write to it here.
//
// One node of the primary lists the source, sends batches of keys to all nodes and commits checkpoints to the control
// group. None of that is needed for safety: a shard stores a key's versions atomically, and only if the key has no record.
package importer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// maxConcurrentKeys bounds the keys of a node's batches. While it has users, the bound is yieldingKeyCount, divided by the scheduler's slowdown.
	maxConcurrentKeys = 64
	yieldingKeyCount  = 8
	// maxRequestedKeys bounds the keys that a node imports because requests wait for them.
	maxRequestedKeys = 64
	// requestTimeout bounds that wait. The import of the key continues afterwards.
	requestTimeout = 10 * time.Second
)

// Options configures a Service.
type Options struct {
	Transport  *transport.Transport
	Control    *controlrpc.Client
	Gateway    *gateway.Gateway
	Scheduler  *scheduler.Scheduler
	SecretsKey *pki.SecretsKey
	// IsCoordinator is true on one node of each cluster. Two may overlap.
	IsCoordinator func() bool
	Now           func() time.Time
	Logger        *slog.Logger
}

// Service is one node's part in all imports.
type Service struct {
	options Options
	ctx     context.Context
	cancel  context.CancelFunc
	tasks   sync.WaitGroup

	keySlots, requestSlots *semaphore.Weighted
	requests               singleflight.Group

	mutex   sync.Mutex
	sources map[object.BucketID]*source
}

// Start serves the node's methods, and coordinates while options.IsCoordinator holds.
func Start(options Options) *Service {
	s := &Service{
		options: options, sources: map[object.BucketID]*source{},
		keySlots: semaphore.NewWeighted(maxConcurrentKeys), requestSlots: semaphore.NewWeighted(maxRequestedKeys),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	options.Gateway.SetKeyImporter(s.importRequestedKey)
	transport.HandleJSON(options.Transport, methodReconcileKeys, transport.AccessNodes, s.handleBatch)
	transport.HandleJSON(options.Transport, MethodReport, transport.AccessOperator, s.handleReport)
	transport.HandleAction(options.Transport, MethodOpen, openAction, s.handleOpen)
	s.tasks.Go(s.superviseCoordinators)
	return s
}

// Close stops the node's work and waits for it.
func (s *Service) Close() {
	s.cancel()
	s.tasks.Wait()
	_ = s.requestSlots.Acquire(context.Background(), maxRequestedKeys) // That context never ends.
	s.discardSources(nil)
}

// openJob returns the job of the open import of bucket id.
func (s *Service) openJob(ctx context.Context, id object.BucketID) (*job, error) {
	open := s.options.Control.GetConfiguration().Imports[id]
	if open == nil {
		return nil, gateway.ErrImportClosed
	}
	bucket, err := s.options.Gateway.ResolveBucket(ctx, open.Bucket.Name)
	if err != nil {
		return nil, err
	} else if bucket.ID != id {
		return nil, gateway.ErrNoSuchBucket
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cached := s.sources[id]; cached == nil || !reflect.DeepEqual(cached.ImportSource, open.Source) {
		if s.sources[id], err = newSource(open.Source, s.options.SecretsKey); err != nil {
			delete(s.sources, id)
			return nil, err
		}
	}
	return &job{Service: s, source: s.sources[id], bucket: bucket, class: scheduler.ClassDrain}, nil
}

// discardSources drops the connections and the secret of each import that is not among open.
func (s *Service) discardSources(open map[object.BucketID]*control.Import) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, cached := range s.sources {
		if open[id] == nil {
			cached.client.CloseIdleConnections()
			delete(s.sources, id)
		}
	}
}

// importRequestedKey is a gateway.KeyImporter. Its errors reach S3 clients, so they do not describe the source.
func (s *Service) importRequestedKey(ctx context.Context, bucket gateway.Bucket, name string) (isInSource bool, err error) {
	results := s.requests.DoChan(fmt.Sprint(bucket.ID, "/", name), func() (any, error) {
		if !s.requestSlots.TryAcquire(1) {
			return nil, gateway.ErrOverloaded
		}
		defer s.requestSlots.Release(1)
		return s.importNamedKey(s.ctx, bucket.ID, name)
	})
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	select {
	case <-ctx.Done():
		return false, fmt.Errorf("%w: its import is still running", gateway.ErrUnavailable)
	case result := <-results:
		switch err := result.Err; {
		case err == nil:
			return result.Val.(bool), nil
		case errors.Is(err, gateway.ErrImportClosed):
			return false, nil
		case errors.Is(err, gateway.ErrOverloaded):
			return false, gateway.ErrOverloaded
		}
		return false, gateway.ErrUnavailable
	}
}

func (s *Service) importNamedKey(ctx context.Context, id object.BucketID, name string) (isInSource bool, err error) {
	j, err := s.openJob(ctx, id)
	if err != nil {
		return false, err
	}
	j.class = scheduler.ClassUser
	var key sourceKey
	err = retryWithBackoff(ctx, func() (err error) {
		key, err = j.source.findRequestedKey(ctx, name)
		return err
	})
	if err != nil || len(key.Versions) == 0 {
		return false, err
	}
	report, err := j.reconcileKey(ctx, &key)
	if err == nil && report.Outcome == OutcomeFailed {
		return true, errors.New(report.Reason)
	}
	return true, err
}

// handleBatch serves methodReconcileKeys.
func (s *Service) handleBatch(ctx context.Context, _ topology.NodeID, request batchRequest) (counts control.ImportCounts, err error) {
	j, err := s.openJob(ctx, request.Bucket)
	if err != nil {
		return counts, err
	}
	if j.bucket.HasReachedQuota() {
		return counts, fmt.Errorf("bucket %q has reached its quota", j.bucket.Name)
	}
	reports, err := j.reconcileKeys(ctx, request.Keys)
	if err != nil {
		return counts, err
	}
	counts = countKeys(request.Keys)
	for _, report := range reports {
		if report.IsFailure() {
			failure := control.ImportFailure{Key: truncateText(report.Key), Reason: truncateText(report.Reason)}
			counts.Add(control.ImportCounts{FailedCount: 1, Failures: []control.ImportFailure{failure}})
		} else if report.Outcome == OutcomeChanged || report.Outcome == OutcomeSkipped {
			counts.ChangedCount++
		}
	}
	return counts, nil
}

// reconcileKeys calls reconcileKey for each of keys, as far as users leave room. One key's error does not cancel the transfers of others.
func (j *job) reconcileKeys(ctx context.Context, keys []sourceKey) ([]KeyReport, error) {
	reports := make([]KeyReport, len(keys))
	var calls errgroup.Group
	for index := range keys {
		weight := j.getKeyWeight(ctx)
		if err := j.keySlots.Acquire(ctx, weight); err != nil {
			return nil, errors.Join(err, calls.Wait())
		}
		calls.Go(func() (err error) {
			defer j.keySlots.Release(weight)
			reports[index], err = j.reconcileKey(ctx, &keys[index])
			return err
		})
	}
	return reports, calls.Wait()
}

// getKeyWeight returns the share of keySlots that one key takes now.
func (s *Service) getKeyWeight(ctx context.Context) int64 {
	if !s.options.Scheduler.MustYield(scheduler.WithClass(ctx, scheduler.ClassDrain)) {
		return 1
	}
	processors, disks := s.options.Scheduler.GetSlowdowns()
	return int64(min(maxConcurrentKeys, maxConcurrentKeys/yieldingKeyCount*max(1, processors, disks)))
}

func countKeys(keys []sourceKey) control.ImportCounts {
	var counts control.ImportCounts
	for _, key := range keys {
		if len(key.Versions) > 0 {
			counts.KeyCount++
		}
		for _, version := range key.Versions {
			counts.VersionCount++
			counts.ByteCount += version.Size
		}
	}
	return counts
}

// truncateText bounds a text that the control group stores.
func truncateText(text string) string { return fmt.Sprintf("%.300s", text) }
