package history

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// versionedExample is the history of one key: two uploads with a delete between them, a tag edit and reads.
type versionedExample struct {
	operations []Operation
	listed     []ListedVersion // By both clusters, unless listedByB is set.
	listedByB  []ListedVersion
}

func makeVersionedExample() *versionedExample {
	e := &versionedExample{listed: []ListedVersion{{ID: 3, ETag: 30, IsLatest: true}, {ID: 2}, {ID: 1, ETag: 10}}}
	addOperation := func(operation Operation) {
		number := len(e.operations) + 1
		operation.Start, operation.End = time.Duration(2*number), time.Duration(2*number+1)
		operation.Cluster, operation.Epoch, operation.IsPrimary, operation.IsDrained = topology.ClusterA, 1, true, true
		version := Version(1<<sequenceBits + number)
		if operation.SetWriteVersion(version); !operation.Kind.IsWrite() && operation.Outcome == Succeeded {
			operation.Versions = Versions{version, version, version, version}
		}
		e.operations = append(e.operations, operation)
	}
	addOperation(Operation{Kind: Put, VersionID: 1, Values: Values{10, 10}})
	addOperation(Operation{Kind: Delete, VersionID: 2})
	addOperation(Operation{Kind: Get, VersionID: 2, Outcome: NotFound})
	addOperation(Operation{Kind: Put, VersionID: 3, Values: Values{30, 30}})
	addOperation(Operation{Kind: PutTags, VersionID: 3, Values: Values{TagsIndex: 40}})
	addOperation(Operation{Kind: Get, VersionID: 3, Values: Values{30, 30}, Observed: 1<<ContentIndex | 1<<HeadersIndex})
	addOperation(Operation{Kind: GetTags, VersionID: 3, Values: Values{TagsIndex: 40}, Observed: 1 << TagsIndex, IsFinal: true})
	return e
}

func (e *versionedExample) checkHistory() Report {
	recorded := New()
	for _, operation := range e.operations {
		recorded.Append(operation)
	}
	final := &FinalVersions{HashETag: func(body Value) VersionHash { return VersionHash(body) }}
	final.Listed[topology.ClusterA], final.Listed[topology.ClusterB] = [][]ListedVersion{e.listed}, [][]ListedVersion{e.listed}
	if e.listedByB != nil {
		final.Listed[topology.ClusterB][0] = e.listedByB
	}
	return Check(recorded, Options{FinalVersions: final})
}

func TestVersionedRulesFindEachViolation(t *testing.T) {
	if report := makeVersionedExample().checkHistory(); report.GetError() != nil || report.FinalVersionCount != 3 {
		t.Fatalf("the correct history has %d checked versions and the error %v, expected 3 and none", report.FinalVersionCount, report.GetError())
	}
	for name, test := range map[string]struct {
		change       func(*versionedExample)
		expectedRule Rule
	}{
		"a lost noncurrent version":   {func(e *versionedExample) { e.listed = e.listed[:2] }, RuleFinalState},
		"a version in one cluster":    {func(e *versionedExample) { e.listedByB = e.listed[:2] }, RuleFinalState},
		"a version without a write":   {func(e *versionedExample) { e.listed = append(e.listed, ListedVersion{ID: 9}) }, RuleProvenance},
		"versions in the wrong order": {func(e *versionedExample) { slices.Reverse(e.listed[1:]) }, RuleVersionOrder},
		"two latest versions":         {func(e *versionedExample) { e.listed[1].IsLatest = true }, RuleFinalState},
		"another ETag":                {func(e *versionedExample) { e.listed[2].ETag++ }, RuleProvenance},
		"another body":                {func(e *versionedExample) { e.operations[5].Values[ContentIndex] = 10 }, RuleProvenance},
		"a stale read":                {func(e *versionedExample) { e.operations[5].VersionID, e.operations[5].Values = 1, Values{10, 10} }, RuleFreshness},
		"an absence without a marker": {func(e *versionedExample) { e.operations[2].VersionID = 0 }, RuleFreshness},
		"a lost tag edit":             {func(e *versionedExample) { e.operations[6].Values[TagsIndex] = 0 }, RuleFinalState},
	} {
		example := makeVersionedExample()
		test.change(example)
		if report := example.checkHistory(); report.ViolationCount == 0 || report.Violations[0].Rule != test.expectedRule {
			t.Errorf("%s: the violations are %v, expected one of the rule %q", name, report.Violations, test.expectedRule)
		}
	}
}
