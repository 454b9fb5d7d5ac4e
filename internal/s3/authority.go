package s3

import "github.com/epochstore/epochstore/internal/object"

// findAuthority returns the registers of needed.record on which an allowed access depends.
// It depends on none if the bucket allows it for every object.
func (r *request) findAuthority(needed access) object.Registers {
	anyObject := needed
	if anyObject.record = nil; needed.record == nil || r.isAllowed(r.bucket, anyObject) {
		return 0
	}
	authority := object.ContentRegister
	withoutGrants := needed
	withoutGrants.record = &object.Record{Content: needed.record.Content, Tags: needed.record.Tags}
	if !r.isAllowed(r.bucket, withoutGrants) {
		authority |= object.ACLRegister
	}
	if document := r.bucket.Policy; document != nil &&
		document.EvaluateRequest(r.makePolicyRequest(r.bucket, needed)) != document.EvaluateRequest(r.makePolicyRequest(r.bucket, anyObject)) {
		authority |= object.TagsRegister
	}
	return authority
}
