package s3

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// subresources lists the query parameters that select an operation in Amazon S3. A test compares it with testdata/operations.txt.
var subresources = map[resourceKind][]string{
	onBucket: {
		"abac", "accelerate", "acl", "analytics", "cors", "default-storage-class", "delete", "encryption", "intelligent-tiering",
		"inventory", "lifecycle", "list-type", "location", "logging", "metadataAnnotationTable", "metadataConfiguration",
		"metadataInventoryTable", "metadataJournalTable", "metadataTable", "metrics", "notification", "object-lock",
		"ownershipControls", "policy", "policyStatus", "publicAccessBlock", "replication", "requestPayment", "session",
		"tagging", "uploads", "versioning", "versions", "website",
	},
	onObject: {
		"acl", "annotation", "attributes", "encryption", "legal-hold", "renameObject", "restore", "retention",
		"select", "select-type", "tagging", "torrent", "uploadId", "uploads",
	},
}

// checkParameters refuses a query parameter that asks for another operation.
// A read ignores any other parameter, because web pages add ones such as ?v=2 to
// bypass caches. A write refuses those too: otherwise a misspelled PUT ?Tagging
// would overwrite an object with an XML document. See also mayNameNewSubresource.
func (r *request) checkParameters(operation *operation) error {
	for _, parameter := range r.Query {
		switch name := parameter.Name; {
		case name == operation.subresource && name != "", slices.Contains(operation.parameters, name):
		case name == "x-id" && namesUnservedOperation(parameter.Value):
			return newNotImplementedError("The operation %q", parameter.Value)
		case name == "part" && operation.name == "ListParts": // Without uploadId, it may be a web page's own parameter.
			return newNotImplementedError("The operation %q", "GetPart")
		case name == "events" && operation.resource != onObject:
			return newNotImplementedError("MinIO's operation %q", "ListenNotification")
		case strings.HasPrefix(name, "x-"), strings.HasPrefix(name, "X-"): // Signatures, headers and tracing.
		case name == "AWSAccessKeyId", name == "Signature", name == "Expires", name == "content-type", name == "content-md5":
		case operation.isWrite(), slices.Contains(subresources[operation.resource], name), parameter.Value == "" && r.mayNameNewSubresource(operation, name):
			return newNotImplementedError("%s with the query parameter %q", r.Method, name)
		}
	}
	return nil
}

// mayNameNewSubresource reports whether name, a parameter without a value, may select a read that is newer than subresources.
// It requires the header that the AWS SDKs send, which a request for a web page's link lacks, even through a signing proxy.
func (r *request) mayNameNewSubresource(selected *operation, name string) bool {
	return selected.subresource == "" && name != "" && r.Headers.Has("amz-sdk-invocation-id") &&
		!slices.ContainsFunc(operations, func(served operation) bool { return slices.Contains(served.parameters, name) })
}

// checkOperationIsSigned refuses an operation that Signature Version 2 cannot tell from another, because
// the holder of a link could then select it by adding or removing a query parameter.
func (r *request) checkOperationIsSigned(operation *operation) error {
	if !r.identity.UsesVersion2() {
		return nil
	}
	var isSigned bool
	switch hasAttributes := r.Headers.Has("x-amz-object-attributes"); operation.name {
	case "GetObjectAttributes": // Its signed header selects it.
		isSigned = hasAttributes
	case "ListObjectsV2": // It shows what ListObjects does.
		isSigned = true
	default:
		isSigned = !hasAttributes && (operation.subresource == "" || r.identity.HasSignedParameter(operation.subresource))
	}
	if !isSigned {
		return s3error.New(s3error.NotImplemented, "Signature Version 2 does not cover this operation. Use AWS4-HMAC-SHA256.")
	}
	return nil
}

// namesUnservedOperation takes the value of x-id, in which the AWS SDKs name some operations, including those newer than subresources.
func namesUnservedOperation(id string) bool {
	isName := id != "" && 'A' <= id[0] && id[0] <= 'Z'
	return isName && !slices.ContainsFunc(operations, func(served operation) bool { return served.name == id })
}

// otherAPIs holds the path prefixes of APIs that clients expect at an S3 endpoint.
var otherAPIs = []struct{ pathPrefix, name string }{
	{"/minio/admin/", "MinIO's administration API"},
	{"/minio/health/", "MinIO's health check"},
	{"/v20180820/", "The S3 Control API"},
}

// checkOtherAPI refuses a request for one of otherAPIs, unless its path names an existing bucket.
func (r *request) checkOtherAPI() error {
	for _, api := range otherAPIs {
		if r.HostBucket != "" || !strings.HasPrefix(r.Path, api.pathPrefix) || r.server.control.GetConfiguration().GetBucket(r.bucketName) != nil {
			continue
		}
		configuration, err := r.server.control.Refresh(r.server.ctx)
		if err == nil && configuration.GetBucket(r.bucketName) == nil {
			return newNotImplementedError("%s", api.name)
		}
		return err
	}
	return nil
}
