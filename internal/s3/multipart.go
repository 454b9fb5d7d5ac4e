package s3

import (
	"bytes"
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/s3/customerkey"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

func createUpload(r *request) error {
	metadata, err := r.parseMetadata(r.Headers)
	if err != nil {
		return err
	}
	if err := r.authorizeNewObject(r.Headers, metadata); err != nil {
		return err
	}
	checksum, err := r.parseUploadChecksum()
	if err != nil {
		return err
	}
	condition, err := r.readWriteCondition(r.Headers)
	if err != nil {
		return err
	}
	key := r.encryption.key.GenerateContentKey()
	metadata.Envelope, checksum.Digest = key.GetEnvelope(), key.SealDigest(checksum.Digest)
	result, err := r.reportWrite(r.server.gateway.CreateUpload(r.server.ctx, r.bucket, r.key, metadata, checksum, condition))
	if err != nil {
		return err
	}
	r.addEncryptionHeaders()
	if checksum.Algorithm != "" {
		r.addHeader("x-amz-checksum-algorithm", checksum.Algorithm)
		r.addHeader("x-amz-checksum-type", getChecksumType(checksum))
	}
	r.addAbortHeaders(r.server.options.Now().UnixMilli())
	xml := r.startXML("InitiateMultipartUploadResult")
	xml.AddString("Bucket", r.bucketName)
	xml.AddString("Key", r.key)
	xml.AddString("UploadId", formatUploadID(result.UploadID))
	return r.sendXML()
}

// parseUploadChecksum returns the algorithm and type of a new upload, and the digest that the completed object must have, if
// the request states one. The digest of zero bytes describes the empty body of this request instead.
func (r *request) parseUploadChecksum() (checksum object.Checksum, err error) {
	claim, err := parseChecksumClaim(r.Headers)
	if err != nil {
		return checksum, err
	}
	bodyHeaders, checksumType := r.Headers, r.Headers.Get("x-amz-checksum-type")
	if claim.digest != nil && !bytes.Equal(claim.digest, claim.algorithm.NewHash().Sum(nil)) && r.server.control.GetConfiguration().ClusterVersion >= release.VersionSettledKeys {
		bodyHeaders, checksum.Digest = selectContentMD5(r.Headers), claim.digest
		if hasPartCount := strings.Contains(r.Headers.Get(claim.algorithm.Header), "-"); checksumType == "" && !hasPartCount {
			checksumType = checksumTypeFullObject
		}
	}
	if err := verifyEmptyBody(bodyHeaders); err != nil {
		return checksum, err
	}
	if claim.algorithm != nil {
		checksum.Algorithm = claim.algorithm.Name
		checksum.Composite, err = parseChecksumType(claim.algorithm, checksumType)
	} else if checksumType != "" {
		err = s3error.New(s3error.InvalidRequest, "x-amz-checksum-type requires x-amz-checksum-algorithm.")
	}
	return checksum, err
}

func uploadPart(r *request) error {
	body, err := r.openContent()
	if err != nil {
		return err
	}
	upload, number, key, err := r.preparePart()
	if err != nil {
		return err
	}
	if upload.Checksum.Algorithm != "" {
		if err := r.body.claim.setAlgorithm(upload.Checksum.Algorithm); err != nil {
			return err
		}
	}
	result, err := r.reportWrite(r.server.gateway.UploadPart(r.server.ctx, r.bucket, r.key, upload.ID, number, encryptBody(body, key, number)))
	if err != nil {
		return err
	}
	r.addETagHeader(getPartETag(result.Part))
	r.addEncryptionHeaders()
	r.addDigestHeader(r.body.digests.Checksum.Algorithm, encodeDigest(r.body.digests.Checksum.Digest))
	return nil
}

func abortUpload(r *request) error {
	upload, err := r.readUploadForWrite()
	if err != nil {
		return err
	}
	if _, err := r.reportWrite(r.server.gateway.AbortUpload(r.server.ctx, r.bucket, r.key, upload.ID)); err != nil {
		return err
	}
	return r.sendNoContent()
}

func listParts(r *request) error {
	id, err := parseUploadID(r.Query.Get("uploadId"))
	if err != nil {
		return err
	}
	limit, err := parseCount(r.Query, "max-parts", maxPageSize, maxPageSize)
	if err != nil {
		return err
	}
	marker, err := parseCount(r.Query, "part-number-marker", 0, gateway.MaxPartCount)
	if err != nil {
		return err
	}
	page, err := r.server.gateway.ListParts(r.server.ctx, r.bucket, r.key, id, uint16(marker), limit)
	if err != nil {
		return err
	}
	upload := &page.Upload
	if err := r.authorizeUpload(upload); err != nil {
		return err
	}
	if page.Parts, _, err = r.openParts(upload, page.Parts); err != nil {
		return err
	}
	r.addAbortHeaders(upload.InitiatedAt)
	xml := r.startXML("ListPartsResult")
	xml.AddString("Bucket", r.bucketName)
	xml.AddString("Key", r.key)
	r.addUploadElements(id, upload.Metadata.Owner)
	xml.AddInteger("PartNumberMarker", int64(marker))
	xml.AddInteger("MaxParts", int64(limit))
	xml.AddBoolean("IsTruncated", page.IsTruncated)
	if upload.Checksum.Algorithm != "" {
		xml.AddString("ChecksumAlgorithm", upload.Checksum.Algorithm)
		xml.AddString("ChecksumType", getChecksumType(upload.Checksum))
	}
	for _, part := range page.Parts {
		xml.OpenElement("Part")
		xml.AddInteger("PartNumber", int64(part.Number))
		xml.AddTime("LastModified", part.ModifiedAt)
		xml.AddString("ETag", quoteETag(getPartETag(&part)))
		xml.AddInteger("Size", part.Size)
		r.addDigestElement(upload.Checksum.Algorithm, part.Checksum)
		xml.CloseElement()
		marker = int(part.Number)
	}
	xml.AddInteger("NextPartNumberMarker", int64(marker))
	return r.sendXML()
}

func listUploads(r *request) error {
	list, err := r.parseListing("max-uploads", r.Query.Get("key-marker"))
	if err != nil {
		return err
	}
	uploadMarker := r.Query.Get("upload-id-marker")
	if uploadMarker != "" && list.StartAfter != "" {
		id, err := parseUploadID(uploadMarker)
		if err != nil {
			return s3error.New(s3error.InvalidArgument, "upload-id-marker %q is not an upload ID.", uploadMarker)
		}
		list.StartAfterUpload = &id
	}
	page, err := r.server.gateway.ListUploads(r.server.ctx, r.bucket, list.ListQuery)
	if err != nil {
		return err
	}
	xml := r.startXML("ListMultipartUploadsResult")
	xml.AddString("Bucket", r.bucketName)
	list.addParameters("MaxUploads", page.IsTruncated)
	list.addName("KeyMarker", list.StartAfter)
	xml.AddString("UploadIdMarker", uploadMarker)
	if page.IsTruncated {
		list.addName("NextKeyMarker", page.LastName)
		if page.LastUpload != nil {
			xml.AddString("NextUploadIdMarker", formatUploadID(*page.LastUpload))
		}
	}
	for _, upload := range page.Uploads {
		xml.OpenElement("Upload")
		list.addName("Key", upload.Name)
		r.addUploadElements(upload.ID, upload.Owner)
		xml.AddTime("Initiated", upload.InitiatedAt)
		xml.CloseElement()
	}
	list.addCommonPrefixes(page.CommonPrefixes)
	return r.sendXML()
}

func (r *request) addUploadElements(id object.UploadID, owner object.UserID) {
	r.xml.AddString("UploadId", formatUploadID(id))
	r.addUser("Initiator", owner)
	r.addUser("Owner", owner)
	r.xml.AddString("StorageClass", storageClass)
}

// preparePart returns the upload and the part number that the request names, and the key that encrypts the part, if any.
func (r *request) preparePart() (upload gateway.Upload, number uint16, key *customerkey.ContentKey, err error) {
	if number, err = parsePartNumber(r.Query.Get("partNumber")); err == nil {
		upload, err = r.readUploadForWrite()
	}
	if err == nil {
		key, err = openEnvelope(r.encryption.key, upload.Metadata.Envelope)
	}
	return upload, number, key, err
}

// readUploadForWrite checks the lease first, so that a cluster that is not the
// primary answers 503 and not NoSuchUpload.
func (r *request) readUploadForWrite() (gateway.Upload, error) {
	id, err := parseUploadID(r.Query.Get("uploadId"))
	if err != nil {
		return gateway.Upload{}, err
	}
	if err := r.beginDependentRead(); err != nil {
		return gateway.Upload{}, err
	}
	upload, err := r.server.gateway.GetUpload(r.server.ctx, r.bucket, r.key, id)
	if err != nil {
		return upload, err
	}
	return upload, r.authorizeUpload(&upload)
}

// authorizeUpload admits the user who started an upload and the owner of the bucket. A policy can let
// others list or abort it, but not add to it: the conditions on its metadata were decided for its initiator.
func (r *request) authorizeUpload(upload *gateway.Upload) error {
	needed := r.makeAccess()
	needed.isPreliminary, needed.ignoresGrants = true, r.identity.User != upload.Metadata.Owner
	if needed.action == policy.PutObject {
		if needed.ignoresGrants && r.identity.User != r.bucket.Owner {
			return errAccessDenied
		}
		needed.grants = upload.Metadata.Grants
	}
	return r.authorizeAccess(needed)
}

func parsePartNumber(text string) (uint16, error) {
	number, err := strconv.ParseUint(text, 10, 16)
	if err != nil || number < 1 || number > gateway.MaxPartCount {
		return 0, s3error.New(s3error.InvalidArgument, "The part number %q is not an integer from 1 to %d.", text, gateway.MaxPartCount)
	}
	return uint16(number), nil
}

func getPartETag(part *gateway.UploadedPart) string { return hex.EncodeToString(part.MD5[:]) }

func formatUploadID(id object.UploadID) string { return hex.EncodeToString(id[:]) }

func parseUploadID(text string) (object.UploadID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(object.UploadID{}) {
		return object.UploadID{}, gateway.ErrNoSuchUpload
	}
	return object.UploadID(decoded), nil
}
