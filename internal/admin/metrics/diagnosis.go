package metrics

import (
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/admin/problem"
)

// collectDiagnosis emits the problems of the whole deployment. That takes a
// request to every node, so only the control voters do it. Every site has one.
func collectDiagnosis(out output, sources Sources) {
	if !slices.Contains(sources.Control.GetConfiguration().Voters, sources.Transport.GetSelf()) {
		return
	}
	status, err := sources.GetStatus(context.Background())
	if err != nil {
		out.metrics <- prometheus.NewInvalidMetric(out.newDescriptor("problems", ""), err)
		return
	}
	countBySeverity := map[problem.Severity]float64{}
	for _, found := range status.Problems {
		countBySeverity[found.Severity]++
		out := out.withLabel("kind", string(found.Kind)).withLabel("severity", string(found.Severity)).withLabel("affected_site", found.Site.String())
		addSeries := func(node string) {
			out.withLabel("affected_node", node).addGauge("problem", "A current problem of the deployment, as the status command shows it.", 1)
		}
		if len(found.Nodes) == 0 {
			addSeries("")
		}
		for _, node := range found.Nodes {
			addSeries(node.String())
		}
	}
	for _, severity := range problem.Severities {
		out.withLabel("severity", string(severity)).addGauge("problems", "The number of current problems of the deployment.", countBySeverity[severity])
	}
}
