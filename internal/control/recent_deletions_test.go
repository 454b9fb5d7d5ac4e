package control

import (
	"strconv"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestDateOfADeletedBucketDoesNotValidateInItsSuccessor(t *testing.T) {
	const deletedAt, date = failoverAt, failoverAt + 30 // The date is from a clock that was ahead.
	for name, test := range map[string]struct {
		createdName string
		expected    bool
	}{"same name": {"photos", false}, "other name": {"videos", true}} {
		s := newTestState(t)
		s.ClusterVersion = release.VersionKeyUnits
		deleted := s.createBucket("photos")
		s.expectResult(BeginBucketDeletion{deleted.GetReference()}, nil)
		c := require.Value(s.Apply(DeleteBucket{Bucket: deleted.GetReference(), DeletionRevision: s.CatalogRevision}, time.Unix(deletedAt, 0)))
		c = require.Value(c.Apply(CreateBucket{Name: test.createdName, Owner: deleted.Owner}, time.Unix(deletedAt+1, 0)))
		validator := newDateValidator(topology.ClusterB, EpochDrained)
		validator.PredecessorDate = c.GetBucket(test.createdName).PredecessorDate
		if actual := validator.IdentifiesContent(newDatedRecord(2, date), date); actual != test.expected {
			t.Errorf("%s: IdentifiesContent = %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestDateFarAheadOfADeletedBucketDoesNotValidateInItsSuccessor(t *testing.T) {
	const deletedAt, date = failoverAt, failoverAt + 86_400
	for name, test := range map[string]struct{ shardDate, epochDate, createdAt int64 }{
		"date that a shard has seen":     {date, 0, deletedAt + 1},
		"date that a copied shard lacks": {0, date, deletedAt + 1},
		"creation under a fast clock":    {date, 0, date + 86_400},
	} {
		s := newTestState(t)
		s.ClusterVersion, s.Epochs[0].LatestDate = release.VersionKeyUnits, test.epochDate
		deleted := s.createBucket("photos")
		s.expectResult(BeginBucketDeletion{deleted.GetReference()}, nil)
		c := require.Value(s.Apply(DeleteBucket{Bucket: deleted.GetReference(), DeletionRevision: s.CatalogRevision, LatestDate: test.shardDate}, time.Unix(deletedAt, 0)))
		c = require.Value(c.Apply(CreateBucket{Name: "photos", Owner: deleted.Owner}, time.Unix(test.createdAt, 0)))
		validator := newDateValidator(topology.ClusterB, EpochDrained)
		validator.PredecessorDate = c.GetBucket("photos").PredecessorDate
		if same, next := validator.IdentifiesContent(newDatedRecord(2, date), date), validator.IdentifiesContent(newDatedRecord(2, date+1), date+1); same || !next {
			t.Errorf("%s: IdentifiesContent = %t for the deleted bucket's date and %t for the next second, expected false and true", name, same, next)
		}
	}
}

func TestEvictedDeletionStillBoundsDates(t *testing.T) {
	var deletions RecentDeletions
	now := time.Unix(failoverAt, 0)
	for index := range maxRecentDeletions + 1 {
		deletions = deletions.addBucket(strconv.Itoa(index), 0, now)
	}
	if count, date := len(deletions.Buckets), deletions.findLastDate("0"); count != maxRecentDeletions || date != now.Add(lateDateMargin).Unix() {
		t.Errorf("%d deletions are kept and the first has the date %d, expected %d and the end of its margin", count, date, maxRecentDeletions)
	}
	deletions = deletions.addBucket("later", 0, now.Add(time.Hour))
	if count, date := len(deletions.Buckets), deletions.findLastDate("1"); count != 1 || date != now.Add(lateDateMargin).Unix() {
		t.Errorf("after an hour, %d deletions are kept and an evicted one has the date %d, expected 1 and the end of its margin", count, date)
	}
}

// The deployment's clock keeps every date less than object.MaxDateLead ahead.
func TestDateOfAFastClockDoesNotBoundABucketWithAnUnusedName(t *testing.T) {
	now := time.Unix(failoverAt, 0)
	var deletions RecentDeletions
	for index := range maxRecentDeletions + 1 {
		deletions = deletions.addBucket(strconv.Itoa(index), failoverAt+object.MaxDateLead/1000, now)
	}
	if date, expected := deletions.findLastDate("unused"), now.Add(lateDateMargin).Unix(); date != expected {
		t.Errorf("a bucket with an unused name validates no date up to %d, expected %d as under correct clocks", date, expected)
	}
}
