package s3

import (
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

func copyPart(r *request) error {
	source, err := parseCopySource(r.Headers)
	if err != nil {
		return err
	}
	upload, number, key, err := r.preparePart()
	if err != nil {
		return err
	}
	stored, _, err := r.readCopySource(&source)
	if err != nil {
		return err
	}
	selected, err := parseCopyRange(r.Headers, stored.Record.Content.GetPlaintextSize())
	if err != nil {
		return err
	}
	claim, err := parseChecksumClaim(r.Headers)
	if err == nil && upload.Checksum.Algorithm != "" {
		err = claim.setAlgorithm(upload.Checksum.Algorithm)
	}
	if err != nil {
		return err
	}
	selfCopyRange, err := r.describeSelfCopyRange(&upload, &source, &stored.Record, selected.offset)
	if err != nil {
		return err
	}
	restated, err := r.describeRestatedState(&source)
	if err != nil {
		return err
	}
	var result gateway.WriteResult
	err = r.copyRange(stored, source.contentKey, selected, claim, func(body gateway.Body) (err error) {
		body.DatedSource, body.SelfCopyRange, body.Restated = source.describeDatedSource(&stored.Record), selfCopyRange, restated
		result, err = r.reportWrite(r.server.gateway.UploadPart(r.server.ctx, r.bucket, r.key, upload.ID, number, encryptBody(body, key, number)))
		return err
	})
	if err != nil {
		return err
	}
	digest, err := key.OpenDigest(result.Part.Checksum)
	if err != nil {
		return err
	}
	r.addEncryptionHeaders()
	xml := r.startXML("CopyPartResult")
	xml.AddTime("LastModified", result.Part.ModifiedAt)
	xml.AddString("ETag", quoteETag(getPartETag(result.Part)))
	r.addDigestElement(upload.Checksum.Algorithm, digest)
	return r.sendXML()
}

// describeDatedSource returns the zero value unless only a date identifies record, the content that s has selected.
func (s *copySource) describeDatedSource(record *object.Record) gateway.DatedSource {
	seconds, isDate := parseSeconds(s.conditions.ifUnmodifiedSince)
	if !isDate || s.conditions.ifMatch != "" {
		return gateway.DatedSource{}
	}
	return gateway.DatedSource{NameHash: xxh3.HashString(fmt.Sprintf("%s %q %q %d", s.bucketName, s.key, s.versionID, seconds)), MD5: record.Content.MD5}
}

// parseCopyRange is stricter than parseRange: both ends must be given and lie within the source.
func parseCopyRange(headers auth.Fields, size int64) (byteRange, error) {
	header, found := headers.Lookup("x-amz-copy-source-range")
	if !found {
		return byteRange{0, size}, nil
	}
	specification, hasUnit := strings.CutPrefix(header, "bytes=")
	firstText, lastText, _ := strings.Cut(specification, "-")
	first, hasFirst := parseOffset(firstText)
	last, hasLast := parseOffset(lastText)
	if !hasUnit || !hasFirst || !hasLast || first > last || last >= size {
		return byteRange{}, s3error.New(s3error.InvalidArgument, "x-amz-copy-source-range %q is not bytes=first-last within the source's %d bytes.", header, size)
	}
	return byteRange{first, last - first + 1}, nil
}
