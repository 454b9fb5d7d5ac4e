package chaos

import (
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/tools/history"
)

const ruleConditionalWrite history.Rule = "a condition is evaluated at commit (P4)"

// check returns the violations among the recorded updates.
func (c *conditionalLoad) check() (report history.Report) {
	for key := range uint32(conditionalKeyCount) {
		updates := slices.DeleteFunc(slices.Clone(c.updates), func(u update) bool { return u.key != key })
		for _, detail := range checkUpdates(updates) {
			addViolation(&report, ruleConditionalWrite, "%s", detail)
		}
	}
	report.OperationCount = len(c.updates)
	return report
}

// checkUpdates describes each violation among the updates of one key.
func checkUpdates(updates []update) (violations []string) {
	var acknowledged, unknown []update
	mayExist := map[uint64]bool{0: true}
	for _, current := range updates {
		switch current.outcome { //nolint:exhaustive // The other outcomes had no effect.
		case history.Succeeded:
			acknowledged, mayExist[current.value] = append(acknowledged, current), true
		case history.Unknown:
			unknown, mayExist[current.value] = append(unknown, current), true
		}
	}
	slices.SortFunc(acknowledged, func(x, y update) int { return x.version.Compare(y.version) })

	// A write follows the previous one in version order, or one of unknown outcome.
	// Only during a drain may it not have seen a write of an older epoch.
	var previous update
	for _, current := range acknowledged {
		seesPrevious := current.writeEpoch != 0 || previous.version.Epoch == current.version.Epoch
		followsUnknown := slices.ContainsFunc(unknown, func(u update) bool { return u.value == current.expected && u.start < current.end })
		if seesPrevious && current.expected != previous.value && !followsUnknown {
			violations = append(violations, fmt.Sprintf("%v succeeded directly after %v", &current, &previous))
		}
		previous = current
	}

	for _, current := range updates {
		switch {
		case current.outcome == history.Unexpected:
			violations = append(violations, fmt.Sprintf("%v got an unexpected reply", &current))
		case !mayExist[current.expected]:
			violations = append(violations, fmt.Sprintf("%v read a value that was refused or never written", &current))
		case !current.isRejected || current.readEpoch == 0 || current.readEpoch != current.writeEpoch:
		case !slices.ContainsFunc(acknowledged, func(u update) bool { return u.start < current.end && u.end > current.start }) &&
			!slices.ContainsFunc(unknown, func(u update) bool { return u.start < current.end }):
			violations = append(violations, fmt.Sprintf("%v was rejected although no write overlaps it", &current))
		}
	}
	return violations
}
