package s3

import (
	"slices"
	"strings"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

func getObjectAttributes(r *request) error {
	maxParts, err := parseCount(r.Headers, "x-amz-max-parts", maxPageSize, maxPageSize)
	if err != nil {
		return err
	}
	marker, err := parseCount(r.Headers, "x-amz-part-number-marker", 0, gateway.MaxPartCount)
	if err != nil {
		return err
	}
	configuration := r.server.control.GetConfiguration()
	record, err := r.readRecord(r.makeAccess())
	if err != nil {
		return err
	}
	if err := r.authorizeAccess(access{action: policy.GetObject, key: r.key, versionID: r.versionID, record: record}); err != nil {
		return err
	}
	if record, _, err = openRecord(r.encryption.key, record); err != nil {
		return err
	}
	content, conditions := &record.Content, parseReadConditions(r.Headers, "if-")
	r.discardAmbiguousDates(&conditions, record, content.GetETag(), configuration)
	isModified, err := conditions.evaluateRecord(record, content.GetETag())
	if err != nil {
		return err
	}
	r.addLastModifiedHeader(record.GetLastModified())
	r.addRecordVersionHeaders(record)
	if !isModified {
		r.http.SetStatusCode(fasthttp.StatusNotModified)
		return nil
	}
	xml := r.startXML("GetObjectAttributesResponse")
	var written []string // A repeated ObjectParts would add up to 1,000 parts each time.
	for attribute := range strings.SplitSeq(r.Headers.Get("x-amz-object-attributes"), ",") {
		if attribute = strings.TrimSpace(attribute); slices.Contains(written, attribute) {
			continue
		}
		written = append(written, attribute)
		switch attribute {
		case "ETag":
			xml.AddString("ETag", content.GetETag())
		case "ObjectSize":
			xml.AddInteger("ObjectSize", content.Size)
		case "StorageClass":
			xml.AddString("StorageClass", storageClass)
		case "Checksum":
			if content.Checksum.Algorithm != "" {
				xml.OpenElement("Checksum")
				r.addDigestElement(content.Checksum.Algorithm, content.Checksum.Digest)
				xml.AddString("ChecksumType", getChecksumType(content.Checksum))
				xml.CloseElement()
			}
		case "ObjectParts":
			if content.Upload != nil {
				r.addObjectParts(content, marker, maxParts)
			}
		default:
			return s3error.New(s3error.InvalidArgument, "x-amz-object-attributes names the unknown attribute %q.", attribute)
		}
	}
	return r.sendXML()
}

// addObjectParts numbers the parts by position, as a read with partNumber does.
func (r *request) addObjectParts(content *object.Content, marker, maxParts int) {
	start := min(marker, len(content.Parts))
	end := min(start+maxParts, len(content.Parts))
	xml := &r.xml
	xml.OpenElement("ObjectParts")
	xml.AddInteger("PartsCount", int64(len(content.Parts)))
	xml.AddInteger("PartNumberMarker", int64(marker))
	xml.AddInteger("NextPartNumberMarker", int64(end))
	xml.AddInteger("MaxParts", int64(maxParts))
	xml.AddBoolean("IsTruncated", end < len(content.Parts))
	for index, part := range content.Parts[start:end] {
		xml.OpenElement("Part")
		xml.AddInteger("PartNumber", int64(start+index+1))
		xml.AddInteger("Size", part.Size)
		r.addDigestElement(content.Checksum.Algorithm, part.Checksum)
		xml.CloseElement()
	}
	xml.CloseElement()
}
