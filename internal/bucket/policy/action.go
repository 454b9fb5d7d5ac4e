package policy

import (
	"fmt"
	"strings"
)

// Action is a set of the actions that a statement can name.
type Action uint64

// The actions. Those on objects come first.
const (
	GetObject Action = 1 << iota
	GetObjectVersion
	GetObjectAttributes
	GetObjectVersionAttributes
	GetObjectACL
	GetObjectVersionACL
	PutObjectACL
	PutObjectVersionACL
	GetObjectTagging
	GetObjectVersionTagging
	PutObjectTagging
	PutObjectVersionTagging
	DeleteObjectTagging
	DeleteObjectVersionTagging
	DeleteObject
	DeleteObjectVersion
	PutObject
	AbortMultipartUpload
	ListMultipartUploadParts
	GetObjectRetention
	PutObjectRetention
	GetObjectLegalHold
	PutObjectLegalHold
	BypassGovernanceRetention

	ListBucket
	ListBucketVersions
	ListBucketMultipartUploads
	DeleteBucket
	GetBucketLocation
	GetBucketACL
	PutBucketACL
	GetBucketCORS
	PutBucketCORS
	GetBucketVersioning
	PutBucketVersioning
	GetBucketPolicy
	PutBucketPolicy
	DeleteBucketPolicy
	GetBucketPolicyStatus
	GetBucketPublicAccessBlock
	PutBucketPublicAccessBlock
	GetBucketOwnershipControls
	PutBucketOwnershipControls
	GetLifecycleConfiguration
	PutLifecycleConfiguration
	GetBucketObjectLockConfiguration
	PutBucketObjectLockConfiguration
	GetBucketTagging
	PutBucketTagging
	GetBucketNotification
	PutBucketNotification
	GetEncryptionConfiguration
	PutEncryptionConfiguration
	CreateBucket
	ListAllMyBuckets

	allActions    Action = 1<<iota - 1
	objectActions        = ListBucket - 1
	bucketActions        = allActions &^ objectActions

	// sessionActions are in no bucket policy.
	sessionActions = CreateBucket | ListAllMyBuckets

	// version4Actions are unknown to the nodes of cluster version 3, which could not parse a policy that depends on one.
	version4Actions = GetEncryptionConfiguration | PutEncryptionConfiguration |
		GetBucketTagging | PutBucketTagging | GetBucketNotification | PutBucketNotification |
		PutBucketObjectLockConfiguration | GetObjectRetention | PutObjectRetention | GetObjectLegalHold | PutObjectLegalHold | BypassGovernanceRetention
)

var actionsByName = map[string]Action{
	"GetObject": GetObject, "GetObjectVersion": GetObjectVersion,
	"GetObjectAttributes": GetObjectAttributes, "GetObjectVersionAttributes": GetObjectVersionAttributes,
	"GetObjectAcl": GetObjectACL, "GetObjectVersionAcl": GetObjectVersionACL,
	"PutObjectAcl": PutObjectACL, "PutObjectVersionAcl": PutObjectVersionACL,
	"GetObjectTagging": GetObjectTagging, "GetObjectVersionTagging": GetObjectVersionTagging,
	"PutObjectTagging": PutObjectTagging, "PutObjectVersionTagging": PutObjectVersionTagging,
	"DeleteObjectTagging": DeleteObjectTagging, "DeleteObjectVersionTagging": DeleteObjectVersionTagging,
	"DeleteObject": DeleteObject, "DeleteObjectVersion": DeleteObjectVersion,
	"PutObject": PutObject, "AbortMultipartUpload": AbortMultipartUpload, "ListMultipartUploadParts": ListMultipartUploadParts,
	"GetObjectRetention": GetObjectRetention, "PutObjectRetention": PutObjectRetention, "BypassGovernanceRetention": BypassGovernanceRetention,
	"GetObjectLegalHold": GetObjectLegalHold, "PutObjectLegalHold": PutObjectLegalHold,

	"ListBucket": ListBucket, "ListBucketVersions": ListBucketVersions, "ListBucketMultipartUploads": ListBucketMultipartUploads,
	"DeleteBucket": DeleteBucket, "GetBucketLocation": GetBucketLocation,
	"GetBucketAcl": GetBucketACL, "PutBucketAcl": PutBucketACL,
	"GetBucketCORS": GetBucketCORS, "PutBucketCORS": PutBucketCORS,
	"GetBucketVersioning": GetBucketVersioning, "PutBucketVersioning": PutBucketVersioning,
	"GetBucketPolicy": GetBucketPolicy, "PutBucketPolicy": PutBucketPolicy,
	"DeleteBucketPolicy": DeleteBucketPolicy, "GetBucketPolicyStatus": GetBucketPolicyStatus,
	"GetBucketPublicAccessBlock": GetBucketPublicAccessBlock, "PutBucketPublicAccessBlock": PutBucketPublicAccessBlock,
	"GetBucketOwnershipControls": GetBucketOwnershipControls, "PutBucketOwnershipControls": PutBucketOwnershipControls,
	"GetLifecycleConfiguration": GetLifecycleConfiguration, "PutLifecycleConfiguration": PutLifecycleConfiguration,
	"GetBucketNotification": GetBucketNotification, "PutBucketNotification": PutBucketNotification,
	"GetBucketObjectLockConfiguration": GetBucketObjectLockConfiguration, "PutBucketObjectLockConfiguration": PutBucketObjectLockConfiguration,
	"GetEncryptionConfiguration": GetEncryptionConfiguration, "PutEncryptionConfiguration": PutEncryptionConfiguration,
	"GetBucketTagging": GetBucketTagging, "PutBucketTagging": PutBucketTagging,
}

// GetVersionAction returns the action that replaces a in a request with a version ID.
func (a Action) GetVersionAction() Action {
	// The constant of each version action follows that of its counterpart.
	const replaced = GetObject | GetObjectAttributes | GetObjectACL | PutObjectACL | GetObjectTagging | PutObjectTagging | DeleteObjectTagging | DeleteObject
	return a&^replaced | a&replaced<<1
}

// parseActions returns the actions that names select. Case is ignored.
func (p *parser) parseActions(names []string) (Action, error) {
	var actions Action
	for _, name := range names {
		var selected Action
		selector := pattern(wildcardEncoder.Replace(strings.ToLower(name)))
		for _, candidates := range []map[string]Action{actionsByName, sessionActionsByName} {
			for candidate, action := range candidates {
				if selector.matchesText("s3:" + strings.ToLower(candidate)) {
					selected |= action
				}
			}
		}
		if selected &= p.getNameableActions(); selected == 0 {
			return 0, fmt.Errorf("action %q is not supported", name)
		}
		p.recordActions(selected)
		actions |= selected
	}
	return actions, nil
}

// getNameableActions returns the actions that the policy being parsed can name.
func (p *parser) getNameableActions() Action {
	if p.isSession {
		return allActions
	}
	return allActions &^ sessionActions
}

// recordActions takes a set of actions that a valid policy must not leave empty.
func (p *parser) recordActions(actions Action) {
	p.policy.needsVersion4Actions = p.policy.needsVersion4Actions || actions&^version4Actions == 0
}

// NeedsVersion4Actions reports whether the policy is invalid without the actions and condition keys of cluster version 4. p may be nil.
func (p *Policy) NeedsVersion4Actions() bool { return p != nil && p.needsVersion4Actions }
