//go:build interop

package monitoring

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/notification"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func (f *fixture) uploadObject(site topology.Site, key, body string) {
	f.t.Helper()
	_, err := f.NewClient(f.GetEndpoints(site)[0]).PutObject(f.t.Context(), bucket, key, strings.NewReader(body), int64(len(body)), minio.PutObjectOptions{DisableMultipart: true})
	f.RequireNoError(err)
}

func TestCutLinkLooksTheSameFromEverySite(t *testing.T) {
	f := startFixture(t)
	tabs := []*consoleTab{f.openConsole(nodeA0), f.openConsole(nodeB0), f.openConsole(witness0)}
	f.expectDiagnosis(tabs)
	f.CutLink()
	f.uploadObjects(clusterA, backlogCount, "old")
	f.WaitUntil("b0 finds the link down", func() bool {
		status := f.fetchStatus(nodeB0)
		if len(status.Problems) > 0 && status.Problems[0].Kind == problem.NoPrimary && f.fetchStatus(nodeA0).Clusters[clusterA].State == admin.ClusterPrimary {
			t.Fatalf("b0 reports %q while a is primary", status.Headline)
		}
		return status.IsLinkDown
	})
	f.expectDiagnosis(tabs, problem.LinkDown)
	for _, tab := range tabs {
		tab.waitForText("Cluster a is primary", "Unshipped on a: 40 objects, 120 B, the oldest change", "a → b blocked", " UTC")
	}

	// The age in the same sentence changes with every refresh.
	const selected = "40 objects, 120 B"
	tab := tabs[1]
	// While a shard is slow to report, the sentence has other words, which may end the selection.
	evaluateScript[bool](tab, fmt.Sprintf(`
		window.checkSentence = () => { window.isReworded ||= !document.getElementById("problems").textContent.includes(%q) };
		new MutationObserver(checkSentence).observe(document.body, { subtree: true, childList: true, characterData: true }); true`, "Unshipped on a: "+selected))
	var selection string
	f.WaitUntil("the sentence has kept its words through the refreshes", func() bool {
		evaluateScript[bool](tab, fmt.Sprintf("window.isReworded = false; checkSentence(); getSelection().empty(); find(%q)", selected))
		tab.checkLayout("link-down")
		selection = evaluateScript[string](tab, "getSelection().toString()")
		return !evaluateScript[bool](tab, "isReworded")
	})
	if selection != selected {
		t.Errorf("the selection is %q after a refresh, expected %q", selection, selected)
	}

	f.HealLink()
	f.expectDiagnosis(tabs)
}

func TestIsolatedOldPrimarySaysThatItsViewIsOutdated(t *testing.T) {
	f := startFixture(t)
	isolated, current := f.openConsole(nodeA0), []*consoleTab{f.openConsole(nodeB0)}
	f.expectDiagnosis(current)
	f.IsolateCluster(clusterA)
	f.FailOver(clusterB)
	text := isolated.waitForText("The view from site a is out of date", "Last confirmed", "Epoch 1 · cluster a unknown", "Cluster b unknown", f.getAdminURL(witness0, "").Host)
	for _, wrong := range []string{"No node accepts writes", "Updated", "is primary", "is down"} {
		if strings.Contains(text, wrong) {
			t.Errorf("the isolated console says %q: %s", wrong, text)
		}
	}
	isolated.checkLayout("isolated")
	f.expectAlerts(f.waitForProblemMetrics(nodeA0, problem.ViewOutdated), []problem.Problem{problem.New(problem.ViewOutdated, clusterA, nil, "")})
	f.expectDiagnosis(current, problem.ClusterDown, problem.EpochUndrained)
}

func TestStoppedStandbyIsCritical(t *testing.T) {
	f := startFixture(t)
	tabs := []*consoleTab{f.openConsole(nodeA0)}
	f.expectDiagnosis(tabs)
	f.StopCluster(clusterB)
	if found := f.expectDiagnosis(tabs, problem.ClusterDown).Problems[0]; found.Severity != problem.Critical || found.Site != clusterB {
		t.Errorf("the problem is %+v, expected a critical one of cluster b", found)
	}
	f.KillNode(nodeA0)
	tabs[0].waitForText("This node does not answer", f.getAdminURL(witness0, "").Host)
}

func TestDrainShowsItsProblemsAndWhatItSuperseded(t *testing.T) {
	const markupKey = `<img src=x> & "é"`
	f := startFixture(t)
	f.WaitUntilDrained()
	f.CutLink()
	f.uploadObject(clusterA, markupKey, "old")
	f.uploadObjects(clusterA, backlogCount, "old")
	f.waitForStatus("the backlog has been reported", func(status *admin.Status) bool { return status.IsLinkDown })
	f.StopCluster(clusterA)
	f.HealLink()
	f.FailOver(clusterB)
	f.uploadObject(clusterB, markupKey, "newer")
	f.uploadObjects(clusterB, overwrittenCount, "newer")

	tab, dead := f.openConsole(nodeB0), topology.NewNodeID(clusterB, 2)
	f.KillNode(dead)
	status := f.expectDiagnosis([]*consoleTab{tab}, problem.ClusterDown, problem.NodeDown, problem.ShardsDegraded, problem.EpochUndrained)
	f.requireContains(status.Headline, "Cluster b is primary in epoch 2", "Nodes at site b are unreachable", "An epoch of cluster a is undrained")
	tab.waitForText(status.Headline)
	tab.runActions(chromedp.Click(chromedp.CSS(`[data-node="b1"]`)))
	tab.waitForText("Node b1", "Pack disk /", "Certificate expires", "2 of 3 copies", "Cluster a down Nodes reachable 0 / 3", "a → b unknown as last reported", "41 objects", "b → a blocked")
	tab.checkLayout("outage")

	evaluateScript[bool](tab, `(import("/assets/drain.js").then((drain) => drain.showDrainReport("1")), true)`)
	tab.waitForText("have no reachable leader")
	f.RequireNoError(f.StartNode(dead))
	f.BootCluster(clusterA)
	f.expectDiagnosis([]*consoleTab{tab})
	tab.waitForText("Shipped since the epoch began 41") // A report that was opened earlier follows the drain.
	tab.waitForText("All 7 nodes are healthy", "Epoch 1 · cluster a drained", "8 superseded")
	f.requireContains(f.RunCommand("status"), "8 superseded")
	tab.runActions(chromedp.Click(chromedp.CSS(`[data-epoch="1"]`)))
	tab.waitForText("Shipped since the epoch began 41 With a superseded part 8", "photos/key6", "photos/"+markupKey)
	for _, lookup := range [][2]string{
		{"photos/key20", "Applied: content, headers, tags, acl. Now on cluster a 3 B"},
		{"photos/key", "It had no unshipped change when epoch 1 ended. Now on cluster a absent"},
		{"missing/key0", `bucket "missing" does not exist`},
		{"photos", "expected BUCKET/KEY"},
		{"photos/" + markupKey, "Superseded by a later write: content, headers, tags, acl. A copy is retained"},
	} {
		tab.runActions(chromedp.SetValue(chromedp.CSS("#lookup input"), lookup[0]), chromedp.Click(chromedp.CSS("#lookup button")))
		tab.waitForText(lookup[1])
	}
	tab.checkLayout("superseded")
	f.WaitUntil("the chart has a line for the backlog of a", func() bool {
		return evaluateScript[bool](tab, `document.querySelector('path.site-a[d^="M"]') !== null`)
	})
}

func TestDrainProgressFollowsBytes(t *testing.T) {
	const largeCount, largeSize, bytesPerSecond = 6, 20_000_000, 2_000_000
	f := startFixture(t)
	tabs := []*consoleTab{f.openConsole(nodeB0), f.openConsole(witness0)}
	f.WaitUntilDrained()
	f.CutLink()
	for index := range largeCount {
		f.uploadObject(clusterA, fmt.Sprint("large", index), strings.Repeat("x", largeSize))
	}
	f.uploadObjects(clusterA, 200, "small")
	f.FailOver(clusterB)
	tabs[0].waitForText("a → b blocked", " 0% shipped")

	f.SetLinkRate(bytesPerSecond)
	f.HealLink()
	backlog := f.waitForStatus("a quarter has shipped", func(status *admin.Status) bool {
		f.uploadObjects(clusterB, overwrittenCount, "newer")
		backlog := status.Clusters[clusterA]
		if backlog.Shipping == admin.ShippingStalled {
			t.Error("a working transfer counts as stalled")
		}
		return backlog.Progress != nil && *backlog.Progress > 0.25 && backlog.SecondsLeft != nil
	}).Clusters[clusterA]
	measuredAt := time.Now()
	if byteShare := 1 - float64(*backlog.RemainingBytes)/(largeCount*largeSize); math.Abs(*backlog.Progress-byteShare) > 0.02 {
		t.Errorf("the progress is %.2f with %.2f of the bytes shipped", *backlog.Progress, byteShare)
	}
	tabs[1].runActions(chromedp.Reload())
	for _, tab := range tabs {
		tab.waitForRefresh()
		tab.waitForText("a → b shipping", "% shipped")
		var shown float64
		var latest *float64
		f.WaitUntil("every shard of a has reported its progress", func() bool {
			shown = evaluateScript[float64](tab, `document.querySelector(".site-a progress")?.value ?? -1`)
			latest = f.fetchStatus(nodeA0).Clusters[clusterA].Progress
			return shown >= 0 && latest != nil
		})
		if shown < *backlog.Progress-0.02 || shown > *latest {
			t.Errorf("the console of %s shows a progress of %.2f, expected %.2f to %.2f", tab.node, shown, *backlog.Progress, *latest)
		}
	}
	tabs[0].checkLayout("drain")

	f.WaitUntilDrained()
	elapsed := time.Since(measuredAt).Seconds()
	t.Logf("estimated %.1f s at %.0f B/s; the drain took %.1f s", *backlog.SecondsLeft, *backlog.BytesPerSecond, elapsed)
	if ratio := *backlog.SecondsLeft / elapsed; ratio < 0.5 || ratio > 2 {
		t.Errorf("the estimate was %.1f times the time left, expected 0.5 to 2", ratio)
	}
}

func TestTabThatIsOpenedAfterADrainShowsItsStaleAnswers(t *testing.T) {
	const missCount = 7
	f := startFixture(t)
	f.WaitUntilDrained()
	f.CutLink()
	f.uploadObjects(clusterA, backlogCount, "old")
	f.StopCluster(clusterA)
	f.HealLink()
	f.FailOver(clusterB)
	f.uploadObject(clusterB, "settled", "new")
	f.readObject(clusterB, "settled")
	for index := range missCount {
		f.readObject(clusterB, fmt.Sprint("key", index))
	}
	early := f.openConsole(nodeB0)
	evaluateScript[bool](early, `(import("/assets/drain.js").then((drain) => drain.showDrainReport("1").then(() => drain.showObject("photos/absent"))), true)`)
	early.waitForText("have no reachable leader")
	f.BootCluster(clusterA)
	early.waitForText("It had no unshipped change when epoch 1 ended")
	f.readObject(clusterB, "absent")

	tab := f.openConsole(witness0)
	tab.waitForText(fmt.Sprintf("possibly stale at least %d in all of these, 404 at least %[1]d in all", missCount), "epoch 2", "1 drained", "1 ms 10 ms 100 ms")
	tab.checkLayout("history")
}

func TestDeadNotificationTargetRaisesAnAlert(t *testing.T) {
	f := startFixture(t)
	tabs := []*consoleTab{f.openConsole(nodeA0)}
	var isDown atomic.Bool
	webhook := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if isDown.Load() {
			writer.WriteHeader(http.StatusBadGateway)
		}
	}))
	defer webhook.Close()
	f.RunCommand("notification-target", "add", "hook", "--webhook", webhook.URL)
	rule := notification.QueueConfig{Queue: "arn:epochstore:sqs:::hook", Config: notification.Config{Events: []notification.EventType{notification.ObjectCreatedAll}}}
	f.RequireNoError(f.NewClient(f.GetEndpoints(clusterA)[0]).SetBucketNotification(t.Context(), bucket, notification.Configuration{QueueConfigs: []notification.QueueConfig{rule}}))
	isDown.Store(true)
	f.uploadObjects(clusterA, backlogCount, "new")
	f.expectDiagnosis(tabs, problem.NotificationsDelayed)
	tabs[0].waitForText("Notifications: "+bucket+" → hook", "failing", "the webhook answered with status 502")
	tabs[0].checkLayout("dead-target")
	f.requireContains(f.RunCommand("status"), "NOTIFICATIONS OF")
	f.requireContains(f.waitForProblemMetrics(nodeA0, problem.NotificationsDelayed), `epochstore_notification_lag_events{bucket="`+bucket+`",node="a0",site="a",target="hook"}`)
	isDown.Store(false)
	f.expectDiagnosis(tabs)
}

func TestConsoleShowsAnImportAndItsStall(t *testing.T) {
	f := startFixture(t)
	tab, endpoint, root := f.openConsole(nodeA0), f.GetEndpoints(clusterA)[0], f.GetConfig().Root
	f.uploadObjects(clusterA, 3, "source")
	f.RequireNoError(f.NewClient(endpoint).MakeBucket(t.Context(), "copy", minio.MakeBucketOptions{}))
	keyPath := filepath.Join(t.TempDir(), "source.key")
	f.RequireNoError(os.WriteFile(keyPath, []byte(root.AccessKey+" "+root.SecretKey), 0o600))
	var isServingObjects atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(require.Value(url.Parse(endpoint)))
	source := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, "/key") && !isServingObjects.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			proxy.ServeHTTP(writer, request)
		}
	}))
	defer source.Close()
	f.RunCommand("import", "start", "copy", "--source-bucket", bucket, "--endpoint", source.URL, "--key-file", keyPath, "--ca-file", f.GetAuthorityPath())
	f.expectDiagnosis([]*consoleTab{tab}, problem.ImportStalled)
	tab.waitForText("The import into bucket copy has been at 0 keys", "503")
	tab.checkLayout("stalled-import")

	isServingObjects.Store(true)
	f.expectDiagnosis([]*consoleTab{tab})
	tab.waitForText("Import: "+source.URL+"/"+bucket+" → copy", "complete", "3 of 3")
	tab.checkLayout("import")
}
