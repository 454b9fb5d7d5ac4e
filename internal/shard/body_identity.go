package shard

import "github.com/epochstore/epochstore/internal/storage/rowstore"

// HasSameBody implements rowstore.Options.HasSameBody: an edit of a record keeps its content version and its body.
func HasSameBody(key, value, otherValue []byte) bool {
	if len(key) == 0 || key[0] != prefixRecord {
		return false
	}
	body, err := describeBody(key, rowstore.Row{Value: value})
	otherBody, otherError := describeBody(key, rowstore.Row{Value: otherValue})
	return err == nil && otherError == nil && body.Version == otherBody.Version
}
