package keysearch

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/release"
)

var (
	maxWriteCount      = flag.Int("search.writes", 2, "the most writes in a history, after its setup")
	maxEpochWriteCount = flag.Int("search.epoch-writes", 1, "the most writes in one epoch")
	maxFailoverCount   = flag.Int("search.failovers", 1, "the most failovers in a history")
	maxLinkEventCount  = flag.Int("search.events", 0, "the most events on the link in a history, before its drain")
	sampleSize         = flag.Int("search.sample", 0, "if positive, run only so many random histories of each length, to reach longer ones")
	printedCount       = flag.Int("search.print", 10, "the most counterexamples to print for each space")
	replayedHistory    = flag.String("search.replay", "", "a history for TestReplay to trace, as \"SETUP | STEPS\"")
)

// historiesPerDeployment bounds the memory of a deployment, whose disks are in memory.
const historiesPerDeployment = 200

// space is the set of histories that start with one of setups, and mix writes with every failover and event on the link.
type space struct {
	name   string
	setups []string // Both clusters have the writes of a setup.
	writes string
	bounds bounds // A higher flag overrides each.
}

// bounds limits the length of a history. A space with few kinds of writes can afford more than the flags' defaults.
type bounds struct{ writeCount, epochWriteCount, failoverCount int }

var spaces = []space{
	{"unversioned", []string{"", "put-public"}, "put-public put-deferred-private create delete set-private set-public tag copy-private copy-public", bounds{}},
	{"grantee", []string{"put-guest", "put-public+guest", "enable put-guest"}, "put-private put-guest delete set-private set-guest guest-set-public+guest guest-set-private", bounds{}},
	{"removals", []string{"enable put-public put-public", "enable put-public put-public delete", "put-public enable put-private"}, "put-deferred-public delete delete@1 delete@2 set-private set-public tag", bounds{}},
	{"edits", []string{"enable", "enable put-public"}, "put-public put-private put-deferred-public delete delete@1 set-private set-public set-private@1 set-public@2 tag", bounds{}},
	{"copies", []string{"enable put-public", "put-public enable", "enable put-private put-public suspend"}, "put-private delete delete@1 delete@2 set-private tag copy-private copy-public", bounds{}},
	{"suspended", []string{"put-public suspend", "enable put-public suspend", "put-public enable put-public suspend"}, "put-public put-deferred-private delete delete@1 set-private set-public set-public@1 enable", bounds{}},
	{"enabling", []string{"", "put-public"}, "enable suspend put-public delete delete@1 set-private set-public copy-private", bounds{}},
	{"purges", []string{"put-public", "enable put-public"}, "put-deferred-public purge set-private bound-set-public copy-public", bounds{}},
	{"chunked", []string{"", "put-public", "enable put-public"}, "put-chunked-private put-chunked-public create delete@1 set-private", bounds{}},
	{"regrants", []string{"enable put-public", "enable put-public put-public"}, "put-public put-deferred-guest delete@1 set-guest copy-guest", bounds{}},
	{"null-copies", []string{""}, "put-deferred-private enable copy-private", bounds{4, 3, 2}},
	{"siblings", []string{"enable put-public"}, "copy-public set-private tag delete@1", bounds{3, 2, 2}},
	{"sibling-edits", []string{"enable put-private"}, "copy-private copy-public bound-set-public tag@1", bounds{3, 2, 2}},
	{"sibling-grants", []string{"enable put-public+guest"}, "copy-private copy-public copy-public+guest set-public@1 guest-tag@1", bounds{3, 2, 2}},
	{"sibling-conditions", []string{"enable put-public"}, "copy-private copy-public dated-set-public bound-set-private", bounds{3, 2, 2}},
	{"sibling-tags", []string{"enable put-guest"}, "copy-guest bound-tag dated-tag guest-tag", bounds{3, 2, 2}},
	{"tagging-copies", []string{"enable put-public"}, "copy-public dated-tagging-copy-public tag", bounds{3, 2, 2}},
	{"copy-grantees", []string{"enable put-guest"}, "set-guest copy-guest guest-set-public+guest", bounds{3, 2, 2}},
	{"bound-grantees", []string{"put-guest"}, "put-public+guest bound-set-guest guest-set-public+guest", bounds{3, 2, 2}},
	{"bound-copies", []string{"enable put-public+guest"}, "copy-private copy-public+guest bound-copy-public dated-copy-public", bounds{2, 1, 2}},
	{"ceilings", []string{"put-public", "enable put-private", "put-private enable put-public suspend"}, "put-chunked-private put-chunked-public put-deferred-public delete@1 set-private set-public set-public@2 tag tag@2 copy-public", bounds{2, 2, 1}},
	{"uncoverings", []string{"enable put-public"}, "put-deferred-private put-private delete@1 to-standby@1 to-primary@1", bounds{3, 2, 1}},
	{"null-removals", []string{"enable put-private suspend"}, "put-deferred-private delete@null copy-public", bounds{4, 3, 1}},
	{"multipart-copies", []string{"put-public tag", "enable put-public", "put-public suspend"}, "put-private delete set-private tag multipart-copy-private multipart-copy-public", bounds{}},
	{"resets", []string{"put-public", "enable put-public", "put-public suspend"}, "put-private put-public set-private copy-private document-public", bounds{3, 2, 1}},
	{"strict-edits", []string{"enable put-private", "enable put-public put-public", "put-public enable", "enable put-private suspend put-public"}, "put-deferred-private delete delete@1 set-private@1 copy-public strict-set-private strict-set-public strict-set-guest strict-tag", bounds{2, 2, 1}},
	{"strict-siblings", []string{"enable put-private"}, "copy-public strict-set-public strict-tag", bounds{3, 2, 2}},
	{"digests", []string{"put-public", "enable put-public", "put-public suspend"}, "put-public copy-public digest-copy-public digest-copy-private", bounds{3, 2, 1}},
}

// mixedSpace is too wide for anything but a sample.
var mixedSpace = space{
	"mixed", []string{"", "put-guest", "enable put-private put-public+guest", "put-public enable put-private delete suspend"},
	"enable suspend put-private put-guest put-deferred-public create delete delete@1 delete@2 delete@null purge tag tag@2 " +
		"set-private set-public set-guest set-private@2 set-public@1 bound-set-public guest-set-public+guest copy-private copy-public " +
		"bound-set-private bound-tag dated-set-public dated-tag guest-tag document-public digest-copy-public",
	bounds{},
}

// candidate is a history with its setup.
type candidate struct{ setup, steps history }

func parseCandidate(text string) candidate {
	setup, steps, _ := strings.Cut(text, "|")
	return candidate{parseHistory(setup), parseHistory(steps)}
}

func (c candidate) String() string { return fmt.Sprintf("%s | %s", c.setup, c.steps) }

// canAppend reports whether the history stays within the bounds and the given writes if next follows it.
func (c candidate) canAppend(next *step, writes history, limits bounds) bool {
	canWrite := c.steps.countSteps((*step).isWrite) < max(*maxWriteCount, limits.writeCount) &&
		c.steps.getLastEpoch().countSteps((*step).isWrite) < max(*maxEpochWriteCount, limits.epochWriteCount)
	switch {
	case next.isWrite():
		return canWrite && slices.Contains(writes, next)
	case len(c.steps) > 0 && c.steps[len(c.steps)-1].action == actionSend: // It matters only before a write.
		return false
	case next.isFailover():
		return c.steps.countSteps((*step).isFailover) < max(*maxFailoverCount, limits.failoverCount)
	case next.action == actionSend && !canWrite:
		return false
	}
	linkEventCount := c.steps.countSteps((*step).isLinkEvent)
	return linkEventCount < *maxLinkEventCount || (linkEventCount == 0 && slices.Contains(writes, next))
}

// runCandidates runs each candidate on one of GOMAXPROCS deployments, and passes its index and outcome to report.
func runCandidates(t *testing.T, clusterVersion release.ClusterVersion, candidates []candidate, report func(index int, result outcome)) {
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), 1+len(candidates)/20) {
		workers.Go(func() {
			for int(startedCount.Load()) < len(candidates) {
				synctest.Test(t, func(t *testing.T) {
					d := startDeploymentAt(t, clusterVersion)
					for range historiesPerDeployment {
						index := int(startedCount.Add(1)) - 1
						if index >= len(candidates) {
							return
						}
						result := d.runHistory(candidates[index].setup, candidates[index].steps, false)
						if report(index, result); result.violation != nil && result.violation.property == propertyTermination {
							return
						}
					}
				})
			}
		})
	}
	workers.Wait()
}

type counterexample struct {
	candidate
	*violation
}

type searchResult struct {
	historyCount, violationCount int
	minimal                      []counterexample
	needsLegacyRun               bool // As in outcome, for any history.
}

// searchSpace runs the histories of s in order of length. It extends none that violates a
// property, and returns those counterexamples that contain no shorter one.
func searchSpace(t *testing.T, s space, clusterVersion release.ClusterVersion) (result searchResult) {
	var level []candidate
	for _, setup := range s.setups {
		level = append(level, parseCandidate(setup))
	}
	for writes := parseHistory(s.writes); len(level) > 0; {
		outcomes, extensions := make([]outcome, len(level)), make([][]candidate, len(level))
		runCandidates(t, clusterVersion, level, func(index int, result outcome) {
			parent := level[index]
			outcomes[index] = outcome{violation: result.violation, needsLegacyRun: result.needsLegacyRun}
			for _, next := range result.nextSteps {
				if result.violation == nil && parent.canAppend(next, writes, s.bounds) {
					extensions[index] = append(extensions[index], candidate{parent.setup, append(slices.Clip(parent.steps), next)})
				}
			}
		})
		for index, history := range outcomes {
			result.needsLegacyRun = result.needsLegacyRun || history.needsLegacyRun
			found := history.violation
			if found == nil {
				continue
			}
			result.violationCount++
			if !slices.ContainsFunc(result.minimal, func(c counterexample) bool {
				return c.property == found.property && level[index].steps.hasSubsequence(c.steps)
			}) {
				result.minimal = append(result.minimal, counterexample{level[index], found})
			}
		}
		result.historyCount, level = result.historyCount+len(level), slices.Concat(extensions...)
		if *sampleSize > 0 && len(level) > *sampleSize {
			rand.Shuffle(len(level), reflect.Swapper(level))
			level = level[:*sampleSize]
		}
	}
	return result
}

func TestMain(m *testing.M) {
	new(fasthttp.ResponseHeader).Header() // It starts a goroutine that never ends, which must not belong to a bubble.
	debug.SetGCPercent(400)
	m.Run()
}

func TestSearch(t *testing.T) {
	searched := spaces
	if *sampleSize > 0 {
		searched = append(searched, mixedSpace)
	}
	for _, s := range searched {
		t.Run(s.name, func(t *testing.T) {
			if runSearch(t, s, release.MaxClusterVersion) {
				runSearch(t, s, release.VersionKeyUnits)
			}
		})
	}
}

// runSearch reports the minimal counterexamples in s.
func runSearch(t *testing.T, s space, clusterVersion release.ClusterVersion) (needsLegacyRun bool) {
	result := searchSpace(t, s, clusterVersion)
	t.Logf("cluster version %d: %d histories, %d violations, %d minimal", clusterVersion, result.historyCount, result.violationCount, len(result.minimal))
	for _, c := range result.minimal[:min(len(result.minimal), *printedCount)] {
		t.Errorf("%q violates %s under cluster version %d: %s", c.candidate, c.property, clusterVersion, c.detail)
	}
	return result.needsLegacyRun
}
