package keysearch

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// removedVersionSteps leaves enough tombstones to fill the first part of a unit.
var removedVersionSteps = strings.Repeat("put-public delete@1 ", 32)

// regressions holds counterexamples of earlier logic. Most lie beyond the default bounds.
var regressions = map[string]string{
	"a self-copy restates replaced grants and revokes the drained ones":   "put-guest | set-public failover collect copy-guest copy-guest",
	"a self-copy restates the grants of a purged object":                  "put-public | purge put-private failover collect copy-public copy-public",
	"a self-copy restates the grants of a purged version":                 "enable put-public | purge put-private failover collect copy-public copy-public",
	"a self-copy restates the grants that its drain has revoked":          "put-public | set-private failover collect copy-public",
	"a self-copy publishes the upload that has just drained":              "enable put-public | put-private failover collect copy-public",
	"a self-copy publishes the upload that follows a removal":             "enable put-public | delete@1 put-private failover collect copy-public",
	"a self-copy publishes the successor of a removed null version":       "put-public enable | put-private delete@2 failover collect copy-public",
	"a document restates the grants that the drain has revoked":           "put-public suspend | failover put-private failover copy-private to-standby@1 pull document-public",
	"a multipart self-copy supersedes an unshipped delete":                "put-public | delete failover multipart-copy-private",
	"a pull exposes a removed version":                                    "enable put-public put-public | delete@1 delete@1 failover pull",
	"a revocation misses the version beneath":                             "enable put-public put-public | delete@1 failover set-private",
	"a former grantee publishes new content":                              "put-guest | put-private failover guest-set-public+guest",
	"an older version undoes an unversioned delete":                       "| enable put-public force delete",
	"a pull lacks a key edit":                                             "enable | put-public failover set-private failover pull",
	"an undelete serves a revoked version":                                "enable put-public | set-private delete failover pull delete@1",
	"a pull says incomplete only once":                                    "| put-chunked-public failover pull",
	"an incomplete pull serves revoked content":                           "put-public | put-chunked-private failover pull",
	"a self-copy adds no version":                                         "enable put-public | failover copy-private",
	"a grant reaches a noncurrent version":                                "enable | put-private put-private failover set-public",
	"the removal of the null version prevents a pull":                     "put-public enable | put-public failover delete@1 pull",
	"a grant overtakes the removal before it":                             "enable put-public put-private | failover delete@1 set-public put-deferred-public",
	"a self-copy revives a revoked null version":                          "put-public enable | set-private delete@1 failover copy-public",
	"a later removal hides a revocation from a self-copy":                 "enable put-public | set-private failover copy-public failover delete@1",
	"a self-copy misses an edit of its removed null source":               "put-public enable put-public | delete@1 failover set-private failover copy-public delete@2",
	"a delayed body lacks its pending revocation":                         "enable | failover put-public send set-private failover delete pull delete@1 to-primary@1",
	"a grant misses a target whose body is in flight":                     "enable put-private delete | delete@1 put-deferred-public failover set-public delete",
	"a delayed removal uncovers an old version":                           "enable put-public put-private | put-deferred-public send delete@2 failover failover put-deferred-public delete@2",
	"a pull lacks a purge":                                                "enable | put-public failover purge failover pull",
	"a pull omits a deferred grant of the current version":                "enable put-public | put-deferred-public failover set-private copy-public copy-public failover pull",
	"a grantee relies on a grant whose target changes":                    "enable | put-private send delete failover set-guest to-primary@1 guest-set-public+guest",
	"a delayed offer stops beneath its removed version":                   "enable put-public | delete put-deferred-public to-standby@1 failover failover delete@1 put-deferred-public",
	"a pull omits a deferred grant that a self-copy inherits":             "enable put-public | copy-public failover set-private copy-public failover to-standby@1 copy-public pull",
	"an edit that also grants delays its revocation":                      "enable put-public put-public | put-public failover copy-guest copy-guest put-public failover pull",
	"the tombstones of a purge uncover a version that their sender lacks": "enable put-public | put-deferred-public put-deferred-public copy-public failover copy-public pull failover purge to-standby@2",
	"an edit finds a marker above a version whose replacement waits":      "put-public suspend | put-deferred-private enable delete force enable to-primary@1 set-private",
	"a removal uncovers a null version whose replacement waits":           "put-public | put-public enable delete failover pull delete@1",
	"the owner publishes a version whose removal waits":                   "put-public enable put-public suspend | failover delete@1 set-private put-deferred-private to-standby@1 failover set-public",
	"the condition of an edit fails on a pending upload":                  "put-public enable put-private delete suspend | put-deferred-public set-private to-standby@1 failover collect copy-private put-deferred-public to-standby@1 to-standby@1 failover set-private bound-set-public",
	"the condition of an edit fails after an incomplete pull":             "put-private | put-chunked-private failover pull bound-set-public",
	"a removal hides a revocation from a deferred self-copy":              "enable put-deferred-public | set-private failover copy-public delete@2 put-private to-standby@1 to-standby@1 to-standby@1",
	"a grant hides a revocation from a deferred self-copy":                "put-deferred-public enable | set-private failover copy-public set-public@2 put-private to-standby@1 to-standby@1 to-standby@1",
	"a removal hides tags from a deferred self-copy that grants":          "enable put-deferred-public | tag failover copy-guest delete@2 put-private to-standby@1 to-standby@1 to-standby@1",
	"a revocation misses a pending version":                               "enable put-public | failover put-chunked-private collect pull put-chunked-public failover set-private pull delete@1",
	"a revocation misses a pending null version":                          "enable put-public put-private suspend | put-chunked-public failover set-private pull delete@1",
	"a revocation misses a pending self-copy":                             "enable put-public put-chunked-private | failover copy-public failover set-private pull delete@1",
	"a revocation misses a version that a pending removal uncovers":       "enable put-public | put-chunked-public put-private to-standby@1 delete@1 failover set-private pull delete@1",
	"the lower part of a unit lacks a new upload":                         "enable put-public put-private put-private | " + removedVersionSteps + "delete@1 to-standby@1 put-deferred-public delete@2",
	"a self-copy overtakes a key edit with a known target":                "enable put-public | put-public " + removedVersionSteps + "put-public failover set-guest pull copy-guest",
	"a null version and its two self-copies wait for each other":          "| put-deferred-private failover failover enable copy-private copy-private",
	"a self-copy publishes a null version whose replacement waits":        "enable put-private suspend | put-private failover delete@null copy-public put-deferred-private",
	"a grant reaches a noncurrent null version whose replacement waits":   "enable put-private suspend | put-private failover delete@null set-public put-deferred-private enable put-private",
	"a self-copy undoes the revocation of its sibling":                    "enable put-public | failover copy-private tag failover copy-public",
	"a sibling undoes a later bound grant":                                "enable put-private | failover copy-private failover bound-set-public copy-public",
	"a sibling undoes a later bound change of grants":                     "enable put-public | failover copy-public failover bound-set-guest copy-guest",
	"a sibling undoes a later tag edit":                                   "enable put-public | failover copy-public failover tag@1 copy-public",
	"a sibling undoes a bound edit that follows a key edit":               "enable put-public | failover copy-public failover set-private bound-set-public copy-public",
	"a grantee's edit of the source overrides a private sibling":          "enable put-guest | failover copy-private failover guest-set-public+guest copy-public+guest",
	"a grant of the source overrides a sibling of its epoch":              "enable put-public | failover copy-private set-public@2 failover copy-public",
	"an edit by version ID restores a grant that a sibling removed":       "enable put-public+guest | failover copy-private failover set-public@1 copy-public",
	"an edit of the null version restores a grant of its sibling":         "put-public+guest enable | failover copy-private failover set-public@1 copy-public",
	"a sibling undoes a later bound grant of the null version":            "put-private enable | failover copy-private failover bound-set-public copy-public",
	"a sibling undoes a later bound tag edit":                             "enable put-public | failover copy-public tag failover bound-tag copy-public",
	"a grantee's tags override those of a sibling":                        "enable put-guest | failover copy-private tag failover guest-tag copy-guest",
	"a grantee's tags by version ID override those of a sibling":          "enable put-guest | failover copy-private tag failover guest-tag@1 copy-guest",
	"a date condition restores a grant of the sibling":                    "enable put-public | failover copy-private failover dated-set-public copy-public",
	"a date condition replaces the tags of the sibling":                   "enable put-public | failover copy-public tag failover dated-tag copy-public",
	"a grantee's tags bring back those that a bound edit replaced":        "enable put-guest tag | failover copy-guest failover bound-tag guest-tag copy-guest",
	"a grantee's tags bring back those that an edit by ID replaced":       "enable put-guest tag | failover copy-guest failover tag@1 guest-tag copy-guest",
	"an edit by version ID undoes a bound grant":                          "enable put-private | failover copy-private failover bound-set-public+guest set-public@1 copy-public",
	"a sibling undoes a tag edit whose target is an upload":               "enable put-private tag | failover copy-private put-private failover tag copy-private",
	"a bound revocation misses a self-copy":                               "enable put-public | failover copy-public failover bound-set-private",
	"a bound revocation misses a self-copy from before the drain":         "enable put-public | copy-public failover bound-set-private",
	"a revocation with a date condition misses a self-copy":               "enable put-public | copy-public failover dated-set-private",
	"a bound tag edit misses a self-copy from before the drain":           "enable put-public | copy-public failover bound-tag copy-public",
	"a grantee's bound edit publishes a self-copy":                        "enable put-guest | copy-private failover guest-bound-set-public+guest",
	"a bound grant reaches a copy from before the drain":                  "enable put-private | copy-private failover bound-set-public",
	"a sibling restores tags that an edit with a date condition removed":  "enable put-public tag | failover copy-public failover dated-tag copy-public",
	"a bound grant reaches another upload":                                "enable put-private | copy-private put-private failover bound-set-public",
	"a removal hides a revoked sibling from a self-copy":                  "enable put-public | failover copy-private failover copy-public failover delete@1",
	"the removal of its source hides a sibling's tags from a self-copy":   "enable put-public | failover copy-public tag delete@2 failover copy-public",
	"an edit by version ID publishes a copy with a date condition":        "enable put-public+guest | failover copy-private failover dated-copy-public set-public@1",
	"a self-copy inherits from a removed sibling":                         "enable put-public | failover copy-private send delete@1 failover copy-public",
	"a grant hides the revocation of a sibling":                           "enable put-public | failover copy-public send set-private@1 failover copy-public to-primary@1 set-public@2",
	"a grant hides the revocation of a bound copy's sibling":              "enable put-public | failover copy-public send set-private@1 failover bound-copy-public to-primary@1 set-public@2",
	"a revoked grantee publishes a self-copy":                             "enable put-public+guest | set-private failover copy-public+guest guest-set-public+guest",
	"a revoked grantee publishes the sibling of a private copy":           "enable put-public+guest | failover copy-private failover copy-public+guest guest-set-public+guest",
	"a self-copy misses a revocation beneath a cancelled edit":            "enable put-public+guest | set-guest send set-private failover guest-set-public+guest copy-public+guest",
	"a self-copy misses a revocation beneath two cancelled edits":         "enable put-public+guest | set-guest send guest-set-public+guest send set-private failover guest-set-public+guest copy-public+guest",
	"a grantee publishes a self-copy that restates its grant":             "enable put-guest | copy-guest guest-set-public+guest",
	"a grantee publishes a self-copy that inherits its grant":             "enable put-public+guest | set-guest failover copy-public+guest pull guest-set-public+guest",
	"a grantee relies on the key edit of a self-copy":                     "enable put-public+guest | copy-private failover copy-guest failover to-primary@1 guest-set-public+guest",
	"a grantee's edit outlasts the revocation of an inherited grant":      "enable put-public | set-guest send set-private failover copy-public to-primary@1 guest-set-public+guest",
	"a grantee's edit of a second copy outlasts that revocation":          "enable put-public | set-guest send set-private failover copy-public copy-public to-primary@1 guest-set-public+guest",
	"a grantee's edit of a self-copy outlasts a revocation and regrant":   "enable put-guest | set-private set-guest failover copy-guest guest-set-public+guest",
	"a grantee's edit of a second copy outlasts a revocation and regrant": "enable put-guest | set-private set-guest failover copy-guest copy-guest guest-set-public+guest",
	"a sibling that restates a grant cancels a grantee's edit":            "enable put-guest | failover copy-guest failover copy-guest guest-set-public+guest",
	"the cancelled edit of a self-copy cancels the next one":              "enable put-guest | set-guest failover copy-guest guest-set-public+guest pull guest-set-public+guest",
	"an edit bound to replaced content cancels a grantee's edit":          "put-guest | put-guest failover bound-set-private failover guest-set-public+guest",
	"an edit bound to replaced content cancels one with a key edit":       "put-guest | put-deferred-guest enable to-standby@1 failover bound-set-private failover guest-set-public+guest",
	"a cancelled edit above a bound one removes the grants of an upload":  "put-guest | put-guest failover bound-set-public+guest guest-set-public+guest",
	"a cancelled edit above a bound one removes those of another grantee": "put-guest | bound-set-private failover put-deferred-guest guest-set-public+guest failover bound-set-private bound-set-public+guest to-primary@1 guest-set-public+guest",
	"a cancelled edit above a bound one undoes the revocation beneath it": "put-guest | put-public+guest failover set-private bound-set-guest guest-set-public+guest",
	"a self-copy misses a bound revocation beneath a cancelled edit":      "enable put-public+guest | bound-set-guest failover guest-set-public+guest copy-public+guest",
	"a bound self-copy misses a self-copy from before the drain":          "enable put-public | copy-public failover bound-copy-private",
	"a bound self-copy publishes a self-copy from before the drain":       "enable put-private | copy-private failover bound-copy-public",
	"a self-copy with a date condition restores a grant of its sibling":   "enable put-public+guest | failover copy-private failover dated-copy-public",
	"a grantee relies on a grant that a copy with a date condition loses": "enable put-public | failover copy-private failover dated-copy-guest guest-set-public+guest",
	"a pending upload denies the copy of a self-copy":                     "enable put-public | failover copy-public copy-public put-chunked-private failover pull",
	"a pending self-copy denies the copy of a self-copy":                  "enable put-public | failover copy-public pull tag failover pull copy-public failover set-private@1 delete@1 copy-public failover put-deferred-private pull",
	"a grant on a pending removal publishes the removed version":          "enable put-private | failover delete@1 put-deferred-public send put-chunked-private failover pull set-public",
	"a snapshot counts as the authority of a grantee":                     "enable put-guest | failover put-guest failover set-guest pull guest-set-public+guest put-deferred-public",
	"a merge beneath a reset discards the grants of a later self-copy":    "put-public | copy-public failover digest-copy-private collect digest-copy-public",
	"an ACL document publishes the upload that it pulls":                  "put-public suspend | put-private failover copy-private pull document-public",
	"an upload overtakes the revocation of the version beneath it":        "enable put-public | set-private put-public failover to-primary@1 copy-guest",
	"an upload overtakes the removal of the version beneath it":           "enable put-public put-public | delete@2 put-public failover to-primary@1 copy-guest",
	"the grant on a removed null version publishes a self-copy":           "put-private | put-private failover enable copy-private pull set-public delete@1",
	"the grant on a replaced null version publishes a self-copy":          "put-private | put-private failover enable copy-private to-standby@1 suspend failover set-public put-private",
	"a null version is removed before the copy beneath it arrives":        "put-private | put-private failover enable copy-private pull set-public failover delete@1",
	"a delete marker overtakes the one beneath it":                        "put-public enable | copy-private delete delete failover to-primary@2 redeliver set-private send put-private delete@2 delete@1",
	"a removal pulls no delete marker beneath its version":                "enable | put-public delete delete delete put-private put-private failover put-private to-primary@3 pull delete@1 delete@1",
	"a unit offers an edited version twice":                               "enable put-private | put-deferred-public failover to-primary@1 set-private failover delete@1 put-chunked-public put-chunked-public",
	"an upload arrives without the delete markers above it":               "enable | put-public delete delete delete failover set-public to-standby@1 tag to-standby@1 put-public to-primary@2 delete@1 delete@1",
}

// TestReplay traces the history of -search.replay, or else every regression.
func TestReplay(t *testing.T) {
	histories := regressions
	if *replayedHistory != "" {
		histories = map[string]string{"flag": *replayedHistory}
	}
	for _, name := range slices.Sorted(maps.Keys(histories)) {
		t.Run(name, func(t *testing.T) {
			replayHistory := func(clusterVersion release.ClusterVersion) (result outcome) {
				synctest.Test(t, func(t *testing.T) {
					c := parseCandidate(histories[name])
					if result = startDeploymentAt(t, clusterVersion).runHistory(c.setup, c.steps, true); result.violation != nil {
						t.Errorf("%q violates %s under cluster version %d: %s", c, result.violation.property, clusterVersion, result.violation.detail)
					}
				})
				return result
			}
			if replayHistory(release.MaxClusterVersion).needsLegacyRun {
				replayHistory(release.VersionKeyUnits)
			}
		})
	}
}

// requireNoViolation runs a history at the highest cluster version only.
func requireNoViolation(t *testing.T, history string) {
	synctest.Test(t, func(t *testing.T) {
		c := parseCandidate(history)
		if found := startDeployment(t).runHistory(c.setup, c.steps, false).violation; found != nil {
			t.Errorf("%q violates %s: %s", c, found.property, found.detail)
		}
	})
}

func TestGrantOnANullVersionWaitsForTheBodyOfItsReplacement(t *testing.T) {
	requireNoViolation(t, "put-public suspend | collect put-deferred-private to-standby@1 put-deferred-private failover set-public put-deferred-private")
	requireNoViolation(t, "put-public suspend | set-public@1 failover put-deferred-private failover to-primary@1 set-public put-deferred-private")
}

// The oracle describes the design, so this test states the expected tags itself.
func TestEditWithDateConditionKeepsTagsOfSibling(t *testing.T) {
	const siblingTagLabel, editTagLabel = 3, 4
	for _, steps := range []string{
		"dated-tag copy-public", "dated-tagging-copy-public", "dated-tagging-copy-public copy-public", "dated-tag copy-public collect copy-public",
	} {
		synctest.Test(t, func(t *testing.T) {
			c, d := parseCandidate("enable put-public | failover copy-public tag failover "+steps), startDeployment(t)
			if found := d.runHistory(c.setup, c.steps, false).violation; found != nil {
				t.Errorf("%q violates %s: %s", c, found.property, found.detail)
			}
			for _, site := range topology.Clusters {
				if current := d.readVersions(site)[0]; current.tags != siblingTagLabel || current.alternativeTags != 1<<editTagLabel {
					t.Errorf("after %q, the current version in cluster %s is %v, expected tags=%d and the alternative %d", c, site, current, siblingTagLabel, editTagLabel)
				}
			}
		})
	}
}
