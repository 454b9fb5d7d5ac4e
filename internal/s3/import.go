package s3

import (
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
)

// MakeImportedMetadata applies the rules of an upload to the response headers, with lower-case names, and the tags of an object in another store.
func MakeImportedMetadata(headers, tags []object.Pair) (metadata gateway.Metadata, err error) {
	if metadata.Headers, err = selectStoredHeaders(headers); err != nil {
		return metadata, err
	}
	metadata.Tags = tags
	return metadata, validateTags(tags, maxObjectTagCount)
}
