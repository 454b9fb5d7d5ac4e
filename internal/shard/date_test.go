package shard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// testDatedKey is one key in both clusters, whose nodes each have their own wall clock.
type testDatedKey struct {
	*testLink
	random     *rand.Rand
	versioning Versioning
	now        int64   // True time in Unix milliseconds.
	offsets    []int64 // Of each node's clock.
	current    *control.Configuration
	clusters   []*testDatedCluster
	offers     []*testOffer
	delayed    []func() // Writes that a gateway has sent.
	versions   []object.Key
	given      map[testDate]bool

	untimedPercent   int  // Of the writes, which then lack the leader's clock.
	hasUnits         bool // See Merge.HasUnits.
	checksOnlyIssuer bool // checkDates skips a record that the other cluster has dated.
}

type testDatedCluster struct {
	*testEndpoint
	leader        int // An index in offsets.
	configuration *control.Configuration
}

func newTestDatedKey(t testingT, seed uint64, versioning Versioning, hasUnits bool) *testDatedKey {
	k := &testDatedKey{
		testLink: newTestLink(t), random: rand.New(rand.NewPCG(seed, 0)), versioning: versioning, hasUnits: hasUnits, now: 1e9,
		current: &control.Configuration{Epoch: 1, Epochs: []control.EpochRecord{{Epoch: 1, State: control.EpochActive}}},
		given:   map[testDate]bool{},
	}
	maxOffset := selectRandom(k.random, []int64{3000, 30_000, 14 * 60_000})
	k.offsets = []int64{0, maxOffset, k.random.Int64N(maxOffset), k.random.Int64N(maxOffset)}
	for _, endpoint := range k.listEndpoints() {
		k.clusters = append(k.clusters, &testDatedCluster{testEndpoint: endpoint, leader: k.random.IntN(len(k.offsets)), configuration: k.current})
	}
	return k
}

func selectRandom[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func (k *testDatedKey) readAnyClock() int64 { return k.now + selectRandom(k.random, k.offsets) }

func (k *testDatedKey) getPrimary() *testDatedCluster { return k.clusters[1-k.current.Epoch%2] }

// sendWrite returns the function that delivers write to the primary's shard.
func (k *testDatedKey) sendWrite(write Write) (deliver func()) {
	primary := k.getPrimary()
	primary.configuration = k.current
	write.Epoch, write.Time, write.Record = k.current.Epoch, k.readAnyClock(), new(object.Record)
	if write.Versioning == VersioningOff && k.versioning != VersioningOff && write.Operation != OperationDeletePrefix {
		write.Versioning = selectRandom(k.random, []Versioning{VersioningEnabled, k.versioning})
	}
	return func() {
		write.leaderClock = object.ClockReading{Time: k.now + k.offsets[primary.leader], ClockID: uint64(1 + primary.leader)}
		if k.random.IntN(100) < k.untimedPercent {
			write.leaderClock = object.ClockReading{}
		}
		result := primary.write(&write)
		if record := k.readRecord(primary); record != nil && record.Headers.Version == result.Version {
			k.given[makeTestDate(record)] = true
		}
		if result.Target != nil && write.Versioning != VersioningExact {
			k.versions = append(k.versions, testKey.MakeVersionKey(result.Target.GetID()))
		}
	}
}

func (k *testDatedKey) sendOffer(c *testDatedCluster) *testOffer {
	var key object.Key
	c.run(&AdvanceEpoch{Epoch: k.current.Epoch}) // Two connected clusters have a quorum of the control group.
	if backlog := c.listBacklog(); len(backlog) > 0 {
		key = selectRandom(k.random, backlog).Key
	}
	offer := c.readOffer(key)
	offer.merge.Time, offer.merge.HasUnits = k.now+k.offsets[c.leader], k.hasUnits
	k.offers = append(k.offers, offer)
	return offer
}

func (k *testDatedKey) shipRecord(c *testDatedCluster) {
	offer := k.sendOffer(c)
	offer.deliver()
	offer.acknowledge()
}

func makeDateReport(status Status) controlrpc.ShardReport {
	return controlrpc.ShardReport{
		Version: status.Version, LatestDate: status.LatestDate / 1000, LatestDateBeforeEpoch: status.LatestDateBeforeEpoch / 1000, EarlierDates: status.GetEarlierSeconds(),
	}
}

// refreshConfiguration records the epochs that have drained, and gives c the result.
func (k *testDatedKey) refreshConfiguration(c *testDatedCluster) {
	k.current = &control.Configuration{Epoch: k.current.Epoch, Epochs: slices.Clone(k.current.Epochs)}
	for index, epoch := range k.current.Epochs {
		if status := k.clusters[1-epoch.Epoch%2].getStatus(); epoch.State == control.EpochUndrained && !epoch.Epoch.GetEndVersion().After(status.Shipped) {
			k.current.Epochs[index].State, k.current.Epochs[index].LatestDate = control.EpochDrained, makeDateReport(status).GetLatestDate(epoch.Epoch)
		}
	}
	c.configuration = k.current
}

func (k *testDatedKey) failOver() {
	epoch, epochs := k.current.Epoch+1, slices.Clone(k.current.Epochs)
	epochs[len(epochs)-1].State = control.EpochUndrained
	k.now += 2500 // The lease expires.
	k.current = &control.Configuration{Epoch: epoch, Epochs: append(epochs, control.EpochRecord{Epoch: epoch, State: control.EpochActive, ActivatedAt: time.UnixMilli(k.readAnyClock())})}
}

func (k *testDatedKey) runRandomStep() {
	c := selectRandom(k.random, k.clusters)
	switch draw := k.random.IntN(100); {
	case draw < 16:
		k.sendWrite(Write{Operation: OperationPut})()
	case draw < 22:
		k.sendWrite(Write{Operation: selectRandom(k.random, []Operation{OperationDelete, OperationDeletePrefix})})()
	case draw < 28:
		k.sendWrite(Write{Operation: OperationEdit, Registers: object.HeadersRegister, EditFlags: selectRandom(k.random, []EditFlags{0, EditBound})})()
	case draw < 30:
		k.delayed = append(k.delayed, k.sendWrite(Write{Operation: OperationPut}))
	case draw < 32 && len(k.delayed) > 0:
		k.delayed[0]()
		k.delayed = k.delayed[1:]
	case draw < 38 && len(k.versions) > 0:
		last := len(k.versions) - 1
		k.sendWrite(Write{Operation: OperationDelete, Versioning: VersioningExact, Key: k.versions[last]})()
		k.versions = k.versions[:last]
	case draw < 40:
		k.failOver()
	case draw < 48:
		c.leader = k.random.IntN(len(k.offsets))
	case draw < 56:
		k.refreshConfiguration(c)
	case draw < 59:
		k.sendOffer(c)
	case draw < 63 && len(k.offers) > 0:
		selectRandom(k.random, k.offers[max(0, len(k.offers)-5):]).deliver()
	case draw < 75:
		k.shipRecord(c)
	case draw < 78:
		k.drainAndCollect(c)
	case draw < 82:
		k.collectTombstones(c)
	default: // After offsets[1], the slowest clock repeats the fastest one.
		k.now += selectRandom(k.random, []int64{300, 1000, 1000, 1100, 2000, k.offsets[1], k.offsets[1], 130_000})
		if k.offsets[1] > 30_000 {
			k.delayed = nil // The delay of a write counts toward the offset of its clock, which must stay below object.MaxDateLead.
		}
	}
}

func (k *testDatedKey) collectTombstones(c *testDatedCluster) {
	sweep := c.planSweep()
	sweep.Time = k.now + k.offsets[c.leader]
	if k.hasUnits {
		sweep.ClusterVersion = release.VersionKeyUnits
	}
	c.run(sweep)
	c.run(&CollectTombstones{Stable: c.getStable(), Time: sweep.Time, ClusterVersion: sweep.ClusterVersion})
}

func (k *testDatedKey) drainAndCollect(c *testDatedCluster) {
	k.drainBacklogs()
	k.checkDates()
	k.now += 1000 // A tombstone stays until the end of its date's second.
	k.collectTombstones(c)
}

func (k *testDatedKey) drainBacklogs() {
	for round := 0; round < 2 || len(k.a.listBacklog())+len(k.b.listBacklog()) > 0; round++ {
		k.shipRecord(k.clusters[0])
		k.shipRecord(k.clusters[1])
	}
}

func (k *testDatedKey) readRecord(c *testDatedCluster) *object.Record {
	key := testKey
	if k.versioning != VersioningOff {
		key = key.MakeVersionKey(object.CurrentVersionID)
	}
	if record, _ := c.read(key); record != nil && record.HasContent() {
		return record
	}
	return nil
}

func (k *testDatedKey) newValidator(c *testDatedCluster) *control.DateValidator {
	return &control.DateValidator{
		Configuration: c.configuration, Cluster: c.cluster,
		IsEpochActive: c.configuration.Epoch == k.current.Epoch, SelectsAmongVersions: k.versioning != VersioningOff,
		ReadPrimary: func() *object.Record { return k.readRecord(k.clusters[1-c.configuration.Epoch%2]) },
	}
}

// checkDates reads the key on both clusters, and revalidates it on both with every date that either has ever given.
func (k *testDatedKey) checkDates() {
	records := []*object.Record{k.readRecord(k.clusters[0]), k.readRecord(k.clusters[1])}
	for _, record := range records {
		if record != nil {
			k.given[makeTestDate(record)] = true
		}
	}
	for index, record := range records {
		if k.checksOnlyIssuer && record != nil && topology.GetOwner(record.GetDate().Epoch) != k.clusters[index].cluster {
			continue
		}
		validator := k.newValidator(k.clusters[index])
		for date := range k.given {
			if record != nil && date.content != record.Content.Version && validator.IdentifiesContent(record, date.seconds) {
				k.t.Fatalf("cluster %s validates content %v, dated %+v, by the date %d of content %v", validator.Cluster, record.Content.Version, record.GetDate(), date.seconds, date.content)
			}
		}
	}
}

func makeTestDate(record *object.Record) testDate {
	return testDate{record.GetLastModified() / 1000, record.Content.Version}
}

// checkRevalidation drains everything, after which the key must have one date, which validates on both clusters unless it is shared.
func (k *testDatedKey) checkRevalidation() {
	k.drainBacklogs()
	for _, c := range k.clusters {
		k.refreshConfiguration(c)
		k.checkDates()
		if record := k.readRecord(c); record != nil && !record.GetDate().IsShared && !k.newValidator(c).IdentifiesContent(record, k.readRecord(k.getPrimary()).GetLastModified()/1000) {
			k.t.Fatalf("after the drain, cluster %s does not validate the primary's date; its own is %+v", c.cluster, record.GetDate())
		}
	}
}

func runUnderEachMergeVersion(t *testing.T, test func(t *testing.T, hasUnits bool)) {
	t.Run("cluster version 2", func(t *testing.T) { test(t, false) })
	t.Run("cluster version 3", func(t *testing.T) { test(t, true) })
}

func TestDateOfOtherContentNeverValidates(t *testing.T) {
	t.Parallel()
	runUnderEachMergeVersion(t, checkDateOfOtherContentNeverValidates)
}

func checkDateOfOtherContentNeverValidates(t *testing.T, hasUnits bool) {
	rapid.Check(t, func(t *rapid.T) {
		versioning := rapid.SampledFrom([]Versioning{VersioningOff, VersioningOff, VersioningEnabled, VersioningSuspended}).Draw(t, "versioning")
		key := newTestDatedKey(t, rapid.Uint64().Draw(t, "seed"), versioning, hasUnits)
		key.untimedPercent = rapid.SampledFrom([]int{0, 20}).Draw(t, "untimed percent")
		for range 500 {
			key.runRandomStep()
			key.checkDates()
		}
		if versioning == VersioningOff {
			key.checkRevalidation()
		}
	})
}

// TestSlowClockDoesNotRepeatADate writes under the fastest clock, and again when the slowest one shows the same time.
func TestSlowClockDoesNotRepeatADate(t *testing.T) {
	runUnderEachMergeVersion(t, checkSlowClockDoesNotRepeatADate)
}

func checkSlowClockDoesNotRepeatADate(t *testing.T, hasUnits bool) {
	for name, prepareOverwrite := range map[string]func(*testDatedKey){
		"after a change of leader": func(*testDatedKey) {},
		"after a failover":         (*testDatedKey).failOver,
		"after the tombstone was collected": func(k *testDatedKey) {
			k.sendWrite(Write{Operation: OperationDelete})()
			k.drainAndCollect(k.getPrimary())
			if keys := k.a.listStoredKeys(); len(keys) > 0 {
				k.t.Fatalf("the shard still has %v", keys)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			k := newTestDatedKey(t, 0, VersioningOff, hasUnits)
			start := k.now
			k.getPrimary().leader = 1
			k.sendWrite(Write{Operation: OperationPut})()
			k.checkDates()
			prepareOverwrite(k)
			k.now, k.getPrimary().leader = start+k.offsets[1], 0
			k.sendWrite(Write{Operation: OperationPut})()
			k.checkDates()
			k.checkRevalidation()
		})
	}
}

// TestDateConflictIsResolvedAfterTwoMergesOnAStandby delays an offer across a failover, so that neither cluster merges as the primary.
func TestDateConflictIsResolvedAfterTwoMergesOnAStandby(t *testing.T) {
	k := newTestDatedKey(t, 0, VersioningOff, true)
	a, b := k.clusters[0], k.clusters[1]
	a.leader, b.leader = 0, 1 // The clock of b is ahead.
	k.sendWrite(Write{Operation: OperationPut})()
	k.shipRecord(a)
	k.now += 1000
	k.sendWrite(Write{Operation: OperationPut})()
	k.failOver()
	k.sendWrite(Write{Operation: OperationEdit, Registers: object.HeadersRegister})()
	upload := k.sendOffer(a)
	k.shipRecord(b)
	k.failOver()
	k.shipRecord(b)
	upload.deliver()
	upload.acknowledge()
	k.checkRevalidation()
}

func TestOverwriteWithinOneSecondNeverValidatesOtherContent(t *testing.T) {
	for name, first := range map[string]Write{
		"after an upload":   {Operation: OperationPut},
		"after a self-copy": {Operation: OperationEdit, Registers: object.HeadersRegister},
	} {
		t.Run(name, func(t *testing.T) {
			k := newTestDatedKey(t, 0, VersioningOff, true)
			clear(k.offsets)
			k.sendWrite(Write{Operation: OperationPut})()
			k.now += 10_000
			k.sendWrite(first)()
			k.checkRevalidation() // The standby keeps this content during the overwrites.
			for range 100 {
				k.now += 170
				k.sendWrite(Write{Operation: OperationPut})()
				k.checkDates()
				if lead := k.readRecord(k.getPrimary()).GetLastModified() - k.now; lead > 1000 {
					t.Fatalf("the date is %d ms ahead of the clock, expected at most 1000", lead)
				}
			}
			k.now += 2000
			k.sendWrite(Write{Operation: OperationPut})()
			if date := k.readRecord(k.getPrimary()).GetDate(); date.IsShared {
				t.Errorf("the date after a pause is %+v, expected one that is not shared", date)
			}
			k.checkRevalidation()
		})
	}
}

// repeatDateAfterFailover uploads on a, whose leader and gateways are ahead by offset, and again on b when its clock shows the same time.
func repeatDateAfterFailover(t *testing.T, offset int64, afterFailover func(*testDatedKey)) (validatesOtherContent bool) {
	k := newSupersededKey(t, offset, true)
	unshipped := k.readRecord(k.clusters[0])
	afterFailover(k)
	k.now = unshipped.GetLastModified()
	k.sendWrite(Write{Operation: OperationPut})()
	return k.newValidator(k.getPrimary()).IdentifiesContent(k.readRecord(k.getPrimary()), unshipped.GetLastModified()/1000)
}

func TestDateOfUndrainedEpochNeverValidatesAtAnyClockOffset(t *testing.T) {
	for _, offset := range []int64{30_000, 20 * 60_000, millisecondsPerHour, millisecondsPerYear} {
		if repeatDateAfterFailover(t, offset, func(*testDatedKey) {}) {
			t.Errorf("with a clock offset of %d ms, the date of an unshipped upload validates other content", offset)
		}
	}
}

func TestDateOfAbandonedEpochNeverValidates(t *testing.T) {
	abandonEpoch := func(k *testDatedKey) { k.current.Epochs[0].State = control.EpochAbandoned }
	if repeatDateAfterFailover(t, object.MaxDateLead, abandonEpoch) {
		t.Error("with a clock offset of 15 minutes, the date of a lost upload validates other content")
	}
}

func TestUploadDoesNotRepeatTheDateOfAVersionThatADrainCovered(t *testing.T) {
	k := newTestDatedKey(t, 0, VersioningEnabled, true)
	clear(k.offsets)
	k.sendWrite(Write{Operation: OperationPut})()
	k.drainBacklogs()
	k.now += 10_000
	k.sendWrite(Write{Operation: OperationPut})()
	k.failOver()
	k.now += millisecondsPerHour
	k.sendWrite(Write{Operation: OperationEdit, Registers: object.HeadersRegister})()
	k.checkDates()
	k.drainBacklogs()
	k.refreshConfiguration(k.getPrimary())
	k.sendWrite(Write{Operation: OperationPut})()
	k.checkDates()
}

func TestStableVersionUpdateKeepsADateThatIsAhead(t *testing.T) {
	k := newTestDatedKey(t, 0, VersioningOff, true)
	clear(k.offsets)
	for _, operation := range []Operation{OperationPut, OperationPut, OperationDelete} {
		k.sendWrite(Write{Operation: operation})()
	}
	primary := k.getPrimary()
	primary.run(&CollectTombstones{Stable: primary.published.Load().Version, Time: k.now, Limit: 1, ClusterVersion: release.VersionKeyUnits})
	k.now += 1000
	k.sendWrite(Write{Operation: OperationPut})()
	if date := k.readRecord(primary).GetDate(); date.Time < k.now+1000 && !date.IsShared {
		t.Errorf("the new content has the date %+v, whose second the deleted content had", date)
	}
}

func TestPurgesMoveADateAtMostOneSecondAhead(t *testing.T) {
	k := newTestDatedKey(t, 0, VersioningOff, true)
	clear(k.offsets)
	for round := range 100 {
		k.now += 170
		k.sendWrite(Write{Operation: OperationDeletePrefix})()
		k.sendWrite(Write{Operation: OperationPut})()
		if k.checkDates(); round >= 50 {
			k.checkRevalidation() // It ships in both directions.
		}
		if lead := k.readRecord(k.getPrimary()).GetLastModified() - k.now; lead > 1000 {
			t.Fatalf("the date is %d ms ahead of the clock, expected at most 1000", lead)
		}
	}
}
