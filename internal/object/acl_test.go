package object

import (
	"reflect"
	"testing"
)

func TestOptionalFieldsOfACLAreEncodedAndReset(t *testing.T) {
	grants, origin := Grants{{Grantee: AllUsers, Permission: PermissionRead}}, Version{Epoch: 1, Sequence: 2}
	inherited := ACL{Grants: grants, Origin: origin}
	delegated := ACL{Grants: grants, Delegation: &Delegation{Kept: grants, Base: inherited, FoundOrigin: origin, FoundGrants: grants}}
	var decoded ACL
	for _, acl := range []ACL{inherited, delegated, inherited, {Grants: grants}} {
		data, err := acl.MarshalMsg(nil)
		if err == nil {
			data, err = decoded.UnmarshalMsg(data)
		}
		if err != nil || len(data) != 0 || !reflect.DeepEqual(decoded, acl) {
			t.Errorf("decoded %+v with %d bytes left and error %v, expected %+v", decoded, len(data), err, acl)
		}
	}
}
