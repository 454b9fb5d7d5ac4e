package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

// Each change is one that docs/verification.md says that "verify --quick" detects.
func TestDigestCoversEachDocumentedField(t *testing.T) {
	later := object.Version{Epoch: 1, Sequence: 2}
	changes := map[string]func(*object.Key, *object.Record){
		"nothing":         func(*object.Key, *object.Record) {},
		"bucket":          func(key *object.Key, _ *object.Record) { key.Bucket++ },
		"name":            func(key *object.Key, _ *object.Record) { key.Name = "other" },
		"version ID":      func(key *object.Key, _ *object.Record) { *key = key.MakeVersionKey(object.VersionID{Version: later}) },
		"content version": func(_ *object.Key, r *object.Record) { r.Content.Version = later },
		"headers version": func(_ *object.Key, r *object.Record) { r.Headers.Version = later },
		"tags version":    func(_ *object.Key, r *object.Record) { r.Tags.Version = later },
		"ACL version":     func(_ *object.Key, r *object.Record) { r.ACL.Version = later },
		"removal":         func(_ *object.Key, r *object.Record) { r.Content.Deleted = true },
		"size":            func(_ *object.Key, r *object.Record) { r.Content.Size++ },
		"MD5":             func(_ *object.Key, r *object.Record) { r.Content.MD5[15]++ },
		"header name":     func(_ *object.Key, r *object.Record) { r.Headers.Values[0].Name = "other" },
		"header value":    func(_ *object.Key, r *object.Record) { r.Headers.Values[0].Value = "" },
		"tag name":        func(_ *object.Key, r *object.Record) { r.Tags.Values[0].Name = "other" },
		"tag value":       func(_ *object.Key, r *object.Record) { r.Tags.Values[0].Value = "" },
		"tag as a header": func(_ *object.Key, r *object.Record) {
			r.Headers.Values, r.Tags.Values = append(r.Headers.Values, r.Tags.Values...), nil
		},
		"grantee":    func(_ *object.Key, r *object.Record) { r.ACL.Grants[0].Grantee = object.AuthenticatedUsers },
		"permission": func(_ *object.Key, r *object.Record) { r.ACL.Grants[0].Permission++ },
		"legal hold": func(_ *object.Key, r *object.Record) { r.Content.Lock = &object.Lock{LegalHold: object.LegalHoldOn} },
		"retention": func(_ *object.Key, r *object.Record) {
			r.Content.Lock = &object.Lock{Retention: object.Retention{Until: 1}}
		},
		"no grant": func(_ *object.Key, r *object.Record) { r.ACL.Grants = nil },
	}
	changesBySum := map[uint64]string{}
	for name, applyChange := range changes {
		key, record := makeNamedKey("photo"), object.Record{
			Headers: object.Headers{Values: []object.Pair{{Name: "cache-control", Value: "no-cache"}}},
			Tags:    object.Tags{Values: []object.Pair{{Name: "audience", Value: "family"}}},
			ACL:     object.ACL{Grants: object.Grants{{Grantee: object.AllUsers, Permission: object.PermissionRead}}},
		}
		record.SetVersions(object.AllRegisters, object.Version{Epoch: 1, Sequence: 1})
		applyChange(&key, &record)
		sum := digestRecord(key, &record).Sum
		if other, found := changesBySum[sum]; found {
			t.Errorf("the changes %q and %q both give the sum %d", name, other, sum)
		}
		changesBySum[sum] = name
	}
}
