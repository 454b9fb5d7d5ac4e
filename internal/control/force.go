package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// A forced failover cannot know what the replaced control group committed after
// the survivor's last contact with it. It skips enough numbers to stay above them.
const (
	forcedEpochGap    = 1000
	forcedRevisionGap = 1 << 32
)

// ForceFailover returns the first Configuration of a new control group on the
// available nodes of cluster, with an epoch of that cluster pending.
func (c *Configuration) ForceFailover(cluster topology.Site, available []topology.Node) (*Configuration, error) {
	return c.ForceFailoverAfter(c.GetGeneration(), cluster, available)
}

// ForceFailoverAfter is ForceFailover to a group that also replaces the given generation, which is at least that of c.
func (c *Configuration) ForceFailoverAfter(generation uint32, cluster topology.Site, available []topology.Node) (*Configuration, error) {
	if err := c.checkPromotable(cluster); err != nil {
		return nil, err
	}
	next, err := c.clone()
	if err != nil {
		return nil, err
	}
	next.Pending = &EpochRecord{Epoch: c.getNextEpoch(cluster), Reason: ReasonForced, State: EpochPending}
	for next.GetGeneration() <= generation || next.GetForcedCluster() != cluster {
		next.Forks = append(next.Forks, c.CatalogRevision)
		next.Revision += forcedRevisionGap
		next.CatalogRevision += forcedRevisionGap
		next.Pending.Epoch += forcedEpochGap
	}
	next.TopologyRevision = next.Revision
	next.SkipsEpochs = true
	next.AwaitedNodes = c.ListAwaitedNodes(cluster.GetPeer())
	next.SeedWatermarks = c.SeedWatermarks.MergeWatermarks(c.getImpliedWatermarks(c.GetPrimary()))
	if c.ClusterVersion >= release.VersionKeyUnits {
		next.MergedRevisions = c.getHistory()
	}
	next.Voters = placement.ChooseVoters(available, c.Voters, cluster)
	next.InitialVoters, next.DepartingVoters, next.IsWitnessWeighted = next.Voters, nil, false
	return next, nil
}

// RequestCompleteCopy sets the ForcedIncarnation of the forced cluster in c, the first Configuration of a new control group.
// It does nothing during a restore, which ends only with the peer's copy to the incarnation of its Raft group.
func (c *Configuration) RequestCompleteCopy() {
	cluster := c.Clusters[c.GetForcedCluster()]
	if c.ClusterVersion >= release.VersionKeyUnits && len(cluster.ListRestoringShards()) == 0 {
		// The epoch keeps the number above those of the replaced control group.
		cluster.ForcedIncarnation = max(cluster.getHighestIncarnation()+1, uint32(c.Pending.Epoch))
	}
}

// CheckReconciled returns an error if cluster is the standby and has Reconciling set.
func (c *Configuration) CheckReconciled(cluster topology.Site) error {
	if cluster != c.GetPrimary().GetPeer() || !c.Clusters[cluster].Reconciling {
		return nil
	}
	return newInvalidError(`cluster %s may run on old disks and has no complete copy yet; start cluster %s or restore its shards, `+
		`or promote %[1]s as it is with "epochstore failover --to %[1]s --force --confirm-stopped %[2]s"`, cluster, cluster.GetPeer())
}

// GetForcedCluster returns the cluster whose forced failover started the control group, which must not be the first.
// Cluster b takes the odd generations and a the even ones. If each is forced
// without the other's knowledge, one of the two groups then replaces the other.
func (c *Configuration) GetForcedCluster() topology.Site {
	if c.GetGeneration()%2 == 1 {
		return topology.ClusterB
	}
	return topology.ClusterA
}

// RecoverBuckets adds buckets that only a replaced control group knew, so that
// the objects which drain into them can be read. A bucket whose name has been
// taken since gets a suffix. A missing owner is added without access keys.
// It also recovers that group's changes to the settings of other buckets, and its revocations.
// From release.VersionKeyUnits on, MergeCatalog replaces it.
type RecoverBuckets struct {
	Generation    int // The first one that lacks Buckets.
	Buckets       []*Bucket
	Owners        map[object.UserID]*User
	RevokedKeyIDs []string `json:",omitempty"`
}

// FindLostBuckets returns the buckets that c has created or changed, and the keys that it has revoked, since the forced
// failover which led to next branched off. next must have its Catalog.
func (c *Configuration) FindLostBuckets(next *Configuration) RecoverBuckets {
	lost := RecoverBuckets{Generation: len(c.Forks) + 1, Owners: map[object.UserID]*User{}}
	if len(next.Forks) <= len(c.Forks) || c.Catalog == nil {
		return lost
	}
	fork := next.Forks[len(c.Forks)]
	for row := range c.iterateChanges(rowPosition{}) {
		if row.Bucket == nil {
			continue
		}
		restricted := c.restrictUnorderedSettings(row.Bucket, next)
		// The rows of format 1 have no Revision, but a bucket's ID is the revision of its creation.
		if bucket := cmp.Or(restricted, row.Bucket); restricted != nil || max(row.Revision, uint64(bucket.ID)) > fork {
			lost.Buckets, lost.Owners[bucket.Owner] = append(lost.Buckets, bucket), c.GetUser(bucket.Owner)
		}
	}
	for row := range next.iterateChanges(rowPosition{}) {
		if row.AccessKey != nil && c.hasRevoked(row, next) {
			lost.RevokedKeyIDs = append(lost.RevokedKeyIDs, row.Name)
		}
	}
	return lost
}

// hasRevoked reports whether c may have had the access key in a row of next, which is of a later generation, and no longer has it.
func (c *Configuration) hasRevoked(row *catalogRow, next *Configuration) bool {
	return !c.hasValueOf(row) && (c.hasRecordedRevocation(row) || c.orderFirstFormatKey(row, next) != keyAfterFork)
}

// hasRecordedRevocation reports whether a tombstone or a revision shows that c has revoked the access key in a row of a later generation.
// Below release.VersionKeyUnits a row does not keep the revision of its creation, and c may have lost its tombstone.
func (c *Configuration) hasRecordedRevocation(row *catalogRow) bool {
	if own, found := c.rows[kindAccessKey].Get(row.Name); found {
		return own.isTombstone()
	}
	return row.Revision != 0 && c.hasDeleted(row)
}

// PlanCommands returns the commands that apply r to next, with public access blocked for each bucket that loses its name.
// The submitter sets the block because the effect of RecoverBuckets is released. Another bucket can take a name
// before the commands apply, so unless isComplete, the caller plans again from their result.
func (r RecoverBuckets) PlanCommands(next *Configuration) (commands []Command, isComplete bool) {
	isComplete, r.Buckets = true, slices.Clone(r.Buckets)
	for index, bucket := range r.Buckets {
		current, isNew := next.FindBucketByID(bucket.ID), r.isNewBucket(next, bucket.ID)
		if (isNew && next.GetBucket(bucket.Name) != nil) || (current != nil && current.Name != bucket.Name) {
			// This revision is above every change in the replaced group, and below every change in a later one.
			r.Buckets[index] = new(*bucket)
			r.Buckets[index].blockPublicAccess(uint64(r.Generation) * forcedRevisionGap)
		}
		isComplete = isComplete && !isNew
	}
	return r.splitCommand(), isComplete
}

// isNewBucket reports whether the bucket id of r was created after the fork, and c has yet to recover it.
func (r RecoverBuckets) isNewBucket(c *Configuration, id object.BucketID) bool {
	return !slices.Contains(c.RecoveredBuckets, id) && uint64(id) > c.Forks[r.Generation-1]
}

// splitCommand splits r into commands that fit a log entry even if every bucket has the largest settings.
func (r RecoverBuckets) splitCommand() (commands []Command) {
	const batchSize = 4
	for keyIDs := range slices.Chunk(r.RevokedKeyIDs, maxCatalogTombstones) {
		commands = append(commands, RecoverBuckets{Generation: r.Generation, RevokedKeyIDs: keyIDs})
	}
	for buckets := range slices.Chunk(r.Buckets, batchSize) {
		batch := RecoverBuckets{Generation: r.Generation, Buckets: buckets, Owners: map[object.UserID]*User{}}
		for _, bucket := range buckets {
			batch.Owners[bucket.Owner] = r.Owners[bucket.Owner]
		}
		commands = append(commands, batch)
	}
	return commands
}

func (r RecoverBuckets) apply(c *Configuration, _ time.Time) error {
	if err := c.checkGeneration(r.Generation); err != nil {
		return err
	}
	c.recoverRevocations(r.RevokedKeyIDs)
	for _, bucket := range r.Buckets {
		// Every returning node submits the bucket.
		if !r.isNewBucket(c, bucket.ID) {
			c.recoverSettings(bucket)
			continue
		}
		addSuffix := func(name string) string { return fmt.Sprintf("%.30s-recovered-%d", name, bucket.ID) }
		var rows []catalogRow
		if c.GetUser(bucket.Owner) == nil {
			owner := *r.Owners[bucket.Owner]
			if c.FindUser(owner.Name) != nil {
				owner.Name = addSuffix(owner.Name)
			}
			rows = append(rows, newUserRow(owner))
		}
		recovered := *bucket
		recovered.Deleting, recovered.DeletionRevision = false, 0
		if c.GetBucket(recovered.Name) != nil {
			recovered.Name = addSuffix(recovered.Name)
		}
		if c.GetBucket(recovered.Name) != nil {
			return fmt.Errorf("%w: bucket name %q is in use", ErrConflict, recovered.Name)
		}
		c.changeCatalog(append(rows, newBucketRow(recovered))...)
		c.RecoveredBuckets = append(c.RecoveredBuckets, bucket.ID)
	}
	return nil
}
