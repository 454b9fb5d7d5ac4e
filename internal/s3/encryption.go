package s3

import (
	"crypto/md5"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/customerkey"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

const (
	encryptionHeader    = "x-amz-server-side-encryption"
	encryptionAlgorithm = "AES256"
	// Each prefix is followed by "algorithm", "key" or "key-md5".
	customerKeyPrefix = encryptionHeader + "-customer-"
	sourceKeyPrefix   = copySourceHeader + "-server-side-encryption-customer-"
)

// No error may quote the value of an encryption header: a client can send its key in the wrong one.
var (
	errKMSNotImplemented  = s3error.New(s3error.NotImplemented, "SSE-KMS is not implemented. Use AES256 or a customer-provided key.")
	errNotEncryptedAtRest = s3error.New(s3error.NotImplemented, "AES256 is not available, because this deployment does not encrypt all of its data at rest.")
	errCustomerKeyUnused  = s3error.New(s3error.InvalidRequest, "The request has a customer-provided key, but the object or the upload is not encrypted with one.")
	errCustomerKeyDiffers = s3error.New(s3error.InvalidArgument, "The object or the upload is encrypted with another customer-provided key.")
)

// encryptionRequest holds the encryption headers of a request.
type encryptionRequest struct {
	key, sourceKey *customerkey.Key // Nil without the headers.
	keyMD5         string
	statesAES256   bool
}

func isEncryptionHeader(header object.Pair) bool {
	return strings.HasPrefix(header.Name, encryptionHeader) || strings.HasPrefix(header.Name, sourceKeyPrefix)
}

// parseEncryption sets r.encryption from headers, which are the fields of a form if isForm is set.
func (r *request) parseEncryption(headers auth.Fields, isForm bool) (err error) {
	if !slices.ContainsFunc(headers, isEncryptionHeader) {
		return nil
	}
	if r.operation.name == "PostObject" && !isForm {
		return s3error.New(s3error.InvalidArgument, "A form must state its encryption in fields, not in HTTP headers.")
	}
	parsed, algorithm := &r.encryption, headers.Get(encryptionHeader)
	if strings.HasPrefix(algorithm, "aws:kms") || headers.Get(encryptionHeader+"-aws-kms-key-id") != "" || headers.Has(encryptionHeader+"-context") {
		return errKMSNotImplemented
	}
	if parsed.key, err = r.parseCustomerKey(headers, customerKeyPrefix); err != nil {
		return err
	}
	if parsed.sourceKey, err = r.parseCustomerKey(headers, sourceKeyPrefix); err != nil {
		return err
	}
	parsed.keyMD5, parsed.statesAES256 = headers.Get(customerKeyPrefix+"key-md5"), algorithm != ""
	switch {
	case algorithm == "":
	case algorithm != encryptionAlgorithm:
		return s3error.New(s3error.InvalidArgument, "%s must be %s.", encryptionHeader, encryptionAlgorithm)
	case !r.operation.storesObject():
		return s3error.New(s3error.InvalidArgument, "%s is not valid in %s.", encryptionHeader, r.operation.name)
	case parsed.key != nil:
		return s3error.New(s3error.InvalidArgument, "A request cannot have both %s and a customer-provided key.", encryptionHeader)
	case !r.server.control.GetConfiguration().IsEncrypted:
		return errNotEncryptedAtRest
	}
	return nil
}

// parseCustomerKey returns nil if no header has prefix.
func (r *request) parseCustomerKey(headers auth.Fields, prefix string) (*customerkey.Key, error) {
	if !slices.ContainsFunc(headers, func(header object.Pair) bool { return strings.HasPrefix(header.Name, prefix) }) {
		return nil, nil
	}
	secret, err := base64.StdEncoding.DecodeString(headers.Get(prefix + "key"))
	digest := md5.Sum(secret)
	switch {
	case !r.http.IsTLS():
		return nil, s3error.New(s3error.InvalidRequest, "A request with a customer-provided key must use HTTPS.")
	case headers.Get(prefix+"algorithm") != encryptionAlgorithm:
		return nil, s3error.New(s3error.InvalidArgument, "%salgorithm must be %s.", prefix, encryptionAlgorithm)
	case err != nil || len(secret) != customerkey.Size:
		return nil, s3error.New(s3error.InvalidArgument, "%skey must be the base64 form of %d bytes.", prefix, customerkey.Size)
	case headers.Get(prefix+"key-md5") != encodeDigest(digest[:]):
		return nil, s3error.New(s3error.InvalidArgument, "%skey-MD5 must be the base64 form of the key's MD5.", prefix)
	}
	return customerkey.NewKey([customerkey.Size]byte(secret)), nil
}

// checkNewEncryption returns an error unless the bucket accepts new content with the request's encryption.
func (r *request) checkNewEncryption() error {
	switch {
	case r.encryption.key == nil:
		return nil
	case r.server.control.GetConfiguration().ClusterVersion < release.VersionSettledKeys:
		return newNotImplementedError("Before the upgrade to cluster version %d, a customer-provided key", release.VersionSettledKeys)
	case r.bucket.Encryption.BlocksCustomerKeys:
		return s3error.New(s3error.AccessDenied, "The bucket's encryption configuration blocks customer-provided keys (SSE-C).")
	}
	return nil
}

// openEnvelope returns the key of the content that has envelope. It returns nil if both arguments are nil.
func openEnvelope(key *customerkey.Key, envelope *object.Envelope) (*customerkey.ContentKey, error) {
	switch {
	case key == nil && envelope == nil:
		return nil, nil
	case key == nil:
		return nil, gateway.ErrCustomerKeyMissing
	case envelope == nil:
		return nil, errCustomerKeyUnused
	}
	contentKey, isMatch := key.OpenEnvelope(envelope)
	if !isMatch {
		return nil, errCustomerKeyDiffers
	}
	return contentKey, nil
}

// openRecord is openEnvelope that also returns record as users see it.
func openRecord(key *customerkey.Key, record *object.Record) (*object.Record, *customerkey.ContentKey, error) {
	contentKey, err := openEnvelope(key, record.Content.Envelope)
	if contentKey != nil {
		record, err = contentKey.DescribePlaintext(record)
	}
	return record, contentKey, err
}

// addEncryptionHeaders describes content that the request's key has encrypted or opened, or else content without an envelope.
func (r *request) addEncryptionHeaders() {
	if r.encryption.key != nil {
		r.addHeader(customerKeyPrefix+"algorithm", encryptionAlgorithm)
		r.addHeader(customerKeyPrefix+"key-MD5", r.encryption.keyMD5)
		r.addHeader("Vary", customerKeyPrefix+"key") // A cache must not answer a request that lacks the key.
	} else if r.server.control.GetConfiguration().IsEncrypted {
		r.addHeader(encryptionHeader, encryptionAlgorithm)
	}
}

// rewritesContent reports whether a copy onto the same key must store the bytes again, and so cannot be an edit.
func (e *encryptionRequest) rewritesContent(source *copySource, options *copyOptions) bool {
	statesOnlyEncryption := (e.key != nil || e.statesAES256) && !options.replacesHeaders && !source.hasVersionID
	return statesOnlyEncryption || !e.key.IsEqual(e.sourceKey)
}
