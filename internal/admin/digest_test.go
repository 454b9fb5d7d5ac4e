package admin

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

// During an upgrade, verify compares the hashes of leaders that run different releases.
func TestRegisterHashesEqualThoseOfThePreviousRelease(t *testing.T) {
	record := newRecord(newVersion(1, 2))
	record.ACL.Grants = []object.Grant{{Grantee: object.AllUsers, Permission: object.PermissionRead}}
	expected := [object.RegisterCount]uint64{0xa8237e181f2d6735, 0xa163002234b3e608, 0x473096ec2a956be7, 0x36053a31445014e}
	if actual := new(recordHasher).hashRegisters(object.Key{Bucket: 3, Name: "key"}, record); actual != expected {
		t.Errorf("the hashes are %#v, expected %#v", actual, expected)
	}
}
