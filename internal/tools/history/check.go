package history

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// Options configures Check. The zero Options suits a history of any length that
// starts with an empty bucket and ends with final reads.
type Options struct {
	// SearchLinearizations adds a search for a linearization of the primary's
	// operations that ignores their versions. It suits up to some thousands of
	// operations per key.
	SearchLinearizations bool
	// CheckDates adds the rule for Last-Modified.
	CheckDates bool
	// LosesDeletedDates exempts the dates from before a delete. A rebuilt shard lacks those whose tombstones were collected.
	LosesDeletedDates bool
	// SkipFinalState accepts keys that have no final read on both clusters.
	SkipFinalState bool
	// MaxReplyDelay, if positive, bounds the time from a server's last lease
	// check to the client's receipt of the reply, outside Pauses. It lets the checker
	// reject a late acknowledgement of a write that began before the failover.
	MaxReplyDelay time.Duration
	// Pauses lists the periods in which a node's process was stopped.
	Pauses []Pause
	// AbandonedEpochs lists undrained epochs whose cluster was destroyed. Their
	// acknowledged writes may be lost.
	AbandonedEpochs []object.Epoch
	// FinalVersions, if set, selects the rules of a versioned bucket.
	FinalVersions *FinalVersions
	// OnStaleRead, if set, is called concurrently for each read of an undrained primary that lags the
	// other cluster. missedContent wrote or saw the content that it lacks, or is nil if it lacks only an edit.
	OnStaleRead func(read, missedContent *Operation)
}

// Check checks every operation of the history, in O(n log n) time on all cores.
func Check(history *History, options Options) Report {
	recorded := history.getView()
	report := Report{OperationCount: recorded.length}
	checkFencing(history, options, &report)
	offsets, indexes := groupByKey(recorded)

	const batchSize = 64
	keyCount := len(offsets) - 1
	var nextKey atomic.Int64
	var workers sync.WaitGroup
	checkers := make([]keyChecker, runtime.GOMAXPROCS(0))
	for index := range checkers {
		checker := &checkers[index]
		checker.options = options
		workers.Go(func() {
			for first := 0; first < keyCount; {
				first = int(nextKey.Add(batchSize)) - batchSize
				for key := first; key < min(first+batchSize, keyCount); key++ {
					checker.checkKey(uint32(key), recorded, indexes[offsets[key]:offsets[key+1]])
				}
			}
		})
	}
	workers.Wait()
	for index := range checkers {
		report.Add(checkers[index].report)
	}
	return report
}

// groupByKey is a counting sort: indexes[offsets[key]:offsets[key+1]] are the operations on key.
func groupByKey(recorded view) (offsets, indexes []uint32) {
	keyCount := 0
	for index := range recorded.length {
		keyCount = max(keyCount, int(recorded.getOperation(index).Key)+1)
	}
	offsets = make([]uint32, keyCount+2)
	for index := range recorded.length {
		offsets[recorded.getOperation(index).Key+2]++
	}
	for key := 1; key < len(offsets); key++ {
		offsets[key] += offsets[key-1]
	}
	indexes = make([]uint32, recorded.length)
	for index := range recorded.length {
		next := &offsets[recorded.getOperation(index).Key+1]
		indexes[*next] = uint32(index)
		*next++
	}
	return offsets[:keyCount+1], indexes
}

// keyChecker checks one key at a time and reuses its buffers.
type keyChecker struct {
	options Options
	report  Report

	key      uint32
	answered []*Operation // In order of Start.
	// unknown holds the writes that may or may not have committed.
	unknown     []*Operation
	refused     []*Operation
	commits     []commit // In version order.
	deletes     []*commit
	completions []completion
}

func (c *keyChecker) checkKey(key uint32, recorded view, indexes []uint32) {
	c.key, c.answered, c.unknown, c.refused = key, c.answered[:0], c.unknown[:0], c.refused[:0]
	for _, index := range indexes {
		c.classifyOperation(recorded.getOperation(int(index)))
	}
	slices.SortFunc(c.answered, func(x, y *Operation) int { return cmp.Compare(x.Start, y.Start) })
	if c.options.FinalVersions != nil {
		c.checkVersionedKey()
		return
	}
	c.collectCommits()
	c.checkRealTimeOrder()
	c.checkSelfCopies()
	c.checkAbsentKeyEdits()
	c.checkFinalState()
	if c.options.CheckDates {
		c.checkDates()
	}
	if c.options.SearchLinearizations {
		c.checkLinearizability()
	}
}

func (c *keyChecker) classifyOperation(operation *Operation) {
	isWrite := operation.Kind.IsWrite()
	switch {
	case operation.IsAcknowledgedWrite():
		c.report.AcknowledgedWriteCount++
	case isWrite && operation.Outcome == Unknown:
		c.report.UnknownWriteCount++
	case !isWrite && operation.Outcome.IsAnswer():
		c.report.AnsweredReadCount++
	}
	if operation.Pull != PullNone {
		c.report.PulledCount++
	}
	if !isWellFormed(operation) {
		c.addViolation(RuleReply, "%v", operation)
		return
	}
	switch {
	case operation.Outcome.IsAnswer() && !c.isAbandoned(operation):
		c.answered = append(c.answered, operation)
		if isWrite && operation.Outcome == NotFound {
			c.refused = append(c.refused, operation)
		}
	case !isWrite:
	case operation.Outcome == Refused || operation.Outcome == NotFound:
		c.refused = append(c.refused, operation)
	default:
		c.unknown = append(c.unknown, operation)
	}
}

func isWellFormed(operation *Operation) bool {
	switch {
	case operation.Outcome == Unexpected:
		return false
	case operation.Outcome == NotFound:
		return !operation.Kind.IsUpload() && !operation.Kind.IsDelete()
	case operation.Outcome != Succeeded:
		return true
	case operation.Kind.IsWrite():
		return operation.GetLatestVersion() != 0 && (!operation.Kind.IsBound() || operation.Versions[ContentIndex] != 0)
	}
	return !slices.Contains(operation.Versions[:], 0)
}

// isAbandoned reports whether an answer may depend on state that was destroyed with its cluster.
func (c *keyChecker) isAbandoned(operation *Operation) bool {
	abandoned := c.options.AbandonedEpochs
	if len(abandoned) == 0 || getClaimedEpoch(operation) > slices.Max(abandoned) { // A rebuilt cluster has only what had shipped.
		return false
	}
	return !operation.IsFinal && slices.ContainsFunc(abandoned, func(epoch object.Epoch) bool {
		if operation.Cluster != topology.GetOwner(epoch) {
			return false
		}
		return operation.GetLatestVersion() == 0 ||
			slices.ContainsFunc(operation.Versions[:], func(version Version) bool { return version.GetEpoch() == epoch })
	})
}

func (c *keyChecker) addViolation(rule Rule, format string, arguments ...any) {
	c.report.addViolation(rule, c.key, format, arguments...)
}
