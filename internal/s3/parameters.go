package s3

import (
	"slices"
	"strings"
)

// subresources lists the query parameters that select an operation in Amazon S3.
var subresources = map[resourceKind][]string{
	onBucket: {
		"abac", "accelerate", "acl", "analytics", "cors", "delete", "encryption", "intelligent-tiering", "inventory",
		"lifecycle", "list-type", "location", "logging", "metadataAnnotationTable", "metadataConfiguration",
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
// would overwrite an object with an XML document.
func (r *request) checkParameters(operation *operation) error {
	for _, parameter := range r.Query {
		switch name := parameter.Name; {
		case name == operation.subresource && name != "", slices.Contains(operation.parameters, name):
		case strings.HasPrefix(name, "x-"), strings.HasPrefix(name, "X-"): // Signatures, headers and tracing.
		case name == "AWSAccessKeyId", name == "Signature", name == "Expires", name == "content-type", name == "content-md5":
		case operation.isWrite(), slices.Contains(subresources[operation.resource], name):
			return newNotImplementedError("%s with the query parameter %q", r.Method, name)
		}
	}
	return nil
}
