package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/object"
)

// ErrCustomerKeyMissing refuses an edit of the headers of content with an envelope, unless Condition.Observed is set.
var ErrCustomerKeyMissing = errors.New("the object or the upload is encrypted with a customer-provided key, and the request does not have it")

var (
	errRewriteUnsettled       = fmt.Errorf("%w, so a copy onto the same key cannot change the object's encryption yet", ErrKeyUnsettled)
	errEncryptedCopyUnsettled = fmt.Errorf("%w, so a multipart copy onto the same key cannot use a customer-provided key yet", ErrKeyUnsettled)
)

// RewriteObject is PutObject for a body with the plaintext of a version of the same key, which the request has read.
// It needs a settled key, because stale bytes would otherwise supersede an upload that has yet to drain.
func (g *Gateway) RewriteObject(ctx context.Context, bucket Bucket, name string, body Body, metadata Metadata, condition Condition) (WriteResult, error) {
	if configuration := g.control.GetConfiguration(); bucket.isKeyUnsettled(configuration, name, configuration.Epoch) {
		return WriteResult{}, errRewriteUnsettled
	}
	write := g.newPut(bucket, name, new(metadata.makeRecord()), condition)
	write.needsSettledKey = true
	return g.putBody(ctx, bucket, write, body)
}

// getMaxSize returns the limit on the stored bytes of b.
func (b *Body) getMaxSize() int64 {
	if b.IsEncrypted {
		return object.GetCiphertextSize(MaxBodySize)
	}
	return MaxBodySize
}
