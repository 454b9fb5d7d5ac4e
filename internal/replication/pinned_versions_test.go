package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func (h *harness) uploadInlineVersion(name string, size int64) object.VersionID {
	body := make([]byte, size)
	record := &object.Record{Content: object.Content{Size: size, InlineCRC: object.ComputeCRC(body)}}
	return object.VersionID{Version: h.applyWrite(name, shard.Write{Operation: shard.OperationPut, Versioning: shard.VersioningEnabled, Record: record}, body)}
}

// replaceVersion uploads a version of size bytes and then removes previous.
func (h *harness) replaceVersion(name string, previous object.VersionID, size int64) object.VersionID {
	next := h.uploadInlineVersion(name, size)
	h.deleteVersion(name, previous)
	return next
}

// requireStandbyFollows replaces the current version once per interval until the standby has shown two further versions.
func (h *harness) requireStandbyFollows(name string, current object.VersionID, size int64, interval time.Duration) {
	h.t.Helper()
	const maxUploadCount = 100
	readStandby := func() *object.Record {
		return require.Value(h.getWorker(clusterB).Shard.GetRecord(makeKey(name).MakeVersionKey(object.CurrentVersionID)))
	}
	shown := readStandby().Content.Version
	for uploadCount, changeCount := 0, 0; changeCount < 2; uploadCount++ {
		if uploadCount == maxUploadCount {
			h.t.Fatalf("%d of %d versions reached the standby, expected at least 2", changeCount, uploadCount)
		}
		current = h.replaceVersion(name, current, size)
		time.Sleep(interval)
		record := readStandby()
		if !record.HasContent() || shown.After(record.Content.Version) {
			h.t.Fatalf("the standby regressed from version %v to %+v", shown, record.Content)
		}
		if record.Content.Version != shown {
			shown, changeCount = record.Content.Version, changeCount+1
		}
	}
	h.requireConvergence()
}

func TestInlineVersionReplacedWithinRoundTripShips(t *testing.T) {
	runHarness(t, func(h *harness) {
		const size = 2 * maxAttachedBodySize
		first := h.uploadInlineVersion("key", size)
		h.requireConvergence()
		h.requireStandbyFollows("key", first, size, linkRoundTrip/2)
	})
}

func TestReplacedVersionShipsWhileEpochIsUndrained(t *testing.T) {
	runHarness(t, func(h *harness) {
		const size = 2 * maxAttachedBodySize
		first := h.uploadInlineVersion("key", size)
		h.requireConvergence()
		h.cutLink()
		second := h.replaceVersion("key", first, size)
		h.failOver()
		h.failOver()
		third := h.replaceVersion("key", second, size)
		h.setRoundTrip(10 * linkRoundTrip)
		h.network.Heal()
		h.requireStandbyFollows("key", third, size, 5*linkRoundTrip)
	})
}

func TestKeyEditShipsWithRemovalOfPinnedVersion(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.cutLink()
		h.uploadPublicVersion("key")
		h.failOver()
		h.failOver()
		pinned := h.uploadVersion("key")
		h.deleteVersion("key", pinned)
		query := shard.UnitQuery{Key: makeKey("key"), Pinned: makeKey("key").MakeVersionKey(pinned), RowLimit: maxUnitRows}
		hasRemoval := func() bool {
			var merge shard.Merge
			require.Value(h.getWorker(clusterA).readUnit(&merge, query, nil))
			return slices.ContainsFunc(merge.Offers, func(offer shard.Offer) bool { return offer.Key == query.Pinned && offer.Record.Content.Deleted })
		}
		if hasRemoval() {
			h.t.Error("a unit without a key edit has the removal of the pinned version")
		}
		h.revokeCurrentVersion("key")
		if !hasRemoval() {
			h.t.Error("a unit with a later key edit lacks the removal of the pinned version")
		}
	})
}

// Like the gateway, the test gives a copy a Source, which prevents its pin, only while the shard has no evidence that the key is settled.
func TestSelfCopyThatKeepsBeingReplacedShipsDuringADrain(t *testing.T) {
	const size, copyCount = 2 * maxAttachedBodySize, 30
	runHarness(t, func(h *harness) {
		origin := h.uploadInlineVersion("key", size)
		h.requireConvergence()
		h.failOver()
		h.setRoundTrip(10 * linkRoundTrip)
		previous, body := origin, make([]byte, size)
		primary, _ := h.findLeader(clusterB)
		for range copyCount {
			write := shard.Write{
				Operation: shard.OperationPut, Versioning: shard.VersioningEnabled, Registers: object.HeadersRegister, ClusterVersion: release.VersionSettledKeys,
				Record: &object.Record{Content: object.Content{Size: size, InlineCRC: object.ComputeCRC(body)}},
			}
			var copied object.VersionID
			if write.IsKeyUnsettled = primary.findSettledEpoch(0, makeKey("key")) < h.configuration.Load().Epoch; write.IsKeyUnsettled {
				write.Record.Content.Source, copied.Source = &origin.Version, origin.Version
			}
			copied.Version = h.applyWrite("key", write, body)
			h.deleteVersion("key", previous)
			previous = copied
			time.Sleep(2 * linkRoundTrip)
		}
		if require.Value(h.getWorker(clusterA).Shard.GetRecord(makeKey("key").MakeVersionKey(object.CurrentVersionID))).GetVersionID() == origin {
			t.Errorf("none of %d self-copies reached the standby", copyCount)
		}
		h.requireConvergence()
	})
}

func TestReplacedVersionsShipBesideUrgentContent(t *testing.T) {
	runHarness(t, func(h *harness) {
		const urgentKeyCount, versionedKeyCount, roundCount, maxAgeInRounds = 6, 4, 160, 70
		const interval = 500 * time.Millisecond
		history := make([][]object.VersionID, versionedKeyCount)
		for index := range history {
			history[index] = []object.VersionID{h.uploadInlineVersion(fmt.Sprint("versioned", index), photoSize)}
		}
		h.requireConvergence()
		h.linkRate.SetLimit(4 * photoSize)
		for range roundCount {
			for _, name := range h.uploadObjects("urgent", urgentKeyCount, photoSize) {
				h.revokeGrants(name)
			}
			for index, versions := range history {
				history[index] = append(versions, h.replaceVersion(fmt.Sprint("versioned", index), versions[len(versions)-1], photoSize))
			}
			time.Sleep(interval)
		}
		for index, versions := range history {
			shown := require.Value(h.getWorker(clusterB).Shard.GetRecord(makeKey(fmt.Sprint("versioned", index)).MakeVersionKey(object.CurrentVersionID)))
			age := roundCount - slices.Index(versions, shown.GetVersionID())
			if age > maxAgeInRounds {
				h.t.Errorf("the standby's version of key %d is %d uploads old, expected at most %d", index, age, maxAgeInRounds)
			}
		}
		h.requireConvergence()
	})
}
