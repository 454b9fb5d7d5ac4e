package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestInventoryShowsNoGrantThatTheAccessCeilingRefuses(t *testing.T) {
	runFeedTest(t, func(f versionFixture) {
		const a, b = topology.ClusterA, topology.ClusterB
		f.putWithACL(a, s3client.Request{Key: "photo"}, "public-read")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		heal := f.cutRoutes(isBetweenClusters)
		f.putWithACL(a, s3client.Request{Key: "photo", Body: make([]byte, 16*object.ChunkSize)}, "private")
		require.Value(f.operator.Failover(f.t.Context(), b))
		f.setLinkDelay(100 * time.Millisecond) // A body takes more round trips than a pull.
		heal()
		for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			response := f.requireStatus(b, s3client.Request{Method: http.MethodHead, Key: "photo"}, http.StatusOK, "the owner's read")
			if string(response.Header.Peek("x-epochstore-pulled")) == "incomplete" {
				break
			}
		}
		f.cutRoutes(isBetweenClusters)
		f.requireOtherUserStatus("photo", "", http.StatusForbidden)
		f.putResource("photo", "tagging=", "<Tagging><TagSet><Tag><Key>album</Key><Value>summer</Value></Tag></TagSet></Tagging>")
		for _, first := range []string{"inventory", "oldest"} {
			for cursor, start, isTruncated := "", first, true; isTruncated; start = "" {
				page := f.readChanges(b, "start", start, "cursor", cursor)
				cursor, isTruncated = page.Cursor, page.IsTruncated
				for _, event := range page.Events {
					if len(event.Grants) > 0 {
						f.t.Errorf("the %s event has the grants %v for a key whose read is refused, expected none", event.Kind, event.Grants)
					}
				}
			}
		}
	})
}
