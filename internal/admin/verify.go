package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// MaxListedDifferences bounds VerifyResult.Differences.
	MaxListedDifferences = 1000
	// DefaultShippingTimeout is the default of VerifyOptions.ShippingTimeout.
	DefaultShippingTimeout = 5 * time.Second
	drainRecordTimeout     = 3 * time.Second

	// One shard is compared at a time for every nodesPerComparison nodes of the deployment, and at least
	// minVerifyConcurrency. So a node spends about a quarter of a core, whatever the size of its cluster.
	nodesPerComparison   = 4
	minVerifyConcurrency = 4
)

// VerifyOptions configures Verify.
type VerifyOptions struct {
	// ShippingTimeout is how long to wait for earlier changes to be shipped
	// before the comparison starts.
	ShippingTimeout time.Duration
	// Bodies also reads every body, and repairs the corrupt ones.
	Bodies bool
	// IsQuick skips the scan of each shard whose maintained digests agree.
	IsQuick bool
	// Repair ships each diverged record from the cluster that has the higher version.
	Repair bool
	// RestoreFrom lists the clusters from which Repair also copies an object of
	// which the other cluster has no record. That can undo a deletion.
	RestoreFrom []topology.Site
	// OnProgress, unless nil, is called after each step of the comparison, never concurrently.
	OnProgress func(VerifyProgress)
}

// VerifyProgress describes how far Verify is.
type VerifyProgress struct {
	ObjectCount                    int64 // The objects compared so far.
	ExpectedObjectCount            int64 // The primary's objects at the start, or zero if that is unknown.
	FinishedShardCount, ShardCount int
	BodyBytes                      int64
}

// VerifyResult is the outcome of a comparison.
type VerifyResult struct {
	// Agree is set if the clusters hold the same objects, apart from changes made
	// after the verification began and differences that were repaired.
	Agree      bool `json:"agree"`
	ShardCount int  `json:"shard_count"`
	// ScannedShardCount is below ShardCount only with VerifyOptions.IsQuick.
	ScannedShardCount int                     `json:"scanned_shard_count"`
	Objects           map[topology.Site]int64 `json:"objects"` // Unequal only through unrepaired differences.
	DifferenceCount   int64                   `json:"difference_count"`
	RepairedCount     int64                   `json:"repaired_count"`
	Differences       []Difference            `json:"differences"` // At most MaxListedDifferences.
	// UnshippedShardCount counts the shards of both clusters that had not shipped their earlier changes
	// within ShippingTimeout. Differences omits such a change if a later write has replaced it.
	UnshippedShardCount int         `json:"unshipped_shard_count"`
	Bodies              *BodyResult `json:"bodies,omitempty"` // Nil without VerifyOptions.Bodies.
}

// Difference describes one key on which the clusters disagree.
type Difference struct {
	Bucket     string                   `json:"bucket"`
	Key        string                   `json:"key"`
	VersionID  string                   `json:"version_id,omitempty"`
	UploadID   string                   `json:"upload_id,omitempty"` // Set if the difference is in an open upload or one of its parts.
	Kind       DifferenceKind           `json:"kind"`
	Registers  []string                 `json:"registers"`
	Versions   map[topology.Site]string `json:"versions"`
	IsRepaired bool                     `json:"is_repaired"`
}

// Verify compares the records of both clusters while writes continue. Without
// options.Bodies it reads no body: a record carries its body's digests, and the scrub checks those.
func (c *Client) Verify(ctx context.Context, options VerifyOptions) (*VerifyResult, error) {
	started, shipped, err := c.waitForShipping(ctx, cmp.Or(options.ShippingTimeout, DefaultShippingTimeout))
	if err != nil {
		return nil, err
	}
	if shipped.countUnshippedShards(started) == 0 {
		c.waitForDrainRecord(ctx, shipped)
	}
	options.IsQuick = options.IsQuick && shipped.deployment.ClusterVersion >= release.VersionSettledKeys
	buckets, err := c.fetchBucketNames(ctx, shipped)
	if err != nil {
		return nil, err
	}
	v := &verification{client: c, options: options, buckets: buckets, result: VerifyResult{
		ShardCount:  shipped.deployment.ShardCount,
		Objects:     map[topology.Site]int64{},
		Differences: []Difference{},
	}}
	if options.Bodies {
		v.result.Bodies = &BodyResult{Unreadable: []UnreadableObject{}}
	}
	v.progress.ShardCount = v.result.ShardCount
	if options.OnProgress != nil {
		v.progress.ExpectedObjectCount = c.countPrimaryObjects(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(minVerifyConcurrency, len(shipped.responses)/nodesPerComparison))
	for id := range topology.ShardID(v.result.ShardCount) {
		comparison := &shardComparison{verification: v, id: id, bounds: map[topology.Site]versionBounds{}}
		comparison.includesUploads = shipped.deployment.ClusterVersion >= release.VersionKeyUnits
		for _, cluster := range topology.Clusters {
			comparison.bounds[cluster] = versionBounds{started.shards[cluster][id].Status.Version, shipped.shards[cluster][id].Status.Shipped}
			if options.Bodies {
				group.Go(func() error { return v.checkBodies(ctx, shardAddress{cluster, id}, shipped) })
			}
		}
		group.Go(func() error { return comparison.compareShard(ctx) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(v.result.Differences, func(x, y Difference) int {
		return cmp.Or(cmp.Compare(x.Bucket, y.Bucket), cmp.Compare(x.Key, y.Key))
	})
	v.result.UnshippedShardCount = shipped.countUnshippedShards(started)
	v.result.Agree = v.result.DifferenceCount == v.result.RepairedCount && v.result.UnshippedShardCount == 0 &&
		(!options.Bodies || v.result.Bodies.UnreadableCount == 0)
	return &v.result, nil
}

// waitForDrainRecord gives the control group drainRecordTimeout to record the end of a drain that has
// shipped everything. Until it has, the status shows an undrained epoch and DeleteBucket is refused.
func (c *Client) waitForDrainRecord(ctx context.Context, taken *snapshot) {
	ctx, cancel := context.WithTimeout(ctx, drainRecordTimeout)
	defer cancel()
	isUndrained := func(epoch control.EpochRecord) bool { return epoch.State == control.EpochUndrained }
	for err := error(nil); err == nil && slices.ContainsFunc(taken.deployment.Epochs, isUndrained); {
		taken, err = c.pollSnapshot(ctx)
	}
}

// countPrimaryObjects returns zero if the count is unavailable, as it is soon after an upgrade.
func (c *Client) countPrimaryObjects(ctx context.Context) (count int64) {
	if report, err := c.GetBucketUsage(ctx, 0); err == nil {
		for _, usage := range report.Buckets {
			count += usage.Objects
		}
	}
	return count
}

// waitForShipping returns two snapshots of all shards: the first that it can
// take, and one in which everything in the first is shipped or timeout has passed.
func (c *Client) waitForShipping(ctx context.Context, timeout time.Duration) (started, shipped *snapshot, err error) {
	begunAt := time.Now()
	taken, err := c.takeSnapshot(ctx)
	for ; err == nil; taken, err = c.pollSnapshot(ctx) {
		if err := taken.requireAllShards(topology.Clusters[:]...); err != nil {
			if time.Since(begunAt) >= leaderTimeout && started == nil {
				return nil, nil, err
			}
		} else {
			started, shipped = cmp.Or(started, taken), taken
		}
		if started != nil && (shipped.countUnshippedShards(started) == 0 || time.Since(started.takenAt) >= timeout) {
			return started, shipped, nil
		}
	}
	return nil, nil, err
}

// countUnshippedShards returns how many shards of both clusters have yet to ship a version that they issued before earlier, or an upload of release 1.0.0.
func (s *snapshot) countUnshippedShards(earlier *snapshot) (count int) {
	for cluster, shards := range earlier.shards {
		for id, state := range shards {
			if current := s.shards[cluster][id]; state.Status.Version.After(current.Status.Shipped) || current.HasLocalUploads {
				count++
			}
		}
	}
	return count
}

// verification is the state of one Verify.
type verification struct {
	client  *Client
	options VerifyOptions
	buckets bucketNames

	mutex    sync.Mutex
	result   VerifyResult
	progress VerifyProgress
}

// updateProgress runs update with the mutex held, and then reports the progress.
func (v *verification) updateProgress(update func()) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	update()
	if v.options.OnProgress != nil {
		v.options.OnProgress(v.progress)
	}
}
