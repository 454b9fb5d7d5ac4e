package workload

import (
	"context"
	"crypto/md5"
	"encoding/xml"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// ListFinalVersions runs this many listings at once for each node of each cluster.
	rangeListingsPerNode, keyListingsPerNode = 8, 128
	// entriesPerListingCost is the number of further entries that double the CPU time of a listing, which asks every node.
	entriesPerListingCost = 10
	entriesPerPage        = 1000
)

// emptyETag is that of an old object. No upload of a Driver is empty, because its body identifies it.
var emptyETag = fmt.Sprintf(`"%x"`, md5.Sum(nil))

// EnableVersioning enables versioning of the bucket through the first node of cluster.
func (d *Driver) EnableVersioning(cluster topology.Site) error {
	current := exchange{driver: d, client: d.clients[cluster][0]}
	current.beginVersioningRequest("Enabled")
	if err := current.sendPreparatoryRequest(); err != nil {
		return fmt.Errorf("enable versioning of bucket %q on cluster %v: %w", d.options.Bucket, cluster, err)
	}
	return nil
}

// versionPage is a reply to ListObjectVersions.
type versionPage struct {
	IsTruncated   bool
	NextKeyMarker string
	NextVersionID string `xml:"NextVersionIdMarker"`
	Elements      []struct {
		Key string
		history.ObjectVersion
	} `xml:",any"`
}

// ListFinalVersions lists the versions of every key that was ever written, on both clusters. Call it when ReadFinalState may be called.
// If the bucket began with oldObjectCount objects, it omits an empty version beneath the others.
func (d *Driver) ListFinalVersions(ctx context.Context, oldObjectCount int) (*history.FinalVersions, error) {
	keyCount := len(d.findWrittenRegisters())
	keys := make(map[string]uint32, keyCount)
	for key := range uint32(keyCount) {
		keys[d.options.GetKeyName(key)] = key
	}
	prefixes, listingsPerNode := planListings(slices.Collect(maps.Keys(keys)), oldObjectCount)
	final := &history.FinalVersions{HashETag: func(body history.Value) history.VersionHash {
		if body == history.CorruptValue {
			return 0
		}
		return history.HashVersionText(fmt.Appendf(nil, `"%x"`, md5.Sum(d.bodies.appendBody(nil, body, d.options.GetBodySize(body)))))
	}}
	group, ctx := errgroup.WithContext(ctx)
	for _, cluster := range topology.Clusters {
		listed := make([][]history.ListedVersion, keyCount)
		final.Listed[cluster] = listed
		addVersion := func(name string, version history.ObjectVersion) {
			isOldObject := oldObjectCount > 0 && version.ETag == emptyETag && !version.IsLatest
			if key, found := keys[name]; found && !isOldObject {
				id, etag := history.HashVersionText([]byte(version.ID)), history.HashVersionText([]byte(version.ETag))
				listed[key] = append(listed[key], history.ListedVersion{ID: id, ETag: etag, IsLatest: version.IsLatest})
			}
		}
		var startedCount atomic.Int64
		for range listingsPerNode * len(d.clients[cluster]) {
			group.Go(func() error {
				current := exchange{driver: d}
				for index := startedCount.Add(1) - 1; index < int64(len(prefixes)); index = startedCount.Add(1) - 1 {
					if err := current.listVersions(ctx, cluster, int(index), prefixes[index], addVersion); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return final, group.Wait()
}

// planListings returns prefixes of which exactly one matches each of names, and modifies names. All names, and those of the old
// objects, are scatteredKeyPrefix and 16 evenly spread hexadecimal digits. Where names are sparse among old objects, each is its own prefix.
func planListings(names []string, oldObjectCount int) (prefixes []string, listingsPerNode int) {
	if oldObjectCount > entriesPerListingCost*len(names) {
		return names, keyListingsPerNode
	}
	length := len(scatteredKeyPrefix) + 1
	for entryCount := (oldObjectCount + len(names)) / 16; entryCount > 4*entriesPerPage; entryCount /= 16 {
		length++
	}
	for index, name := range names {
		names[index] = name[:length]
	}
	slices.Sort(names)
	return slices.Compact(names), rangeListingsPerNode
}

// listVersions visits the versions and delete markers under prefix. It starts at firstNode, and sends each further request to the next node.
func (e *exchange) listVersions(ctx context.Context, cluster topology.Site, firstNode int, prefix string, visit func(name string, version history.ObjectVersion)) error {
	clients, page := e.driver.clients[cluster], versionPage{IsTruncated: true}
	for node, failureCount := firstNode, 0; page.IsTruncated && ctx.Err() == nil; node++ {
		query := "prefix=" + s3client.EscapeQueryValue(prefix)
		if page.NextKeyMarker != "" {
			query = "key-marker=" + s3client.EscapeQueryValue(page.NextKeyMarker) + "&" + query + "&version-id-marker=" + page.NextVersionID
		}
		e.client = clients[node%len(clients)]
		e.beginRequest(http.MethodGet, "", query+"&versions=")
		err := e.sendPreparatoryRequest()
		if answering := string(e.response.Header.Peek("X-Epochstore-Cluster")); err == nil && answering != cluster.String() {
			err = errors.New("the request was forwarded to cluster " + answering)
		}
		if err == nil {
			page = versionPage{}
			if err := xml.Unmarshal(e.response.Body, &page); err != nil {
				return fmt.Errorf("decode the versions under %q of cluster %v: %w", prefix, cluster, err)
			}
			for _, element := range page.Elements {
				if element.ID != "" {
					visit(element.Key, element.ObjectVersion)
				}
			}
		} else if failureCount++; failureCount == maxAttemptCount {
			return fmt.Errorf("list the versions under %q of cluster %v: %w", prefix, cluster, err)
		} else {
			time.Sleep(retryInterval)
		}
	}
	return ctx.Err()
}
