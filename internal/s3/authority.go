package s3

import (
	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
)

// While an epoch is undrained, an edit also governs content that its user has never seen.
// Only a permission that the bucket gives for every object extends to that content.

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

// editTags replaces the tags of the request's object with needed.tags.
func (r *request) editTags(needed access) error {
	condition, err := r.authorizeEdit(needed)
	if err != nil {
		return err
	}
	edit := gateway.Edit{Registers: object.TagsRegister, Tags: needed.tags}
	if !r.isAllowed(r.bucket, needed) {
		edit.Restricted = object.TagsRegister
	}
	if needed.record = condition.Observed; len(needed.tags) > 0 {
		edit.UnsettledError = r.findGranteeError(r.findAuthority(needed))
	}
	_, err = r.editObject(edit, condition)
	return err
}

// makeSelfCopyEdit returns the edit that a self-copy makes. record is its source, or nil if the user may read every object.
func (r *request) makeSelfCopyEdit(source *copySource, options *copyOptions, record *object.Record) gateway.Edit {
	edit := gateway.Edit{Registers: object.HeadersRegister | object.ACLRegister, Headers: options.metadata.Headers, Grants: options.metadata.Grants}
	conditions := parseReadConditions(r.Headers, "if-")
	edit.IsBound = source.hasVersionID || source.conditions.namesContent() || conditions.namesContent()
	edit.HasDateCondition = source.conditions.dependsOnDate()
	if options.replacesTags {
		edit.Registers |= object.TagsRegister
		edit.Tags = options.metadata.Tags
	}
	if edit.Authority = r.findAuthority(access{action: policy.GetObject, key: r.key, record: record}); edit.Authority != 0 {
		edit.Restricted = edit.Registers
	} else if r.server.gateway.MayHaveVersions(r.bucket) { // The permission to overwrite a key does not extend to its versions.
		edit.Restricted = r.findForbiddenRegisters(options)
	}
	edit.UnsettledError = r.findSelfCopyError(source, &edit, record)
	return edit
}

// findForbiddenRegisters returns the tags and the ACL of a self-copy, unless the user may set them in every object.
func (r *request) findForbiddenRegisters(options *copyOptions) (forbidden object.Registers) {
	needed := access{action: policy.PutObjectACL, key: r.key, headers: r.Headers, tags: options.metadata.Tags, grants: options.metadata.Grants}
	for _, tags := range append([][]object.Pair{needed.tags}, options.metadata.AlternativeTags...) {
		if needed.tags = object.GetStatedTags(tags); !r.isAllowed(r.bucket, needed) {
			forbidden |= object.ACLRegister
		}
	}
	if needed.action = policy.PutObjectTagging; options.replacesTags && !r.isAllowed(r.bucket, needed) {
		forbidden |= object.TagsRegister
	}
	return forbidden
}
