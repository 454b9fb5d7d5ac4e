package control

import "testing"

func (s *testState) openImport(name string) {
	source := ImportSource{Endpoint: "http://localhost", Region: "us-east-1", Bucket: name, AccessKeyID: "id", EncryptedSecret: []byte{1}}
	s.applyCommands(OpenImport{Bucket: s.GetBucket(name).GetReference(), Source: source})
}

func TestMergeClosesImportsAndOpensNone(t *testing.T) {
	replaced := newTestState(t)
	for _, name := range []string{"closed", "kept", "lost", "new"} {
		replaced.createBucket(name)
	}
	replaced.openImport("closed")
	replaced.openImport("kept")
	s := replaced.forkGroup(b)
	replaced.applyCommands(CloseImport{BucketName: "closed", IsForced: true})
	replaced.openImport("lost")
	s.openImport("new")
	s.recoverChanges(replaced.Configuration)
	if len(s.Imports) != 2 || s.Imports[s.GetBucket("kept").ID] == nil || s.Imports[s.GetBucket("new").ID] == nil {
		t.Errorf("the merge left the imports of buckets %v, expected those of kept and new", s.ListImportingBuckets())
	}
}

func TestRestoreRepeatsTheComparisonOfAnImport(t *testing.T) {
	s := newTestState(t)
	id := s.createBucket("photos").ID
	s.openImport("photos")
	completion := RecordImportProgress{Bucket: id, Revision: s.Imports[id].Revision, Kind: ImportComparison, Pass: ImportPass{IsComplete: true}}
	s.applyCommands(completion)
	s.expectResult(completion, ErrInvalid)
	s.applyCommands(s.planRestore(b, 0))
	s.expectResult(CloseImport{BucketName: "photos"}, ErrInvalid)
}
