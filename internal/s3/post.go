package s3

import (
	"cmp"
	"errors"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"net/url"
	"slices"
	"strings"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

// maxFormPrefixSize bounds what a form may send before its file, and so before
// it is authenticated.
const maxFormPrefixSize = 64 << 10

// postObject stores the file of a browser form. Fields after the file are ignored, as in S3.
func postObject(r *request) error {
	form, file, err := r.readForm()
	if err != nil {
		return err
	}
	r.key = form.Get("key")
	if err := ValidateKey(r.key); err != nil {
		return err
	}
	permit, err := r.server.verifier.AuthenticateForm(form, r.bucketName)
	if err != nil {
		return err
	}
	r.identity, r.bucket.AccessKeyID = auth.Identity{User: permit.User, Session: permit.Session}, permit.AccessKeyID
	r.bucket.User = permit.User
	if err := r.authorizeAccess(access{action: policy.PutObject, key: r.key, isPreliminary: true}); err != nil {
		return err
	}
	if err := r.checkQuota(); err != nil {
		return err
	}
	getConnection(r.http).isBusy.Store(true)
	headers := convertFormToHeaders(form, r.Headers)
	condition, err := r.parseFormCondition(headers)
	if err != nil {
		return err
	}
	metadata, err := r.parseFormMetadata(headers)
	if err != nil {
		return err
	}
	if err := r.authorizeNewObject(headers, metadata); err != nil {
		return err
	}
	reader := &bodyReader{source: &formFile{part: file, permit: permit}, expectedSize: gateway.UnknownSize}
	if err := reader.expectDigests(headers); err != nil {
		return err
	}
	body, err := reader.getContent()
	if err != nil {
		return err
	}
	result, err := r.storeObject(body, metadata, condition)
	if err != nil {
		return err
	}
	return r.sendFormResult(form, quoteETag(result.ETag))
}

// readForm returns the fields before the file, with lower-case names, and the file.
func (r *request) readForm() (auth.Fields, *multipart.Part, error) {
	mediaType, parameters, err := mime.ParseMediaType(r.Headers.Get("content-type"))
	if err != nil || mediaType != "multipart/form-data" {
		return nil, nil, s3error.New(s3error.PreconditionFailed, "A POST to a bucket must have the type multipart/form-data.")
	}
	if err := r.openBody(); err != nil {
		return nil, nil, err
	}
	limited := &io.LimitedReader{R: &r.body, N: maxFormPrefixSize}
	parts := multipart.NewReader(limited, parameters["boundary"])
	var form auth.Fields
	for {
		part, err := parts.NextRawPart()
		if err != nil {
			return nil, nil, convertFormError(err)
		}
		name := strings.ToLower(part.FormName())
		if name == "file" {
			limited.N = math.MaxInt64
			return form, part, expandFileName(form, part.FileName())
		}
		value, err := io.ReadAll(part)
		if err != nil {
			return nil, nil, convertFormError(err)
		}
		form = form.Add(name, string(value))
	}
}

// expandFileName replaces ${filename} in the values of form. It checks their size first, which is quadratic in the request's.
func expandFileName(form auth.Fields, fileName string) error {
	const variable = "${filename}"
	var size int
	for _, field := range form {
		size += len(field.Value) + strings.Count(field.Value, variable)*(len(fileName)-len(variable))
	}
	if size > maxFormPrefixSize {
		return s3error.New(s3error.MalformedPOSTRequest, "With %s replaced, the fields have %d bytes; the limit is %d.", variable, size, maxFormPrefixSize)
	}
	for index := range form {
		form[index].Value = strings.ReplaceAll(form[index].Value, variable, fileName)
	}
	return nil
}

func convertFormError(err error) error {
	if s3error.GetCode(err) != "" {
		return err
	}
	return s3error.New(s3error.MalformedPOSTRequest,
		"The body is not complete multipart/form-data with a field named file in its first %d bytes.", maxFormPrefixSize)
}

// convertFormToHeaders returns the fields as the headers of an equivalent PUT. A
// condition or a digest of the file may also be among the request's httpHeaders.
func convertFormToHeaders(form, httpHeaders auth.Fields) auth.Fields {
	headers := slices.DeleteFunc(slices.Clone(form), func(field object.Pair) bool {
		return field.Name == "x-amz-algorithm" || field.Name == "x-amz-credential" || field.Name == "x-amz-signature"
	})
	if acl, found := form.Lookup("acl"); found {
		headers = headers.Add("x-amz-acl", acl)
	}
	for _, header := range httpHeaders {
		if (isPreconditionHeader(header.Name) || isDigestHeader(header)) && !slices.Contains(headers, header) {
			headers = headers.Add(header.Name, header.Value)
		}
	}
	return headers
}

// parseFormCondition applies the checks of dispatch to the headers of a form.
func (r *request) parseFormCondition(headers auth.Fields) (gateway.Condition, error) {
	err := cmp.Or(checkHeaders(headers), r.parseEncryption(headers, true))
	for _, header := range headers {
		err = cmp.Or(err, r.checkCondition(header))
	}
	if err := cmp.Or(err, checkExpectedOwner(headers, expectedOwnerHeader, r.bucket)); err != nil {
		return gateway.Condition{}, err
	}
	return r.readWriteCondition(headers)
}

func (r *request) parseFormMetadata(headers auth.Fields) (gateway.Metadata, error) {
	metadata, err := r.parseMetadata(headers)
	tagging := headers.Get("tagging")
	if err != nil || tagging == "" {
		return metadata, err
	}
	document, err := s3xml.Parse(tagging, "Tagging", taggingSchema)
	if err != nil {
		return metadata, newMalformedXMLError("%v", err)
	}
	metadata.Tags, err = parseTagDocument(&document, maxObjectTagCount)
	return metadata, err
}

func (r *request) sendFormResult(form auth.Fields, etag string) error {
	if redirect, err := url.Parse(cmp.Or(form.Get("success_action_redirect"), form.Get("redirect"))); err == nil && redirect.IsAbs() {
		result := url.Values{"bucket": {r.bucketName}, "key": {r.key}, "etag": {etag}}.Encode()
		redirect.RawQuery = strings.TrimPrefix(redirect.RawQuery+"&"+result, "&")
		r.addHeader("Location", redirect.String())
		r.http.SetStatusCode(fasthttp.StatusSeeOther)
		return nil
	}
	r.addHeader("Location", r.getObjectURL())
	switch form.Get("success_action_status") {
	case "200":
		return nil
	case "201":
		r.http.SetStatusCode(fasthttp.StatusCreated)
		xml := r.startXML("PostResponse")
		xml.AddString("Location", r.getObjectURL())
		xml.AddString("Bucket", r.bucketName)
		xml.AddString("Key", r.key)
		xml.AddString("ETag", etag)
		return r.sendXML()
	default:
		return r.sendNoContent()
	}
}

// formFile reads the file of a form and enforces the policy's content-length-range.
type formFile struct {
	part   *multipart.Part
	permit auth.FormPermit
	size   int64
}

func (f *formFile) Read(buffer []byte) (int, error) {
	count, err := f.part.Read(buffer)
	f.size += int64(count)
	switch {
	case f.size > f.permit.MaxSize:
		return 0, s3error.New(s3error.EntityTooLarge, "The file exceeds the policy's maximum of %d bytes.", f.permit.MaxSize).
			AddDetail("ProposedSize", f.size).AddDetail("MaxSizeAllowed", f.permit.MaxSize)
	case errors.Is(err, io.EOF) && f.size < f.permit.MinSize:
		return 0, s3error.New(s3error.EntityTooSmall, "The file has %d bytes; the policy's minimum is %d.", f.size, f.permit.MinSize).
			AddDetail("ProposedSize", f.size).AddDetail("MinSizeAllowed", f.permit.MinSize)
	case err != nil && !errors.Is(err, io.EOF):
		return 0, convertFormError(err)
	}
	return count, err
}
