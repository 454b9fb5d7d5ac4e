package policy

import (
	"errors"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/object"
)

const (
	listActions = ListBucket | ListBucketVersions | ListBucketMultipartUploads
	// An upload with grants and tags needs three actions, and up to two more with a lock. Each sees its headers, tags and lock.
	aclActions     = PutObject | PutObjectACL | PutObjectVersionACL | PutObjectTagging | PutBucketACL | PutObjectRetention | PutObjectLegalHold
	taggingActions = PutObject | PutObjectTagging | PutObjectVersionTagging | PutObjectACL | PutObjectRetention | PutObjectLegalHold
	lockActions    = PutObject | PutObjectACL | PutObjectTagging | PutObjectRetention | PutObjectLegalHold
	// recordlessActions do not read the object that they affect.
	recordlessActions = PutObject | DeleteObject | DeleteObjectVersion | AbortMultipartUpload | ListMultipartUploadParts
)

// conditionKey is a property of a Request.
type conditionKey struct {
	valueType        valueType
	actions          Action // The key is absent from the requests for other actions.
	getValues        func(*Request) []string
	isUnknown        func(*Request) bool // May be nil.
	isDeferrable     bool                // See Request.IsPreliminary.
	variesByClient   bool                // See Request.IsFromAnyClient.
	identifiesClient bool
	needsVersion4    bool // The nodes of cluster version 3 do not know the key.
	isExistingTag    bool
	// listCaseVariants returns the values of the tags whose names differ from the key's only in case. It may be nil.
	listCaseVariants func(*Request) []string
}

// conditionKeys has lower-case names.
var conditionKeys = map[string]*conditionKey{
	"aws:currenttime": {valueType: typeDate, actions: allActions, getValues: getUnixTime},
	"aws:epochtime":   {valueType: typeDate | typeNumber, actions: allActions, getValues: getUnixTime},
	"aws:securetransport": {
		valueType: typeBoolean | typeString, actions: allActions, variesByClient: true,
		getValues: func(r *Request) []string { return []string{strconv.FormatBool(r.IsSecure)} },
	},
	"aws:sourceip": {
		valueType: typeAddress, actions: allActions, identifiesClient: true, variesByClient: true,
		getValues: func(r *Request) []string { return []string{r.SourceAddress.String()} },
		isUnknown: func(r *Request) bool { return !r.SourceAddress.IsValid() },
	},
	"aws:userid": {
		valueType: typeString, actions: allActions, identifiesClient: true,
		getValues: func(r *Request) []string { return []string{r.getUserID()} },
	},
	"aws:username": {
		valueType: typeString, actions: allActions, // A name identifies no client, because a later user can have it.
		getValues: func(r *Request) []string { return listUnlessEmpty(r.UserName) },
	},
	"aws:referer":   newHeaderKey("referer"),
	"aws:useragent": newHeaderKey("user-agent"),

	"s3:prefix":    newQueryKey("prefix", typeString),
	"s3:delimiter": newQueryKey("delimiter", typeString),
	"s3:max-keys":  newQueryKey("max-keys", typeNumber|typeString),
	"s3:versionid": {
		valueType: typeString, actions: objectActions,
		getValues: func(r *Request) []string { return listUnlessEmpty(r.VersionID) },
		isUnknown: func(r *Request) bool { return r.IsPrefix },
	},
	"s3:x-amz-copy-source": {
		valueType: typeString, actions: objectActions,
		getValues: func(r *Request) []string { return listUnlessEmpty(r.CopySource) },
	},
	"s3:x-amz-acl":                newWriteHeaderKey("x-amz-acl"),
	"s3:x-amz-grant-read":         newWriteHeaderKey("x-amz-grant-read"),
	"s3:x-amz-grant-write":        newWriteHeaderKey("x-amz-grant-write"),
	"s3:x-amz-grant-read-acp":     newWriteHeaderKey("x-amz-grant-read-acp"),
	"s3:x-amz-grant-write-acp":    newWriteHeaderKey("x-amz-grant-write-acp"),
	"s3:x-amz-grant-full-control": newWriteHeaderKey("x-amz-grant-full-control"),
	"s3:x-amz-metadata-directive": newWriteHeaderKey("x-amz-metadata-directive"),
	"s3:x-amz-storage-class":      newWriteHeaderKey("x-amz-storage-class"),
	"s3:requestobjecttagkeys":     {valueType: typeString, actions: taggingActions, isDeferrable: true, getValues: listTagNames},

	"s3:x-amz-server-side-encryption":                    newEncryptionKey("x-amz-server-side-encryption"),
	"s3:x-amz-server-side-encryption-aws-kms-key-id":     newEncryptionKey("x-amz-server-side-encryption-aws-kms-key-id"),
	"s3:x-amz-server-side-encryption-customer-algorithm": newEncryptionKey("x-amz-server-side-encryption-customer-algorithm"),

	"s3:object-lock-mode":                     newLockKey(typeString, func(r *Request) []string { return listUnlessEmpty(string(r.Lock.Retention.Mode)) }),
	"s3:object-lock-legal-hold":               newLockKey(typeString, func(r *Request) []string { return listUnlessEmpty(string(r.Lock.LegalHold)) }),
	"s3:object-lock-retain-until-date":        newLockKey(typeDate, getRetainUntilDate),
	"s3:object-lock-remaining-retention-days": newLockKey(typeNumber, getRemainingRetentionDays),
}

// findConditionKey returns the named key for a statement with the given actions. Case is ignored, except in the name of a tag.
func findConditionKey(name string, actions Action) (*conditionKey, error) {
	key := conditionKeys[strings.ToLower(name)]
	switch family, tag, _ := strings.Cut(name, "/"); {
	case tag == "":
	case strings.EqualFold(family, "s3:RequestObjectTag"):
		key = &conditionKey{
			valueType: typeString, actions: taggingActions, isDeferrable: true,
			getValues:        func(r *Request) []string { return findValue(r.Tags, tag) },
			listCaseVariants: func(r *Request) []string { return listCaseVariants(r.Tags, tag) },
		}
	case strings.EqualFold(family, "s3:ExistingObjectTag"):
		if actions&recordlessActions != 0 {
			return nil, errors.New("the key cannot govern uploads or deletes, which the statement's actions include")
		}
		key = &conditionKey{
			valueType: typeString, actions: objectActions, isDeferrable: true, isExistingTag: true,
			getValues:        func(r *Request) []string { return findValue(r.Record.Tags.Values, tag) },
			listCaseVariants: func(r *Request) []string { return listCaseVariants(r.Record.Tags.Values, tag) },
			isUnknown:        func(r *Request) bool { return r.Record == nil || object.IsTagUnknown(r.UnknownTagNames, tag) },
		}
	}
	switch {
	case key == nil:
		return nil, errors.New("the key is not supported")
	case key.actions&actions == 0:
		return nil, errors.New("the key applies to none of the statement's actions")
	}
	return key, nil
}

func newHeaderKey(name string) *conditionKey {
	return &conditionKey{
		valueType: typeString, actions: allActions, variesByClient: true,
		getValues: func(r *Request) []string { return findValue(r.Headers, name) },
	}
}

func newQueryKey(name string, types valueType) *conditionKey {
	return &conditionKey{valueType: types, actions: listActions, getValues: func(r *Request) []string { return findValue(r.Query, name) }}
}

func newWriteHeaderKey(name string) *conditionKey {
	return &conditionKey{
		valueType: typeString, actions: aclActions, isDeferrable: true,
		getValues: func(r *Request) []string { return findValue(r.WriteHeaders, name) },
	}
}

func newEncryptionKey(header string) *conditionKey {
	key := newWriteHeaderKey(header)
	key.needsVersion4 = true
	return key
}

func newLockKey(types valueType, getValues func(*Request) []string) *conditionKey {
	return &conditionKey{valueType: types, actions: lockActions, isDeferrable: true, needsVersion4: true, getValues: getValues}
}

func getRetainUntilDate(r *Request) []string {
	if r.Lock.Retention.Mode == "" {
		return nil
	}
	return []string{strconv.FormatInt(r.Lock.Retention.Until/1000, 10)}
}

// getRemainingRetentionDays rounds up, so that no retention exceeds a limit in days.
func getRemainingRetentionDays(r *Request) []string {
	const dayMilliseconds = 24 * 60 * 60 * 1000
	if r.Lock.Retention.Mode == "" {
		return nil
	}
	return []string{strconv.FormatInt((r.Lock.Retention.Until-r.Time.UnixMilli()+dayMilliseconds-1)/dayMilliseconds, 10)}
}

func getUnixTime(r *Request) []string { return []string{strconv.FormatInt(r.Time.Unix(), 10)} }

func listTagNames(r *Request) (names []string) {
	for _, tag := range r.Tags {
		names = append(names, tag.Name)
	}
	return names
}

func listCaseVariants(tags []object.Pair, name string) (values []string) {
	for _, tag := range tags {
		if tag.Name != name && strings.EqualFold(tag.Name, name) {
			values = append(values, tag.Value)
		}
	}
	return values
}

// findValue returns the first value of name, or nil.
func findValue(pairs []object.Pair, name string) []string {
	for _, pair := range pairs {
		if pair.Name == name {
			return []string{pair.Value}
		}
	}
	return nil
}

func listUnlessEmpty(value string) []string {
	if value == "" {
		return nil
	}
	return []string{value}
}
