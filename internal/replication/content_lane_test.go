package replication

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// openTestShard returns a shard without Raft, and a function that applies a command to it.
func openTestShard(t *testing.T) (replica *shard.Shard, applyCommand func(shard.Command)) {
	disk, onFatal := vfs.NewMem(), func(err error) { t.Error(err) }
	log, err := segmentlog.Open(segmentlog.Options{FS: disk, Directory: "log", OnFatal: onFatal, SegmentSize: 1 << 20})
	requireNoError(t, err)
	store, err := rowstore.Open(rowstore.Options{FS: disk, Directory: "rows", Log: log, OnFatal: onFatal, MemoryBytes: 4 << 20})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, errors.Join(store.Close(), log.Close())) })
	replica, table := shard.New(topology.ClusterA), store.OpenTable(0)
	requireNoError(t, replica.Load(table))
	return replica, func(command shard.Command) {
		batch, data := table.NewBatch(), shard.EncodeCommand(command)
		requireNoError(t, replica.Apply(batch, []multiraft.Command{{Data: data, Location: log.Append(1, data)}}))
		requireNoError(t, batch.Commit())
		replica.Publish()
	}
}

func TestContentWaitsWhileClaimedOffersExceedTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, applyCommand := openTestShard(t)
		w := &worker{Leader: &maintenance.Leader{Shard: replica}}
		startWaiting := func() <-chan error {
			result := make(chan error, 1)
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				result <- w.waitForOfferLane(ctx)
			}()
			synctest.Wait()
			return result
		}
		for index := range maxOffersInFlight + 1 {
			request := shard.RequestID{Sequence: uint64(index), OldestPending: uint64(index)}
			applyCommand(&shard.Write{Request: request, Epoch: 1, Operation: shard.OperationDelete, Key: object.Key{Bucket: 1, Name: strconv.Itoa(index)}})
		}
		if err := <-startWaiting(); err != nil {
			t.Fatalf("with no claimed entry, waitForOfferLane returned %v, expected nil", err)
		}

		head, _, _ := replica.GetDirtyRange()
		applyCommand(&shard.Acknowledge{From: head, To: head})
		if err := <-startWaiting(); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("with %d claimed entries, waitForOfferLane returned %v, expected the error of its context", maxOffersInFlight+1, err)
		}

		result := startWaiting()
		applyCommand(&shard.Acknowledge{From: head, To: head + 1})
		if err := <-result; err != nil {
			t.Fatalf("after the claimed entries fell to %d, waitForOfferLane returned %v, expected nil", maxOffersInFlight, err)
		}
	})
}
