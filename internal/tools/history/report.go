package history

import (
	"fmt"
	"strings"
)

// Rule names what a violation breaks.
type Rule string

// The rules, with the guarantees that they serve.
const (
	RuleReply           Rule = "well-formed reply"
	RuleProvenance      Rule = "reads return only what was written (P3, P4)"
	RuleVersionOrder    Rule = "version order agrees with real time (P2)"
	RuleFencing         Rule = "only the current epoch is served (P3)"
	RuleFreshness       Rule = "reads neither lag nor regress (P4)"
	RuleAtomicity       Rule = "an object changes in one step (P2, P4)"
	RuleLinearizability Rule = "the primary is linearizable (P4)"
	RuleBoundEdit       Rule = "a bound edit applies only to its content (P2)"
	RuleSelfCopy        Rule = "a self-copy never grants again (P2)"
	RuleAbsentKeyEdit   Rule = "an edit governs an upload that has yet to drain (P2)"
	RuleLastModified    Rule = "a date given for other content does not validate (P4)"
	RuleFinalState      Rule = "both clusters hold all writes in version order (P1, P2)"
)

// maxExampleCount bounds Report.Violations.
const maxExampleCount = 20

// Violation is one breach of a rule.
type Violation struct {
	Rule   Rule   `json:"rule"`
	Key    uint32 `json:"key"`
	Detail string `json:"detail"`
}

func (v Violation) String() string { return fmt.Sprintf("%s: key %d: %s", v.Rule, v.Key, v.Detail) }

// Report is the result of Check.
type Report struct {
	OperationCount         int `json:"operations"`
	AcknowledgedWriteCount int `json:"acknowledged_writes"`
	UnknownWriteCount      int `json:"unknown_writes"`
	AnsweredReadCount      int `json:"answered_reads"`
	PulledCount            int `json:"pulled_requests"`
	FinalKeyCount          int `json:"keys_checked_on_both_clusters"`
	FinalVersionCount      int `json:"versions_checked_on_both_clusters,omitempty"`
	// UndecidedCount counts the linearizability searches that ran out of steps.
	// All other rules were still checked for their keys.
	UndecidedCount int         `json:"undecided_searches"`
	ViolationCount int         `json:"violations"`
	Violations     []Violation `json:"examples,omitempty"` // The first few.
}

// Add adds the report of a history with other keys to r.
func (r *Report) Add(other Report) {
	r.OperationCount += other.OperationCount
	r.AcknowledgedWriteCount += other.AcknowledgedWriteCount
	r.UnknownWriteCount += other.UnknownWriteCount
	r.AnsweredReadCount += other.AnsweredReadCount
	r.PulledCount += other.PulledCount
	r.FinalKeyCount += other.FinalKeyCount
	r.FinalVersionCount += other.FinalVersionCount
	r.UndecidedCount += other.UndecidedCount
	r.ViolationCount += other.ViolationCount
	r.Violations = append(r.Violations, other.Violations...)
	r.Violations = r.Violations[:min(len(r.Violations), maxExampleCount)]
}

// GetError returns nil if there is no violation, and otherwise an error that lists the first few.
func (r *Report) GetError() error {
	if r.ViolationCount == 0 {
		return nil
	}
	lines := make([]string, len(r.Violations))
	for index, violation := range r.Violations {
		lines[index] = violation.String()
	}
	return fmt.Errorf("%d violations in %d operations:\n%s", r.ViolationCount, r.OperationCount, strings.Join(lines, "\n"))
}

func (r *Report) addViolation(rule Rule, key uint32, format string, arguments ...any) {
	r.ViolationCount++
	if len(r.Violations) < maxExampleCount {
		r.Violations = append(r.Violations, Violation{Rule: rule, Key: key, Detail: fmt.Sprintf(format, arguments...)})
	}
}
