package s3

import (
	"encoding/base64"
	"strings"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

const maxPageSize = 1000

// listing holds what the four listings of a bucket share.
type listing struct {
	gateway.ListQuery
	request      *request
	isURLEncoded bool
}

func listObjectsV1(r *request) error {
	list, page, err := r.startObjectListing(r.Query.Get("marker"))
	if err != nil {
		return err
	}
	list.addName("Marker", list.StartAfter)
	if page.IsTruncated {
		list.addName("NextMarker", page.LastName)
	}
	list.addObjects(&page, true)
	return r.sendXML()
}

func listObjectsV2(r *request) error {
	if listType := r.Query.Get("list-type"); listType != "2" {
		return s3error.New(s3error.InvalidArgument, "list-type is %q; expected 2.", listType)
	}
	startAfter, token := r.Query.Get("start-after"), r.Query.Get("continuation-token")
	position := startAfter
	if token != "" {
		decoded, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil {
			return s3error.New(s3error.InvalidArgument, "continuation-token %q did not come from a listing.", token)
		}
		position = string(decoded)
	}
	list, page, err := r.startObjectListing(position)
	if err != nil {
		return err
	}
	r.xml.AddInteger("KeyCount", int64(len(page.Objects)+len(page.CommonPrefixes)))
	r.xml.AddOptional("ContinuationToken", token)
	if startAfter != "" {
		list.addName("StartAfter", startAfter)
	}
	if page.IsTruncated {
		r.xml.AddString("NextContinuationToken", base64.RawURLEncoding.EncodeToString([]byte(page.LastName)))
	}
	list.addObjects(&page, strings.EqualFold(r.Query.Get("fetch-owner"), "true"))
	return r.sendXML()
}

// startObjectListing reads one page and begins the response.
func (r *request) startObjectListing(startAfter string) (list listing, page gateway.ObjectPage, err error) {
	if list, err = r.parseListing("max-keys", startAfter); err != nil {
		return list, page, err
	}
	if page, err = r.server.gateway.ListObjects(r.server.ctx, r.bucket, list.ListQuery); err != nil {
		return list, page, err
	}
	r.startXML("ListBucketResult").AddString("Name", r.bucketName)
	list.addParameters("MaxKeys", page.IsTruncated)
	return list, page, nil
}

func (r *request) parseListing(limitParameter, startAfter string) (listing, error) {
	encoding := r.Query.Get("encoding-type")
	list := listing{
		ListQuery:    gateway.ListQuery{Prefix: r.Query.Get("prefix"), Delimiter: r.Query.Get("delimiter"), StartAfter: startAfter},
		request:      r,
		isURLEncoded: encoding == "url",
	}
	if encoding != "" && !list.isURLEncoded {
		return list, s3error.New(s3error.InvalidArgument, "encoding-type is %q; expected url.", encoding)
	}
	if !utf8.ValidString(list.Prefix) || !utf8.ValidString(list.Delimiter) || !utf8.ValidString(startAfter) {
		return list, s3error.New(s3error.InvalidArgument, "The prefix, delimiter, marker or continuation token is not valid.")
	}
	var err error
	list.Limit, err = parseCount(r.Query, limitParameter, maxPageSize, maxPageSize)
	return list, err
}

// addName writes an element that holds a key or a part of one.
func (l *listing) addName(element, name string) {
	if l.isURLEncoded {
		l.request.scratch = auth.AppendEscaped(l.request.scratch[:0], name, true)
		if len(l.request.scratch) != len(name) {
			name = string(l.request.scratch)
		}
	}
	l.request.xml.AddString(element, name)
}

func (l *listing) addParameters(limitElement string, isTruncated bool) {
	xml := &l.request.xml
	l.addName("Prefix", l.Prefix)
	if l.Delimiter != "" {
		l.addName("Delimiter", l.Delimiter)
	}
	if l.isURLEncoded {
		xml.AddString("EncodingType", "url")
	}
	xml.AddInteger(limitElement, int64(l.Limit))
	xml.AddBoolean("IsTruncated", isTruncated)
}

func (l *listing) addObjects(page *gateway.ObjectPage, includesOwner bool) {
	xml := &l.request.xml
	for _, entry := range page.Objects {
		xml.OpenElement("Contents")
		l.addName("Key", entry.Name)
		xml.AddTime("LastModified", entry.ModifiedAt)
		xml.AddString("ETag", quoteETag(entry.ETag))
		xml.AddInteger("Size", entry.Size)
		if includesOwner {
			l.request.addUser("Owner", l.request.bucket.GetEffectiveOwner(entry.Owner))
		}
		xml.AddString("StorageClass", storageClass)
		xml.CloseElement()
	}
	l.addCommonPrefixes(page.CommonPrefixes)
}

func (l *listing) addCommonPrefixes(prefixes []string) {
	for _, prefix := range prefixes {
		l.request.xml.OpenElement("CommonPrefixes")
		l.addName("Prefix", prefix)
		l.request.xml.CloseElement()
	}
}
