package operation

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

func TestSettingsChangeOnlyTheNamedValueAndRefuseALowDrainRate(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{})
	cluster.RunCommand("settings", "--repair-delay", "30m")
	cluster.RunCommand("settings", "--min-drain-rate", "5000")
	for _, rate := range []string{"999", "0"} {
		if _, err := cluster.TryCommand("settings", "--automatic-failover=false", "--min-drain-rate", rate); err == nil || !strings.Contains(err.Error(), "below 1000") {
			t.Errorf("--min-drain-rate %s returned %v, expected an error that names the limit", rate, err)
		}
	}
	expected := []string{"automatic-failover", "true", "repair-delay", "30m0s", "min-drain-rate", "5000", "max-failover-lag", "15m0s", "retention", "168h0m0s", "erasure-deadline", "24h0m0s", "default-consistency", "available", "stale-cache-lifetime", "1m0s"}
	if actual := strings.Fields(cluster.RunCommand("settings")); !slices.Equal(actual, expected) {
		t.Errorf("the settings are %v, expected %v", actual, expected)
	}
}
