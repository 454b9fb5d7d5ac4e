package object

import (
	"reflect"
	"testing"
)

func TestOverridesSiblingIsEncodedAndReset(t *testing.T) {
	var decoded Fields
	for _, isSet := range []bool{true, false} {
		fields := Fields{
			Tags: Tags{Values: []Pair{{Name: "shared", Value: "no"}}, OverridesSibling: isSet},
			ACL:  ACL{Grants: Grants{{Grantee: AllUsers, Permission: PermissionRead}}, OverridesSibling: isSet},
		}
		data, err := fields.MarshalMsg(nil)
		if err == nil {
			data, err = decoded.UnmarshalMsg(data)
		}
		if err != nil || len(data) != 0 || !reflect.DeepEqual(decoded.Tags, fields.Tags) || !reflect.DeepEqual(decoded.ACL, fields.ACL) {
			t.Errorf("decoded %+v with %d bytes left and error %v, expected %+v", decoded, len(data), err, fields)
		}
	}
}
