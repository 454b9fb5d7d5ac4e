package s3

import (
	"strings"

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
	needsBucketOwner    accessRule = iota
	needsUser                      // Any authenticated user. No bucket is resolved.
	needsBucketRead                // READ on the bucket.
	needsBucketWrite               // WRITE on the bucket.
	needsUserWithWrite             // WRITE on the bucket, and not anonymous.
	needsBucketReadACL             // READ_ACP on the bucket.
	needsBucketWriteACL            // WRITE_ACP on the bucket.
	checkedByHandler               // The handler evaluates an object ACL, a form policy or CORS rules.
)

// operation describes one S3 operation.
type operation struct {
	name     string
	method   string
	resource resourceKind
	// subresource is the query parameter that selects the operation, if any.
	subresource string
	access      accessRule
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
	{"PutObjectTagging", "PUT", onObject, "tagging", checkedByHandler, putObjectTagging, versionParameters},
	{"PutObjectAcl", "PUT", onObject, "acl", checkedByHandler, putObjectACL, versionParameters},
	{"UploadPartCopy", "PUT", onObject, "uploadId", needsUserWithWrite, copyPart, partParameters},
	{"UploadPart", "PUT", onObject, "uploadId", needsUserWithWrite, uploadPart, partParameters},
	{"CopyObject", "PUT", onObject, "", needsUserWithWrite, copyObject, nil},
	{"PutObject", "PUT", onObject, "", needsBucketWrite, putObject, nil},
	{"GetObjectTagging", "GET", onObject, "tagging", checkedByHandler, getObjectTagging, versionParameters},
	{"GetObjectAcl", "GET", onObject, "acl", checkedByHandler, getObjectACL, versionParameters},
	{"GetObjectAttributes", "GET", onObject, "attributes", checkedByHandler, getObjectAttributes, versionParameters},
	{"ListParts", "GET", onObject, "uploadId", needsUserWithWrite, listParts, []string{"max-parts", "part-number-marker", "encoding-type"}},
	{"GetObject", "GET", onObject, "", checkedByHandler, getObject, readParameters},
	{"HeadObject", "HEAD", onObject, "", checkedByHandler, headObject, readParameters},
	{"DeleteObjectTagging", "DELETE", onObject, "tagging", checkedByHandler, deleteObjectTagging, versionParameters},
	{"AbortMultipartUpload", "DELETE", onObject, "uploadId", needsUserWithWrite, abortUpload, nil},
	{"PurgePrefix", "DELETE", onObject, "purge", needsUserWithWrite, purgePrefix, nil},
	{"DeleteObject", "DELETE", onObject, "", needsBucketWrite, deleteObject, versionParameters},
	{"CreateMultipartUpload", "POST", onObject, "uploads", needsUserWithWrite, createUpload, nil},
	{"CompleteMultipartUpload", "POST", onObject, "uploadId", needsUserWithWrite, completeUpload, nil},

	{"ListObjectsV2", "GET", onBucket, "list-type", needsBucketRead, listObjectsV2, listParameters("max-keys", "continuation-token", "start-after", "fetch-owner")},
	{"ListObjectVersions", "GET", onBucket, "versions", needsBucketRead, listObjectVersions, listParameters("max-keys", "key-marker", "version-id-marker")},
	{"ListMultipartUploads", "GET", onBucket, "uploads", needsBucketRead, listUploads, listParameters("max-uploads", "key-marker", "upload-id-marker")},
	{"GetBucketLocation", "GET", onBucket, "location", checkedByHandler, addBucketCheck(getBucketLocation), nil},
	{"GetBucketVersioning", "GET", onBucket, "versioning", needsBucketOwner, addBucketCheck(getBucketVersioning), nil},
	{"GetBucketPolicy", "GET", onBucket, "policy", needsBucketOwner, addBucketCheck(getBucketPolicy), nil},
	{"GetObjectLockConfiguration", "GET", onBucket, "object-lock", needsBucketOwner, addBucketCheck(getObjectLockConfiguration), nil},
	{"GetBucketAcl", "GET", onBucket, "acl", needsBucketReadACL, getBucketACL, nil},
	{"GetBucketCors", "GET", onBucket, "cors", needsBucketOwner, getBucketCORS, nil},
	{"ListObjects", "GET", onBucket, "", needsBucketRead, listObjectsV1, listParameters("max-keys", "marker")},
	{"HeadBucket", "HEAD", onBucket, "", needsBucketRead, addBucketCheck(headBucket), nil},
	{"PutBucketAcl", "PUT", onBucket, "acl", needsBucketWriteACL, putBucketACL, nil},
	{"PutBucketVersioning", "PUT", onBucket, "versioning", needsBucketOwner, putBucketVersioning, nil},
	{"PutBucketCors", "PUT", onBucket, "cors", needsBucketOwner, putBucketCORS, nil},
	{"CreateBucket", "PUT", onBucket, "", needsUser, createBucket, nil},
	{"DeleteBucketCors", "DELETE", onBucket, "cors", needsBucketOwner, deleteBucketCORS, nil},
	{"DeleteBucket", "DELETE", onBucket, "", needsBucketOwner, deleteBucket, nil},
	{"DeleteObjects", "POST", onBucket, "delete", needsBucketWrite, deleteObjects, nil},
	{"PostObject", "POST", onBucket, "", checkedByHandler, postObject, nil},

	{"ListBuckets", "GET", onService, "", needsUser, listBuckets, []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}},
}

// preflightOperation is apart from operations because it ignores the query,
// which belongs to the request that the browser will send next.
var preflightOperation = operation{name: "Preflight", method: "OPTIONS", access: checkedByHandler, handle: answerPreflight}

func (o *operation) isWrite() bool {
	return o.method == "PUT" || o.method == "POST" || o.method == "DELETE"
}

func (o *operation) isCopy() bool { return o.name == "CopyObject" || o.name == "UploadPartCopy" }

func (a accessRule) getBucketPermission() object.Permission {
	switch a { // The other rules involve no bucket ACL.
	case needsBucketRead:
		return object.PermissionRead
	case needsBucketWrite, needsUserWithWrite:
		return object.PermissionWrite
	case needsBucketReadACL:
		return object.PermissionReadACL
	case needsBucketWriteACL:
		return object.PermissionWriteACL
	}
	return 0
}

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
			if err := r.checkParameters(candidate); err != nil {
				return err
			}
			r.operation = candidate
			return nil
		}
	}
	if len(r.Query) > 0 {
		return newNotImplementedError("%s with the query parameter %q", r.Method, r.Query[0].Name)
	}
	return s3error.New(s3error.MethodNotAllowed, "The method %s is not allowed on this resource.", r.Method)
}

// checkHeaders refuses a header that asks for a feature that does not exist,
// such as encryption, object lock or another storage class.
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
	case "date", "content-sha256", "decoded-content-length", "trailer",
		"acl", "grant-read", "grant-write", "grant-read-acp", "grant-write-acp", "grant-full-control",
		"tagging", "tagging-directive", "metadata-directive", "expected-bucket-owner", "source-expected-bucket-owner",
		"copy-source", "copy-source-range", "copy-source-if-match", "copy-source-if-none-match",
		"copy-source-if-modified-since", "copy-source-if-unmodified-since",
		"sdk-checksum-algorithm", "checksum-algorithm", "checksum-mode", "checksum-type", "mp-object-size",
		"object-attributes", "max-parts", "part-number-marker":
		return true
	case "user-agent", "api-version", "cf-id", "te", "request-payer", "optional-object-attributes", "bypass-governance-retention":
		return true // These describe the client, or permit something without requiring it.
	case "object-annotation-directive":
		return true // No object has annotations, so copying and excluding them are the same.
	case "storage-class":
		return value == storageClass
	case "object-ownership":
		return value == "ObjectWriter"
	case "bucket-object-lock-enabled":
		return strings.EqualFold(value, "false")
	}
	algorithm, isChecksum := strings.CutPrefix(name, "checksum-")
	return strings.HasPrefix(name, "meta-") || isChecksum && checksum.FindAlgorithm(algorithm) != nil
}
