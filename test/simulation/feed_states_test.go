package simulation

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

const reviewTagging = "<Tagging><TagSet><Tag><Key>review</Key><Value>passed</Value></Tag></TagSet></Tagging>"

// feedConsumer keeps every event that it has read.
type feedConsumer struct {
	bucketFixture
	cursor string
	events []feed.Event
}

func (c *feedConsumer) readToEnd(site topology.Site) {
	for isTruncated := true; isTruncated; time.Sleep(100 * time.Millisecond) {
		page := c.readChanges(site, "cursor", c.cursor)
		c.cursor, c.events, isTruncated = page.Cursor, append(c.events, page.Events...), page.IsTruncated
	}
}

// requireStoreState compares the last event of each version with the inventory of site.
func (c *feedConsumer) requireStoreState(site topology.Site) {
	c.t.Helper()
	for _, stored := range c.readChanges(site, "start", "inventory").Events {
		var last feed.Event
		for _, event := range c.events {
			if event.Key == stored.Key && event.VersionID == stored.VersionID {
				last = event
			}
		}
		if last.Versions != stored.Versions || len(last.Grants) != len(stored.Grants) || len(last.Tags) != len(stored.Tags) {
			c.t.Errorf("the consumer has %+v, expected the state %+v", last, stored)
		}
	}
}

func describesContent(event feed.Event, content string) bool {
	return event.ETag == strings.Trim(computeETag(content), `"`)
}

// requireNeverShared fails if an event gives content a grant or a tag.
func (c *feedConsumer) requireNeverShared(content string) {
	c.t.Helper()
	for _, event := range c.events {
		if describesContent(event, content) && len(event.Grants)+len(event.Tags) > 0 {
			c.t.Errorf("the content %q has the event %+v, expected no grant and no tag", content, event)
		}
	}
}

func TestFeedOfAStrictBucketReportsNoProvisionalState(t *testing.T) {
	const a, b = topology.ClusterA, topology.ClusterB
	for name, test := range map[string]struct {
		isVersioned bool
		lastSite    topology.Site
	}{"versioned": {true, b}, "unversioned": {false, b}, "versioned after a switchover": {true, a}, "unversioned after a switchover": {false, a}} {
		t.Run(name, func(t *testing.T) {
			runFeedTest(t, func(f versionFixture) {
				if f.setConsistency(control.ConsistencyStrict); test.isVersioned {
					f.enableVersioning()
				}
				f.putResource("replaced", "", "private original")
				f.putResource("unchanged", "", "shared")
				time.Sleep(5 * time.Second) // A cursor repeats the events of the last seconds.
				consumer := &feedConsumer{bucketFixture: f.bucketFixture}
				f.runFailback(func(topology.Site) { f.putResource("replaced", "", "redacted") }, func(topology.Site) {
					for _, key := range []string{"replaced", "unchanged"} {
						f.requireStatus(b, s3client.Request{Method: http.MethodPut, Key: key, Query: "acl=", Headers: []s3client.Header{{Name: "x-amz-acl", Value: "public-read"}}}, http.StatusOK, "an edit")
						f.putResource(key, "tagging=", reviewTagging)
					}
					f.putResource("later", "", "")
					consumer.readToEnd(b)
					if last := consumer.events[len(consumer.events)-1]; last.Key != "later" {
						f.t.Errorf("the last event of the outage is %+v, expected the upload that follows the edits", last)
					}
				})
				require.NoError(f.t, f.waitUntilDrained())
				if test.lastSite == a {
					require.Value(f.operator.Switchover(newRecoveryContext(f.t), a))
					require.NoError(f.t, f.waitUntilDrained())
				}
				consumer.readToEnd(test.lastSite)
				consumer.requireNeverShared("private original")
				consumer.requireStoreState(test.lastSite)
				uploadIndex := slices.IndexFunc(consumer.events, func(event feed.Event) bool {
					return event.Kind == feed.EventPut && describesContent(event, "redacted")
				})
				if markerIndex := slices.IndexFunc(consumer.events, func(event feed.Event) bool { return event.Kind == feed.EventDrained }); uploadIndex < 0 || markerIndex < uploadIndex {
					f.t.Errorf("the drained upload has index %d and the marker index %d, expected both in that order", uploadIndex, markerIndex)
				}
			})
		})
	}
}

func TestFeedOfAStrictBucketReportsARevocationDuringTheOutage(t *testing.T) {
	runFeedTest(t, func(f versionFixture) {
		f.setConsistency(control.ConsistencyStrict)
		f.enableVersioning()
		f.putWithACL(topology.ClusterA, s3client.Request{Key: "photo"}, "public-read")
		consumer := &feedConsumer{bucketFixture: f.bucketFixture}
		f.runFailback(func(topology.Site) { f.putResource("photo", "", "unshipped") }, func(b topology.Site) {
			f.putResource("photo", "tagging=", reviewTagging)
			f.putWithACL(b, s3client.Request{Key: "photo", Query: "acl="}, "private")
			consumer.readToEnd(b)
			for _, event := range consumer.events[1:] {
				if len(event.Grants)+len(event.Tags) > 0 {
					f.t.Errorf("the outage has the event %+v, expected no grant and no tag", event)
				}
			}
			if !slices.Equal(consumer.events[1].Changed, []string{"acl"}) {
				f.t.Errorf("the first event of the outage is %+v, expected the revocation", consumer.events[1])
			}
		})
		require.NoError(f.t, f.waitUntilDrained())
		consumer.readToEnd(topology.ClusterB)
		consumer.requireStoreState(topology.ClusterB)
	})
}

func TestFeedOfAStrictBucketReportsAReplacedGrantDuringTheOutage(t *testing.T) {
	runFeedTest(t, func(f versionFixture) {
		f.setConsistency(control.ConsistencyStrict)
		f.putWithACL(topology.ClusterA, s3client.Request{Key: "photo"}, "public-read")
		consumer := &feedConsumer{bucketFixture: f.bucketFixture}
		f.runFailback(func(topology.Site) { f.putResource("other", "", "unshipped") }, func(b topology.Site) {
			f.putWithACL(b, s3client.Request{Key: "photo", Query: "acl="}, "authenticated-read")
			consumer.readToEnd(b)
			if last := consumer.events[len(consumer.events)-1]; last.Kind != feed.EventEdit || len(last.Grants) > 0 {
				f.t.Errorf("the last event of the outage is %+v, expected an edit with neither the old nor the new grant", last)
			}
		})
		require.NoError(f.t, f.waitUntilDrained())
		consumer.readToEnd(topology.ClusterB)
		consumer.requireStoreState(topology.ClusterB)
	})
}

func TestFeedReportsADrainedUploadWithoutItsRevokedGrant(t *testing.T) {
	runFeedTest(t, func(f versionFixture) {
		f.enableVersioning()
		f.putResource("photo", "", "shipped")
		f.runFailback(func(a topology.Site) {
			f.putWithACL(a, s3client.Request{Key: "photo", Body: []byte("revoked")}, "public-read")
		}, func(b topology.Site) { f.putWithACL(b, s3client.Request{Key: "photo", Query: "acl="}, "private") })
		f.putResource("photo", "tagging=", emptyTagging)
		consumer := &feedConsumer{bucketFixture: f.bucketFixture}
		consumer.readToEnd(topology.ClusterB)
		consumer.requireNeverShared("revoked")
		consumer.requireStoreState(topology.ClusterB)
	})
}

func TestChangeOfEffectiveGrantsAsksConsumersForAnInventory(t *testing.T) {
	runFeedTest(t, func(f versionFixture) {
		const a = topology.ClusterA
		f.putWithACL(a, s3client.Request{Key: "photo"}, "public-read")
		cursor := f.readChanges(a).Cursor
		f.putResource("", "publicAccessBlock=", "<PublicAccessBlockConfiguration><BlockPublicPolicy>true</BlockPublicPolicy></PublicAccessBlockConfiguration>")
		cursor = f.requireEvents(a, cursor).Cursor
		for _, setting := range [][2]string{
			{"publicAccessBlock=", "<PublicAccessBlockConfiguration><IgnorePublicAcls>true</IgnorePublicAcls></PublicAccessBlockConfiguration>"},
			{"publicAccessBlock=", "<PublicAccessBlockConfiguration></PublicAccessBlockConfiguration>"},
			{"ownershipControls=", "<OwnershipControls><Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule></OwnershipControls>"},
		} {
			f.putResource("", setting[0], setting[1])
			cursor = f.requireEvents(a, f.requireEvents(a, cursor, "reconcile").Cursor).Cursor
		}
	})
}
