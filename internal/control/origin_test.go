package control

import (
	"crypto/rand"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func startSeededReplica(t *testing.T, s *testState) *testReplica {
	replica := newTestReplica(t)
	replica.applyEntry(LogEntry{SeedPage: &SeedPage{CatalogPage: s.ReadCatalogPage(CatalogCursor{}, CatalogPageSize)}})
	return replica
}

func (r *testReplica) getOrigin() Origin {
	c := r.state.Configuration
	return Origin{Revision: c.Revision, CatalogRevision: c.CatalogRevision, Epoch: c.Epoch}
}

func (r *testReplica) expectOutcome(command Command, origin Origin, expected error) {
	r.t.Helper()
	request := require.Value(NewSubmission(rand.Text(), command, time.Time{}))
	request.Origin = origin
	revision := r.state.Configuration.Revision
	var err error
	if refusal := r.applyEntry(LogEntry{Submission: &request}).Refusal; refusal != nil {
		err = refusal
	}
	if hasEffect := r.state.Configuration.Revision != revision; !errors.Is(err, expected) || hasEffect != (expected == nil) {
		r.t.Errorf("%T from %+v returned %v with hasEffect=%t, expected %v", command, origin, err, hasEffect, expected)
	}
}

func listBucketSettingCommands(bucket BucketReference) []Command {
	return []Command{
		SetBucketGrants{Bucket: bucket}, SetBucketCORS{Bucket: bucket}, SetBucketPolicy{Bucket: bucket},
		SetBucketVersioning{Bucket: bucket, Status: VersioningEnabled}, SetPublicAccessBlock{Bucket: bucket},
		SetObjectOwnership{Bucket: bucket}, SetBucketLifecycle{Bucket: bucket},
	}
}

func TestDelayedChangeDoesNotReplaceALaterOne(t *testing.T) {
	s := newTestState(t)
	bucket := s.createBucket("photos").GetReference()
	replica := startSeededReplica(t, s)
	for _, command := range append(listBucketSettingCommands(bucket), ChangeSettings{Retention: new(time.Hour)}) {
		origin := replica.getOrigin()
		replica.expectOutcome(CreateBucket{Name: rand.Text(), Owner: s.FindUser(RootUserName).ID}, origin, nil)
		replica.expectOutcome(command, origin, nil)
		replica.expectOutcome(command, origin, ErrOutdated)
	}
	replica.expectOutcome(CreateUser{Name: "ann", Key: GenerateAccessKey()}, replica.getOrigin(), nil)
	origin := replica.getOrigin()
	replica.expectOutcome(DeleteUser{Name: "ann"}, origin, nil)
	replica.expectOutcome(CreateUser{Name: "ann", Key: GenerateAccessKey()}, origin, nil)
	replica.expectOutcome(DeleteUser{Name: "ann"}, origin, ErrOutdated)
}

func TestDeletionDoesNotOutlastTheRevocationOfItsPermission(t *testing.T) {
	s := newTestState(t)
	bucket := s.createBucket("photos").GetReference()
	replica := startSeededReplica(t, s)
	origin := replica.getOrigin()
	replica.expectOutcome(SetBucketPolicy{Bucket: bucket}, origin, nil)
	replica.expectOutcome(BeginBucketDeletion{Bucket: bucket}, origin, ErrOutdated)
}

func TestDelayedChangeDoesNotCommitInALaterEpoch(t *testing.T) {
	s := newTestState(t)
	bucket := s.createBucket("photos").GetReference()
	origin := startSeededReplica(t, s).getOrigin()
	s.failOver(b)
	replica := startSeededReplica(t, s)
	for _, command := range append(listBucketSettingCommands(bucket), CreateBucket{Name: "videos", Owner: s.FindUser(RootUserName).ID}) {
		replica.expectOutcome(command, origin, ErrNotPrimary)
	}
}

func TestOriginHasNoEffectUnderClusterVersionTwo(t *testing.T) {
	s := newTestState(t)
	s.ClusterVersion = release.VersionExtensible
	command := SetBucketPolicy{Bucket: s.createBucket("photos").GetReference()}
	startSeededReplica(t, s).expectOutcome(command, Origin{Revision: 1, Epoch: 2}, nil)
}

func TestEveryChangeOfABucketSettingIsWindowedAndCheckedAgainstItsOrigin(t *testing.T) {
	for name, commandType := range commandTypes {
		_, hasBucket := commandType.FieldByName("Bucket")
		_, isConditional := commandType.FieldByName("DeletionRevision")
		if !hasBucket || isConditional {
			continue
		}
		if !(&Submission{Name: name}).IsWindowed() {
			t.Errorf("command %s is not windowed", name)
		}
		if !commandType.Implements(reflect.TypeFor[overwritingCommand]()) {
			t.Errorf("command %s is not an overwritingCommand", name)
		}
	}
}
