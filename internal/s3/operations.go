package s3

import (
	"cmp"
	"strings"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/checksum"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// resourceKind is what the path and host of a request name.
type resourceKind uint8

const (
	onService resourceKind = iota
	onBucket
	onObject
)

// accessRule is what dispatch requires before it calls an operation's handler.
type accessRule uint8

const (
	needsAction         accessRule = iota // The permission for the operation's action.
	needsUserWithAction                   // The same, and not anonymous.
	needsUser                             // Any authenticated user. No bucket is resolved.
	checkedByHandler                      // No Deny of the action. The handler evaluates an object, a form, a list of keys or CORS rules.
)

// operation describes one S3 operation.
type operation struct {
	name     string
	method   string
	resource resourceKind
	// subresource is the query parameter that selects the operation, if any.
	subresource string
	access      accessRule
	action      policy.Action // Zero if dispatch cannot evaluate one.
	handle      func(*request) error
	// parameters lists the other query parameters that the handler reads.
	parameters []string
}

const copySourceHeader = "x-amz-copy-source"

var (
	unknownOperation = operation{name: "Unknown"}

	versionParameters = []string{"versionId"}
	partParameters    = []string{"partNumber"}
	readParameters    = []string{
		"versionId", "partNumber", "response-cache-control", "response-content-disposition",
		"response-content-encoding", "response-content-language", "response-content-type", "response-expires",
	}
)

func listParameters(names ...string) []string {
	return append(names, "prefix", "delimiter", "encoding-type")
}

// operations lists everything that is served. The first match wins, so an
// operation with a subresource precedes the one without.
var operations = []operation{
	{"PutObjectTagging", "PUT", onObject, "tagging", checkedByHandler, policy.PutObjectTagging, putObjectTagging, versionParameters},
	{"PutObjectAcl", "PUT", onObject, "acl", checkedByHandler, policy.PutObjectACL, putObjectACL, versionParameters},
	{"PutObjectRetention", "PUT", onObject, "retention", checkedByHandler, policy.PutObjectRetention, putObjectRetention, versionParameters},
	{"PutObjectLegalHold", "PUT", onObject, "legal-hold", checkedByHandler, policy.PutObjectLegalHold, putObjectLegalHold, versionParameters},
	{"UploadPartCopy", "PUT", onObject, "uploadId", needsUserWithAction, policy.PutObject, copyPart, partParameters},
	{"UploadPart", "PUT", onObject, "uploadId", needsUserWithAction, policy.PutObject, uploadPart, partParameters},
	{"CopyObject", "PUT", onObject, "", needsUserWithAction, policy.PutObject, copyObject, nil},
	{"PutObject", "PUT", onObject, "", needsAction, policy.PutObject, putObject, nil},
	{"GetObjectTagging", "GET", onObject, "tagging", checkedByHandler, policy.GetObjectTagging, getObjectTagging, versionParameters},
	{"GetObjectAcl", "GET", onObject, "acl", checkedByHandler, policy.GetObjectACL, getObjectACL, versionParameters},
	{"GetObjectRetention", "GET", onObject, "retention", checkedByHandler, policy.GetObjectRetention, getObjectRetention, versionParameters},
	{"GetObjectLegalHold", "GET", onObject, "legal-hold", checkedByHandler, policy.GetObjectLegalHold, getObjectLegalHold, versionParameters},
	{"GetObjectAttributes", "GET", onObject, "attributes", checkedByHandler, policy.GetObjectAttributes, getObjectAttributes, versionParameters},
	{"ListParts", "GET", onObject, "uploadId", needsUserWithAction, policy.ListMultipartUploadParts, listParts, []string{"max-parts", "part-number-marker", "encoding-type"}},
	{"GetObject", "GET", onObject, "", checkedByHandler, policy.GetObject, getObject, readParameters},
	{"HeadObject", "HEAD", onObject, "", checkedByHandler, policy.GetObject, headObject, readParameters},
	{"DeleteObjectTagging", "DELETE", onObject, "tagging", checkedByHandler, policy.DeleteObjectTagging, deleteObjectTagging, versionParameters},
	{"AbortMultipartUpload", "DELETE", onObject, "uploadId", needsUserWithAction, policy.AbortMultipartUpload, abortUpload, nil},
	{"PurgePrefix", "DELETE", onObject, "purge", needsUserWithAction, policy.DeleteObject, purgePrefix, nil},
	{"DeleteObject", "DELETE", onObject, "", needsAction, policy.DeleteObject, deleteObject, versionParameters},
	{"CreateMultipartUpload", "POST", onObject, "uploads", needsUserWithAction, policy.PutObject, createUpload, nil},
	{"CompleteMultipartUpload", "POST", onObject, "uploadId", needsUserWithAction, policy.PutObject, completeUpload, nil},

	{"GetBucketPolicy", "GET", onBucket, "policy", needsAction, policy.GetBucketPolicy, addBucketRefresh(getBucketPolicy), nil},
	{"GetBucketPolicyStatus", "GET", onBucket, "policyStatus", needsAction, policy.GetBucketPolicyStatus, addBucketRefresh(getBucketPolicyStatus), nil},
	{"PutBucketPolicy", "PUT", onBucket, "policy", needsAction, policy.PutBucketPolicy, putBucketPolicy, nil},
	{"DeleteBucketPolicy", "DELETE", onBucket, "policy", needsAction, policy.DeleteBucketPolicy, deleteBucketPolicy, nil},
	{"GetPublicAccessBlock", "GET", onBucket, "publicAccessBlock", needsAction, policy.GetBucketPublicAccessBlock, addBucketRefresh(getPublicAccessBlock), nil},
	{"PutPublicAccessBlock", "PUT", onBucket, "publicAccessBlock", needsAction, policy.PutBucketPublicAccessBlock, putPublicAccessBlock, nil},
	{"DeletePublicAccessBlock", "DELETE", onBucket, "publicAccessBlock", needsAction, policy.PutBucketPublicAccessBlock, deletePublicAccessBlock, nil},
	{"GetBucketOwnershipControls", "GET", onBucket, "ownershipControls", needsAction, policy.GetBucketOwnershipControls, addBucketRefresh(getOwnershipControls), nil},
	{"PutBucketOwnershipControls", "PUT", onBucket, "ownershipControls", needsAction, policy.PutBucketOwnershipControls, putOwnershipControls, nil},
	{"DeleteBucketOwnershipControls", "DELETE", onBucket, "ownershipControls", needsAction, policy.PutBucketOwnershipControls, deleteOwnershipControls, nil},
	{"GetBucketNotificationConfiguration", "GET", onBucket, "notification", needsAction, policy.GetBucketNotification, addBucketRefresh(getBucketNotification), nil},
	{"PutBucketNotificationConfiguration", "PUT", onBucket, "notification", needsAction, policy.PutBucketNotification, putBucketNotification, nil},
	{"GetBucketLifecycleConfiguration", "GET", onBucket, "lifecycle", needsAction, policy.GetLifecycleConfiguration, addBucketRefresh(getBucketLifecycle), nil},
	{"PutBucketLifecycleConfiguration", "PUT", onBucket, "lifecycle", needsAction, policy.PutLifecycleConfiguration, putBucketLifecycle, nil},
	{"DeleteBucketLifecycle", "DELETE", onBucket, "lifecycle", needsAction, policy.PutLifecycleConfiguration, deleteBucketLifecycle, nil},
	{"GetBucketEncryption", "GET", onBucket, "encryption", needsAction, policy.GetEncryptionConfiguration, addBucketRefresh(getBucketEncryption), nil},
	{"PutBucketEncryption", "PUT", onBucket, "encryption", needsAction, policy.PutEncryptionConfiguration, putBucketEncryption, nil},
	{"DeleteBucketEncryption", "DELETE", onBucket, "encryption", needsAction, policy.PutEncryptionConfiguration, deleteBucketEncryption, nil},
	{"GetBucketTagging", "GET", onBucket, "tagging", needsAction, policy.GetBucketTagging, addBucketRefresh(getBucketTagging), nil},
	{"PutBucketTagging", "PUT", onBucket, "tagging", needsAction, policy.PutBucketTagging, putBucketTagging, nil},
	{"DeleteBucketTagging", "DELETE", onBucket, "tagging", needsAction, policy.PutBucketTagging, deleteBucketTagging, nil},

	{"ListChanges", "GET", onBucket, "changes", needsAction, policy.ListBucket, listChanges, []string{"cursor", "start", "partition", "prefix", "max-events", "wait"}},
	{"ListObjectsV2", "GET", onBucket, "list-type", needsAction, policy.ListBucket, listObjectsV2, listParameters("max-keys", "continuation-token", "start-after", "fetch-owner")},
	{"ListObjectVersions", "GET", onBucket, "versions", needsAction, policy.ListBucketVersions, listObjectVersions, listParameters("max-keys", "key-marker", "version-id-marker")},
	{"ListMultipartUploads", "GET", onBucket, "uploads", needsAction, policy.ListBucketMultipartUploads, listUploads, listParameters("max-uploads", "key-marker", "upload-id-marker")},
	{"GetBucketLocation", "GET", onBucket, "location", checkedByHandler, policy.GetBucketLocation, addBucketCheck(getBucketLocation), nil},
	{"GetBucketVersioning", "GET", onBucket, "versioning", needsAction, policy.GetBucketVersioning, addBucketCheck(getBucketVersioning), nil},
	{"GetObjectLockConfiguration", "GET", onBucket, "object-lock", needsAction, policy.GetBucketObjectLockConfiguration, addBucketCheck(getObjectLockConfiguration), nil},
	{"GetBucketAcl", "GET", onBucket, "acl", needsAction, policy.GetBucketACL, addBucketRefresh(getBucketACL), nil},
	{"GetBucketCors", "GET", onBucket, "cors", needsAction, policy.GetBucketCORS, addBucketRefresh(getBucketCORS), nil},
	{"ListObjects", "GET", onBucket, "", needsAction, policy.ListBucket, listObjectsV1, listParameters("max-keys", "marker")},
	{"HeadBucket", "HEAD", onBucket, "", needsAction, policy.ListBucket, addBucketCheck(headBucket), nil},
	{"PutBucketAcl", "PUT", onBucket, "acl", needsAction, policy.PutBucketACL, putBucketACL, nil},
	{"PutBucketVersioning", "PUT", onBucket, "versioning", needsAction, policy.PutBucketVersioning, putBucketVersioning, nil},
	{"PutObjectLockConfiguration", "PUT", onBucket, "object-lock", needsAction, policy.PutBucketObjectLockConfiguration, putObjectLockConfiguration, nil},
	{"PutBucketCors", "PUT", onBucket, "cors", needsAction, policy.PutBucketCORS, putBucketCORS, nil},
	{"CreateBucket", "PUT", onBucket, "", needsUser, policy.CreateBucket, createBucket, nil},
	{"DeleteBucketCors", "DELETE", onBucket, "cors", needsAction, policy.PutBucketCORS, deleteBucketCORS, nil},
	{"DeleteBucket", "DELETE", onBucket, "", needsAction, policy.DeleteBucket, deleteBucket, nil},
	{"DeleteObjects", "POST", onBucket, "delete", checkedByHandler, 0, deleteObjects, nil},
	{"PostObject", "POST", onBucket, "", checkedByHandler, 0, postObject, nil},

	{"ListBuckets", "GET", onService, "", needsUser, policy.ListAllMyBuckets, listBuckets, []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}},
}

// ListOperationNames returns the names of the S3 operations that are served.
func ListOperationNames() (names []string) {
	for index := range operations {
		names = append(names, operations[index].name)
	}
	return names
}

// preflightOperation is apart from operations because it ignores the query,
// which belongs to the request that the browser will send next.
var preflightOperation = operation{name: "Preflight", method: "OPTIONS", access: checkedByHandler, handle: answerPreflight}

func (o *operation) isWrite() bool {
	return o.method == "PUT" || o.method == "POST" || o.method == "DELETE"
}

// changesBucket reports whether the operation creates or deletes a bucket, or changes a setting of one.
func (o *operation) changesBucket() bool {
	return o.resource == onBucket && (o.method == "PUT" || o.method == "DELETE")
}

// readsObjects tells a read of objects from one of a bucket's settings.
func (o *operation) readsObjects() bool {
	return o.resource == onObject || strings.HasPrefix(o.name, "List")
}

func (o *operation) storesObject() bool {
	return o.action == policy.PutObject || o.name == "PostObject"
}

func (o *operation) isCopy() bool { return o.name == "CopyObject" || o.name == "UploadPartCopy" }

// selectOperation sets r.operation, or explains why nothing serves the request.
func (r *request) selectOperation() error {
	resource := onObject
	if r.bucketName == "" {
		resource = onService
	} else if r.key == "" {
		resource = onBucket
	}
	isCopy := r.Headers.Has(copySourceHeader)
	for index := range operations {
		candidate := &operations[index]
		if candidate.resource == resource && candidate.method == r.Method && candidate.isCopy() == isCopy &&
			(candidate.subresource == "" || r.Query.Has(candidate.subresource)) {
			if err := cmp.Or(r.checkParameters(candidate), r.checkOperationIsSigned(candidate)); err != nil {
				return err
			}
			r.operation = candidate
			return nil
		}
	}
	if len(r.Query) > 0 {
		return newNotImplementedError("%s with the query parameter %q", r.Method, r.Query[0].Name)
	}
	return newMethodError(r.Method)
}

func newMethodError(method string) error {
	return s3error.New(s3error.MethodNotAllowed, "The method %s is not allowed on this resource.", method).
		AddDetail("Method", method)
}

// checkHeaders refuses a header that asks for a feature that does not exist,
// such as another storage class.
func checkHeaders(headers []object.Pair) error {
	for _, header := range headers {
		if name, isAmazon := strings.CutPrefix(header.Name, "x-amz-"); isAmazon && !isSupportedHeader(name, header.Value) {
			return newNotImplementedError("The feature that the header %s requests", header.Name)
		}
	}
	return nil
}

// isSupportedHeader takes the name of a header without its "x-amz-" prefix.
func isSupportedHeader(name, value string) bool {
	switch name {
	case "date", "security-token", "content-sha256", "decoded-content-length", "trailer",
		"acl", "grant-read", "grant-write", "grant-read-acp", "grant-write-acp", "grant-full-control",
		"tagging", "tagging-directive", "metadata-directive", "expected-bucket-owner", "source-expected-bucket-owner",
		"copy-source", "copy-source-range", "copy-source-if-match", "copy-source-if-none-match",
		"copy-source-if-modified-since", "copy-source-if-unmodified-since",
		"sdk-checksum-algorithm", "checksum-algorithm", "checksum-mode", "checksum-type", "mp-object-size",
		"skip-destination-validation", "object-attributes", "max-parts", "part-number-marker",
		"object-lock-mode", "object-lock-retain-until-date", "object-lock-legal-hold":
		return true
	case "user-agent", "api-version", "cf-id", "te", "request-payer", "optional-object-attributes", "bypass-governance-retention":
		return true // These describe the client, or permit something without requiring it.
	case "expiration", "tagging-count", "replication-status":
		return true // These are headers of a response, which s3cmd sends back in a copy.
	case "object-annotation-directive":
		return true // No object has annotations, so copying and excluding them are the same.
	case "storage-class":
		return value == storageClass
	case "object-ownership":
		return control.ObjectOwnership(value).IsValid()
	case "bucket-object-lock-enabled":
		return strings.EqualFold(value, "true") || strings.EqualFold(value, "false")
	case "server-side-encryption-bucket-key-enabled":
		return strings.EqualFold(value, "false")
	case "object-lock-event-hold":
		return value == "OFF"
	case "bucket-namespace":
		return value == "global"
	case "confirm-remove-self-bucket-access":
		return true // A policy never takes the policy's management from the owner.
	case "transition-default-minimum-object-size":
		return value == uniformTransitionSize || value == varyingTransitionSize
	case "server-side-encryption", "server-side-encryption-aws-kms-key-id", "server-side-encryption-context",
		"server-side-encryption-customer-algorithm", "server-side-encryption-customer-key", "server-side-encryption-customer-key-md5",
		"copy-source-server-side-encryption-customer-algorithm", "copy-source-server-side-encryption-customer-key", "copy-source-server-side-encryption-customer-key-md5":
		return true // See parseEncryption.
	case "website-redirect-location":
		return value == ""
	}
	algorithm, isChecksum := strings.CutPrefix(name, "checksum-")
	return strings.HasPrefix(name, "meta-") || (isChecksum && checksum.FindAlgorithm(algorithm) != nil)
}
