package importer

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path"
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
	// minioCacheSuffix follows the key in MinIO's marker, and names the state from which it continues a listing.
	minioCacheSuffix = "[minio_cache:"
)

// invalidNameCodes are MinIO's errors for a name that it cannot store, such as "a//b" or "../a". It refuses them as prefixes too.
var invalidNameCodes = []string{"XMinioInvalidObjectName", "XMinioInvalidResourceName"}

// sourceKey is one key of the source's listing.
type sourceKey struct {
	Name     string
	Versions []sourceVersion // As listed; newest first after orderVersions. It ends after one more than shard.MaxImportedVersionCount.
	// MayBeGrouped says that its page has all versions before all delete markers, or the reverse, which need not be their order.
	MayBeGrouped bool `json:",omitempty"`
	// IsUnlisted says that ListObjectVersions has omitted the key. Versions then has at most the current one.
	IsUnlisted bool `json:",omitempty"`
}

// sourceVersion is a version or a delete marker.
type sourceVersion struct {
	ID             string
	ETag           string `json:",omitempty"` // Without quotation marks.
	Size           int64  `json:",omitempty"`
	ModifiedAt     int64  // Unix milliseconds.
	IsDeleteMarker bool   `json:",omitempty"`
	IsNoncurrent   bool   `json:",omitempty"` // Its IsLatest is false.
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
	XMLName xml.Name `xml:"ListVersionsResult"`
	pageHeader
	NextKeyMarker       string
	NextVersionIDMarker string `xml:"NextVersionIdMarker"`
	Entries             []struct {
		XMLName      xml.Name
		Key          string
		VersionID    string `xml:"VersionId"`
		ETag         string
		Size         int64
		IsLatest     *bool
		LastModified time.Time
	} `xml:",any"`
}

// pageHeader has the elements that are common to both kinds of listing.
type pageHeader struct {
	IsTruncated  bool
	EncodingType string
}

func (p *pageHeader) decodeName(encoded string) (string, error) {
	if p.EncodingType != "url" {
		return encoded, nil
	}
	name, err := url.QueryUnescape(encoded)
	if err != nil {
		return "", fmt.Errorf("%w: decode key %q: %w", errSourceFailed, encoded, err)
	}
	return name, nil
}

// decodeKeys returns the entries of the page by key, in ascending order.
func (p *versionPage) decodeKeys() (keys []sourceKey, err error) {
	versionsByName := map[string][]sourceVersion{}
	var hasMarker, isInterleaved bool
	for _, entry := range p.Entries {
		version := sourceVersion{
			ID: cmp.Or(entry.VersionID, nullVersionID), ETag: strings.Trim(entry.ETag, `"`), Size: entry.Size, ModifiedAt: entry.LastModified.UnixMilli(),
			IsDeleteMarker: entry.XMLName.Local == "DeleteMarker", IsNoncurrent: entry.IsLatest != nil && !*entry.IsLatest,
		}
		if !version.IsDeleteMarker && entry.XMLName.Local != "Version" {
			continue
		}
		name, err := p.decodeName(entry.Key)
		if err != nil {
			return nil, err
		} else if name == "" {
			return nil, fmt.Errorf("%w: its listing has an entry without a key", errSourceFailed)
		}
		hasMarker, isInterleaved = hasMarker || version.IsDeleteMarker, isInterleaved || (hasMarker && !version.IsDeleteMarker)
		versionsByName[name] = append(versionsByName[name], version)
	}
	isInterleaved = isInterleaved && !p.hasMarkersFirst()
	for _, name := range slices.Sorted(maps.Keys(versionsByName)) {
		keys = append(keys, sourceKey{Name: name, Versions: versionsByName[name], MayBeGrouped: !isInterleaved})
	}
	return keys, nil
}

// hasMarkersFirst reports whether no delete marker follows a version.
func (p *versionPage) hasMarkersFirst() bool {
	hasVersion := false
	for _, entry := range p.Entries {
		if hasVersion = hasVersion || entry.XMLName.Local == "Version"; hasVersion && entry.XMLName.Local == "DeleteMarker" {
			return false
		}
	}
	return true
}

// listPosition holds the markers of a request for a page.
type listPosition struct{ key, versionID string }

// findNextPosition returns the position after the page, whose highest key is last. It follows the page's own markers only if they name
// that key, because a source may not encode them as it does the keys, and any other position could skip entries.
func (p *versionPage) findNextPosition(last *sourceKey) listPosition {
	decoded, _ := p.decodeName(p.NextKeyMarker) // It is empty if the marker has no valid encoding.
	for _, marker := range [...]string{decoded, p.NextKeyMarker} {
		if (marker == last.Name || strings.HasPrefix(marker, last.Name+minioCacheSuffix)) && p.NextVersionIDMarker != "" {
			return listPosition{marker, p.NextVersionIDMarker}
		}
	}
	return listPosition{last.Name, last.Versions[len(last.Versions)-1].ID}
}

// findPositionAfterEmpty is findNextPosition for a truncated page without entries. It takes the lower reading of the marker, which skips nothing.
func (p *versionPage) findPositionAfterEmpty(previous listPosition) listPosition {
	marker := p.NextKeyMarker
	if decoded, err := p.decodeName(marker); err == nil && decoded >= previous.key && (decoded < marker || marker < previous.key) {
		marker = decoded
	}
	return listPosition{marker, p.NextVersionIDMarker}
}

func (s *source) readVersionPage(ctx context.Context, prefix string, after listPosition, length int) (page versionPage, keys []sourceKey, err error) {
	query := url.Values{"versions": {""}, "encoding-type": {"url"}, "max-keys": {strconv.Itoa(length)}, "prefix": {prefix}}
	if after.key != "" {
		query.Set("key-marker", after.key)
	}
	if after.versionID != "" {
		query.Set("version-id-marker", after.versionID)
	}
	if err = s.readDocument(ctx, "", query, &page); err == nil {
		keys, err = page.decodeKeys()
	}
	return page, keys, err
}

// listing reads the source's keys in ascending order.
type listing struct {
	source             *source
	prefix, startAfter string
	length             int
	position           listPosition
	partial            sourceKey // The last key so far, of which the next page may have more versions.
	isAtEnd            bool
}

func (s *source) openListing(prefix, startAfter string, length int) *listing {
	return &listing{source: s, prefix: prefix, startAfter: startAfter, length: length, position: listPosition{key: startAfter}}
}

func (l *listing) isComplete() bool { return l.isAtEnd }

// readKeys reads one page, and returns the keys whose versions are then complete. A failure leaves l unchanged.
func (l *listing) readKeys(ctx context.Context) (keys []sourceKey, err error) {
	page, listed, err := l.source.readVersionPage(ctx, l.prefix, l.position, l.length)
	if err != nil {
		return nil, err
	}
	last := l.partial
	for _, key := range listed {
		switch {
		case key.Name == l.startAfter && l.partial.Name == "":
		case key.Name < cmp.Or(last.Name, l.startAfter):
			return nil, fmt.Errorf("%w: its listing is not in ascending order: key %.80q follows %.80q", errSourceInconsistent, key.Name, cmp.Or(last.Name, l.startAfter))
		case key.Name == last.Name:
			last.appendVersions(&key)
		default:
			if last.Name != "" {
				keys = append(keys, last)
			}
			last = sourceKey{Name: key.Name}
			last.appendVersions(&key)
		}
	}
	next := page.findPositionAfterEmpty(l.position)
	if len(listed) > 0 {
		next = page.findNextPosition(&listed[len(listed)-1])
	}
	if page.IsTruncated && (next.key == "" || next == l.position) {
		return nil, fmt.Errorf("%w: its listing is truncated, but does not advance after key %.80q", errSourceInconsistent, l.position.key)
	}
	// A source may omit IsTruncated, so the listing of a bucket ends only with a page that has no new entry.
	l.isAtEnd = !page.IsTruncated && (l.prefix != "" || (last.Name == l.partial.Name && len(last.Versions) == len(l.partial.Versions)))
	if l.partial, l.position = last, next; l.isAtEnd && last.Name != "" {
		keys = append(keys, last)
	}
	return keys, nil
}

// appendVersions adds the versions that another page lists for k, except for those that it repeats.
func (k *sourceKey) appendVersions(other *sourceKey) {
	earlier := k.Versions
	k.Versions, k.MayBeGrouped = slices.Clip(earlier), k.MayBeGrouped || other.MayBeGrouped
	for _, version := range other.Versions {
		if len(k.Versions) <= shard.MaxImportedVersionCount && !slices.Contains(earlier, version) {
			k.Versions = append(k.Versions, version)
		}
	}
}

// findRequestedKey is findKey for a name that a user has chosen. MinIO and SeaweedFS normalize the path of a read, so that
// HeadObject of "/a" or "b/../a" describes "a", and in MinIO that of "a__XLDIR__" describes "a/".
// A name that normalization can change therefore exists only if it is listed.
func (s *source) findRequestedKey(ctx context.Context, name string) (sourceKey, error) {
	key, err := s.findKey(ctx, name)
	if key.IsUnlisted && (path.Clean("/"+name) != "/"+name || strings.Contains(name, `\`) || strings.HasSuffix(name, "__XLDIR__")) {
		return sourceKey{Name: name}, nil
	}
	return key, err
}

// findKey returns the named key, which has no versions if the source lacks it.
func (s *source) findKey(ctx context.Context, name string) (sourceKey, error) {
	page, keys, err := s.readVersionPage(ctx, name, listPosition{}, keyPageLength)
	if refusal, _ := errors.AsType[minio.ErrorResponse](err); slices.Contains(invalidNameCodes, refusal.Code) {
		return sourceKey{Name: name}, nil
	} else if err != nil {
		return sourceKey{}, err
	}
	// A key precedes all others that have it as their prefix.
	isListed := len(keys) > 0 && keys[0].Name == name
	if isListed && !page.IsTruncated {
		return keys[0], nil
	}
	var current currentState
	if !isListed { // MinIO serves, but never lists, a key beneath another object.
		if current, err = s.readCurrentState(ctx, name); err != nil {
			return sourceKey{}, err
		}
	}
	if page.IsTruncated && !isListed { // In SeaweedFS, any number of keys that extend name can precede it.
		if key, err := s.findVersionDirectory(ctx, name); err != nil || len(key.Versions) > 0 {
			return key, err
		}
	}
	// SeaweedFS fills a page in another order than it prints it, so a truncated one can lack any version of its first key.
	if page.IsTruncated && (isListed || len(keys) == 0 || current.version != nil) {
		for list := s.openListing(name, "", pageLength); !list.isAtEnd && (list.partial.Name == "" || list.partial.Name == name); {
			if keys, err = list.readKeys(ctx); err != nil {
				return sourceKey{}, err
			} else if len(keys) > 0 && keys[0].Name == name {
				return keys[0], nil
			}
		}
	}
	switch {
	case isListed:
		return sourceKey{}, fmt.Errorf("%w: only one of two listings has the key", errSourceFailed)
	case current.version != nil:
		return sourceKey{Name: name, Versions: []sourceVersion{*current.version}, IsUnlisted: true}, nil
	}
	return sourceKey{Name: name}, nil
}
