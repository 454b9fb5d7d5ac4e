package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

var errKeyLimit = errors.New("the report has its maximum number of keys")

// DrainReport says what became of the changes of one epoch in the other
// cluster. It counts backlog entries: changes to one object that were unshipped
// at the same time count once.
type DrainReport struct {
	control.EpochRecord
	Owner             topology.Site    `json:"owner"`
	BacklogObjects    int64            `json:"backlog_objects"`
	SettledObjects    int64            `json:"settled_objects"`
	SettledBytes      int64            `json:"settled_bytes"`
	SupersededObjects int64            `json:"superseded_objects"`
	Applied           map[string]int64 `json:"applied"` // By register name.
	Superseded        map[string]int64 `json:"superseded"`
	SupersededKeys    []SupersededKey  `json:"superseded_keys"`
	AreKeysIncomplete bool             `json:"are_keys_incomplete"`
	// LostShards lost their results in a restore or rebuild. The other fields omit them.
	LostShards []topology.ShardID `json:"lost_shards,omitempty"`
	// CoveredEpochs have changes and reports of their own, but no record: only a replaced control group knew them.
	CoveredEpochs []object.Epoch `json:"covered_epochs,omitempty"`
	// Held is nil unless a failover ended the epoch.
	Held *HeldReport `json:"held,omitempty"`
}

// SupersededKey names an object whose changes lost to later writes.
type SupersededKey struct {
	Bucket    string   `json:"bucket"`
	Key       string   `json:"key"`
	Registers []string `json:"registers"`
}

// findEpoch takes a snapshot in which every shard of the epoch's owner has answered, and waits leaderTimeout for that.
// Epoch 0 selects the one before the current epoch, if there is one, but not a skipped epoch of the primary.
func (c *Client) findEpoch(ctx context.Context, epoch object.Epoch) (*snapshot, *control.EpochRecord, error) {
	taken, err := c.takeSnapshot(ctx)
	if err != nil {
		return nil, nil, err
	}
	records := slices.DeleteFunc(slices.Clone(taken.deployment.Epochs), func(record control.EpochRecord) bool {
		return record.Reason == control.ReasonSkipped && topology.GetOwner(record.Epoch) == topology.GetOwner(taken.deployment.Epoch)
	})
	epoch = cmp.Or(epoch, records[max(0, len(records)-2)].Epoch)
	record, found := taken.deployment.findEpochRecord(epoch)
	if !found {
		return nil, nil, fmt.Errorf("epoch %d was never activated; the current epoch is %d", epoch, taken.deployment.Epoch)
	}
	owner := topology.GetOwner(epoch)
	if record.Epoch != epoch {
		record.Epoch, record.Reason, record.ActivatedAt = epoch, control.ReasonSkipped, time.Time{}
	}
	if record.State == control.EpochAbandoned && len(record.WrittenOffShards) == 0 { // After a restore, the surviving replicas have results.
		return nil, nil, fmt.Errorf("epoch %d was abandoned, and its counts were lost with the disks of cluster %s", epoch, owner)
	}
	taken, err = c.waitForSnapshot(ctx, taken, func(polled *snapshot) error { return polled.requireAllShards(owner) })
	return taken, &record, err
}

// GetDrainReport returns the report of epoch, as findEpoch selects it, with at most maxKeyCount superseded keys.
func (c *Client) GetDrainReport(ctx context.Context, epoch object.Epoch, maxKeyCount int) (*DrainReport, error) {
	taken, record, err := c.findEpoch(ctx, epoch)
	if err != nil {
		return nil, err
	}
	epoch, owner := record.Epoch, topology.GetOwner(record.Epoch)
	shards, lostShards := maps.Clone(taken.shards[owner]), taken.listLostResults(epoch)
	for _, id := range lostShards {
		delete(shards, id)
	}
	for id, state := range shards {
		if kept := state.Status.Counters; len(kept) >= shard.MaxCountedEpochs && kept[0].Epoch > epoch {
			return nil, fmt.Errorf("shard %d no longer keeps the counts of epoch %d", id, epoch)
		}
	}

	counters := sumCounters(shards)[epoch]
	report := &DrainReport{
		EpochRecord:       *record,
		Owner:             owner,
		LostShards:        lostShards,
		CoveredEpochs:     taken.listCoveredEpochs(epoch),
		BacklogObjects:    counters.BacklogObjects,
		SettledObjects:    counters.SettledObjects,
		SettledBytes:      counters.SettledBytes,
		SupersededObjects: counters.SupersededObjects,
		Applied:           map[string]int64{},
		Superseded:        map[string]int64{},
		SupersededKeys:    []SupersededKey{},
	}
	for index, name := range object.RegisterNames {
		report.Applied[name], report.Superseded[name] = counters.Applied[index], counters.Superseded[index]
	}
	// One key beyond maxKeyCount shows that the list is incomplete.
	query := DrainQuery{Epoch: epoch, OnlySuperseded: true, MaxKeysPerShard: min(maxKeyCount, math.MaxInt-1) + 1}
	summary, err := c.ListDrainedKeys(ctx, query, func(key DrainedKey) error {
		if len(report.SupersededKeys) == maxKeyCount {
			return errKeyLimit
		}
		report.SupersededKeys = append(report.SupersededKeys, SupersededKey{Bucket: key.Bucket, Key: key.Key, Registers: key.Superseded})
		return nil
	})
	if err != nil && !errors.Is(err, errKeyLimit) {
		return nil, err
	}
	slices.SortFunc(report.SupersededKeys, func(x, y SupersededKey) int {
		return cmp.Or(cmp.Compare(x.Bucket, y.Bucket), cmp.Compare(x.Key, y.Key))
	})
	report.AreKeysIncomplete = err != nil || summary.HasExpired
	if report.Held, err = c.buildHeldReport(ctx, taken, epoch); err != nil {
		return nil, err
	}
	return report, nil
}

// listLostResults returns the shards that have lost the results of epoch. What they have counted since is unreliable:
// an old replica offers its dirty list again, and a change that was applied and later replaced then looks superseded.
func (s *snapshot) listLostResults(epoch object.Epoch) (shards []topology.ShardID) {
	record, _ := s.deployment.findEpochRecord(epoch)
	for id, epochs := range s.deployment.Clusters[topology.GetOwner(epoch)].LostResults {
		if epochs.Contains(record.Epoch) {
			shards = append(shards, id)
		}
	}
	slices.Sort(shards)
	return shards
}

func (s *snapshot) requireAllShards(clusters ...topology.Site) error {
	for _, cluster := range clusters {
		if unknown := s.listUnknownShards(cluster); len(unknown) > 0 {
			return fmt.Errorf("%d of the %d shards of cluster %s have no reachable leader", len(unknown), s.deployment.ShardCount, cluster)
		}
	}
	return nil
}
