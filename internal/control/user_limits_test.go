package control

import "testing"

func TestSuspensionAndTheRightToCreateBuckets(t *testing.T) {
	s, key := newAuditedState(t), GenerateAccessKey()
	s.applyCommands(CreateUser{Name: "ann", Key: key})
	ann := s.FindUser("ann").ID
	s.applyCommands(CreateBucket{Name: "photos", Owner: ann}, ChangeUser{Name: "ann", IsSuspended: new(true), MayCreateBuckets: new(false)})
	if err := s.CheckAccessKey(key.ID); err != ErrUserSuspended || s.RevocationRevision != s.CatalogRevision { //nolint:errorlint // It is not wrapped.
		t.Errorf("CheckAccessKey returned %v with RevocationRevision %d, expected ErrUserSuspended and %d", err, s.RevocationRevision, s.CatalogRevision)
	}
	s.applyCommands(ChangeUser{Name: "ann", IsSuspended: new(false)})
	if err := s.CheckAccessKey(key.ID); err != nil {
		t.Errorf("CheckAccessKey returned %v after the suspension", err)
	}
	s.expectResult(CreateBucket{Name: "photos", Owner: ann}, ErrBucketOwned)
	s.expectResult(CreateBucket{Name: "videos", Owner: ann}, ErrBucketCreationDenied)
	s.expectResult(ChangeUser{Name: "bob"}, ErrNoSuchUser)
}

func TestMergeTakesTheLaterChangeOfEachSettingOfAUser(t *testing.T) {
	replaced, key := newAuditedState(t), GenerateAccessKey()
	for _, name := range []string{"ann", "bob", "cat"} {
		replaced.applyCommands(CreateUser{Name: name, Key: GenerateAccessKey()})
	}
	s := replaced.forkGroup(b)
	s.applyCommands(ChangeUser{Name: "ann", MayCreateBuckets: new(false)}, ChangeUser{Name: "bob", IsSuspended: new(true)}, ChangeUser{Name: "cat", IsSuspended: new(true)})
	replaced.applyCommands(AddAccessKey{UserName: "ann", Key: key}, ChangeUser{Name: "ann", IsSuspended: new(true)}, ChangeUser{Name: "bob", IsSuspended: new(false)},
		DeleteUser{"cat"}, CreateUser{Name: "dan", Key: GenerateAccessKey()}, ChangeUser{Name: "dan", IsSuspended: new(true)})
	s.recoverChanges(replaced.Configuration)
	for _, name := range []string{"ann", "bob", "dan"} {
		if user := s.FindUser(name); user == nil || !s.IsUserSuspended(user.ID) || user.IsBucketCreationDenied != (name == "ann") {
			t.Errorf("user %s is %+v, expected a suspended one", name, user)
		}
	}
	if s.GetAccessKey(key.ID) == nil || s.FindUser("cat") != nil {
		t.Errorf("the lost key of a changed user is %v, and the deleted user is %v", s.GetAccessKey(key.ID), s.FindUser("cat"))
	}
}

func TestMergeKeepsAQuota(t *testing.T) {
	replaced := newAuditedState(t)
	replaced.createBucket("photos")
	s, reference := replaced.forkGroup(b), replaced.GetBucket("photos").GetReference()
	replaced.expectResult(SetBucketQuota{Bucket: reference, Bytes: new(int64(-1))}, ErrInvalid)
	replaced.applyCommands(SetBucketQuota{Bucket: reference, Bytes: new(int64(100))}, SetBucketQuota{Bucket: reference, Objects: new(int64(5))})
	s.recoverChanges(replaced.Configuration)
	s.applyCommands(RecordQuotaUsage{Bucket: reference, Usage: BucketSize{Bytes: 100, Objects: 1}})
	if bucket := s.GetBucket("photos"); bucket.Quota != (BucketSize{Bytes: 100, Objects: 5}) || !bucket.HasReachedQuota() {
		t.Errorf("the quota is %+v with the usage %+v, expected 100 bytes, which are reached, and 5 objects", bucket.Quota, bucket.QuotaUsage)
	}
	if s.applyCommands(SetBucketQuota{Bucket: reference, Bytes: new(int64(101))}); s.GetBucket("photos").HasReachedQuota() {
		t.Error("the raised quota is still reached")
	}
}
