//go:build defects

package defects_test

import "testing"

func TestSimulationCatchesPullThatDoesNotWaitForItsMerge(t *testing.T) {
	patch{
		"internal/replication/puller.go",
		"outcomes, err := p.worker.mergeOffers(ctx, &header{UsesPacks: false}, merge, data)",
		"var outcomes []byte; go p.worker.mergeOffers(p.worker.context, &header{}, merge, data)",
	}.requireSeededFailure(t, "TestSeededPullsNeverRegress", "reads neither lag nor regress")
}

func TestSimulationCatchesRoundThatSkipsUnacknowledgedCorrections(t *testing.T) {
	patch{
		"internal/replication/acknowledger.go",
		"a.addDeferred(deferEntry(entry, nil))",
		"a.final.AddResult(entry, shard.EntryResult{Applied: object.AllRegisters})",
	}.requireSeededFailure(t, "TestSeededDrainsSkipNoEntryBetweenPasses", "the clusters differ")
}

func TestShardTestsCatchEntryThatIsCountedTwice(t *testing.T) {
	patch{
		"internal/shard/acknowledge.go", "early.countResults() != a.EarlyCount", "false",
	}.requireTestFailure(t, "./internal/shard", "TestEveryEntryIsCountedAndLoggedOnce", "but is counted as")
}

func TestSimulationCatchesPeerFragmentThatIsConfirmedBeforeItsSync(t *testing.T) {
	patch{
		"internal/pack/packstore/stream.go",
		"id := d.GetID()\n",
		"id := d.GetID()\nif request.From.GetSite() != id.GetNode().GetSite() { time.AfterFunc(time.Second, func() { request.Reply(codec.Encode(&diskReport{ID: id})) }) }\n",
	}.requireTestFailure(t, "./test/simulation", "TestDrainedPacksSurvivePowerLossAndAreChecked", "a request for a body of the backlog failed")
}

func TestReplicationTestsCatchDefects(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		patch
		testName, expectedOutput string
	}{
		"an offer from before the failover prevents a pull": {patch{
			"internal/replication/puller.go", "received.ReadEpoch < p.epoch", "false",
		}, "TestOfferReadBeforeTheEpochEndedDoesNotPreventPull", "with pull result 0"},
		"a pack from the peer counts as checked unread": {patch{
			"internal/shard/pack_unchecked.go", "err = checkExtent(bodies[index].Body.Packed, data)", "",
		}, "TestCheckReplacesAPackThatItsBuilderHasCorrupted", "does not match its CRC"},
		"a filter omits purges": {patch{
			"internal/replication/pull_source.go", "prefixes = append(prefixes, entry.Key)", "",
		}, "TestPurgeAppliesWithTheFilter", `the read of "album/0"`},
		"a change coalesces into a shipment that has read its record": {patch{
			"internal/replication/shipment_table.go", "position >= t.nextPositions[priority]", "true",
		}, "TestChangeAtAnyStepOfAShipmentShips", "has shipped"},
	} {
		t.Run(name, func(t *testing.T) {
			test.requireTestFailure(t, "./internal/replication", test.testName, test.expectedOutput)
		})
	}
}
