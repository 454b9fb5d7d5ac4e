package s3

import (
	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

var errRemovalDuringImport = s3error.New(s3error.AccessDenied, "While the bucket has an open import, a delete with a version ID needs the permission to list or read the key.")

// authorizeDeleteDuringImport refuses a delete of version id for every key alike, unless the user may learn whether key exists.
// Such a delete imports the key first, which can fail for a key of the source while it succeeds for an absent one, or the reverse.
func (r *request) authorizeDeleteDuringImport(key string, id object.VersionID) error {
	if !r.server.gateway.ImportsBeforeDeleting(r.bucket, id) || r.mayListKey(r.bucket, key) ||
		r.isAllowed(r.bucket, access{action: policy.GetObject, key: key, versionID: object.CurrentVersionID}) {
		return nil
	}
	return errRemovalDuringImport
}

// MakeImportedMetadata applies the rules of an upload to the response headers, with lower-case names, and the tags of an object in another store.
func MakeImportedMetadata(headers, tags []object.Pair) (metadata gateway.Metadata, err error) {
	if metadata.Headers, err = selectStoredHeaders(headers); err != nil {
		return metadata, err
	}
	metadata.Tags = tags
	return metadata, validateTags(tags, maxObjectTagCount)
}
