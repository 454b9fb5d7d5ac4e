package admin

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

type shardComparison struct {
	*verification
	id     topology.ShardID
	bounds map[topology.Site]versionBounds

	includesUploads bool
}

func (s *shardComparison) compareShard(ctx context.Context) error {
	if s.options.IsQuick {
		isFinished, err := s.compareDigests(ctx)
		if err != nil || (isFinished && !s.includesUploads) {
			return err
		}
		if isFinished { // The digests omit uploads and parts, whose namespaces precede that of prefixes.
			return s.compareRange(ctx, object.NamespaceUploads.GetFirstKey(), new(object.NamespacePrefixes.GetFirstKey()))
		}
	}
	if err := s.compareRange(ctx, object.Key{}, nil); err != nil {
		return err
	}
	s.updateProgress(func() {
		s.progress.FinishedShardCount++
		s.result.ScannedShardCount++
	})
	return nil
}

// compareRange scans the keys from first up to, but excluding, end. A nil end is that of the shard.
func (s *shardComparison) compareRange(ctx context.Context, first object.Key, end *object.Key) error {
	for from := &first; from != end; {
		keys, digests, err := s.digestCommonRange(ctx, *from, end)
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
			// The digests were taken at different times. One count serves both, and addDifference corrects it.
			for _, cluster := range topology.Clusters {
				s.result.Objects[cluster] += digests[0].ObjectCount
			}
			s.progress.ObjectCount += max(digests[0].ObjectCount, digests[1].ObjectCount)
		})
		from = keys.To
	}
	return nil
}

// digestCommonRange returns both clusters' digests of one range that starts at
// from. Its To is end, unless a cluster stops early. That shortens the range, and the other repeats.
func (s *shardComparison) digestCommonRange(ctx context.Context, from object.Key, end *object.Key) (keys keyRange, digests [2]*rangeDigest, err error) {
	keys.From, keys.To, keys.IncludesUploads = from, end, s.includesUploads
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
	maps.DeleteFunc(pairs, func(_ object.Key, pair recordPair) bool { return pair.classifyDifference(s.bounds, pair).kind == "" })
	return pairs, s.removeObsoleteParts(ctx, pairs)
}

// removeObsoleteParts keeps a part in pairs only if its upload is open in both clusters. Each removes the parts of an ended upload by itself.
func (s *shardComparison) removeObsoleteParts(ctx context.Context, pairs map[object.Key]recordPair) error {
	openCounts := map[object.Key]int{}
	for key := range pairs {
		if key.GetNamespace() != object.NamespaceParts {
			continue
		}
		upload := key.GetUploadKey()
		if _, found := openCounts[upload]; !found {
			openCounts[upload] = 0
			for _, cluster := range topology.Clusters {
				record, err := callShard[*object.Record](ctx, s.client, shardAddress{cluster, s.id}, methodGetRecord, upload)
				if err != nil {
					return err
				}
				if record != nil && record.IsVisible() {
					openCounts[upload]++
				}
			}
		}
		if openCounts[upload] < len(topology.Clusters) {
			delete(pairs, key)
		}
	}
	return nil
}

// recheckDifferences reads the keys of earlier again and returns those that still differ.
func (s *shardComparison) recheckDifferences(ctx context.Context, keys keyRange, earlier map[object.Key]recordPair) (map[object.Key]recordPair, error) {
	request := listRequest{Range: keys}
	for key := range earlier {
		request.Partitions = append(request.Partitions, findPartition(key))
	}
	pairs, err := s.findDifferences(ctx, request)
	maps.DeleteFunc(pairs, func(key object.Key, pair recordPair) bool {
		earlierPair, found := earlier[key]
		return !found || pair.classifyDifference(s.bounds, earlierPair).kind == ""
	})
	return pairs, err
}

// repairDifferences ships the diverged records and returns the keys that still differ.
func (s *shardComparison) repairDifferences(ctx context.Context, keys keyRange, pairs map[object.Key]recordPair) (map[object.Key]recordPair, error) {
	for key, pair := range pairs {
		classified := pair.classifyDifference(s.bounds, pair)
		for index, source := range topology.Clusters {
			if !classified.isNewer[index] || (classified.kind == DifferenceMissing && !slices.Contains(s.options.RestoreFrom, source)) {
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
	final := pair
	if isRepaired {
		s.result.RepairedCount++
		merged := slices.MaxFunc(pair[:], func(x, y recordSummary) int { return x.Versions[0].Compare(y.Versions[0]) })
		final = recordPair{merged, merged}
	}
	for index, cluster := range topology.Clusters {
		if key.IsObjectOrVersion() {
			s.result.Objects[cluster] += final[index].countObjects() - pair[0].countObjects()
		}
	}
	if len(s.result.Differences) < MaxListedDifferences {
		classified := pair.classifyDifference(s.bounds, pair)
		s.result.Differences = append(s.result.Differences, Difference{
			Bucket:     s.buckets.getName(key.GetObjectKey().Bucket),
			Key:        key.GetObjectKey().Name,
			VersionID:  key.DescribeVersionID(),
			UploadID:   describeUploadID(key),
			Kind:       classified.kind,
			Registers:  classified.registers.ListNames(),
			Versions:   map[topology.Site]string{topology.ClusterA: pair[0].formatVersions(), topology.ClusterB: pair[1].formatVersions()},
			IsRepaired: isRepaired,
		})
	}
}

// describeUploadID returns the ID of the upload that key is, or is a part of, and otherwise "".
func describeUploadID(key object.Key) string {
	if key.GetNamespace() == object.NamespaceParts {
		key = key.GetUploadKey()
	}
	if key.GetNamespace() != object.NamespaceUploads {
		return ""
	}
	id := key.GetUploadID()
	return hex.EncodeToString(id[:])
}
