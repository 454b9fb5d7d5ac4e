// Package gateway is the object API of one node, free of any wire protocol. It
// routes each operation to the leader of its shard, streams large bodies as
// chunks, checks the lease around writes and bounds the memory of requests.
// Authentication and authorization are the caller's job.
package gateway

import (
	"context"
	"errors"
	"io"

	"github.com/epochstore/epochstore/internal/object"
)

// Gateway serves object operations. It is safe for concurrent use.
type Gateway struct{}

// Bucket is a bucket as of one catalog revision. It is valid for one request.
type Bucket struct {
	ID   object.BucketID
	Name string
}

// Object is the result of GetObject.
type Object struct {
	Record object.Record
}

// GetInlineBody returns the whole body if Record.Content.IsInline.
func (o *Object) GetInlineBody() []byte { return nil }

// OpenRange returns a reader of length bytes from offset, which must lie
// within the body. It reads ahead, and the caller must close it.
func (o *Object) OpenRange(ctx context.Context, offset, length int64) (io.ReadCloser, error) {
	return nil, errors.ErrUnsupported
}

// ResolveBucket returns the named bucket. ErrNoSuchBucket is linearizable.
func (g *Gateway) ResolveBucket(ctx context.Context, name string) (Bucket, error) {
	return Bucket{}, errors.ErrUnsupported
}

// DeleteBucket deletes an empty bucket.
func (g *Gateway) DeleteBucket(ctx context.Context, bucket Bucket) error {
	return errors.ErrUnsupported
}

// CheckWritable returns the error, if any, that a write would get before it
// reads its body.
func (g *Gateway) CheckWritable(ctx context.Context) error { return errors.ErrUnsupported }

// HeadObject returns the record of a visible object, or ErrNoSuchKey.
func (g *Gateway) HeadObject(ctx context.Context, bucket Bucket, name string) (object.Record, error) {
	return object.Record{}, errors.ErrUnsupported
}

// GetObject is HeadObject with access to the body.
func (g *Gateway) GetObject(ctx context.Context, bucket Bucket, name string) (*Object, error) {
	return nil, errors.ErrUnsupported
}

// PutObject stores an object.
func (g *Gateway) PutObject(ctx context.Context, bucket Bucket, name string, body Body, metadata Metadata, condition Condition) (WriteResult, error) {
	return WriteResult{}, errors.ErrUnsupported
}

// EditObject replaces metadata of a visible object, or returns ErrNoSuchKey.
func (g *Gateway) EditObject(ctx context.Context, bucket Bucket, name string, edit Edit, condition Condition) (WriteResult, error) {
	return WriteResult{}, errors.ErrUnsupported
}

// DeleteObject writes a tombstone, whether or not the object exists.
func (g *Gateway) DeleteObject(ctx context.Context, bucket Bucket, name string, condition Condition) (WriteResult, error) {
	return WriteResult{}, errors.ErrUnsupported
}

// DeleteObjects runs the deletions concurrently and returns one result for each.
func (g *Gateway) DeleteObjects(ctx context.Context, bucket Bucket, deletions []Deletion) []DeletionResult {
	return nil
}

// ListObjects returns one page of visible objects in key order.
func (g *Gateway) ListObjects(ctx context.Context, bucket Bucket, query ListQuery) (ObjectPage, error) {
	return ObjectPage{}, errors.ErrUnsupported
}

// CreateUpload starts a multipart upload.
func (g *Gateway) CreateUpload(ctx context.Context, bucket Bucket, name string, metadata Metadata, checksum object.Checksum) (object.UploadID, error) {
	return object.UploadID{}, errors.ErrUnsupported
}

// GetUpload returns an upload in progress, or ErrNoSuchUpload.
func (g *Gateway) GetUpload(ctx context.Context, bucket Bucket, name string, id object.UploadID) (Upload, error) {
	return Upload{}, errors.ErrUnsupported
}

// UploadPart stores one part, replacing any part with the same number.
func (g *Gateway) UploadPart(ctx context.Context, bucket Bucket, name string, id object.UploadID, number uint16, body Body) (UploadedPart, error) {
	return UploadedPart{}, errors.ErrUnsupported
}

// ListParts returns up to limit parts whose number is above afterNumber.
func (g *Gateway) ListParts(ctx context.Context, bucket Bucket, name string, id object.UploadID, afterNumber uint16, limit int) (PartPage, error) {
	return PartPage{}, errors.ErrUnsupported
}

// CompleteUpload publishes an upload. Repeating it succeeds while the object
// is still the result of that upload.
func (g *Gateway) CompleteUpload(ctx context.Context, bucket Bucket, name string, id object.UploadID, completion Completion) (WriteResult, error) {
	return WriteResult{}, errors.ErrUnsupported
}

// AbortUpload discards an upload and its parts.
func (g *Gateway) AbortUpload(ctx context.Context, bucket Bucket, name string, id object.UploadID) error {
	return errors.ErrUnsupported
}

// ListUploads returns one page of uploads, ordered by key and then by start time.
func (g *Gateway) ListUploads(ctx context.Context, bucket Bucket, query ListQuery) (UploadPage, error) {
	return UploadPage{}, errors.ErrUnsupported
}
