package notify

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// recordInterval bounds the events that the next leader or primary repeats.
	recordInterval = time.Second
	// recordsPerCommand bounds the time for which one command delays users' writes.
	recordsPerCommand = 128
)

// recorder logs the positions of a shard's subscriptions in one cluster, with one command in flight.
// So an unreachable peer delays neither the deliveries nor this cluster's records.
type recorder struct {
	worker  *worker
	address shardrpc.Address

	mutex sync.Mutex
	due   map[*subscription]struct{}
}

func newRecorder(w *worker, cluster topology.Site) *recorder {
	return &recorder{worker: w, address: shardrpc.Address{Cluster: cluster, Shard: w.ID}, due: map[*subscription]struct{}{}}
}

func (r *recorder) markDue(subscriptions ...*subscription) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range subscriptions {
		r.due[s] = struct{}{}
	}
}

// listDue returns the subscriptions whose positions have changed since takeRecords.
func (r *recorder) listDue() []*subscription {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.due))
}

// takeRecords returns the current positions of subscriptions, which are then no longer due.
func (r *recorder) takeRecords(subscriptions []*subscription) (records []shard.RecordDelivery) {
	r.mutex.Lock()
	for _, s := range subscriptions {
		delete(r.due, s)
	}
	r.mutex.Unlock()
	for _, s := range subscriptions {
		s.updateProgress(func() {
			records = append(records, shard.RecordDelivery{Bucket: s.key.bucket, ID: s.key.feedID, Delivery: s.delivery})
		})
	}
	return records
}

func (r *recorder) recordDeliveries(ctx context.Context) {
	for wait.Sleep(ctx, recordInterval) == nil {
		batchLength := recordsPerCommand
		if r.worker.options.GetConfiguration().ClusterVersion < release.VersionRecoveryRules {
			batchLength = 1
		}
		for batch := range slices.Chunk(r.listDue(), batchLength) {
			records := r.takeRecords(batch)
			var command shard.Command = &shard.RecordDeliveries{Records: records}
			if len(records) == 1 {
				command = &records[0]
			}
			if r.worker.options.Router.Propose(ctx, r.address, command) != nil {
				r.markDue(batch...)
				break
			}
		}
	}
}
