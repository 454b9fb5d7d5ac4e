package s3

import (
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

func putObject(r *request) error {
	body, metadata, err := r.preparePut()
	if err != nil {
		return err
	}
	condition, err := r.readWriteCondition(r.Headers)
	if err != nil {
		return err
	}
	_, err = r.storeObject(body, metadata, condition)
	return err
}

// storeObject writes the object of a PUT or a POST, and sets the response's headers.
func (r *request) storeObject(body gateway.Body, metadata gateway.Metadata, condition gateway.Condition) (gateway.WriteResult, error) {
	key := r.encryption.key.GenerateContentKey()
	metadata.Envelope = key.GetEnvelope()
	result, err := r.reportWrite(r.server.gateway.PutObject(r.server.ctx, r.bucket, r.key, encryptBody(body, key, 0), metadata, condition))
	if err == nil {
		result.Checksum.Digest, err = key.OpenDigest(result.Checksum.Digest)
	}
	if err == nil {
		r.addPutHeaders(result)
	}
	return result, err
}

// preparePut validates the headers of PutObject without reading the body.
func (r *request) preparePut() (gateway.Body, gateway.Metadata, error) {
	metadata, err := r.parseMetadata(r.Headers)
	if err == nil {
		err = r.authorizeNewObject(r.Headers, metadata)
	}
	if err != nil {
		return gateway.Body{}, metadata, err
	}
	body, err := r.openContent()
	return body, metadata, err
}

// openContent returns the HTTP body as the content of an object or a part.
func (r *request) openContent() (gateway.Body, error) {
	if r.Headers.Has("content-range") {
		return gateway.Body{}, newNotImplementedError("A write with Content-Range")
	}
	if !r.Headers.Has("content-length") && r.http.Request.Header.ContentLength() != gateway.UnknownSize {
		return gateway.Body{}, s3error.New(s3error.MissingContentLength, "The request has neither Content-Length nor Transfer-Encoding.")
	}
	if err := r.openBody(); err != nil {
		return gateway.Body{}, err
	}
	if err := r.body.expectDigests(r.Headers); err != nil {
		return gateway.Body{}, err
	}
	return r.body.getContent()
}

func (r *request) addPutHeaders(result gateway.WriteResult) {
	r.addETagHeader(result.ETag)
	r.addEncryptionHeaders()
	r.addChecksumHeaders(result.Checksum, 0)
}
