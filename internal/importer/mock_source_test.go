package importer

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
)

// mockEntry is a version or a delete marker of a mockSource.
type mockEntry struct {
	key, id  string
	second   int64
	isMarker bool
}

// mockSource is a read-only bucket. Each option reproduces one deviation from Amazon S3.
type mockSource struct {
	entries []mockEntry // By key, newest first.

	hasRawMarker     bool // As Ceph RGW 16, it encodes the keys but not NextKeyMarker.
	groupsEntries    bool // As SeaweedFS 4.09, it prints the versions of a page before its delete markers.
	walksDirectories bool // As SeaweedFS, it fills a page with a directory's keys before those that extend its name, and then sorts the page.
	normalizesPaths  bool // As SeaweedFS, it cleans the path of a read, and takes a backslash for a slash.
	omitsIsTruncated bool
	omitsETags       bool                       // As SeaweedFS 4.09 does for null versions.
	hasLatestNull    bool                       // As SeaweedFS, it sets IsLatest in every null version.
	isUnlisted       func(entry mockEntry) bool // ListObjectVersions omits the entry.
	headers          map[string]string          // Of every response.
	statuses         map[string]int             // Of the requests with a query parameter.

	omitsUnlistedObjects bool   // ListObjectsV2 applies isUnlisted too.
	omittedObjectPrefix  string // ListObjectsV2 omits the keys with this prefix, as SeaweedFS can after delete markers.
}

func (m *mockSource) startSource(t *testing.T) *source {
	server := httptest.NewServer(m)
	t.Cleanup(server.Close)
	return &source{ImportSource: control.ImportSource{Endpoint: server.URL, Bucket: "bucket", Region: "us-east-1", AccessKeyID: "id"}, secret: "secret", client: server.Client()}
}

func (m *mockSource) isCurrent(index int) bool {
	return index == 0 || m.entries[index-1].key != m.entries[index].key
}

// getPath returns the name by which a listing of versions selects entry.
func (m *mockSource) getPath(entry mockEntry) string {
	if m.walksDirectories && entry.id != nullVersionID {
		return entry.key + versionsSuffix
	}
	return entry.key
}

// ServeHTTP implements http.Handler.
func (m *mockSource) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	for name, value := range m.headers {
		writer.Header().Set(name, value)
	}
	key, query := strings.TrimPrefix(request.URL.Path, "/bucket/"), request.URL.Query()
	for parameter, status := range m.statuses {
		if query.Has(parameter) {
			writer.WriteHeader(status)
			return
		}
	}
	if m.normalizesPaths {
		key = path.Clean("/" + strings.ReplaceAll(key, `\`, "/"))[1:]
	}
	if directory, isEncoded := strings.CutSuffix(key, "__XLDIR__"); isEncoded { // As MinIO.
		key = directory + "/"
	}
	index := slices.IndexFunc(m.entries, func(entry mockEntry) bool { return entry.key == key })
	switch {
	case query.Has("versions"):
		m.listVersions(writer, query)
	case query.Has("list-type"):
		m.listObjects(writer, query)
	case query.Has("tagging"):
		fmt.Fprint(writer, "<Tagging><TagSet><Tag><Key>name</Key><Value>value</Value></Tag></TagSet></Tagging>")
	case query.Has("acl") && key == "":
		fmt.Fprint(writer, "<AccessControlPolicy><Owner><ID>administrator</ID></Owner></AccessControlPolicy>")
	case query.Has("acl"): // The key names its uploader.
		fmt.Fprintf(writer, `<AccessControlPolicy><Owner><ID>%[1]s</ID></Owner><AccessControlList>
			<Grant><Grantee><ID>%[1]s</ID></Grantee><Permission>FULL_CONTROL</Permission></Grant></AccessControlList></AccessControlPolicy>`, key)
	case key == "":
		fmt.Fprint(writer, "<VersioningConfiguration/>")
	case index < 0 || m.entries[index].isMarker:
		writer.WriteHeader(http.StatusNotFound)
	default:
		writer.Header().Set("ETag", strconv.Quote(m.entries[index].id))
		writer.Header().Set("Content-Length", "0")
		writer.Header().Set("X-Amz-Version-Id", m.entries[index].id)
		writer.Header().Set("Last-Modified", time.Unix(m.entries[index].second, 0).UTC().Format(http.TimeFormat))
	}
}

func (m *mockSource) listVersions(writer http.ResponseWriter, query url.Values) {
	length, _ := strconv.Atoi(query.Get("max-keys"))
	keyMarker, idMarker, isPastMarker := query.Get("key-marker"), query.Get("version-id-marker"), false
	var indexes []int
	for index, entry := range m.entries {
		isAfter := entry.key > keyMarker || (entry.key == keyMarker && isPastMarker)
		if isAfter && strings.HasPrefix(m.getPath(entry), query.Get("prefix")) && (m.isUnlisted == nil || !m.isUnlisted(entry)) {
			indexes = append(indexes, index)
		}
		isPastMarker = isPastMarker || (entry.key == keyMarker && entry.id == idMarker)
	}
	if m.walksDirectories {
		getWalkOrder := func(index int) string { return strings.ReplaceAll(m.getPath(m.entries[index]), "/", "\x00") }
		slices.SortStableFunc(indexes, func(x, y int) int { return strings.Compare(getWalkOrder(x), getWalkOrder(y)) })
		slices.Sort(indexes[:min(length, len(indexes))])
	}
	fmt.Fprint(writer, "<ListVersionsResult><EncodingType>url</EncodingType>")
	if len(indexes) > length && !m.omitsIsTruncated {
		last := m.entries[indexes[length-1]]
		if !m.hasRawMarker {
			last.key = url.QueryEscape(last.key)
		}
		fmt.Fprintf(writer, "<IsTruncated>true</IsTruncated><NextKeyMarker>%s</NextKeyMarker><NextVersionIdMarker>%s</NextVersionIdMarker>", last.key, last.id)
	}
	var markers strings.Builder
	for _, index := range indexes[:min(length, len(indexes))] {
		entry := m.entries[index]
		fields := fmt.Sprintf("<Key>%s</Key><VersionId>%s</VersionId><IsLatest>%t</IsLatest><LastModified>%s</LastModified>", url.QueryEscape(entry.key), entry.id,
			m.isCurrent(index) || (m.hasLatestNull && entry.id == nullVersionID), time.Unix(entry.second, 0).UTC().Format(time.RFC3339))
		switch {
		case !entry.isMarker && m.omitsETags:
			fmt.Fprintf(writer, "<Version>%s</Version>", fields)
		case !entry.isMarker:
			fmt.Fprintf(writer, "<Version>%s<ETag>%s</ETag></Version>", fields, entry.id)
		case m.groupsEntries:
			fmt.Fprintf(&markers, "<DeleteMarker>%s</DeleteMarker>", fields)
		default:
			fmt.Fprintf(writer, "<DeleteMarker>%s</DeleteMarker>", fields)
		}
	}
	fmt.Fprint(writer, markers.String(), "</ListVersionsResult>")
}

func (m *mockSource) listObjects(writer http.ResponseWriter, query url.Values) {
	after, keyCount := cmp.Or(query.Get("continuation-token"), query.Get("start-after")), 0
	fmt.Fprint(writer, "<ListBucketResult><EncodingType>url</EncodingType>")
	for index, entry := range m.entries {
		if entry.key <= after || entry.isMarker || !m.isCurrent(index) || (m.omitsUnlistedObjects && m.isUnlisted(entry)) {
			continue
		}
		if m.omittedObjectPrefix != "" && strings.HasPrefix(entry.key, m.omittedObjectPrefix) {
			continue
		}
		fmt.Fprintf(writer, "<Contents><Key>%s</Key></Contents>", url.QueryEscape(entry.key))
		if keyCount++; keyCount == comparisonPageLength {
			fmt.Fprintf(writer, "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", entry.key)
			break
		}
	}
	fmt.Fprint(writer, "</ListBucketResult>")
}
