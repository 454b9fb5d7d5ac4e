package importer

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
)

// comparisonPageLength is prime, so that the pages of the comparison end at other entries than those of the copy.
const comparisonPageLength = 887

// checkedListing is a listing that does not rely on the requests of the copy. It also reads ListObjectsV2, whose position is the
// source's own token, and returns each key that only that or a skippedKeySearch has with IsUnlisted.
// No result of readKeys has both kinds of key.
type checkedListing struct {
	versions          *listing
	pending           []sourceKey     // Of versions. They wait until the objects have been read as far.
	current, previous map[string]bool // The names of pending, and of the keys before those.
	entryCount        int
	skipped           skippedKeySearch // For the latest page of versions. It ends before pending is returned.
	isSkipped         map[string]bool  // The names that any skippedKeySearch has returned. ListObjectsV2 can repeat them many pages later.

	token        string
	names        []string // Of objects that have not been looked up in current.
	highestName  string
	isProbed     bool
	objectsEnded bool
	refusal      error // Set if the source's key may not list the objects.
}

// objectPage is a response to ListObjectsV2.
type objectPage struct {
	XMLName xml.Name `xml:"ListBucketResult"`
	pageHeader
	NextContinuationToken string
	Keys                  []string `xml:"Contents>Key"`
}

func (s *source) openCheckedListing(startAfter string) *checkedListing {
	return &checkedListing{versions: s.openListing("", startAfter, comparisonPageLength), isSkipped: map[string]bool{}}
}

// checkListings reads the start of both listings, so that the opening refuses a source that the comparison would.
func (s *source) checkListings(ctx context.Context) (err error) {
	list := s.openCheckedListing("")
	for !list.isProbed && err == nil {
		_, err = list.readKeys(ctx)
	}
	return err
}

func (l *checkedListing) isComplete() bool {
	return l.versions.isAtEnd && l.objectsEnded && len(l.pending) == 0 && len(l.names) == 0
}

// readKeys reads at most one page of each listing. After a failure it can be called again.
func (l *checkedListing) readKeys(ctx context.Context) (keys []sourceKey, err error) {
	if len(l.pending) == 0 && !l.versions.isAtEnd && len(l.skipped.listings) == 0 {
		if err := l.readVersions(ctx); err != nil {
			return nil, err
		}
	}
	if len(l.skipped.listings) > 0 {
		return l.skipped.readKeys(ctx, l.versions.partial.Name, func(name string) bool { return l.current[name] }, l.isSkipped)
	} else if len(l.pending) == 0 && !l.versions.isAtEnd {
		return nil, nil
	}
	isCovered := func(name string) bool { return l.versions.isAtEnd || name <= l.pending[len(l.pending)-1].Name }
	if !l.objectsEnded && isCovered(l.highestName) {
		if err := l.readObjects(ctx); err != nil {
			return nil, err
		}
	}
	if l.refusal != nil && l.entryCount > comparisonPageLength/2 { // Fewer entries have fitted one page, which no marker can have cut.
		return nil, fmt.Errorf("%w: its listing of versions cannot be checked without s3:ListBucket: %s", errSourceInconsistent, l.refusal.Error())
	}
	l.names = slices.DeleteFunc(l.names, func(name string) bool {
		if isCovered(name) && !l.current[name] && !l.previous[name] && !l.isSkipped[name] && name != l.versions.startAfter {
			keys = append(keys, sourceKey{Name: name, IsUnlisted: true})
		}
		return isCovered(name)
	})
	if len(keys) == 0 && (l.objectsEnded || !isCovered(l.highestName)) {
		keys, l.pending = l.pending, nil
	}
	return keys, nil
}

// readVersions replaces pending with the keys that the next page of versions completes.
func (l *checkedListing) readVersions(ctx context.Context) (err error) {
	previous := l.versions.partial.Name
	if l.pending, err = l.versions.readKeys(ctx); err != nil {
		return err
	}
	if l.skipped = newSkippedKeySearch(l.versions, previous, l.pending); len(l.pending) > 0 || l.versions.isAtEnd {
		l.previous, l.current = l.current, make(map[string]bool, len(l.pending))
	}
	for _, key := range l.pending {
		l.current[key.Name], l.entryCount = true, l.entryCount+len(key.Versions)
	}
	return nil
}

// readObjects adds a page of ListObjectsV2 to names.
func (l *checkedListing) readObjects(ctx context.Context) error {
	page, err := l.readObjectPage(ctx)
	switch {
	case isNotImplemented(err):
	case getRefusalStatus(err) == http.StatusForbidden && errors.Is(err, errUnsupported):
		l.refusal = err
	case err != nil:
		return err
	case page.IsTruncated && (page.NextContinuationToken == "" || page.NextContinuationToken == l.token):
		return fmt.Errorf("%w: its ListObjectsV2 is truncated, but has no new token", errSourceInconsistent)
	}
	for index, encoded := range page.Keys {
		if page.Keys[index], err = page.decodeName(encoded); err != nil {
			return err
		}
	}
	if len(page.Keys) > 0 {
		l.highestName = max(l.highestName, slices.Max(page.Keys))
	}
	l.names, l.token = append(l.names, slices.Compact(page.Keys)...), page.NextContinuationToken
	l.isProbed, l.objectsEnded = true, !page.IsTruncated
	return nil
}

func (l *checkedListing) readObjectPage(ctx context.Context) (page objectPage, err error) {
	source := l.versions.source
	if !l.isProbed { // A source without HeadBucket serves only the requests of the copy.
		if response, err := source.sendRequest(ctx, http.MethodHead, "", nil); isNotImplemented(err) {
			return page, err
		} else if err == nil {
			_ = response.Body.Close() // It is empty.
		}
	}
	query := url.Values{"list-type": {"2"}, "encoding-type": {"url"}, "max-keys": {strconv.Itoa(comparisonPageLength)}}
	if l.token != "" {
		query.Set("continuation-token", l.token)
	} else if l.versions.startAfter != "" {
		query.Set("start-after", l.versions.startAfter)
	}
	err = source.readDocument(ctx, "", query, &page)
	return page, err
}
