package s3

import (
	"cmp"
	"crypto/md5"
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/checksum"
	"github.com/epochstore/epochstore/internal/s3/customerkey"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

var completionSchema = s3xml.Schema{
	"CompleteMultipartUpload": {"Part"},
	// Some clients send back the elements of ListParts.
	"Part": append(checksum.ListElementNames(), "PartNumber", "ETag", "Size", "LastModified"),
}

func completeUpload(r *request) error {
	id, err := parseUploadID(r.Query.Get("uploadId"))
	if err != nil {
		return err
	}
	document, err := r.readDocument("CompleteMultipartUpload", completionSchema, maxLargeDocumentSize, selectContentMD5(r.Headers))
	if err != nil {
		return err
	}
	if document == nil || len(document.Children) == 0 {
		return newMalformedXMLError("<CompleteMultipartUpload> lists no parts")
	}
	var completion gateway.Completion
	if completion.Condition, err = r.readWriteCondition(r.Headers); err != nil {
		return err
	}
	if completion.Parts, err = parsePartReferences(document.Children); err != nil {
		return err
	}
	var key *customerkey.ContentKey
	completion.ComputeChecksum = func(upload *gateway.Upload, parts []gateway.UploadedPart) (checksum object.Checksum, err error) {
		if parts, key, err = r.openParts(upload, parts); err != nil {
			return checksum, err
		}
		if err := r.verifyParts(document.Children, parts, key != nil || upload.Metadata.Envelope == nil); err != nil {
			return checksum, err
		}
		kind := upload.Checksum
		if kind.Digest, err = key.OpenDigest(kind.Digest); err != nil {
			return checksum, err
		}
		checksum, err = r.computeObjectChecksum(kind, parts)
		checksum.Digest = key.SealDigest(checksum.Digest)
		return checksum, err
	}
	completion.AuthorizeUpload = r.authorizeUpload
	hasRunSelfCopy := false
	completion.RunSelfCopy = func(selfCopy *gateway.MultipartSelfCopy) (gateway.WriteResult, error) {
		hasRunSelfCopy = true
		return r.runMultipartSelfCopy(selfCopy)
	}
	completion.CheckRepetition = func(content *object.Content, parts []gateway.UploadedPart) error {
		if !r.bucket.MayHaveInitiated(r.identity.User, content) && r.identity.User != r.bucket.Owner {
			return errAccessDenied
		}
		kind := object.Checksum{Algorithm: content.Checksum.Algorithm, Composite: content.Checksum.Composite}
		_, err := completion.ComputeChecksum(&gateway.Upload{Metadata: gateway.Metadata{Envelope: content.Envelope}, Checksum: kind}, parts)
		return err
	}
	if err := r.beginDependentRead(); err != nil {
		return err
	}
	result, err := r.server.gateway.CompleteUpload(r.server.ctx, r.bucket, r.key, id, completion)
	if !hasRunSelfCopy { // That has reported its own write.
		result, err = r.reportWrite(result, err)
	}
	if err == nil {
		result.Checksum.Digest, err = key.OpenDigest(result.Checksum.Digest)
	}
	if err != nil {
		return err
	}
	if key != nil || result.Record == nil || result.Record.Content.Envelope == nil {
		r.addEncryptionHeaders()
	}
	xml := r.startXML("CompleteMultipartUploadResult")
	xml.AddString("Location", r.getObjectURL())
	xml.AddString("Bucket", r.bucketName)
	xml.AddString("Key", r.key)
	xml.AddString("ETag", quoteETag(result.ETag))
	r.addChecksumElements(result.Checksum, len(completion.Parts))
	return r.sendXML()
}

func parsePartReferences(elements []s3xml.Element) ([]gateway.PartReference, error) {
	references := make([]gateway.PartReference, len(elements))
	for index, element := range elements {
		number, err := parsePartNumber(strings.TrimSpace(element.GetText("PartNumber")))
		if err != nil {
			return nil, err
		}
		etag := element.GetText("ETag")
		digest, err := hex.DecodeString(unquoteETag(etag))
		if err != nil || len(digest) != md5.Size {
			return nil, s3error.New(s3error.InvalidPart, "The ETag %q of part %d is not an MD5.", etag, number)
		}
		references[index] = gateway.PartReference{Number: number, MD5: [md5.Size]byte(digest)}
	}
	return references, nil
}

// verifyParts compares the checksums and the size that the client lists with the stored parts.
// hasChecksums is false if those are sealed under a key that the request does not need. Each part's ETag has matched.
func (r *request) verifyParts(elements []s3xml.Element, parts []gateway.UploadedPart, hasChecksums bool) error {
	var size int64
	for index, part := range parts {
		size += part.Size
		for _, child := range elements[index].Children {
			if !hasChecksums || !strings.HasPrefix(child.Name, "Checksum") || child.Text == "" {
				continue
			}
			if strings.TrimSpace(child.Text) != encodeDigest(part.Checksum) {
				return s3error.New(s3error.InvalidPart, "%s of part %d is %q, but the uploaded part has %q.",
					child.Name, part.Number, child.Text, encodeDigest(part.Checksum))
			}
		}
	}
	if expected, found := r.Headers.Lookup("x-amz-mp-object-size"); found && expected != strconv.FormatInt(size, 10) {
		return s3error.New(s3error.InvalidRequest, "x-amz-mp-object-size is %q, but the parts have %d bytes.", expected, size)
	}
	return nil
}

// computeObjectChecksum derives the checksum of the object from those of its
// parts, and verifies it against the client's. kind is the result of parseUploadChecksum.
func (r *request) computeObjectChecksum(kind object.Checksum, parts []gateway.UploadedPart) (object.Checksum, error) {
	claim, err := parseChecksumClaim(r.Headers)
	if err != nil || (claim.algorithm == nil && kind.Algorithm == "") {
		return object.Checksum{}, err
	}
	if kind.Algorithm == "" {
		return object.Checksum{}, s3error.New(s3error.InvalidRequest, "The request has a %s checksum, but the upload was created without an algorithm.", claim.algorithm.Name)
	}
	if err := claim.setAlgorithm(kind.Algorithm); err != nil {
		return object.Checksum{}, err
	}
	if claimed := r.Headers.Get("x-amz-checksum-type"); claimed != "" && !strings.EqualFold(claimed, getChecksumType(kind)) {
		return object.Checksum{}, s3error.New(s3error.BadDigest, "x-amz-checksum-type is %q, but the upload has %s.", claimed, getChecksumType(kind))
	}
	claimAtCreation := checksumClaim{algorithm: claim.algorithm, digest: kind.Digest}
	kind.Digest = nil
	if kind.Composite {
		hash := claim.algorithm.NewHash()
		for _, part := range parts {
			hash.Write(part.Checksum)
		}
		kind.Digest = hash.Sum(nil)
	} else {
		for _, part := range parts {
			kind.Digest = claim.algorithm.Combine(kind.Digest, part.Checksum, part.Size)
		}
	}
	return kind, cmp.Or(claim.verifyDigest(kind.Digest), claimAtCreation.verifyDigest(kind.Digest))
}
