package s3

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
)

// The values of gateway.Edit.UnsettledError: the edits that no merge rule can make safe.
var (
	errGranteeAwaitsDrain = fmt.Errorf("%w, and those may revoke the grant or the tag that permits this request", gateway.ErrKeyUnsettled)
	errRestoreAwaitsDrain = fmt.Errorf("%w, so a copy of the current version with x-amz-metadata-directive REPLACE must change a header or a tag. "+
		"To restore the version, omit the directive", gateway.ErrKeyUnsettled)
)

// findGranteeError returns errGranteeAwaitsDrain if authority, a result of findAuthority, has a register that an undrained edit may have replaced.
// It exempts the bucket's owner, who depends on the tags whenever a policy denies one to everyone.
func (r *request) findGranteeError(authority object.Registers) error {
	if authority.Has(object.ACLRegister|object.TagsRegister) && r.identity.User != r.bucket.Owner {
		return errGranteeAwaitsDrain
	}
	return nil
}

// findSelfCopyError returns the UnsettledError of edit, a self-copy of record. record may be nil as in makeSelfCopyEdit.
func (r *request) findSelfCopyError(source *copySource, edit *gateway.Edit, record *object.Record) error {
	if err := r.findGranteeError(edit.Authority); err != nil || !r.mayRestoreVersion(source) {
		return err
	}
	requested := object.Record{Headers: object.Headers{Values: edit.Headers}, Tags: object.Tags{Values: edit.Tags}}
	if object.FindCarriedState(&requested, edit.Registers, record, record.Content.Owner).Has(object.CarriesHeadersAndTags) {
		// mc sends this request both for a restoration, which must supersede an undrained upload, and for an edit, which must not.
		return errRestoreAwaitsDrain
	}
	return nil
}

// mayRestoreVersion reports whether a self-copy names its source in a bucket where the drain can make another version current.
func (r *request) mayRestoreVersion(source *copySource) bool {
	return source.hasVersionID && r.server.gateway.MayHaveVersions(r.bucket)
}

// makeACLEdit returns the edit that sets grants. needed.record is nil if the user may set them in every object.
func (r *request) makeACLEdit(needed access, grants object.Grants) gateway.Edit {
	edit := gateway.Edit{Registers: object.ACLRegister, Grants: grants, Authority: r.findAuthority(needed), IsACLDocument: r.document != nil}
	if record := needed.record; record != nil && !grants.IsSubsetOf(record.ACL.Grants, r.bucket.GetEffectiveOwner(record.Content.Owner)) {
		edit.UnsettledError = r.findGranteeError(edit.Authority)
	}
	return edit
}
