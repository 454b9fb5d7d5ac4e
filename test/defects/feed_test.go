//go:build defects

package defects_test

import "testing"

func TestSimulationCatchesDefectsOfTheChangeFeed(t *testing.T) {
	t.Parallel()
	for name, defect := range map[string]patch{
		"drained changes have no events": {
			"internal/shard/feed.go", "entry.Origin, _ = tx.describeCommand()\n",
			"if entry.Origin, _ = tx.describeCommand(); entry.Origin == feed.OriginDrain { return nil }\n",
		},
		"a cursor counts unshipped writes as seen": {
			"internal/shard/feed.go", "seen.Raise(s.cluster.GetPeer(), s.state.Feed.PeerShipped)",
			"seen.Raise(s.cluster.GetPeer(), s.state.Version.Epoch.GetEndVersion())",
		},
	} {
		t.Run(name, func(t *testing.T) { defect.requireSeededFailure(t, "TestMirrorsAcrossFailbacks", "the mirror has") })
	}
}
