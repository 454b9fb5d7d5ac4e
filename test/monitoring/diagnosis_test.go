//go:build interop

package monitoring

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/topology"
)

var (
	nodeA0   = topology.NewNodeID(clusterA, 0)
	nodeB0   = topology.NewNodeID(clusterB, 0)
	witness0 = topology.NewNodeID(topology.Witness, 0)
)

var (
	ignoredSeries = regexp.MustCompile(`_bucket\{|kind="NodeSlow"`)
	problemSeries = regexp.MustCompile(`(?m)^epochstore_problem\{.*kind="(\w+)".*severity="(\w+)"`)
)

// isAlerted leaves out the problems that have no alert, and NodeSlow, which a busy machine can cause.
func isAlerted(kind problem.Kind, severity problem.Severity) bool {
	return severity != problem.Info && kind != problem.NodeSlow
}

func listAlertedProblems(status *admin.Status) []problem.Problem {
	return slices.DeleteFunc(slices.Clone(status.Problems), func(found problem.Problem) bool { return !isAlerted(found.Kind, found.Severity) })
}

func hasOnlyProblems(status *admin.Status, expected ...problem.Kind) bool {
	return slices.EqualFunc(listAlertedProblems(status), expected, func(found problem.Problem, kind problem.Kind) bool { return found.Kind == kind })
}

func (f *fixture) fetchStatus(id topology.NodeID) (status *admin.Status) {
	f.t.Helper()
	_, body := f.fetchPage(f.getAdminURL(id, "/api/status"))
	f.RequireNoError(json.Unmarshal([]byte(body), &status))
	return status
}

// expectDiagnosis waits until the status command finds exactly the expected problems. Each tab must then
// show them in the same words, and the metrics of its node must fire their alerts and no other.
func (f *fixture) expectDiagnosis(tabs []*consoleTab, expected ...problem.Kind) *admin.Status {
	f.t.Helper()
	status := f.waitForStatus(fmt.Sprint("the problems are ", expected), func(status *admin.Status) bool { return hasOnlyProblems(status, expected...) })
	var texts []string
	for _, found := range listAlertedProblems(status) {
		texts = append(texts, found.Title, found.Action)
	}
	f.WaitUntil(fmt.Sprintf("status prints %q", texts), func() bool { return containsAll(collapseSpaces(f.RunCommand("status")), texts) })
	for _, tab := range tabs {
		tab.waitForText(texts...)
		f.expectAlerts(f.waitForProblemMetrics(tab.node, expected...), listAlertedProblems(status))
	}
	return status
}

// waitForProblemMetrics returns the first metrics of node whose alerted problems are of exactly the expected kinds.
// Each scrape is a new diagnosis, in which a shard that is slow to confirm its leader is a further problem.
func (f *fixture) waitForProblemMetrics(node topology.NodeID, expected ...problem.Kind) (metrics string) {
	f.t.Helper()
	f.WaitUntil(fmt.Sprintf("the problems in the metrics of %s are %v", node, expected), func() bool {
		_, metrics = f.fetchPage(f.getAdminURL(node, "/metrics"))
		var kinds []problem.Kind
		for _, match := range problemSeries.FindAllStringSubmatch(metrics, -1) {
			if kind := problem.Kind(match[1]); isAlerted(kind, problem.Severity(match[2])) {
				kinds = append(kinds, kind)
			}
		}
		slices.Sort(kinds)
		return slices.Equal(slices.Compact(kinds), slices.Sorted(slices.Values(expected)))
	})
	return metrics
}

// expectAlerts makes promtool evaluate deploy/alerts.yml as if metrics had not changed for two hours.
func (f *fixture) expectAlerts(metrics string, expected []problem.Problem) {
	f.t.Helper()
	var alertTests []mapping
	series := listConstantSeries(metrics, func(name string) bool {
		return strings.HasPrefix(name, "epochstore_") && !ignoredSeries.MatchString(name)
	})
	alertsByKind, alertCount := map[problem.Kind][]mapping{}, 0
	for _, found := range expected {
		for index := range max(1, len(found.Nodes)) {
			labels := mapping{"severity": found.Severity}
			if found.Site != 0 {
				labels["affected_site"] = found.Site
			}
			if len(found.Nodes) > 0 {
				labels["affected_node"] = found.Nodes[index]
			}
			alertsByKind[found.Kind] = append(alertsByKind[found.Kind], mapping{"exp_labels": labels, "exp_annotations": mapping{"summary": found.Title, "action": found.Action}})
			alertCount++
		}
	}
	for kind, alerts := range alertsByKind {
		alertTests = append(alertTests, mapping{"eval_time": "2h", "alertname": "Epochstore" + kind, "exp_alerts": alerts})
	}
	rulesPath, err := filepath.Abs("../../deploy/alerts.yml")
	f.RequireNoError(err)
	f.runPromtoolTest(mapping{"rule_files": []string{rulesPath}, "evaluation_interval": "4m", "tests": []mapping{{
		"interval": "4m", "input_series": series, "alert_rule_test": alertTests,
		"promql_expr_test": []mapping{{"eval_time": "2h", "expr": "count(ALERTS) or vector(0)", "exp_samples": []mapping{{"labels": "{}", "value": alertCount}}}},
	}}})
}
