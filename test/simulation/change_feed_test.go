package simulation

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func runFeedTest(t *testing.T, test func(versionFixture)) {
	runVersionTest(t, func(f versionFixture) {
		f.setFeed("simulation", true)
		test(f)
	})
}

// makeChangesRequest takes the names and values of the parameters in turn.
func makeChangesRequest(parameters ...string) s3client.Request {
	query := url.Values{"changes": {""}}
	for pair := range slices.Chunk(parameters, 2) {
		query.Set(pair[0], pair[1])
	}
	return s3client.Request{Method: http.MethodGet, Query: query.Encode()}
}

func (f bucketFixture) readChanges(site topology.Site, parameters ...string) (page feed.Response) {
	f.t.Helper()
	require.NoError(f.t, json.Unmarshal(f.requireStatus(site, makeChangesRequest(parameters...), http.StatusOK, "a request for changes").Body, &page))
	return page
}

func summarizeEvent(event *feed.Event) string {
	fields := []string{string(event.Kind), event.Key, strings.Join(event.Changed, "+"), event.Origin}
	if event.Epoch != 0 {
		fields = append(fields, fmt.Sprint(event.Epoch))
	}
	if event.VersionID != "" && event.IsLatest {
		fields = append(fields, "latest")
	}
	return strings.Join(strings.Fields(strings.Join(fields, " ")), " ")
}

// requireEvents reads one page from cursor, and returns it.
func (f bucketFixture) requireEvents(site topology.Site, cursor string, expected ...string) feed.Response {
	f.t.Helper()
	page := f.readChanges(site, "cursor", cursor)
	var summaries []string
	for index := range page.Events {
		summaries = append(summaries, summarizeEvent(&page.Events[index]))
	}
	if !slices.Equal(summaries, expected) {
		f.t.Errorf("cluster %s returned the events %q, expected %q", site, summaries, expected)
	}
	return page
}

func (f bucketFixture) requireChangesError(status int, code string, parameters ...string) {
	f.t.Helper()
	if response := f.requireStatus(f.findPrimary(), makeChangesRequest(parameters...), status, fmt.Sprint("a request with ", parameters)); response.GetErrorCode() != code {
		f.t.Errorf("a request with %q got %s, expected the code %s", parameters, response.Body, code)
	}
}

func TestFeedDescribesEachKindOfChange(t *testing.T) {
	runFeedTest(t, func(f versionFixture) {
		const a = topology.ClusterA
		f.sendPut("photos/cat", "", []byte("meow"), s3client.Header{Name: "x-amz-tagging", Value: "album=pets"})
		f.makePrivate("photos/cat")
		f.putResource("photos/cat", "tagging=", emptyTagging)
		f.deleteVersion(a, "never-uploaded", "")
		f.requireAnswers(a, http.StatusOK, makeRequest(http.MethodDelete, "photos/", "purge=", ""))
		time.Sleep(5 * time.Second) // The sweep and the collection of tombstones add nothing.
		page := f.requireEvents(a, "", "put photos/cat client", "edit photos/cat acl client", "edit photos/cat tags client", "delete never-uploaded client", "purge photos/ client")
		if put := page.Events[0]; put.ETag != strings.Trim(computeETag("meow"), `"`) || *put.Size != 4 || put.Owner == "" || put.Tags["album"] != "pets" || put.Versions != "1.1,1.1,1.1,1.1" || put.Sequencer >= page.Events[4].Sequencer {
			t.Errorf("the upload has the event %+v", put)
		}
		if filtered := f.readChanges(a, "prefix", "photos/c"); len(filtered.Events) != 4 {
			t.Errorf("the prefix selects %+v, expected three changes and the purge", filtered.Events)
		}

		f.enableVersioning()
		f.putWithACL(a, s3client.Request{Key: "dog"}, "private")
		second := f.putWithACL(a, s3client.Request{Key: "dog"}, "private")
		page = f.requireEvents(a, page.Cursor, "put dog client", "put dog client latest")
		f.deleteVersion(a, "dog", second)
		page = f.requireEvents(a, page.Cursor, "delete dog client", "current dog client latest")
		f.deleteVersion(a, "dog", "")
		f.requireEvents(a, page.Cursor, "delete-marker dog client latest")
	})
}

func TestCursorContinuesAcrossAFailback(t *testing.T) {
	runFeedTest(t, func(f versionFixture) {
		f.putResource("read", "", "shipped")
		time.Sleep(2 * time.Second)
		page := f.requireEvents(topology.ClusterA, "", "put read client")
		f.putResource("unread", "", "shipped")
		f.runFailback(func(topology.Site) {
			f.putResource("drained", "", "unshipped")
			f.putResource("superseded", "", "unshipped")
		}, func(b topology.Site) {
			f.deleteVersion(b, "superseded", "")
			page = f.requireEvents(b, page.Cursor, "epoch 2", "put unread replication", "delete superseded client")
		})
		require.NoError(f.t, f.waitUntilDrained())
		page = f.requireEvents(topology.ClusterB, page.Cursor, "put drained drain", "drained 1")
		f.requireContent(topology.ClusterB, "drained", "unshipped")
		time.Sleep(2 * time.Second)
		f.requireEvents(topology.ClusterA, f.requireEvents(topology.ClusterB, page.Cursor).Cursor)
	})
}

func TestWaitingConsumerReturnsAtTheNextEvent(t *testing.T) {
	runFeedTest(t, func(f versionFixture) {
		cursor, start := f.readChanges(topology.ClusterA, "start", "now").Cursor, time.Now()
		page := f.readChanges(topology.ClusterA, "cursor", cursor, "wait", "2")
		if elapsed := time.Since(start); len(page.Events) != 0 || elapsed < 2*time.Second || elapsed > 3*time.Second {
			t.Errorf("an idle feed returned %+v after %v, expected no event after 2s", page.Events, elapsed)
		}
		acknowledged := make(chan time.Time)
		go func() {
			time.Sleep(time.Second)
			f.putResource("late", "", "")
			acknowledged <- time.Now()
		}()
		page = f.readChanges(topology.ClusterA, "cursor", page.Cursor, "wait", "20")
		if delay := time.Since(<-acknowledged); len(page.Events) != 1 || delay > 50*time.Millisecond {
			t.Errorf("the consumer got %+v %v after the write, expected one event at once", page.Events, delay)
		}
	})
}

func TestBadCursorsGetClearErrors(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.requireChangesError(http.StatusNotFound, "NoSuchChangeFeed")
		f.setFeed("simulation", true)
		f.putResource("key", "", "")
		cursor := f.readChanges(topology.ClusterA).Cursor
		foreign := require.Value(feed.ParseCursor(cursor))
		foreign.BucketStamp++
		for _, invalid := range []string{"?", cursor[:len(cursor)-2], "A" + cursor, foreign.String()} {
			f.requireChangesError(http.StatusBadRequest, "InvalidCursor", "cursor", invalid)
		}
		for _, parameters := range [][]string{{"start", "later"}, {"partition", "2/2"}, {"partition", "1/2"}, {"wait", "-1"}, {"cursor", cursor, "start", "now"}} {
			f.requireChangesError(http.StatusBadRequest, "InvalidArgument", parameters...)
		}
		f.setFeed("simulation", false)
		f.requireChangesError(http.StatusNotFound, "NoSuchChangeFeed", "cursor", cursor)
		f.setFeed("simulation", true)
		f.requireChangesError(http.StatusGone, "ExpiredCursor", "cursor", cursor)
		f.requireEvents(topology.ClusterA, "")
	})
}

func TestCursorBehindTheRetentionExpires(t *testing.T) {
	runFeedTest(t, func(f versionFixture) {
		behind := f.readChanges(topology.ClusterA).Cursor
		f.putResource("old", "", "")
		time.Sleep(2 * time.Second)
		current := f.readChanges(topology.ClusterA).Cursor
		f.client.ClockOffset = 8 * 24 * time.Hour
		for _, site := range []topology.Site{topology.ClusterA, topology.ClusterB, topology.Witness} {
			f.setSiteClock(site, f.client.ClockOffset)
		}
		time.Sleep(20 * time.Second)
		for _, site := range topology.Clusters {
			f.requireStatus(site, makeChangesRequest("cursor", behind), http.StatusGone, "a cursor behind the retention")
			f.requireEvents(site, current)
			f.requireEvents(site, "")
		}
	})
}

func TestFeedRevealsOnlyWhatItsConsumerMayRead(t *testing.T) {
	runFeedTest(t, func(f versionFixture) {
		f.sendPut("key", "", nil, s3client.Header{Name: "x-amz-tagging", Value: "secret=1"})
		f.otherUser.requireChangesError(http.StatusForbidden, "AccessDenied")
		f.putWithACL(topology.ClusterA, s3client.Request{Query: "acl="}, "public-read")
		for _, start := range []string{"oldest", "inventory"} {
			if event := f.otherUser.readChanges(topology.ClusterA, "start", start).Events[0]; event.Key != "key" || event.Tags != nil || event.Grants != nil {
				t.Errorf("a user who may only list got %+v, expected neither tags nor grants", event)
			}
		}
	})
}

// A policy's conditions on these parameters would otherwise allow a request that they do not restrict.
func TestFeedRefusesTheLimitsOfAListing(t *testing.T) {
	runFeedTest(t, func(f versionFixture) {
		f.requireChangesError(http.StatusBadRequest, "InvalidArgument", "delimiter", "/")
		f.requireChangesError(http.StatusBadRequest, "InvalidArgument", "start", "inventory", "max-keys", "1")
	})
}

func TestRebuildAsksConsumersForAnInventory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeploymentWithSpares(t)
		d.newDriver(drawBodySize)
		d.setFeed("simulation", true)
		f := bucketFixture{d, d.makeWorkloadOptions("", nil).Client}
		cursor := f.readChanges(topology.ClusterA).Cursor
		d.rebuildStoppedStandby()
		f.requireEvents(topology.ClusterA, f.requireEvents(topology.ClusterA, cursor, "reconcile").Cursor)
	})
}

func TestClusterThatMissedTheStartOfAFeedAsksForAnInventory(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.stopSites(topology.ClusterB)
		f.setFeed("simulation", true)
		cursor := f.readChanges(topology.ClusterA).Cursor
		f.putResource("key", "", "")
		f.startStoppedMachines()
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		// The standby either started its feed before the merge, or says that it did not.
		if events := f.readChanges(topology.ClusterB, "cursor", cursor).Events; len(events) != 1 || (events[0].Key != "key" && events[0].Kind != feed.EventReconcile) {
			t.Errorf("the standby returned %+v, expected the upload or a marker", events)
		}
	})
}

func TestFeedSurvivesAForcedFailoverThatMissedIt(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		heal, startSites := f.forceFailoverPast(func() { f.setFeed("simulation", true) })
		heal()
		startSites()
		require.NoError(f.t, f.waitUntilDrained())
		f.readChanges(topology.ClusterB, "start", "now")
	})
}

func TestPurgeErasesNamesFromTheFeed(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		f.setFeed("simulation", true)
		f.live = []tracedObject{f.putObject("bob/"+rand.Text(), 10)}
		deleted, purged := f.putObject("alice/"+rand.Text(), 10), f.putObject("alice/"+rand.Text(), 10)
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		f.sendRequest(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: deleted.name})
		f.traceObject(deleted, true)
		f.traceObject(purged, true)
		f.requireTraces(true)
		f.sendRequest(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "alice/", Query: "purge="})
		f.runCompact()
		f.requireTraces(false)
		reader := bucketFixture{f.deployment, f.makeWorkloadOptions("", nil).Client}
		reader.requireEvents(topology.ClusterA, "", "put "+f.live[0].name+" client", "purge alice/ client")
	})
}

func TestInventoryListsEveryVersionAndContinuesWithChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 3, repairDelay: control.DefaultRepairDelay})
		d.newDriver(drawBodySize)
		f := versionFixture{bucketFixture: bucketFixture{d, d.makeWorkloadOptions("", nil).Client}}
		expected := map[string]string{"key-0 versionId=null": "COMPLETED"}
		f.putResource("key-0", "", "")
		f.enableVersioning()
		for index, status := range slices.Concat(slices.Repeat([]string{"COMPLETED"}, 12), []string{"PENDING"}) {
			if status == "PENDING" {
				require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
				defer f.cutRoutes(isBetweenClusters)()
			}
			key := fmt.Sprint("key-", index%5)
			expected[key+" "+f.putWithACL(topology.ClusterA, s3client.Request{Key: key}, "private")] = status
		}
		requireInventory := func(events []feed.Event) {
			t.Helper()
			for _, event := range events {
				if status := expected[event.Key+" versionId="+event.VersionID]; status != event.ReplicationStatus {
					t.Errorf("the inventory has %+v, expected the status %q", event, status)
				}
			}
			if len(events) != len(expected) {
				t.Errorf("the inventory has %d versions, expected %d", len(events), len(expected))
			}
		}
		page := f.readChanges(topology.ClusterA, "start", "inventory", "max-events", "1")
		events := page.Events
		for page.IsTruncated {
			page = f.readChanges(topology.ClusterA, "cursor", page.Cursor, "max-events", "1")
			events = append(events, page.Events...)
		}
		requireInventory(events[:len(events)-1])

		d.setFeed("simulation", true)
		events = nil
		cursor := require.Value(d.admin.ReadInventory(t.Context(), "simulation", "", func(event *feed.Event) error {
			events = append(events, *event)
			return nil
		}))
		requireInventory(events)
		f.putResource("later", "", "")
		f.requireEvents(topology.ClusterA, cursor, "put later client latest")
	})
}

func TestForwardedRequestForChangesReturnsOnlyShippedEvents(t *testing.T) {
	runFeedTest(t, func(f versionFixture) {
		require.Value(f.operator.Submit(f.t.Context(), control.BeginEpoch{Cluster: topology.ClusterB, Reason: control.ReasonSwitchover}))
		require.Value(f.operator.WaitUntil(f.t.Context(), func(c *control.Configuration) bool { return c.Forwarding }))
		time.Sleep(500 * time.Millisecond)               // Every node has adopted the epoch.
		f.setDiskLatency(topology.ClusterA, time.Minute) // It stands for a body that needs long on the link.
		defer f.setDiskLatency(topology.ClusterA, 0)
		f.sendToClusterB(s3client.Request{Method: http.MethodPut, Key: "key", Body: []byte("content")})

		f.client.Timeout = time.Minute
		client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterA)[0], f.client))
		defer client.CloseIdleConnections()
		var requests sync.WaitGroup
		for _, start := range []string{"oldest", "inventory"} {
			requests.Go(func() {
				request, response := makeChangesRequest("start", start), new(s3client.Response)
				request.Bucket = "simulation"
				if err := client.Do(&request, response); err != nil || strings.Contains(string(response.Body), `"key":"key"`) {
					f.t.Errorf("start=%s on the old primary returned %s (error: %v), expected no event that it cannot read once it stops forwarding", start, response.Body, err)
				}
			})
		}
		requests.Wait()
	})
}
