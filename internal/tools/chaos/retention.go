package chaos

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	ruleRetention history.Rule = "a drained upload is listed, and restorable if it was superseded (P1, P2)"
	// maxRestoreCount bounds the retained copies that one run restores.
	maxRestoreCount = 50
)

// lastUpload is the last write of a key's content by one cluster.
type lastUpload struct {
	*history.Operation
	wasUnshipped bool // The other cluster showed an older content in a later epoch.
}

// findLastUploads returns the last uploads by their epochs.
func findLastUploads(record *history.History) map[object.Epoch][]lastUpload {
	operationsByKey := map[uint32][]*history.Operation{}
	for operation := range record.All() {
		operationsByKey[operation.Key] = append(operationsByKey[operation.Key], operation)
	}
	uploads := map[object.Epoch][]lastUpload{}
	for _, operations := range operationsByKey {
		for _, cluster := range topology.Clusters {
			upload := findLastUpload(operations, cluster)
			if upload == nil {
				continue
			}
			version := upload.GetLatestVersion()
			wasUnshipped := slices.ContainsFunc(operations, func(read *history.Operation) bool {
				return !read.Kind.IsWrite() && read.Outcome == history.Succeeded && read.Cluster != cluster && read.IsPrimary &&
					read.Epoch > version.GetEpoch() && read.Versions[history.ContentIndex] < version
			})
			uploads[version.GetEpoch()] = append(uploads[version.GetEpoch()], lastUpload{upload, wasUnshipped})
		}
	}
	return uploads
}

// findLastUpload returns the last write of content that cluster made, if that is certainly an upload that no purge covers.
func findLastUpload(operations []*history.Operation, cluster topology.Site) (last *history.Operation) {
	for _, write := range operations {
		switch kind := write.Kind; {
		case !kind.IsUpload() && !kind.IsDelete():
		case write.Outcome == history.Unknown, kind.IsDelete() && kind != history.Delete && kind != history.BatchDelete:
			return nil
		case write.IsAcknowledgedWrite() && write.Cluster == cluster && (last == nil || write.GetLatestVersion() > last.GetLatestVersion()):
			last = write
		}
	}
	if last == nil || !last.Kind.IsUpload() {
		return nil
	}
	return last
}

// checkRetention compares the drain lists with the history, and restores superseded uploads.
// Only if losesShards is set may a drain list report lost shards.
func (l *load) checkRetention(ctx context.Context, client *admin.Client, losesShards bool, report *history.Report) error {
	restoreCount := 0
	for epoch, uploads := range findLastUploads(l.driver.GetHistory()) {
		listed := map[string]admin.DrainedKey{}
		var summary admin.DrainListSummary
		err := retryUntilSuccess(ctx, func() (err error) {
			summary, err = client.ListDrainedKeys(ctx, admin.DrainQuery{Epoch: epoch, Bucket: bucketName}, func(key admin.DrainedKey) error {
				listed[key.Key] = key
				return nil
			})
			return err
		})
		if err != nil {
			return fmt.Errorf("list the drain of epoch %d: %w", epoch, err)
		}
		if len(summary.LostShards) > 0 { // A restore or rebuild has given up this list and its copies.
			if !losesShards {
				addViolation(report, ruleRetention, "the drain list of epoch %d reports the lost shards %v, but no fault lost a shard", epoch, summary.LostShards)
			}
			continue
		}
		for _, upload := range uploads {
			switch key, found := listed[workload.GetScatteredKeyName(upload.Key)]; {
			case !upload.wasUnshipped && len(key.Superseded) < object.RegisterCount:
			case !found:
				addViolation(report, ruleRetention, "the drain list of epoch %d lacks %v", epoch, upload)
			case !slices.Contains(key.Superseded, object.RegisterNames[history.ContentIndex]):
			case !key.IsRetained:
				addViolation(report, ruleRetention, "%v was superseded and is not retained (seen unshipped: %t); the drain list has %+v", upload, upload.wasUnshipped, key)
			case restoreCount < maxRestoreCount:
				restoreCount++
				var restored gateway.WriteResult
				err := retryUntilSuccess(ctx, func() (err error) {
					restored, err = client.RestoreObject(ctx, gateway.Restoration{Bucket: bucketName, Key: key.Key, Epoch: epoch, NewKey: "restored", Overwrite: true})
					return err
				})
				if err != nil {
					return fmt.Errorf("restore %v: %w", upload, err)
				}
				if expected := l.driver.ComputeETag(upload.Operation); restored.ETag != expected {
					addViolation(report, ruleRetention, "%v was restored with the ETag %s, expected %s", upload, restored.ETag, expected)
				}
			}
		}
	}
	return nil
}
