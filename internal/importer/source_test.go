package importer

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func makeEntries(prefix string, count int) (entries []mockEntry) {
	for index := range count {
		entries = append(entries, mockEntry{key: fmt.Sprintf("%s%04d", prefix, index), id: nullVersionID, second: 1})
	}
	return entries
}

// readEntries returns the entries of list in the order in which an import would see them.
func readEntries(t *testing.T, s *source, list keyReader) (entries []mockEntry, err error) {
	for !list.isComplete() {
		keys, err := list.readKeys(t.Context())
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			if err := s.resolveHistory(t.Context(), &key); err != nil {
				return nil, err
			}
			for _, version := range key.Versions {
				entries = append(entries, mockEntry{key.Name, version.ID, version.ModifiedAt / 1000, version.IsDeleteMarker})
			}
		}
	}
	slices.SortStableFunc(entries, func(x, y mockEntry) int { return strings.Compare(x.key, y.key) })
	return entries, nil
}

func TestListingsReturnEveryEntryOfADeviatingSourceInOrder(t *testing.T) {
	histories := []mockEntry{
		{"deleted", "m", 2, true}, {"deleted", "v", 1, false},
		{"null", "m", 1, true}, {"null", nullVersionID, 1, false},
		{"recreated", "v2", 3, false}, {"recreated", "m", 2, true}, {"recreated", "v1", 1, false},
		{"same-second", "m2", 1, true}, {"same-second", "v3", 1, false}, {"same-second", "m1", 1, true}, {"same-second", "v2", 1, false}, {"same-second", "v1", 1, false},
	}
	for name, mock := range map[string]*mockSource{
		"raw marker with an escape":  {entries: slices.Concat(makeEntries("a/%C3%A9t/", 1010), makeEntries("a/summer/", 90)), hasRawMarker: true},
		"raw marker with a plus":     {entries: makeEntries("10:00+02:00/", 1010), hasRawMarker: true},
		"raw marker with a percent":  {entries: makeEntries("100% cotton/", 1010), hasRawMarker: true},
		"no IsTruncated":             {entries: slices.Concat(makeEntries("a", 999), histories), omitsIsTruncated: true},
		"grouped page":               {entries: histories, groupsEntries: true, hasLatestNull: true},
		"grouped pages within a key": {entries: slices.Concat(makeEntries("a", 990), histories), groupsEntries: true},
		"dates out of order":         {entries: []mockEntry{{"key", "v2", 1, false}, {"key", "v1", 2, false}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := mock.startSource(t)
			for _, list := range []keyReader{s.openListing("", "", pageLength), s.openListing("", "", 101), s.openCheckedListing("")} {
				if entries, err := readEntries(t, s, list); err != nil || !slices.Equal(entries, mock.entries) {
					t.Errorf("%T has %d entries and error %v, expected the source's %d in order", list, len(entries), err, len(mock.entries))
				}
			}
		})
	}
}

func TestComparisonFindsKeysThatTheListingOfVersionsOmits(t *testing.T) {
	mock := &mockSource{entries: makeEntries("key", 2500)}
	mock.isUnlisted = func(entry mockEntry) bool {
		return entry.key == "key0003" || entry.key == "key0887" || entry.key > "key2489"
	}
	s := mock.startSource(t)
	if entries, err := readEntries(t, s, s.openCheckedListing("")); err != nil || !slices.Equal(entries, mock.entries) {
		t.Errorf("the comparison has %d entries and error %v, expected %d", len(entries), err, len(mock.entries))
	}
	mock.entries[3].id = "named"
	if _, err := readEntries(t, s, s.openCheckedListing("")); !errors.Is(err, errSourceInconsistent) {
		t.Errorf("a key with an unlisted history has error %v, expected %v", err, errSourceInconsistent)
	}
	mock.statuses = map[string]int{"list-type": http.StatusForbidden}
	if err := s.checkListings(t.Context()); err == nil || !strings.Contains(err.Error(), "s3:ListBucket") {
		t.Errorf("a refused ListObjectsV2 has error %v, expected one that names the permission", err)
	}
	mock.entries = mock.entries[:3]
	require.NoError(t, s.checkListings(t.Context()))
}

func TestOmissionsOfTheListingAreReadFromTheKey(t *testing.T) {
	entries := []mockEntry{{"cat", nullVersionID, 1, false}, {"cat/small", nullVersionID, 2, false}}
	s := (&mockSource{entries: entries, omitsETags: true, isUnlisted: func(entry mockEntry) bool { return entry.key == "cat/small" }}).startSource(t)
	for _, entry := range entries {
		key := require.Value(s.findKey(t.Context(), entry.key))
		require.NoError(t, s.resolveHistory(t.Context(), &key))
		if expected := []sourceVersion{{ID: entry.id, ETag: entry.id, ModifiedAt: entry.second * 1000}}; !slices.Equal(key.Versions, expected) {
			t.Errorf("key %q has the versions %v, expected %v", entry.key, key.Versions, expected)
		}
	}
}

func TestRequestedNameIsNoAliasOfAnotherKey(t *testing.T) {
	mock := &mockSource{entries: []mockEntry{{"a//listed", "v", 1, false}, {"cat", "v", 1, false}, {"cat/small", "v", 1, false}, {"dog/", "v", 1, false}}, normalizesPaths: true}
	mock.isUnlisted = func(entry mockEntry) bool { return entry.key == "cat/small" }
	s := mock.startSource(t)
	for name, exists := range map[string]bool{
		"a//listed": true, "cat": true, "cat/small": true, "dog/": true,
		"/cat": false, "./cat": false, "public/../cat": false, "cat/": false, "cat//small": false, `cat\small`: false, "dog__XLDIR__": false,
	} {
		if key, err := s.findRequestedKey(t.Context(), name); err != nil || (len(key.Versions) > 0) != exists {
			t.Errorf("key %q has the versions %v and error %v, expected its existence to be %t", name, key.Versions, err, exists)
		}
	}
}

func TestComparisonFindsEachLiveKeyOfASkippedDirectoryOnce(t *testing.T) {
	for _, omittedPrefix := range []string{"", "albums-old/"} {
		mock := &mockSource{
			entries: slices.Concat(makeEntries("albums-old/", 20), makeEntries("albums/", pageLength+100)),
			headers: map[string]string{"Server": "SeaweedFS 30GB 4.18"}, walksDirectories: true, omittedObjectPrefix: omittedPrefix,
		}
		s := mock.startSource(t)
		if entries, err := readEntries(t, s, s.openCheckedListing("")); err != nil || !slices.Equal(entries, mock.entries) {
			t.Errorf("with omittedObjectPrefix=%q the comparison has %d entries and error %v, expected %d", omittedPrefix, len(entries), err, len(mock.entries))
		}
	}
}

// The source has no Server header, and its pages have only null versions.
func TestComparisonFindsADeletedKeyOfAnUnrecognizedSource(t *testing.T) {
	history := []mockEntry{{"albums.zip", "v2", 2, true}, {"albums.zip", "v1", 1, false}}
	mock := &mockSource{entries: slices.Concat(history, makeEntries("albums/", pageLength+100)), walksDirectories: true}
	s := mock.startSource(t)
	entries, err := readEntries(t, s, s.openCheckedListing(""))
	require.NoError(t, err)
	var violation error
	if !slices.Equal(entries, mock.entries) {
		violation = fmt.Errorf("the comparison has %d entries and no error, expected %d", len(entries), len(mock.entries))
	}
	knownbug.ExpectFailure(t, "import11-01-proxy", violation)
}

func TestComparisonFindsADeletedKeyBeforeALargeDirectory(t *testing.T) {
	makeHistories := func(isDeleted bool, names ...string) (entries []mockEntry) {
		for _, name := range names {
			entries = append(entries, mockEntry{name, "v2", 2, isDeleted}, mockEntry{name, "v1", 1, false})
		}
		return entries
	}
	album, seaweedFS := makeEntries("albums/", pageLength+100), map[string]string{"Server": "SeaweedFS 30GB 4.18"}
	for name, mock := range map[string]*mockSource{
		"live key":       {entries: slices.Concat(makeHistories(false, "albums.zip"), album)},
		"deleted key":    {entries: slices.Concat(makeHistories(true, "albums.zip"), album), headers: seaweedFS},
		"behind a proxy": {entries: slices.Concat(makeHistories(true, "a", "albums", "albums 2", "albums.zip"), album)},
		"extended name":  {entries: slices.Concat(makeHistories(true, "part"), makeEntries("part-", pageLength+100)), headers: seaweedFS},
		"nested":         {entries: slices.Concat(makeHistories(true, "albums-x.zip"), makeEntries("albums-x/", pageLength+100), album), headers: seaweedFS},
	} {
		t.Run(name, func(t *testing.T) {
			mock.walksDirectories = true
			s := mock.startSource(t)
			if entries, err := readEntries(t, s, s.openCheckedListing("")); err != nil || !slices.Equal(entries, mock.entries) {
				t.Errorf("the comparison has %d entries and error %v, expected %d", len(entries), err, len(mock.entries))
			}
		})
	}
}

func TestInconsistentSourceIsRefused(t *testing.T) {
	deleted := []mockEntry{{"key", "m", 2, true}, {"key", "v", 1, false}}
	for name, mock := range map[string]*mockSource{
		"descending keys": {entries: slices.Concat(makeEntries("b", 1001), makeEntries("a", 1)), omitsIsTruncated: true},
		"omitted marker":  {entries: deleted, isUnlisted: func(entry mockEntry) bool { return entry.isMarker }},
		"repeated ID":     {entries: []mockEntry{{"key", "v", 2, false}, {"key", "v", 1, false}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := mock.startSource(t)
			list := s.openListing("", "", pageLength)
			if mock.omitsIsTruncated { // The next page starts at the first key again.
				require.Value(list.readKeys(t.Context()))
				list.position = listPosition{}
			}
			if _, err := readEntries(t, s, list); !errors.Is(err, errSourceInconsistent) {
				t.Errorf("the error is %v, expected %v", err, errSourceInconsistent)
			}
		})
	}
	listed := sourceKey{Name: "key", Versions: []sourceVersion{{ID: "v", ETag: "v"}}}
	if err := (&mockSource{entries: deleted}).startSource(t).checkCurrentVersion(t.Context(), &listed); !errors.Is(err, errSourceInconsistent) {
		t.Errorf("a listed version of a deleted key has error %v, expected %v", err, errSourceInconsistent)
	}
}

func TestSourceMustShowThatItHasNoObjectLock(t *testing.T) {
	for status, isAccepted := range map[int]bool{http.StatusNotFound: true, http.StatusNotImplemented: true, http.StatusForbidden: false, http.StatusBadRequest: false} {
		s := (&mockSource{statuses: map[string]int{"object-lock": status}}).startSource(t)
		if err := s.checkSettings(t.Context(), gateway.Bucket{}); (err == nil) != isAccepted {
			t.Errorf("status %d gives error %v, expected acceptance to be %t", status, err, isAccepted)
		}
	}
}

func TestTagsAreReadWithoutTheirCount(t *testing.T) {
	mock := new(mockSource)
	reader := versionReader{source: mock.startSource(t), name: "key"}
	if tags, err := reader.readTags(t.Context()); err != nil || len(tags) != 1 {
		t.Errorf("the tags are %v with error %v, expected one", tags, err)
	}
	mock.statuses = map[string]int{"tagging": http.StatusForbidden}
	if _, err := reader.readTags(t.Context()); !errors.Is(err, errUnsupported) {
		t.Errorf("refused tags have error %v, expected %v", err, errUnsupported)
	}
}

func TestSourceThatMayLackWritesIsUnavailable(t *testing.T) {
	for _, headers := range []map[string]string{
		{"x-epochstore-role": "primary", "x-epochstore-undrained": "true"}, {"x-epochstore-role": "standby"}, {"x-epochstore-role": "fenced"},
	} {
		s := (&mockSource{headers: headers}).startSource(t)
		_, listingErr := s.findKey(t.Context(), "absent")
		if _, readErr := s.readCurrentState(t.Context(), "absent"); !errors.Is(listingErr, errSourceUnavailable) || !errors.Is(readErr, errSourceUnavailable) {
			t.Errorf("headers %v give the errors %v and %v, expected %v", headers, listingErr, readErr, errSourceUnavailable)
		}
	}
}

func TestUploadersGrantIsKeptOrReported(t *testing.T) {
	s := new(mockSource).startSource(t)
	s.Grantees = map[string]object.UserID{"mapped": "alice"}
	for uploader, expected := range map[string][]object.Grant{"administrator": nil, "unmapped": nil, "mapped": {{Grantee: "alice", Permission: object.PermissionFullControl}}} {
		reader := versionReader{source: s, bucket: gateway.Bucket{Bucket: &control.Bucket{Owner: "owner"}}, name: uploader}
		if grants, err := reader.readGrants(t.Context()); !slices.Equal(grants, expected) || errors.Is(err, errUnsupported) != (uploader == "unmapped") {
			t.Errorf("the upload of %q has grants %v and error %v, expected %v, and an error only if unmapped", uploader, grants, err, expected)
		}
	}
}

// As in MinIO, neither listing has the key beneath another object.
func TestComparisonFindsAKeyThatNoListingHas(t *testing.T) {
	mock := &mockSource{entries: []mockEntry{{"cat", nullVersionID, 1, false}, {"cat/small", nullVersionID, 2, false}}, omitsUnlistedObjects: true}
	mock.isUnlisted = func(entry mockEntry) bool { return entry.key == "cat/small" }
	s := mock.startSource(t)
	var violation error
	if entries, err := readEntries(t, s, s.openCheckedListing("")); err == nil && !slices.Equal(entries, mock.entries) {
		violation = fmt.Errorf("the comparison has %d entries and no error, expected %d", len(entries), len(mock.entries))
	}
	knownbug.ExpectFailure(t, "outside-06-unlisted", violation)
}
