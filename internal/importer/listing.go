package importer

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	pageLength = 1000
	// keyPageLength is that of the first page for a single key, whose other entries are of no use.
	keyPageLength = 8
	nullVersionID = "null"
)

// invalidNameCodes are MinIO's errors for a name that it cannot store, such as "a//b" or "../a". It refuses them as prefixes too.
var invalidNameCodes = []string{"XMinioInvalidObjectName", "XMinioInvalidResourceName"}

// sourceKey is one key of the source's listing.
type sourceKey struct {
	Name     string
	Versions []sourceVersion // Newest first. It ends after one more than shard.MaxImportedVersionCount.
}

// sourceVersion is a version or a delete marker.
type sourceVersion struct {
	ID             string
	ETag           string `json:",omitempty"` // Without quotation marks.
	Size           int64  `json:",omitempty"`
	ModifiedAt     int64  // Unix milliseconds.
	IsDeleteMarker bool   `json:",omitempty"`
}

func (v *sourceVersion) getFlags() (flags object.ContentFlags) {
	if v.ID != nullVersionID {
		flags |= object.ContentHasVersionID
	}
	if v.IsDeleteMarker {
		flags |= object.ContentIsDeleteMarker
	}
	return flags
}

// versionPage is a response to ListObjectVersions. Entries keeps the order between versions and delete markers, and has other elements too.
type versionPage struct {
	XMLName             xml.Name `xml:"ListVersionsResult"`
	IsTruncated         bool
	EncodingType        string
	NextKeyMarker       string
	NextVersionIDMarker string `xml:"NextVersionIdMarker"`
	Entries             []struct {
		XMLName      xml.Name
		Key          string
		VersionID    string `xml:"VersionId"`
		ETag         string
		Size         int64
		LastModified time.Time
	} `xml:",any"`
}

func (p *versionPage) decodeName(encoded string) (string, error) {
	if p.EncodingType != "url" {
		return encoded, nil
	}
	name, err := url.QueryUnescape(encoded)
	if err != nil {
		return "", fmt.Errorf("%w: decode key %q: %w", errSourceFailed, encoded, err)
	}
	return name, nil
}

// listing reads the source's keys in order.
type listing struct {
	source     *source
	query      url.Values
	startAfter string
	partial    sourceKey // The last key so far, of which the next page may have more versions.
	isAtEnd    bool
}

func (s *source) openListing(prefix, startAfter string, length int) *listing {
	query := url.Values{"versions": {""}, "encoding-type": {"url"}, "max-keys": {strconv.Itoa(length)}, "prefix": {prefix}}
	if startAfter != "" {
		query.Set("key-marker", startAfter)
	}
	return &listing{source: s, query: query, startAfter: startAfter}
}

// readKeys reads one page, and returns the keys whose versions are then complete. A failure leaves l unchanged.
func (l *listing) readKeys(ctx context.Context) (keys []sourceKey, err error) {
	var page versionPage
	if err := l.source.readDocument(ctx, "", l.query, &page); err != nil {
		return nil, err
	}
	nextKey, err := page.decodeName(page.NextKeyMarker)
	if err != nil {
		return nil, err
	}
	if page.IsTruncated && (nextKey == "" || (nextKey == l.query.Get("key-marker") && page.NextVersionIDMarker == l.query.Get("version-id-marker"))) {
		return nil, fmt.Errorf("%w: a truncated listing has no new marker", errSourceFailed)
	}
	last := l.partial
	for _, entry := range page.Entries {
		version := sourceVersion{
			ID: entry.VersionID, ETag: strings.Trim(entry.ETag, `"`), Size: entry.Size,
			ModifiedAt: entry.LastModified.UnixMilli(), IsDeleteMarker: entry.XMLName.Local == "DeleteMarker",
		}
		name, err := page.decodeName(entry.Key)
		if err != nil {
			return nil, err
		}
		if (!version.IsDeleteMarker && entry.XMLName.Local != "Version") || name == l.startAfter {
			continue
		}
		if version.ID == "" {
			version.ID = nullVersionID
		}
		if name != last.Name {
			if last.Name != "" {
				keys = append(keys, last)
			}
			last = sourceKey{Name: name}
		}
		if len(last.Versions) <= shard.MaxImportedVersionCount {
			last.Versions = append(last.Versions, version)
		}
	}
	if l.partial, l.isAtEnd = last, !page.IsTruncated; l.isAtEnd && last.Name != "" {
		keys = append(keys, last)
	}
	l.query.Set("max-keys", strconv.Itoa(pageLength))
	l.query.Set("key-marker", nextKey)
	if l.query.Del("version-id-marker"); page.NextVersionIDMarker != "" {
		l.query.Set("version-id-marker", page.NextVersionIDMarker)
	}
	return keys, nil
}

// findKey returns the named key, which has no versions if the source lacks it.
func (s *source) findKey(ctx context.Context, name string) (sourceKey, error) {
	// A key precedes all others that have it as their prefix.
	for list := s.openListing(name, "", keyPageLength); !list.isAtEnd && (list.partial.Name == "" || list.partial.Name == name); {
		keys, err := list.readKeys(ctx)
		if refusal, _ := errors.AsType[minio.ErrorResponse](err); slices.Contains(invalidNameCodes, refusal.Code) {
			break
		} else if err != nil {
			return sourceKey{}, err
		}
		if len(keys) > 0 && keys[0].Name == name {
			return keys[0], nil
		}
	}
	return sourceKey{Name: name}, nil
}
