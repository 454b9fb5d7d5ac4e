//go:build interop

package monitoring

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// highestWriteLatencyScript converts the highest point of the drawn line to seconds. The grid lines are decades from 1 ms on.
const highestWriteLatencyScript = `(() => {
	const chart = document.getElementById("latency-chart");
	const [first, second] = [...chart.querySelectorAll("line:not(.epoch-change)")].map((line) => Number(line.getAttribute("y1")));
	const heights = [...chart.querySelector("path.write").getAttribute("d").matchAll(/,([\d.]+)/g)].map((match) => Number(match[1]));
	return 0.001 * 10 ** ((first - Math.min(first, ...heights)) / (first - second));
})()`

func TestLatencyOfSeveralSecondsIsDrawnAtItsHeight(t *testing.T) {
	const bodyDelay, maxBucketRatio = 5500 * time.Millisecond, 1.5
	f := startFixture(t)
	tab := f.openConsole(nodeA0)
	tab.waitForRefresh()
	client := f.NewClient(f.GetEndpoints(clusterA)[0])
	body, writer := io.Pipe()
	go func() {
		_, _ = writer.Write(make([]byte, 1<<20)) // The upload reports any error.
		time.Sleep(bodyDelay)
		_, _ = writer.Write([]byte{0})
		writer.CloseWithError(nil)
	}()
	start := time.Now()
	_, err := client.PutObject(t.Context(), bucket, "slow", body, 1<<20+1, minio.PutObjectOptions{DisableContentSha256: true})
	f.RequireNoError(err)
	elapsedSeconds := time.Since(start).Seconds()

	var drawnSeconds float64
	f.WaitUntil("the chart has the slow upload", func() bool {
		drawnSeconds = evaluateScript[float64](tab, highestWriteLatencyScript)
		return drawnSeconds >= 5
	})
	if drawnSeconds > maxBucketRatio*elapsedSeconds {
		t.Errorf("an upload of %.1f s is drawn as %.1f s, expected at most %.1f times as much", elapsedSeconds, drawnSeconds, maxBucketRatio)
	}
	tab.checkLayout("latency")
}

func TestFailoverIsNotAdvisedWhileTheStandbyLacksShards(t *testing.T) {
	const advice = "failover --to b"
	f := startFixtureWithNodes(t, 5)
	tab := f.openConsole(witness0)
	f.WaitUntilHealthy()
	var stoppedNodes []topology.NodeID // They have no votes, so the control group keeps its quorum without cluster a.
	f.waitForStatus("b has three control voters", func(status *admin.Status) bool {
		stoppedNodes = nil
		for _, node := range status.Nodes {
			if node.ID.GetSite() == clusterB && !node.IsControlVoter {
				stoppedNodes = append(stoppedNodes, node.ID)
			}
		}
		return len(stoppedNodes) == 2
	})
	for _, node := range stoppedNodes {
		f.KillNode(node)
	}
	f.StopCluster(clusterA)
	f.waitForStatus("the control group has found the unavailable shards of b", func(status *admin.Status) bool {
		return len(status.Clusters[clusterB].UnavailableShards) > 0
	})
	if text := tab.waitForText("Cluster a holds no lease", "Cluster b cannot replace it yet", "shards have no reachable leader"); strings.Contains(text, advice) {
		t.Errorf("the console advises %q: %s", advice, text)
	}
	tab.checkLayout("incomplete-standby")

	for _, node := range stoppedNodes {
		f.RequireNoError(f.StartNode(node))
	}
	tab.waitForText("Cluster a holds no lease", advice)
}

func TestConsoleShowsBothOfTwoSlowNodes(t *testing.T) {
	f := startFixtureWithNodes(t, 5)
	tab := f.openConsole(nodeA0)
	f.WaitUntilHealthy()
	slowNodes := []topology.NodeID{topology.NewNodeID(clusterA, 1), topology.NewNodeID(clusterA, 3)}
	for _, node := range slowNodes {
		f.RequireNoError(f.SlowNode(node, devcluster.DiskBottleneck))
	}
	stopUploads := f.startUploads(clusterA)
	defer stopUploads()
	f.WaitUntil(fmt.Sprint("the console names and marks the slow nodes ", slowNodes), func() bool {
		return evaluateScript[bool](tab, fmt.Sprintf(`[%q, %q].every((id) =>
			document.querySelector('#problems [data-key="NodeSlow a"]')?.textContent.includes(id) && document.querySelector('.warning[data-node="' + id + '"]') !== null)`,
			slowNodes[0], slowNodes[1]))
	})
	tab.checkLayout("slow-nodes")
}

// startUploads keeps every log of site syncing, because a node reports the latency only of recent syncs.
func (f *fixture) startUploads(site topology.Site) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	client := f.NewClient(f.GetEndpoints(site)[0])
	var uploads sync.WaitGroup
	for worker := range 8 {
		uploads.Go(func() {
			for index := 0; wait.Sleep(ctx, 50*time.Millisecond) == nil; index++ {
				// A failed upload only reduces the load.
				_, _ = client.PutObject(ctx, bucket, fmt.Sprint(worker, "/", index), strings.NewReader("x"), 1, minio.PutObjectOptions{})
			}
		})
	}
	return func() {
		cancel()
		uploads.Wait()
	}
}

func TestCountsOfARunningDrainAreLowerBounds(t *testing.T) {
	f := startFixture(t)
	tab := f.openConsole(witness0)
	f.WaitUntilDrained()
	f.CutLink()
	f.uploadObjects(clusterA, backlogCount, "old")
	f.FailOver(clusterB)
	f.uploadObjects(clusterB, overwrittenCount, "newer")
	tab.waitForText("Drain report: 0 superseded so far")
	tab.runActions(chromedp.Click(chromedp.CSS(`[data-epoch="1"]`)))
	tab.waitForText(fmt.Sprint("Shipped since the epoch began at least 0 With a superseded part at least 0 Unshipped ", backlogCount), "Superseded content at least 0")
	tab.checkLayout("partial-counts")

	f.HealLink()
	text := tab.waitForText(fmt.Sprintf("Shipped since the epoch began %d With a superseded part %d Unshipped 0", backlogCount, overwrittenCount), "Epoch 1 · cluster a drained")
	// The totals of the charts remain lower bounds, because they cover the time in which a was cut off.
	text = regexp.MustCompile(`at least \S+ in all`).ReplaceAllString(text, "")
	if strings.Contains(text, "at least") || strings.Contains(text, "so far") {
		t.Errorf("the counts of a drained epoch look partial: %s", text)
	}
}
