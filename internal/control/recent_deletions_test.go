package control

import (
	"strconv"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/tools/require"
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

func TestEvictedDeletionStillBoundsDates(t *testing.T) {
	var deletions RecentDeletions
	now := time.Unix(failoverAt, 0)
	for index := range maxRecentDeletions + 1 {
		deletions = deletions.addBucket(strconv.Itoa(index), now)
	}
	if count, date := len(deletions.Buckets), deletions.findLastDate("0", now); count != maxRecentDeletions || date != now.Add(lateDateMargin).Unix() {
		t.Errorf("%d deletions are kept and the first has the date %d, expected %d and the end of its margin", count, date, maxRecentDeletions)
	}
	if date := deletions.findLastDate("1", now.Add(time.Hour)); date != 0 {
		t.Errorf("the last date is %d after an hour, expected 0", date)
	}
}
