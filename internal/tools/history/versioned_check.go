package history

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/topology"
)

// The rules of a bucket with versioning enabled, whose concurrent clients send no version ID and so remove no version.
// The final listing orders a key's versions, and the other rules are checked against that order.

// VersionHash stands for an S3 version ID or an ETag. Zero is none.
type VersionHash uint64

// HashVersionText returns the VersionHash of text.
func HashVersionText(text []byte) VersionHash {
	if len(text) == 0 {
		return 0
	}
	return VersionHash(xxh3.Hash(text))
}

// ListedVersion is one entry of a listing of versions.
type ListedVersion struct {
	ID       VersionHash
	ETag     VersionHash // Zero for a delete marker.
	IsLatest bool
}

// FinalVersions is what a versioned bucket lists after all writes have ended and replication has finished.
type FinalVersions struct {
	// Listed holds each cluster's versions by key, newest first.
	Listed [topology.ClusterB + 1][][]ListedVersion
	// HashETag returns the hash of the ETag of the body with the given value. It is called concurrently.
	HashETag func(body Value) VersionHash
}

func (f *FinalVersions) getListed(cluster topology.Site, key uint32) []ListedVersion {
	if int(key) >= len(f.Listed[cluster]) {
		return nil
	}
	return f.Listed[cluster][key]
}

// rankedVersion is a listed version. Its rank is its index in versionedKey.versions, which is oldest first.
type rankedVersion struct {
	ListedVersion
	write *Operation // Nil if it was not acknowledged.
}

// versionedKey checks one key of a versioned bucket.
type versionedKey struct {
	*keyChecker
	versions []rankedVersion
	ranks    map[VersionHash]int
}

func addsVersion(kind Kind) bool { return kind.IsUpload() || kind.IsDelete() || kind.IsSelfCopy() }

// checkVersionedKey replaces the rules of an unversioned key. It needs answered, in order of Start.
func (c *keyChecker) checkVersionedKey() {
	if len(c.answered)+len(c.unknown) == 0 {
		return
	}
	listed := c.options.FinalVersions.getListed(topology.ClusterA, c.key)
	if other := c.options.FinalVersions.getListed(topology.ClusterB, c.key); !slices.Equal(listed, other) {
		c.addViolation(RuleFinalState, "cluster a lists %d versions and cluster b %d, and the lists differ", len(listed), len(other))
		return
	}
	c.report.FinalKeyCount++
	c.report.FinalVersionCount += len(listed)
	k := versionedKey{keyChecker: c, ranks: make(map[VersionHash]int, len(listed))}
	for index, version := range slices.Backward(listed) {
		if _, isRepeated := k.ranks[version.ID]; isRepeated || version.IsLatest != (index == 0) {
			c.addViolation(RuleFinalState, "entry %d of the listing repeats a version ID, or has IsLatest %t", index, version.IsLatest)
			return
		}
		k.ranks[version.ID] = len(k.versions)
		k.versions = append(k.versions, rankedVersion{ListedVersion: version})
	}
	if k.matchWrites() {
		k.checkListedOrder()
		k.checkCurrentReads()
		k.checkFinalMetadata()
	}
}

// matchWrites reports whether each acknowledged write has its own version, and writes of unknown outcome can explain the others.
func (k *versionedKey) matchWrites() bool {
	unmatchedCount := len(k.versions)
	for _, write := range k.answered {
		if !write.IsAcknowledgedWrite() || !addsVersion(write.Kind) {
			continue
		}
		rank, found := k.ranks[write.VersionID]
		if !found || k.versions[rank].write != nil {
			k.addViolation(RuleFinalState, "%v has no version of its own in the listing", write)
			return false
		}
		k.versions[rank].write = write
		unmatchedCount--
	}
	for _, write := range k.unknown {
		if addsVersion(write.Kind) {
			unmatchedCount--
		}
	}
	if unmatchedCount > 0 {
		k.addViolation(RuleProvenance, "no write accounts for %d of the %d listed versions", unmatchedCount, len(k.versions))
	}
	return unmatchedCount <= 0
}

// checkListedOrder checks each version's ETag, and that uploads and delete markers are in version order.
func (k *versionedKey) checkListedOrder() {
	var previous *Operation // The last upload or delete.
	for rank, version := range k.versions {
		write := version.write
		if write == nil {
			continue
		}
		hasETag := version.ETag == 0
		if write.Kind.IsUpload() {
			hasETag = version.ETag == k.options.FinalVersions.HashETag(write.Values[ContentIndex])
		} else if write.Kind.IsSelfCopy() {
			hasETag = k.hasSource(rank)
		}
		if !hasETag {
			k.addViolation(RuleProvenance, "the version of %v is listed with another ETag", write)
		}
		if previous != nil && previous.GetLatestVersion() >= write.GetLatestVersion() {
			k.addViolation(RuleVersionOrder, "%v is listed above %v", write, previous)
		}
		if !write.Kind.IsSelfCopy() {
			previous = write
		}
	}
}

// hasSource reports whether the self-copy at rank has the ETag of a version that was current while it ran.
// As in Amazon S3, a copy reads its source before it writes, so a concurrent write may lie between the two.
func (k *versionedKey) hasSource(rank int) bool {
	copied := k.versions[rank]
	for _, source := range slices.Backward(k.versions[:rank]) {
		if source.ETag == copied.ETag {
			return source.ETag != 0
		}
		if write := source.write; write != nil && write.End < copied.write.Start && write.Cluster == copied.write.Cluster {
			return false
		}
	}
	return false
}

// rankProof is an operation that wrote or saw the version of a rank.
type rankProof struct {
	operation *Operation
	rank      int
}

// checkCurrentReads is checkRealTimeOrder for the rank of the current version.
func (k *versionedKey) checkCurrentReads() {
	floors := [topology.ClusterB + 1]rankProof{topology.ClusterA: {rank: -1}, topology.ClusterB: {rank: -1}}
	var unfinished []rankProof
	for _, operation := range k.answered {
		unfinished = slices.DeleteFunc(unfinished, func(proof rankProof) bool {
			hasEnded, floor := proof.operation.End < operation.Start, &floors[proof.operation.Cluster]
			if hasEnded && proof.rank > floor.rank {
				*floor = proof
			}
			return hasEnded
		})
		if operation.Kind.IsWrite() && (operation.Outcome != Succeeded || !addsVersion(operation.Kind)) {
			continue
		}
		rank, isKnown := k.findShownRank(operation)
		if !isKnown {
			continue
		}
		bound, peer := floors[operation.Cluster], floors[operation.Cluster.GetPeer()]
		isUpToDate := operation.IsFinal || (operation.IsPrimary && (operation.IsDrained || operation.Pull == PullMerged))
		if peer.rank > bound.rank && (isUpToDate || operation.Kind.IsUpload() || operation.Kind.IsDelete()) {
			bound = peer
		} else if peer.rank > rank && operation.IsPrimary && !operation.Kind.IsWrite() && k.options.OnStaleRead != nil {
			k.options.OnStaleRead(operation, peer.operation)
		}
		if rank < bound.rank || (operation.IsFinal && rank != len(k.versions)-1) {
			k.addViolation(RuleFreshness, "%v has version %d of %d, after %v", operation, rank+1, len(k.versions), bound.operation)
			return
		}
		unfinished = append(unfinished, rankProof{operation, rank})
	}
}

// findShownRank returns the rank of the version that operation added or read, or -1 if it found none.
func (k *versionedKey) findShownRank(operation *Operation) (rank int, isKnown bool) {
	if operation.VersionID == 0 && operation.Outcome == NotFound {
		return -1, operation.Kind == Get || operation.Kind == Head // Only these name a delete marker.
	}
	rank, isKnown = k.ranks[operation.VersionID]
	if !isKnown {
		k.addViolation(RuleProvenance, "the version ID of %v is not in the listing", operation)
		return rank, false
	}
	version := k.versions[rank]
	isMarker := operation.Outcome == NotFound || operation.Kind.IsDelete()
	hasOtherBody := operation.Observed.Has(1<<ContentIndex) && k.options.FinalVersions.HashETag(operation.Values[ContentIndex]) != version.ETag
	if isMarker != (version.ETag == 0) || hasOtherBody || (version.write != nil && version.write.Start > operation.End) {
		k.addViolation(RuleProvenance, "%v does not show the version of %v", operation, version.write)
		return rank, false
	}
	return rank, true
}

// checkFinalMetadata compares the final reads with a single store that has run the writes in version order.
// It skips an ACL that a self-copy has restated, a write that a concurrent self-copy may have missed, and a key with a write of unknown outcome.
func (k *versionedKey) checkFinalMetadata() {
	if len(k.unknown) > 0 {
		return
	}
	writes := slices.DeleteFunc(slices.Clone(k.answered), func(operation *Operation) bool { return !operation.IsAcknowledgedWrite() })
	slices.SortFunc(writes, func(x, y *Operation) int { return cmp.Compare(x.GetLatestVersion(), y.GetLatestVersion()) })
	var sources [len(Values{})]*Operation
	for _, write := range writes {
		for index := range sources {
			if write.Kind.GetWrittenRegisters().Has(1 << index) {
				sources[index] = write
			}
		}
	}
	for index, source := range sources {
		isConcurrentCopy := func(write *Operation) bool {
			return write.Kind.IsSelfCopy() && write.Start <= source.End && write.GetLatestVersion() > source.GetLatestVersion()
		}
		if source == nil || (index == ACLIndex && source.Kind.IsSelfCopy()) || slices.ContainsFunc(writes, isConcurrentCopy) {
			continue
		}
		for _, read := range k.answered {
			if read.IsFinal && read.Observed.Has(1<<index) && read.Values[index] != source.Values[index] {
				k.addViolation(RuleFinalState, "%v does not show %v", read, source)
				return
			}
		}
	}
}
