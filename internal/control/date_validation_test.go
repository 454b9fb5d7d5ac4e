package control

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

const failoverAt = 10_000

func newDateValidator(cluster topology.Site, firstEpoch EpochState) *DateValidator {
	return &DateValidator{
		Configuration: &Configuration{Epoch: 2, Epochs: []EpochRecord{
			{Epoch: 1, State: firstEpoch}, {Epoch: 2, State: EpochActive, ActivatedAt: time.Unix(failoverAt, 0)},
		}},
		Cluster: cluster, IsEpochActive: true, ReadPrimary: func() *object.Record { return nil },
	}
}

func newDatedRecord(epoch object.Epoch, seconds int64) *object.Record {
	record := &object.Record{Headers: object.Headers{ModifiedAt: seconds * 1000}}
	record.SetVersions(object.AllRegisters, object.Version{Epoch: epoch, Sequence: 1})
	return record
}

func TestDateIdentifiesContentUnlessThePeerMayHaveGivenIt(t *testing.T) {
	const primary, standby = topology.ClusterB, topology.ClusterA
	for name, test := range map[string]struct {
		cluster          topology.Site
		firstEpoch       EpochState
		epoch            object.Epoch
		modifiedAt, date int64
		expected         bool
	}{
		"drained primary, later date":          {primary, EpochDrained, 1, 5000, 6000, true},
		"drained primary, date near failover":  {primary, EpochDrained, 2, failoverAt + 5, failoverAt + 5, true},
		"undrained primary, later date":        {primary, EpochUndrained, 1, 5000, 6000, false},
		"undrained primary, old primary's own": {primary, EpochUndrained, 1, failoverAt - 5, failoverAt - 5, true},
		"undrained primary, near failover":     {primary, EpochUndrained, 2, failoverAt + 29, failoverAt + 29, false},
		"undrained primary, a hot key's lead":  {primary, EpochUndrained, 2, failoverAt + 1020, failoverAt + 1020, false},
		"undrained primary, long after":        {primary, EpochUndrained, 2, failoverAt + 90_000, failoverAt + 90_000, false},
		"lost cluster, later date":             {primary, EpochAbandoned, 1, 5000, 6000, false},
		"lost cluster, its own date":           {primary, EpochAbandoned, 1, 5000, 5000, true},
		"lost cluster, near failover":          {standby, EpochAbandoned, 2, failoverAt + 5, failoverAt + 5, false},
		"standby, later date":                  {standby, EpochDrained, 2, failoverAt + 100, failoverAt + 101, false},
		"standby, primary's own":               {standby, EpochDrained, 2, failoverAt + 100, failoverAt + 100, true},
		"standby, own date near failover":      {standby, EpochUndrained, 1, failoverAt + 20, failoverAt + 20, false},
		"standby, own old date":                {standby, EpochUndrained, 1, 5000, 5000, false},
	} {
		if actual := newDateValidator(test.cluster, test.firstEpoch).IdentifiesContent(newDatedRecord(test.epoch, test.modifiedAt), test.date); actual != test.expected {
			t.Errorf("%s: IdentifiesContent = %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestDateThatACopyMayLackDoesNotValidate(t *testing.T) {
	for name, test := range map[string]struct {
		primary  Cluster
		date     int64
		expected bool
	}{
		"original cluster":            {Cluster{Incarnation: 1}, failoverAt + 29, true},
		"rebuilt cluster":             {Cluster{Incarnation: 2}, failoverAt + 29, false},
		"restored shard":              {Cluster{Incarnation: 1, Restores: map[topology.ShardID]ShardRestore{0: {}}}, failoverAt + 29, false},
		"rebuilt cluster, later date": {Cluster{Incarnation: 2}, failoverAt + 961, true},
		"rebuilt cluster, slow clock": {Cluster{Incarnation: 2}, failoverAt + 900, false},
	} {
		validator := newDateValidator(topology.ClusterB, EpochDrained)
		validator.Configuration.Clusters = map[topology.Site]*Cluster{topology.ClusterB: &test.primary}
		if actual := validator.IdentifiesContent(newDatedRecord(2, test.date), test.date); actual != test.expected {
			t.Errorf("%s: IdentifiesContent = %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestLaterDateNeverValidatesAfterDatesWereLost(t *testing.T) {
	const modifiedAt, laterDate = failoverAt + 100_000, failoverAt + 200_000
	for name, loseDates := range map[string]func(*Configuration){
		"write-off":       func(c *Configuration) { c.Epochs[0].State = EpochAbandoned },
		"forced failover": func(c *Configuration) { c.Epochs[0].Reason = ReasonSkipped },
		"rebuild":         func(c *Configuration) { c.Clusters = map[topology.Site]*Cluster{topology.ClusterB: {Incarnation: 2}} },
	} {
		validator, record := newDateValidator(topology.ClusterB, EpochDrained), newDatedRecord(2, modifiedAt)
		loseDates(validator.Configuration)
		if own, later := validator.IdentifiesContent(record, modifiedAt), validator.IdentifiesContent(record, laterDate); !own || later {
			t.Errorf("%s: IdentifiesContent = %t for the record's date and %t for a later one, expected true and false", name, own, later)
		}
	}
}

func TestDateNearAForcedFailoverDoesNotValidate(t *testing.T) {
	validator := newDateValidator(topology.ClusterB, EpochUndrained)
	validator.Configuration = &Configuration{Epoch: 1002, Epochs: []EpochRecord{
		{Epoch: 1, State: EpochDrained}, {Epoch: 2, State: EpochDrained, Reason: ReasonSkipped}, {Epoch: 1002, State: EpochActive, ActivatedAt: time.Unix(failoverAt, 0)},
	}}
	for seconds, expected := range map[int64]bool{failoverAt + 5: false, failoverAt + 1920: false, failoverAt + 1921: true} {
		if actual := validator.IdentifiesContent(newDatedRecord(1002, seconds), seconds); actual != expected {
			t.Errorf("IdentifiesContent(%d) = %t, expected %t", seconds, actual, expected)
		}
	}
}

func TestDateOfOtherVersionDoesNotValidateTheCurrentOne(t *testing.T) {
	validator := newDateValidator(topology.ClusterB, EpochDrained)
	validator.SelectsAmongVersions = true
	for name, test := range map[string]struct {
		modifiedAt, date int64
		expected         bool
	}{
		"drained version with the same date": {failoverAt + 1, failoverAt + 1, false},
		"drained version with a later date":  {failoverAt + 1, failoverAt + 25, false},
		"deleted version":                    {failoverAt + 100, failoverAt + 1000, false},
		"own date within a hot key's lead":   {failoverAt + 1920, failoverAt + 1920, false},
		"own date long after the failover":   {failoverAt + 1921, failoverAt + 1921, true},
		"date in the future":                 {failoverAt + 1, failoverAt + 7200, false},
	} {
		if actual := validator.IdentifiesContent(newDatedRecord(2, test.modifiedAt), test.date); actual != test.expected {
			t.Errorf("%s: IdentifiesContent = %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestReplacedDateDoesNotValidateTheNullVersion(t *testing.T) {
	const drainedAt = failoverAt + 1000
	validator, record := newDateValidator(topology.ClusterB, EpochDrained), newDatedRecord(1, 5000)
	record.IssueDate(2, drainedAt*1000, 0)
	for _, validator.SelectsAmongVersions = range []bool{false, true} {
		if actual := validator.IdentifiesContent(record, drainedAt); actual == validator.SelectsAmongVersions {
			t.Errorf("IdentifiesContent = %t with SelectsAmongVersions = %[1]t", actual)
		}
	}
}

func TestEveryDrainStoresTheLatestDate(t *testing.T) {
	const latestDate = 5000
	for name, commands := range map[string][]Command{
		"switchover": {BeginEpoch{Cluster: b, Reason: ReasonSwitchover}, ActivateEpoch{Epoch: 2, IsDrained: true, DrainDates: DrainDates{LatestDate: latestDate}}},
		"failover":   {BeginEpoch{Cluster: b, Reason: ReasonFailover}, ActivateEpoch{Epoch: 2}, RecordShipped{Cluster: a, Through: 1, DrainDates: DrainDates{LatestDate: latestDate}}},
	} {
		s := newTestState(t)
		if s.applyCommands(commands...); s.Epochs[0].LatestDate != latestDate {
			t.Errorf("%s: LatestDate = %d, expected %d", name, s.Epochs[0].LatestDate, latestDate)
		}
	}
}

func TestCopiedClusterMayLackTheDatesOfItsOwnUndrainedEpoch(t *testing.T) {
	const date = failoverAt + 100_000
	for name, test := range map[string]struct {
		undrained, active Reason
		expected          bool
	}{
		"aborted switchover": {ReasonFailover, ReasonAborted, true},
		"shard restore":      {ReasonFailover, ReasonRestore, false},
		"skipped epoch":      {ReasonSkipped, ReasonForced, false},
	} {
		validator := newDateValidator(a, EpochDrained) // The peer of the issuer.
		validator.Configuration = &Configuration{Epoch: 4, Clusters: map[topology.Site]*Cluster{b: {Incarnation: 2}}, Epochs: []EpochRecord{
			{Epoch: 1, State: EpochDrained},
			{Epoch: 2, State: EpochUndrained, Reason: test.undrained},
			{Epoch: 4, State: EpochActive, Reason: test.active, ActivatedAt: time.Unix(failoverAt, 0)},
		}}
		if actual := validator.IdentifiesContent(newDatedRecord(4, date), date); actual != test.expected {
			t.Errorf("%s: IdentifiesContent = %t, expected %t", name, actual, test.expected)
		}
	}
}
