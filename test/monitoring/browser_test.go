//go:build interop

package monitoring

import (
	"regexp"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/tools/testcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

var tagPattern = regexp.MustCompile(`<[^>]*>`)

// renderConsole returns the document of the console of b0 after Chromium has run its scripts.
func (f *fixture) renderConsole() (document, text string) {
	f.t.Helper()
	var log strings.Builder
	command := testcluster.NewBrowserCommand(f.NewContext(), f.t, "--virtual-time-budget=2500", "--dump-dom", f.getAdminURL(topology.NewNodeID(clusterB, 0), "/").String())
	command.Stderr = &log
	output, err := command.Output()
	if err != nil || strings.Contains(log.String(), ":CONSOLE") {
		f.t.Fatalf("chromium failed with %v, or the page logged a message:\n%s", err, &log)
	}
	return string(output), tagPattern.ReplaceAllString(string(output), " ")
}

func TestConsoleInChromium(t *testing.T) {
	f := startFixture(t)
	f.failOverWithBacklog()
	_, text := f.renderConsole()
	f.requireContains(text, "Cluster b is primary in epoch 2 · undrained: epoch 1", "Cluster a unreachable Nodes up 0 / 3", "a → b – unknown:")

	f.BootCluster(clusterA)
	f.waitForStatus("the drain has ended", (*admin.Status).IsSettled)
	f.WaitUntil("the console shows a healthy deployment", func() bool {
		document, text := f.renderConsole()
		text = strings.Join(strings.Fields(text), " ")
		return strings.Contains(text, "all nodes are healthy") && strings.Contains(text, "Epoch 1 · cluster a drained") &&
			strings.Contains(document, `<path class="site-a" d="M`)
	})
}
