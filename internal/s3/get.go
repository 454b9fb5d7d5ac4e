package s3

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/customerkey"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// selection is the part of an object that a GET or HEAD asks for.
type selection struct {
	byteRange
	etag       string
	isModified bool // If false, the answer is 304.
	isPartial  bool
	part       *object.Part // Set if partNumber selects a part of a multipart upload.
}

func getObject(r *request) error {
	configuration := r.server.control.GetConfiguration()
	stored, err := r.readObject(r.bucket, r.key, r.versionID, r.selectNeededRange)
	if err != nil {
		return err
	}
	record, key, err := openRecord(r.encryption.key, &stored.Record)
	if err != nil {
		return err
	}
	selected, err := r.selectContent(record, configuration)
	if err == nil && selected.isModified && selected.length > 0 {
		err = r.setResponseBody(stored, key, selected.byteRange)
	}
	if err == nil {
		r.addObjectHeaders(record, &selected)
	}
	return err
}

func (r *request) setResponseBody(stored *gateway.Object, key *customerkey.ContentKey, selected byteRange) error {
	body, isSmall, err := readSmallPlaintext(stored, key, selected)
	if err != nil || isSmall {
		r.http.Response.SetBodyRaw(body)
		return err
	}
	reader, err := openPlaintext(r.server.ctx, stored, key, selected)
	if err == nil {
		r.http.SetBodyStream(r.newDownload(reader), int(selected.length)) // fasthttp closes it.
	}
	return err
}

// selectNeededRange is a gateway.RangeSelector whose result contains that of selectContent. It has no
// effect on the response, and leaves dates to selectContent, which may have to ask the primary about them.
func (r *request) selectNeededRange(record *object.Record) (offset, length int64) {
	content := &record.Content
	if r.Headers.Get("if-none-match") != "" {
		conditions := parseReadConditions(r.Headers, "if-")
		if isModified, _ := conditions.evaluateRecord(record, content.GetETag()); !isModified {
			return 0, 0
		}
	}
	validator, hasValidator := r.Headers.Lookup("if-range")
	if (hasValidator && unquoteETag(validator) != content.GetETag()) || r.Headers.Has("if-unmodified-since") || content.Envelope != nil {
		return 0, content.Size
	}
	selected, _, _ := parseRange(r.Headers.Get("range"), content.Size) // Empty after an error, which selectContent reports.
	return selected.offset, selected.length
}

func headObject(r *request) error {
	configuration := r.server.control.GetConfiguration()
	record, err := r.readRecord(r.makeAccess())
	if err == nil {
		record, _, err = openRecord(r.encryption.key, record)
	}
	if err != nil {
		return err
	}
	selected, err := r.selectContent(record, configuration)
	if err != nil {
		return err
	}
	r.addObjectHeaders(record, &selected)
	r.http.Response.Header.SetContentLength(int(selected.length))
	return nil
}

// selectContent evaluates the conditions, the range and the part number of a read.
// configuration is from before record was read.
func (r *request) selectContent(record *object.Record, configuration *control.Configuration) (selected selection, err error) {
	if err := r.validateOverrides(); err != nil {
		return selected, err
	}
	content := &record.Content
	selected.etag = content.GetETag()
	conditions := parseReadConditions(r.Headers, "if-")
	allowsRange := r.discardAmbiguousDates(&conditions, record, selected.etag, configuration)
	if selected.isModified, err = conditions.evaluateRecord(record, selected.etag); !selected.isModified {
		return selected, err
	}
	rangeHeader := r.Headers.Get("range")
	if r.Query.Has("partNumber") {
		if rangeHeader != "" {
			return selected, s3error.New(s3error.InvalidRequest, "A request cannot have both Range and partNumber.")
		}
		if !allowsRange && conditions.ifUnmodifiedSince != "" { // The whole body is no answer to partNumber.
			return selected, gateway.ErrPreconditionFailed
		}
		return selected, r.selectPart(content, &selected)
	}
	if !allowsRange {
		rangeHeader = ""
	}
	if selected.byteRange, selected.isPartial, err = parseRange(rangeHeader, content.Size); err != nil {
		r.addHeader("Content-Range", "bytes */"+strconv.FormatInt(content.Size, 10))
	}
	return selected, err
}

// selectPart selects by position among the parts of the completed object. An
// object that was not uploaded in parts has one.
func (r *request) selectPart(content *object.Content, selected *selection) error {
	number, err := parsePartNumber(r.Query.Get("partNumber"))
	if err != nil {
		return err
	}
	partCount := 1
	if content.Upload != nil {
		partCount = len(content.Parts)
	}
	if int(number) > partCount {
		return s3error.New(s3error.InvalidPartNumber, "partNumber is %d, but the object has %d parts.", number, partCount).
			AddDetail("PartNumberRequested", number).AddDetail("ActualPartCount", partCount)
	}
	selected.length = content.Size
	if content.Upload != nil {
		for _, part := range content.Parts[:number-1] {
			selected.offset += part.Size
		}
		selected.part = &content.Parts[number-1]
		selected.length = selected.part.Size
	}
	selected.isPartial = selected.length > 0
	return nil
}

const overridePrefix = "response-"

// validateOverrides requires a signature for response-* parameters, so that
// nobody can have a public file served as text/html.
func (r *request) validateOverrides() error {
	for _, parameter := range r.Query {
		if !strings.HasPrefix(parameter.Name, overridePrefix) {
			continue
		}
		if r.identity.User == "" {
			return s3error.New(s3error.InvalidRequest, "An anonymous request cannot use %s.", parameter.Name)
		}
		if err := validateHeader(parameter); err != nil {
			return err
		}
	}
	return nil
}

func (r *request) addObjectHeaders(record *object.Record, selected *selection) {
	r.addETagHeader(selected.etag)
	r.addLastModifiedHeader(record.GetLastModified())
	r.addRecordVersionHeaders(record)
	r.addStoredHeaders(record.Headers.Values)
	if !selected.isModified {
		r.http.SetStatusCode(fasthttp.StatusNotModified)
		return
	}
	r.addHeader("Accept-Ranges", "bytes")
	r.addEncryptionHeaders()
	if r.versionID == object.CurrentVersionID {
		r.addExpirationHeader(record, record.GetLastModified())
	}
	if len(record.Tags.Values) > 0 && r.mayReadTags(r.bucket, r.key, r.versionID, record) {
		r.addHeader("x-amz-tagging-count", strconv.Itoa(len(record.Tags.Values)))
	}
	content := &record.Content
	if content.Lock != nil {
		r.addLockHeaders(record)
	}
	if selected.isPartial {
		r.http.SetStatusCode(fasthttp.StatusPartialContent)
		r.addHeader("Content-Range", selected.formatContentRange(content.Size))
	}
	if selected.part != nil {
		r.addHeader("x-amz-mp-parts-count", strconv.Itoa(len(content.Parts)))
	}
	// Clients verify a checksum against the bytes that they receive, so a range gets none.
	if strings.EqualFold(r.Headers.Get("x-amz-checksum-mode"), "ENABLED") {
		if selected.part != nil && content.Checksum.Algorithm != "" {
			r.addDigestHeader(content.Checksum.Algorithm, encodeDigest(selected.part.Checksum))
			r.addHeader("x-amz-checksum-type", getChecksumType(content.Checksum))
		} else if selected.length == content.Size {
			r.addChecksumHeaders(content.Checksum, len(content.Parts))
		}
	}
}

func (r *request) addLastModifiedHeader(modifiedAt int64) {
	r.addHeaderBytes("Last-Modified", fasthttp.AppendHTTPDate(r.scratch[:0], time.UnixMilli(modifiedAt)))
}

func (r *request) addStoredHeaders(stored []object.Pair) {
	r.http.SetContentType(object.DefaultContentType)
	omittedCount := 0
	for _, header := range stored {
		if len(header.Name) > maxRelayedNameLength && r.hasLoadBalancerHeader(headerLimitsNames) {
			omittedCount++
			continue
		}
		r.addHeader(cmp.Or(getStandardHeaderName(header.Name), header.Name), header.Value)
	}
	if omittedCount > 0 {
		r.addHeader("x-amz-missing-meta", strconv.Itoa(omittedCount))
	}
	for _, parameter := range r.Query {
		if name, found := strings.CutPrefix(parameter.Name, overridePrefix); found && getStandardHeaderName(name) != "" {
			r.http.Response.Header.Set(getStandardHeaderName(name), parameter.Value)
		}
	}
}
