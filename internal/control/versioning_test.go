package control

import "testing"

func TestForcedFailoverRecoversVersioning(t *testing.T) {
	replaced := newTestState(t)
	enabled, suspended := replaced.createBucket("enabled").GetReference(), replaced.createBucket("suspended").GetReference()
	forced, err := replaced.ForceFailover(b, replaced.ListNodes(b))
	if err != nil {
		t.Fatal(err)
	}
	replaced.expectResult(SetBucketVersioning{enabled, VersioningEnabled}, nil)
	replaced.expectResult(SetBucketVersioning{suspended, VersioningEnabled}, nil)
	s := &testState{forced, t}
	s.expectResult(SetBucketVersioning{suspended, VersioningSuspended}, nil)
	s.expectResult(SetBucketVersioning{suspended, ""}, ErrInvalid)
	s.expectResult(replaced.FindLostBuckets(s.Configuration), nil)
	for name, expected := range map[string]VersioningStatus{"enabled": VersioningEnabled, "suspended": VersioningSuspended} {
		if actual := s.GetBucket(name).Versioning; actual != expected {
			t.Errorf("bucket %q has versioning %q, expected %q", name, actual, expected)
		}
	}
}
