package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/tools/archive"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// OldObjects describes the objects that a benchmark's bucket has before its preload.
type OldObjects struct {
	OldObjectCount int `json:"old_objects,omitempty"`
	// OldChangePercent of all writes upload over old objects, each a different one, in place of new keys.
	OldChangePercent int `json:"old_change_percent,omitempty"`
	// AreOldVersionsNull says that a versioned bucket got them before it had versioning.
	AreOldVersionsNull bool `json:"old_null_versions,omitempty"`
}

func (o OldObjects) validate() error {
	if err := checkRange("the old object count", o.OldObjectCount, 0, archive.MaxObjectCount); err != nil {
		return err
	}
	return checkRange("the percentage of changes to old objects", o.OldChangePercent, 0, workload.NewUploadPercent)
}

// findOldName returns the old object, if any, that stands in for the new key with the given number.
func (o OldObjects) findOldName(newKeyNumber uint32) (name string, isOld bool) {
	countOld := func(keyCount uint64) uint64 { return keyCount * uint64(o.OldChangePercent) / workload.NewUploadPercent }
	number, objects := countOld(uint64(newKeyNumber)), archive.Archive{ObjectCount: uint64(o.OldObjectCount)}
	if number >= objects.ObjectCount || number == countOld(uint64(newKeyNumber)+1) {
		return "", false
	}
	return objects.FormatName(objects.PermuteIndex(number)), true
}

// getKeyName returns the name of a key of the generator's partition.
func (g *Generator) getKeyName(key uint32) string {
	partition := g.assignment.Partition
	if firstNewKey := g.getFirstProbeKey() + lagProbeCount; key >= firstNewKey {
		if name, isOld := g.assignment.Load.findOldName(partition.GetGlobalKey(key - firstNewKey)); isOld {
			return name
		}
	}
	return workload.GetScatteredKeyName(partition.GetGlobalKey(key))
}

// seedOldObjects stops both clusters, writes the old objects of load for the empty bucket into their indexes, and starts them again.
func (r *run) seedOldObjects(ctx context.Context, bucketName string, load Load) error {
	r.printProgress("Writing %s old objects directly into the indexes of both clusters.", formatCount(load.OldObjectCount))
	configuration, err := r.deployment.operator.DownloadCatalog(ctx)
	if err != nil {
		return err
	}
	bucket := configuration.GetBucket(bucketName)
	if bucket == nil {
		return fmt.Errorf("the catalog lacks bucket %q", bucketName)
	}
	if _, err := r.deployment.operator.Compact(ctx); err != nil { // It flushes every replica.
		return err
	}
	objects := archive.Archive{Bucket: bucket.ID, Owner: bucket.Owner, ObjectCount: uint64(load.OldObjectCount), IsVersioned: load.IsVersioned && !load.AreOldVersionsNull}
	primary, standby := r.primary.String(), r.primary.GetPeer().String()
	for _, words := range [][]string{
		{"stop-cluster", standby}, {"stop-cluster", primary}, objects.FormatFault(),
		{"drop-caches", primary}, {"drop-caches", standby}, {"start-cluster", primary}, {"start-cluster", standby},
	} {
		if _, err := r.applyFault(ctx, words...); err != nil {
			return err
		}
	}
	agreed, err := r.waitUntilClustersAgree(ctx)
	r.primary = agreed.primary
	return err
}

// verifyOldObjects compares all records of both clusters, because the history has only the keys that the benchmark changed.
func (f *failback) verifyOldObjects(ctx context.Context) error {
	startedAt := time.Now()
	quick, err := f.deployment.admin.Verify(ctx, admin.VerifyOptions{IsQuick: true})
	if err != nil {
		return err
	}
	f.result.QuickVerifySeconds = time.Since(startedAt).Seconds()
	f.printProgress("The digests were compared in %.1f s, and %d shards needed a scan. Comparing all records of both clusters.", f.result.QuickVerifySeconds, quick.ScannedShardCount)
	startedAt = time.Now()
	result, err := f.deployment.admin.Verify(ctx, admin.VerifyOptions{})
	if err != nil {
		return err
	}
	f.result.VerifySeconds = time.Since(startedAt).Seconds()
	differenceCount := max(result.DifferenceCount, countIf(!result.Agree || !quick.Agree))
	f.result.ViolationCount += int(differenceCount)
	f.result.addGate("differences between the clusters", float64(differenceCount), 0)
	f.printProgress("%s objects on a and %s on b, with %d differences.", formatCount(result.Objects[topology.ClusterA]), formatCount(result.Objects[topology.ClusterB]), differenceCount)
	return nil
}
