//go:build interop

package monitoring

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/topology"
)

type mapping = map[string]any

// listConstantSeries returns the selected series of metrics as promtool's input, with 31 equal values each.
func listConstantSeries(metrics string, isSelected func(name string) bool) (series []mapping) {
	for line := range strings.Lines(metrics) {
		if name, value, found := strings.Cut(strings.TrimSpace(line), "} "); found && !strings.HasPrefix(name, "#") && isSelected(name) {
			series = append(series, mapping{"series": name + "}", "values": strings.Repeat(value+" ", 31)})
		}
	}
	return series
}

func (f *fixture) runPromtoolTest(test mapping) {
	f.t.Helper()
	document, err := json.Marshal(test)
	f.RequireNoError(err)
	path := filepath.Join(f.t.TempDir(), "test.yml")
	f.RequireNoError(os.WriteFile(path, document, 0o600))
	if output, err := exec.CommandContext(f.NewContext(), "promtool", "test", "rules", path).CombinedOutput(); err != nil {
		f.t.Errorf("promtool failed with %v:\n%s", err, output)
	}
}

func TestEveryQueryOfTheDashboardHasAResult(t *testing.T) {
	f := startFixture(t)
	f.uploadObjects(clusterA, 1, "content")
	f.readObject(clusterA, "key0")
	f.KillNode(topology.NewNodeID(clusterB, 2))
	var metrics string
	f.WaitUntil("node a0 leads a shard and reports a problem", func() bool {
		_, metrics = f.fetchPage(f.getAdminURL(nodeA0, "/metrics"))
		return containsAll(metrics, []string{"epochstore_shard_backlog_objects{", "epochstore_problem{"})
	})
	document, err := os.ReadFile("../../deploy/grafana-dashboard.json")
	f.RequireNoError(err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	f.RequireNoError(json.Unmarshal(document, &dashboard))
	var queryTests []mapping
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			query := "count(" + strings.ReplaceAll(target.Expr, "$__rate_interval", "20m") + ") > bool 0"
			queryTests = append(queryTests, mapping{"eval_time": "2h", "expr": query, "exp_samples": []mapping{{"labels": "{}", "value": 1}}})
		}
	}
	if len(queryTests) == 0 {
		t.Fatal("the dashboard has no query")
	}
	series := listConstantSeries(metrics, func(string) bool { return true })
	f.runPromtoolTest(mapping{"tests": []mapping{{"interval": "4m", "input_series": series, "promql_expr_test": queryTests}}})
}
