package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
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
	Agree           bool                    `json:"agree"`
	ShardCount      int                     `json:"shard_count"`
	Objects         map[topology.Site]int64 `json:"objects"`
	DifferenceCount int64                   `json:"difference_count"`
	RepairedCount   int64                   `json:"repaired_count"`
	Differences     []Difference            `json:"differences"` // At most MaxListedDifferences.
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

// countUnshippedShards returns how many shards of both clusters have yet to ship a version that they issued before earlier.
func (s *snapshot) countUnshippedShards(earlier *snapshot) (count int) {
	for cluster, shards := range earlier.shards {
		for id, state := range shards {
			if state.Status.Version.After(s.shards[cluster][id].Status.Shipped) {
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

type shardComparison struct {
	*verification
	id     topology.ShardID
	bounds map[topology.Site]versionBounds
}

func (s *shardComparison) compareShard(ctx context.Context) error {
	for from := new(object.Key); from != nil; {
		keys, digests, err := s.digestCommonRange(ctx, *from)
		if err != nil {
			return err
		}
		request := listRequest{Range: keys}
		for partition := range partitionCount {
			if digests[0].Partitions[partition] != digests[1].Partitions[partition] {
				request.Partitions = append(request.Partitions, partition)
			}
		}
		if err := s.comparePartitions(ctx, request); err != nil {
			return err
		}
		s.updateProgress(func() {
			for index, cluster := range topology.Clusters {
				s.result.Objects[cluster] += digests[index].ObjectCount
			}
			s.progress.ObjectCount += max(digests[0].ObjectCount, digests[1].ObjectCount)
		})
		from = keys.To
	}
	s.updateProgress(func() { s.progress.FinishedShardCount++ })
	return nil
}

// digestCommonRange returns both clusters' digests of one range that starts at
// from. A cluster that stops early shortens the range, and the other repeats.
func (s *shardComparison) digestCommonRange(ctx context.Context, from object.Key) (keys keyRange, digests [2]*rangeDigest, err error) {
	keys.From = from
	for index := 0; digests[index] == nil; index = 1 - index {
		digests[index], err = callShard[*rangeDigest](ctx, s.client, shardAddress{topology.Clusters[index], s.id}, methodDigestRange, keys)
		if err != nil {
			return keys, digests, err
		}
		if next := digests[index].Next; next != nil {
			keys.To, digests[1-index] = next, nil
		}
	}
	return keys, digests, nil
}

// comparePartitions records the differences in the partitions of request.
//
// A difference counts only if a second reading shows it too. Between the reads
// of the two clusters, an object can be deleted and its tombstone collected,
// which looks like a lost record; the second reading then finds it in neither.
func (s *shardComparison) comparePartitions(ctx context.Context, request listRequest) error {
	candidates, err := s.findDifferences(ctx, request)
	if err != nil {
		return err
	}
	confirmed, err := s.recheckDifferences(ctx, request.Range, candidates)
	if err != nil {
		return err
	}
	remaining := confirmed
	if s.options.Repair {
		if remaining, err = s.repairDifferences(ctx, request.Range, confirmed); err != nil {
			return err
		}
	}
	for key, pair := range confirmed {
		_, isRemaining := remaining[key]
		s.addDifference(key, pair, !isRemaining)
	}
	return nil
}

func (s *shardComparison) findDifferences(ctx context.Context, request listRequest) (map[object.Key]recordPair, error) {
	pairs := map[object.Key]recordPair{}
	if len(request.Partitions) == 0 {
		return pairs, nil
	}
	for index, cluster := range topology.Clusters {
		summaries, err := callShard[[]recordSummary](ctx, s.client, shardAddress{cluster, s.id}, methodListRange, request)
		if err != nil {
			return nil, err
		}
		for _, summary := range summaries {
			pair := pairs[summary.Key]
			pair[index] = summary
			pairs[summary.Key] = pair
		}
	}
	maps.DeleteFunc(pairs, func(_ object.Key, pair recordPair) bool { return pair.classifyDifference(s.bounds).kind == "" })
	return pairs, nil
}

// recheckDifferences reads the keys of earlier again and returns those that still differ.
func (s *shardComparison) recheckDifferences(ctx context.Context, keys keyRange, earlier map[object.Key]recordPair) (map[object.Key]recordPair, error) {
	request := listRequest{Range: keys}
	for key := range earlier {
		request.Partitions = append(request.Partitions, findPartition(key))
	}
	pairs, err := s.findDifferences(ctx, request)
	maps.DeleteFunc(pairs, func(key object.Key, _ recordPair) bool {
		_, found := earlier[key]
		return !found
	})
	return pairs, err
}

// repairDifferences ships the diverged records and returns the keys that still differ.
func (s *shardComparison) repairDifferences(ctx context.Context, keys keyRange, pairs map[object.Key]recordPair) (map[object.Key]recordPair, error) {
	for key, pair := range pairs {
		classified := pair.classifyDifference(s.bounds)
		for index, source := range topology.Clusters {
			if !classified.isNewer[index] || classified.kind == DifferenceMissing && !slices.Contains(s.options.RestoreFrom, source) {
				continue
			}
			if _, err := callShard[struct{}](ctx, s.client, shardAddress{source, s.id}, methodRepairKey, key); err != nil {
				return nil, fmt.Errorf("repair key %q: %w", key.Name, err)
			}
		}
	}
	return s.recheckDifferences(ctx, keys, pairs)
}

func (s *shardComparison) addDifference(key object.Key, pair recordPair, isRepaired bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.result.DifferenceCount++
	if isRepaired {
		s.result.RepairedCount++
	}
	if len(s.result.Differences) < MaxListedDifferences {
		classified := pair.classifyDifference(s.bounds)
		s.result.Differences = append(s.result.Differences, Difference{
			Bucket:     s.buckets.getName(key.GetObjectKey().Bucket),
			Key:        key.GetObjectKey().Name,
			VersionID:  key.DescribeVersionID(),
			Kind:       classified.kind,
			Registers:  listRegisterNames(classified.registers),
			Versions:   map[topology.Site]string{topology.ClusterA: pair[0].formatVersions(), topology.ClusterB: pair[1].formatVersions()},
			IsRepaired: isRepaired,
		})
	}
}
