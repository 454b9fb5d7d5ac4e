package admin

import (
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestNotificationLagIsPartialWithoutAShardOrBeforeADrain(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(reportSet)
		expected bool
	}{
		"healthy":                {func(reportSet) {}, false},
		"a shard of the standby": {func(s reportSet) { s.removeReports("b0") }, false},
		"a shard of the primary": {func(s reportSet) { s.removeReports("a0") }, true},
		"an undrained epoch": {func(s reportSet) {
			s.Epoch, s.Epochs = 2, []control.EpochRecord{{Epoch: 1, State: control.EpochUndrained}, {Epoch: 2, State: control.EpochActive}}
		}, true},
	} {
		reports := newHealthyReportSet()
		test.change(reports)
		if actual := reports.buildStatus().IsNotificationLagPartial; actual != test.expected {
			t.Errorf("%s: IsNotificationLagPartial is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestEmptyLastReportOfAPrimarySaysThatLaterWritesAreUnknown(t *testing.T) {
	for site, node := range map[topology.Site]string{topology.ClusterA: "a0", topology.ClusterB: "b0"} {
		reports := newHealthyReportSet()
		reports.Epochs = []control.EpochRecord{{Epoch: 1, State: control.EpochActive}}
		reports.reports["witness0"].Backlogs = control.Backlogs{Sequence: 1, Shards: map[topology.Site][]control.Backlog{site: {{}}}}
		reports.removeReports(node)
		text := reports.buildStatus().DescribeUnshipped(site)
		if isExpected := site == topology.ClusterA; !strings.Contains(text, "last reported") || strings.Contains(text, "later writes are unknown") != isExpected {
			t.Errorf("the backlog of %s is described as %q, expected unknown later writes only for the primary", site, text)
		}
	}
}
