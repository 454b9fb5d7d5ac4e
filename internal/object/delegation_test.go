package object

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/base/codec"
)

var (
	guestGrant   = Grant{"guest", PermissionFullControl}
	granteeGrant = Grant{"friend", PermissionFullControl}
	publicGrant  = Grant{AllUsers, PermissionRead}
)

// aclWrite is a write in an epoch whose cluster has seen only some of the earlier ones.
type aclWrite struct {
	registers, authority Registers
	isBound              bool
	grants               Grants
}

func (w aclWrite) applyTo(record Record, version Version) Record {
	change := Record{ACL: ACL{Grants: w.grants}}
	if change.SetVersions(w.registers, version); w.authority != 0 {
		change.ACL.Delegation = NewDelegation(&record, w.authority, version.Epoch, w.grants)
	}
	if w.isBound {
		return BindEdit(record, change)
	}
	return Merge(record, change)
}

func applyWrites(record Record, epoch Epoch, writes ...aclWrite) Record {
	for index, w := range writes {
		record = w.applyTo(record, Version{epoch, uint64(2 + index)})
	}
	return record
}

func TestOlderEpochCancelsEditOfGrantee(t *testing.T) {
	upload := func(grants ...Grant) aclWrite { return aclWrite{registers: AllRegisters, grants: grants} }
	setAsOwner := func(grants ...Grant) aclWrite { return aclWrite{registers: ACLRegister, grants: grants} }
	setAsGrantee := func(grants ...Grant) aclWrite {
		return aclWrite{registers: ACLRegister, authority: ContentRegister | ACLRegister, grants: grants}
	}
	setTags := aclWrite{registers: TagsRegister}
	for name, test := range map[string]struct {
		unshipped, later []aclWrite
		expected         Grants
	}{
		"private overwrite":         {[]aclWrite{upload()}, []aclWrite{setAsGrantee(publicGrant)}, nil},
		"revocation":                {[]aclWrite{setAsOwner()}, []aclWrite{setAsGrantee(guestGrant, publicGrant)}, nil},
		"bound revocation":          {[]aclWrite{{registers: ACLRegister, isBound: true}}, []aclWrite{setAsGrantee(guestGrant)}, nil},
		"edit that it authorized":   {[]aclWrite{setAsOwner()}, []aclWrite{setAsGrantee(granteeGrant), setAsGrantee(publicGrant)}, nil},
		"its removal holds":         {[]aclWrite{upload(guestGrant, publicGrant)}, []aclWrite{setAsGrantee(guestGrant)}, Grants{guestGrant}},
		"owner granted again":       {[]aclWrite{setAsOwner()}, []aclWrite{setAsOwner(guestGrant), setAsGrantee(publicGrant)}, Grants{publicGrant}},
		"grant bound to old bytes":  {[]aclWrite{upload()}, []aclWrite{{registers: ACLRegister, isBound: true, grants: Grants{guestGrant}}, setAsGrantee(guestGrant)}, nil},
		"tags that gave no access":  {[]aclWrite{setTags}, []aclWrite{setAsGrantee(publicGrant)}, Grants{publicGrant}},
		"tags that gave the access": {[]aclWrite{setTags}, []aclWrite{{registers: ACLRegister, authority: TagsRegister, grants: Grants{publicGrant}}}, nil},
	} {
		shipped := upload(guestGrant).applyTo(Record{}, Version{1, 1})
		merged := Merge(applyWrites(shipped, 1, test.unshipped...), applyWrites(shipped, 2, test.later...))
		if !slices.Equal(merged.ACL.Grants, test.expected) {
			t.Errorf("%s: the grants are %v, expected %v", name, merged.ACL.Grants, test.expected)
		}
	}
}

func TestEditBoundToReplacedContentDoesNotAffectEditOfGrantee(t *testing.T) {
	both := Grants{guestGrant, publicGrant}
	upload := aclWrite{registers: AllRegisters, grants: both}
	setBound := aclWrite{registers: ACLRegister, isBound: true, grants: Grants{guestGrant}}
	setAsGrantee := aclWrite{registers: ACLRegister, authority: ContentRegister | ACLRegister, grants: Grants{guestGrant, publicGrant, granteeGrant}}
	revoke := aclWrite{registers: ACLRegister}
	restrictAsGrantee, setBoundAsGrantee := setAsGrantee, setAsGrantee
	restrictAsGrantee.grants, setBoundAsGrantee.isBound = Grants{guestGrant}, true
	shipped := upload.applyTo(Record{}, Version{1, 1})
	replaced := applyWrites(shipped, 1, upload)
	for name, test := range map[string]struct {
		records  [3]Record
		expected Grants
	}{
		"edit of the new content":      {[3]Record{replaced, applyWrites(shipped, 2, setBound), applyWrites(replaced, 3, setAsGrantee)}, setAsGrantee.grants},
		"edit of the old content":      {[3]Record{replaced, shipped, applyWrites(shipped, 2, setBound, setAsGrantee)}, both},
		"bound edit of another epoch":  {[3]Record{replaced, applyWrites(shipped, 2, setBound), applyWrites(shipped, 3, setAsGrantee)}, both},
		"content that is not replaced": {[3]Record{shipped, applyWrites(shipped, 2, setBound), applyWrites(shipped, 3, setAsGrantee)}, setBound.grants},
		"revocation beneath it":        {[3]Record{replaced, shipped, applyWrites(shipped, 2, revoke, setBound, setAsGrantee)}, nil},
		"revocation of another epoch":  {[3]Record{replaced, applyWrites(shipped, 2, revoke), applyWrites(shipped, 3, setBound, setAsGrantee)}, nil},
		"removal in a bound chain":     {[3]Record{replaced, shipped, applyWrites(applyWrites(shipped, 2, restrictAsGrantee, setBoundAsGrantee), 3, setAsGrantee)}, Grants{guestGrant}},
		"two chains above it":          {[3]Record{replaced, shipped, applyWrites(applyWrites(shipped, 2, setBound, setAsGrantee), 3, setAsGrantee)}, both},
		"two chains and a revocation":  {[3]Record{replaced, shipped, applyWrites(applyWrites(shipped, 2, revoke, setBound, setAsGrantee), 3, setAsGrantee)}, nil},
	} {
		for last := range test.records {
			merged := Merge(Merge(test.records[(last+1)%3], test.records[(last+2)%3]), test.records[last])
			if !slices.Equal(merged.ACL.Grants, test.expected) {
				t.Errorf("%s, record %d merged last: the grants are %v, expected %v", name, last, merged.ACL.Grants, test.expected)
			}
		}
	}
}

// drawDelegatedStates returns every record that two clusters hold during random writes, merges and failovers.
func drawDelegatedStates(t *rapid.T) []Record {
	version := Version{1, 1}
	states := []Record{aclWrite{registers: AllRegisters, grants: Grants{guestGrant}}.applyTo(Record{}, version)}
	clusters := [2]Record{states[0], states[0]}
	for range rapid.IntRange(1, 14).Draw(t, "step count") {
		primary := &clusters[version.Epoch%2]
		switch registers := rapid.SampledFrom([]Registers{0, 0, AllRegisters, TagsRegister, ACLRegister, ACLRegister, ACLRegister}).Draw(t, "registers"); {
		case registers != 0:
			w := aclWrite{registers: registers, grants: rapid.SampledFrom([]Grants{nil, {guestGrant}, {guestGrant, publicGrant}}).Draw(t, "grants")}
			if registers == ACLRegister {
				w.authority = rapid.SampledFrom([]Registers{0, ContentRegister, ContentRegister | TagsRegister, ContentRegister | ACLRegister}).Draw(t, "authority")
				w.isBound = rapid.IntRange(0, 3).Draw(t, "bound") == 3
			}
			version.Sequence++
			*primary = w.applyTo(*primary, version)
		case rapid.Bool().Draw(t, "failover"):
			version = Version{Epoch: version.Epoch + 1}
		default:
			*primary = Merge(*primary, rapid.SampledFrom(states).Draw(t, "offer"))
		}
		states = append(states, *primary)
	}
	return states
}

func TestDelegationsConvergeAndSurviveEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		states := rapid.SampledFrom(drawDelegatedStates(t))
		x, y := states.Draw(t, "x"), states.Draw(t, "y")
		merged, decoded := Merge(x, y), Record{}
		expected := codec.Append(nil, &merged)
		if _, err := decoded.UnmarshalMsg(expected); err != nil {
			t.Fatal(err)
		}
		for name, actual := range map[string]Record{"reversed": Merge(y, x), "repeated": Merge(merged, y), "returned": Merge(x, decoded)} {
			if !bytes.Equal(codec.Append(nil, &actual), expected) || !actual.HasSameDelegations(&merged) {
				t.Fatalf("the %s merge has ACL %+v with %+v, expected %+v with %+v", name, actual.ACL, actual.ACL.Delegation, merged.ACL, merged.ACL.Delegation)
			}
		}
		if x.ACL.IsCancelled() && merged.ACL.Version == x.ACL.Version && !merged.ACL.IsCancelled() {
			t.Fatalf("the merge undid the cancellation of %v", x.ACL.Version)
		}
	})
}

func TestMergeCancelsEditBeneathBoundOneInOneStep(t *testing.T) {
	setAsGrantee := func(authority Registers, isBound bool, grants ...Grant) aclWrite {
		return aclWrite{registers: ACLRegister, authority: ContentRegister | authority, isBound: isBound, grants: grants}
	}
	shipped := aclWrite{registers: AllRegisters, grants: Grants{guestGrant}}.applyTo(Record{}, Version{1, 1})
	x := applyWrites(shipped, 1, setAsGrantee(0, false))
	y := applyWrites(shipped, 2, setAsGrantee(ACLRegister, false, guestGrant))
	x = applyWrites(x, 3, aclWrite{registers: ACLRegister, isBound: true, grants: Grants{guestGrant}})
	y = applyWrites(y, 4, setAsGrantee(TagsRegister, true, guestGrant, publicGrant), setAsGrantee(ACLRegister, false, guestGrant, publicGrant))
	x = applyWrites(x, 5, setAsGrantee(TagsRegister, true))
	merged := Merge(x, y)
	for name, actual := range map[string]Record{"x": Merge(merged, x), "y": Merge(merged, y), "itself": Merge(merged, merged)} {
		if !bytes.Equal(codec.Append(nil, &actual), codec.Append(nil, &merged)) {
			t.Errorf("a further merge with %s changes the ACL beneath the last edit from %+v to %+v", name, merged.ACL.Delegation.Base, actual.ACL.Delegation.Base)
		}
	}
}
