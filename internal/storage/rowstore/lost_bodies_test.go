package rowstore

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestReplicaReportsABodyThatItCouldNotServe(t *testing.T) {
	for name, isRepairable := range map[string]bool{"repairable": true, "lost": false} {
		t.Run(name, func(t *testing.T) {
			reader, follower, intact := newReplica(t), newReplica(t), newReplica(t)
			for _, r := range []*replica{reader, follower, intact} {
				batch := r.table.NewBatch()
				r.setRow(batch, "key", strings.Repeat("v", 100))
				require.NoError(t, batch.Commit())
			}
			reader.corruptBody("key")
			follower.corruptBody("key")
			reader.setPeers(follower)
			if _, err := reader.table.ReadBody([]byte("key"), reader.getBody("key"), nil); !errors.Is(err, ErrBodyCorrupt) {
				t.Fatalf("ReadBody returned %v, expected ErrBodyCorrupt", err)
			}
			isReported := func() bool { return slices.Contains(follower.store.ListTablesWithLostBodies(), testTableID) }
			if !isReported() || !follower.store.scrubber.HasRecordedLostBodies() {
				t.Error("the follower does not report the body, or would forget it at a restart")
			}
			if isRepairable {
				follower.setPeers(intact)
			}
			follower.store.RetryLostBodies(t.Context())
			if isLost := follower.store.CountLostBodies() == 1; isLost == isRepairable || isReported() == isRepairable {
				t.Errorf("after a retry, lost = %t and reported = %t, expected %t", isLost, isReported(), !isRepairable)
			}
		})
	}
}
