package importer

import (
	"context"
	"net/http"
	"slices"
	"strings"
)

// SeaweedFS fills a page in the order of its directories and then sorts it, so a marker can lie above keys that no page has had.
// Its ListObjectsV2 has no deleted keys and can skip live ones too, so only a listing with a narrower prefix shows them all.

// versionsSuffix follows a key in the name of the directory that has its versions. SeaweedFS applies a listing's prefix to that name.
const versionsSuffix = ".versions"

// skippedKeySearch finds the keys that the marker of one page has passed.
type skippedKeySearch struct {
	source   *source
	sample   string     // A listed key with a named version, by which the source has yet to be recognized, or "".
	listings []*listing // Those that have yet to end.
}

// newSkippedKeySearch follows a call of list.readKeys that has returned keys. previous was the name of list.partial before it.
func newSkippedKeySearch(list *listing, previous string, keys []sourceKey) skippedKeySearch {
	search := skippedKeySearch{source: list.source}
	if index := slices.IndexFunc(keys, func(key sourceKey) bool { return key.Versions[0].ID != nullVersionID }); index >= 0 && !list.source.isOrderProbed.Load() {
		search.sample = keys[index].Name
	}
	if search.sample != "" || list.source.walksDirectories.Load() {
		search.listings = list.openSkippedRanges(previous)
	}
	return search
}

// openSkippedRanges returns listings of the keys above previous that precede l.partial, but can follow it in the order of directories:
// each prefix of its name that a byte up to '/' follows, and each name that extends one of its directories by a byte below '/'.
func (l *listing) openSkippedRanges(previous string) (listings []*listing) {
	marker, after := l.partial.Name, max(previous, l.startAfter)
	for index := max(len(l.prefix), 1); index < len(marker) && !l.isAtEnd; index++ {
		name := marker[:index]
		if marker[index] > '/' || marker[index-1] == '/' {
			continue
		}
		if name > after {
			listings = append(listings, l.source.openListing(name+versionsSuffix, after, pageLength))
		}
		for next := '\x01'; next < '/' && marker[index] == '/' && name+"/" > after; next++ {
			listings = append(listings, l.source.openListing(name+string(next), after, pageLength))
		}
	}
	return listings
}

// readKeys reads one page, and returns with IsUnlisted its keys below marker that isListed rejects and isFound lacks.
// It adds them to isFound. After a failure it can be called again.
func (s *skippedKeySearch) readKeys(ctx context.Context, marker string, isListed func(name string) bool, isFound map[string]bool) (keys []sourceKey, err error) {
	if s.sample != "" {
		if err := s.source.probeOrder(ctx, s.sample); err != nil {
			return nil, err
		}
		if s.sample = ""; !s.source.walksDirectories.Load() {
			s.listings = nil
			return nil, nil
		}
	}
	list := s.listings[0]
	previous := list.partial.Name
	listed, err := list.readKeys(ctx)
	if err != nil {
		return nil, err
	}
	if s.listings = append(s.listings, list.openSkippedRanges(previous)...); list.isAtEnd {
		s.listings = s.listings[1:]
	}
	for _, key := range listed {
		if key.Name < marker && !isListed(key.Name) && !isFound[key.Name] {
			isFound[key.Name], keys = true, append(keys, sourceKey{Name: key.Name, IsUnlisted: true})
		}
	}
	return keys, nil
}

// probeOrder recognizes SeaweedFS behind a proxy that replaces its Server header. name has a named version.
func (s *source) probeOrder(ctx context.Context, name string) error {
	key, err := s.findVersionDirectory(ctx, name)
	if len(key.Versions) > 0 {
		s.walksDirectories.Store(true)
	}
	s.isOrderProbed.Store(err == nil)
	return err
}

// findVersionDirectory returns the named versions of a key in SeaweedFS, however many keys extend its name. Another source has none.
func (s *source) findVersionDirectory(ctx context.Context, name string) (sourceKey, error) {
	list := s.openListing(name+versionsSuffix, "", pageLength)
	for !list.isAtEnd && (list.partial.Name == "" || list.partial.Name == name) {
		keys, err := list.readKeys(ctx)
		switch {
		case getRefusalStatus(err) == http.StatusBadRequest: // The prefix is too long for the source.
			return sourceKey{Name: name}, nil
		case err != nil:
			return sourceKey{}, err
		case len(keys) > 0 && keys[0].Name == name:
			return keys[0], nil
		}
	}
	return sourceKey{Name: name}, nil
}

// recordServer takes the Server header of a response.
func (s *source) recordServer(server string) {
	if strings.HasPrefix(server, "SeaweedFS") {
		s.walksDirectories.Store(true)
	}
}
