package admin

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// maxDigestAttemptCount is the number of comparisons of a shard's digests before its scan. A change of leader or a purge can spoil one.
const maxDigestAttemptCount = 3

// compareDigests reports whether the shard needs no scan: its digests agree, or it has earlier changes to ship, for which Verify fails anyway.
func (s *shardComparison) compareDigests(ctx context.Context) (isFinished bool, err error) {
	var objectCount int64
	for _, bounds := range s.bounds {
		isFinished = isFinished || bounds.started.After(bounds.shipped)
	}
	for attempt := 0; attempt < maxDigestAttemptCount && !isFinished && err == nil; attempt++ {
		objectCount, isFinished, err = s.attemptDigestComparison(ctx)
	}
	if isFinished {
		s.updateProgress(func() {
			for _, cluster := range topology.Clusters {
				s.result.Objects[cluster] += objectCount
			}
			s.progress.ObjectCount += objectCount
			s.progress.FinishedShardCount++
		})
	}
	return isFinished, err
}

// attemptDigestComparison compares the digests without the keys that change meanwhile, and the records of those keys one by one.
func (s *shardComparison) attemptDigestComparison(ctx context.Context) (objectCount int64, isEqual bool, err error) {
	var ids [2]string
	for index, cluster := range topology.Clusters {
		if ids[index], err = callShard[string](ctx, s.client, shardAddress{cluster, s.id}, methodStartRecording, struct{}{}); ids[index] == "" {
			return 0, false, err
		}
	}
	var keys []object.Key
	for _, awaitsShipping := range [...]bool{true, false} { // A cluster has recorded the changes in flight once the other has shipped.
		for index, cluster := range topology.Clusters {
			request := recordingRequest{ID: ids[index], AwaitsShipping: awaitsShipping}
			recorded, err := callShard[recordedKeys](ctx, s.client, shardAddress{cluster, s.id}, methodListRecordedKeys, request)
			if !recorded.IsValid {
				return 0, false, err
			}
			keys = append(keys, recorded.Keys...)
		}
	}
	slices.SortFunc(keys, object.Key.Compare)
	keys = slices.Compact(keys)
	var results [2]recordingResult
	for index, cluster := range topology.Clusters {
		request := recordingRequest{ID: ids[index], Keys: keys}
		if results[index], err = callShard[recordingResult](ctx, s.client, shardAddress{cluster, s.id}, methodFinishRecording, request); !results[index].IsValid {
			return 0, false, err
		}
	}
	for index := range keys {
		// Without an earlier reading, a version that only the receiver shows is no difference: its issuer may have been read first.
		if pair := (recordPair{results[0].Summaries[index], results[1].Summaries[index]}); pair.classifyDifference(s.bounds, recordPair{}).kind != "" {
			return 0, false, nil
		}
	}
	return results[0].Total.RecordCount, results[0].Total.Subtract(results[0].Selected) == results[1].Total.Subtract(results[1].Selected), nil
}
