package control

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/object"
)

// ComputeAccessStamp returns an odd checksum of the settings on which GetEffectiveGrants and GetEffectiveOwner depend.
func (b *Bucket) ComputeAccessStamp() uint32 {
	isEnforced := b.Ownership == BucketOwnerEnforced
	settings := fmt.Appendf(nil, "%t %t %t", isEnforced, !isEnforced && b.PublicAccessBlock.IgnoresACLs, b.RequiresGrantForOwnership())
	if b.RequiresGrantForOwnership() {
		for _, grant := range b.GetEffectiveGrants(b.Grants) {
			if grant.Permission&object.PermissionWrite != 0 && grant.Grantee != b.Owner {
				settings = fmt.Appendf(settings, " %s", grant.Grantee)
			}
		}
	}
	return object.ComputeCRC(settings) | 1
}
