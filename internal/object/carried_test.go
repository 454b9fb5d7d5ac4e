package object

import (
	"reflect"
	"testing"
)

func TestFindCarriedState(t *testing.T) {
	const owner UserID = "owner"
	digest, caption := Pair{Name: "x-amz-meta-md5chksum", Value: "1"}, Pair{Name: "x-amz-meta-caption", Value: "lake"}
	public, tag := Grants{{Grantee: AllUsers, Permission: PermissionRead}}, Pair{Name: "album", Value: "1"}
	makeRecord := func(grants Grants, tags []Pair, headers ...Pair) Record {
		return Record{Headers: Headers{Values: headers}, Tags: Tags{Values: tags}, ACL: ACL{Grants: grants}}
	}
	source := makeRecord(public, []Pair{tag}, digest, caption, Pair{Name: "expires", Value: "0"})
	addedByMC := []Pair{caption, digest, {Name: "content-type", Value: DefaultContentType}, {Name: "x-amz-meta-x-amz-tagging-count", Value: "1"}}
	for name, test := range map[string]struct {
		requested Record
		registers Registers
		expected  CarriedState
	}{
		"restated caption": {requested: makeRecord(public, nil, caption), expected: CarriesGrants},
		"restated digest":  {requested: makeRecord(public, nil, digest), expected: CarriesContentHeaders | CarriesGrants},
		"other digest":     {requested: makeRecord(nil, nil, Pair{Name: digest.Name, Value: "2"}), expected: ResetsGrants},
		"owner's grant":    {requested: makeRecord(Grants{{Grantee: owner, Permission: PermissionFullControl}}, nil), expected: ResetsGrants},
		"other grants":     {requested: makeRecord(Grants{{Grantee: "guest", Permission: PermissionRead}}, nil)},
		"copy by mc":       {requested: makeRecord(nil, nil, addedByMC...), expected: CarriesContentHeaders | ResetsGrants | CarriesHeadersAndTags},
		"restated tags":    {requested: makeRecord(nil, []Pair{tag}, digest, caption), registers: TagsRegister, expected: CarriesContentHeaders | ResetsGrants | CarriesHeadersAndTags},
		"removed tags":     {requested: makeRecord(nil, nil, digest, caption), registers: TagsRegister, expected: CarriesContentHeaders | ResetsGrants},
	} {
		if state := FindCarriedState(&test.requested, test.registers|HeadersRegister|ACLRegister, &source, owner); state != test.expected {
			t.Errorf("%s: the carried state is %04b, expected %04b", name, state, test.expected)
		}
	}
}

func TestContentHeadersIncludeDigestsAndEnvelopes(t *testing.T) {
	for name, expected := range map[string]bool{
		"content-encoding": true, "x-amz-meta-md5chksum": true, "x-amz-meta-s3cmd-attrs": true, "x-amz-meta-sha256-checksum": true,
		"x-amz-meta-x-amz-key-v2": true, "x-amz-meta-x-amz-iv": true, "content-type": false, "x-amz-meta-mtime": false, "x-amz-meta-content-encoding": false,
	} {
		if IsContentHeader(name) != expected {
			t.Errorf("IsContentHeader(%q) is %t, expected %t", name, !expected, expected)
		}
	}
}

const hexDigest = "9f86d081884c7d659a2feaa0c55ad015"

func TestDigestHeadersAreRecognizedByTheWordsOfTheirNames(t *testing.T) {
	for suffix, expected := range map[string]bool{
		"sha256": true, "content-sha-1": true, "crc32c": true, "content_hash": true, "source-etag": true, "digest": true,
		"hashtags": false, "geohash": false, "shared": false, "imagetag": false, "caption": false,
	} {
		if IsDigestHeader(Pair{Name: "x-amz-meta-" + suffix, Value: hexDigest}) != expected {
			t.Errorf("IsDigestHeader is %t for the metadata %q, expected %t", !expected, suffix, expected)
		}
	}
}

func TestSelfCopyCarriesNoDigestInMetadataThatOnlyResemblesOne(t *testing.T) {
	for _, test := range []struct {
		suffix, value string
		expected      bool
	}{
		{"face-natasha-1", hexDigest, false}, {"url-xxhdpi", hexDigest, false}, {"in-weekly-digest", hexDigest, false},
		{"geo-hash", hexDigest, false}, {"hash-tags", hexDigest, false}, {"device-fingerprint", hexDigest, false},
		{"digest", "newsletter", false}, {"hash", "yes", false},
		{"digest", "sha-256=:n4bQgYhMfWWaL+qgxVrQFaO/TxsrC4Is0V1sFbDwCgg=:", true}, {"filehash", hexDigest, true},
		{"contentsha256", hexDigest, true}, {"sha256sum", hexDigest, true}, {"xxhash64", hexDigest, true}, {"crc32", "1234", true},
	} {
		record := &Record{Headers: Headers{Values: []Pair{{Name: "x-amz-meta-" + test.suffix, Value: test.value}}}}
		if FindCarriedState(record, HeadersRegister, record, "").Has(CarriesDigests) != test.expected {
			t.Errorf("CarriesDigests is %t for the metadata %s=%q, expected %t", !test.expected, test.suffix, test.value, test.expected)
		}
	}
}

func TestACLCodecKeepsAndClearsResetGrants(t *testing.T) {
	public, version := Grants{{Grantee: AllUsers, Permission: PermissionRead}}, Version{Epoch: 2, Sequence: 1}
	var decoded ACL
	for _, acl := range []ACL{
		{Version: version, ResetGrants: public, Delegation: &Delegation{Found: version}},
		{Version: version, ResetGrants: public, Origin: version},
		{Version: version, Origin: version},
		{Version: version, ResetGrants: public},
		{Version: version},
	} {
		encoded, err := acl.MarshalMsg(nil)
		if err == nil {
			_, err = decoded.UnmarshalMsg(encoded)
		}
		isEqual := decoded.Origin == acl.Origin && decoded.Delegation.isEqual(acl.Delegation) && reflect.DeepEqual(decoded.ResetGrants, acl.ResetGrants)
		if err != nil || !isEqual {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, acl)
		}
	}
}
