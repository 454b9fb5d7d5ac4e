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
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// listingConcurrency is the number of listings that ListFinalVersions runs at once.
	listingConcurrency = 64
	// listedKeyStride bounds the listings of single keys, each of which asks every shard.
	listedKeyStride = 64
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
// With hasOldObjects it must follow ReadFinalState, lists each key alone but for those of inferSingleVersions, and omits an empty
// version beneath the others. Otherwise the names must be results of GetScatteredKeyName.
func (d *Driver) ListFinalVersions(ctx context.Context, hasOldObjects bool) (*history.FinalVersions, error) {
	keyCount := len(d.findWrittenRegisters())
	final := &history.FinalVersions{HashETag: func(body history.Value) history.VersionHash {
		if body == history.CorruptValue {
			return 0
		}
		return history.HashVersionText(fmt.Appendf(nil, `"%x"`, md5.Sum(d.bodies.appendBody(nil, body, d.options.GetBodySize(body)))))
	}}
	for _, cluster := range topology.Clusters {
		final.Listed[cluster] = make([][]history.ListedVersion, keyCount)
	}
	keys := make(map[string]uint32, keyCount)
	for key := range uint32(keyCount) {
		keys[d.options.GetKeyName(key)] = key
	}
	var prefixes []string
	if hasOldObjects {
		isInferred := d.inferSingleVersions(final, keyCount)
		maps.DeleteFunc(keys, func(_ string, key uint32) bool { return isInferred[key] })
		prefixes = slices.Collect(maps.Keys(keys))
	} else {
		for digit := range 16 {
			prefixes = append(prefixes, fmt.Sprintf("%s%x", scatteredKeyPrefix, digit))
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listingConcurrency)
	for _, cluster := range topology.Clusters {
		listed := final.Listed[cluster]
		for _, prefix := range prefixes {
			group.Go(func() error {
				return d.listVersions(ctx, cluster, prefix, func(name string, version history.ObjectVersion) {
					isOldObject := hasOldObjects && version.ETag == emptyETag && !version.IsLatest
					if key, found := keys[name]; found && !isOldObject {
						id, etag := history.HashVersionText([]byte(version.ID)), history.HashVersionText([]byte(version.ETag))
						listed[key] = append(listed[key], history.ListedVersion{ID: id, ETag: etag, IsLatest: version.IsLatest})
					}
				})
			})
		}
	}
	return final, group.Wait()
}

// inferSingleVersions takes the listing of a key from its final reads, if its only write is an acknowledged upload. That checks
// the version, but not that no other lies beneath it. So one in listedKeyStride of those keys is left to a listing.
func (d *Driver) inferSingleVersions(final *history.FinalVersions, keyCount int) (isInferred []bool) {
	isInferred, isWritten := make([]bool, keyCount), make([]bool, keyCount)
	for operation := range d.history.All() {
		if key := operation.Key; operation.Kind.IsWrite() {
			isInferred[key], isWritten[key] = !isWritten[key] && operation.Kind.IsUpload() && operation.IsAcknowledgedWrite() && key%listedKeyStride != 0, true
		}
	}
	for read := range d.history.All() {
		if read.IsFinal && read.Kind == history.Get && read.Outcome == history.Succeeded && isInferred[read.Key] {
			final.Listed[read.Cluster][read.Key] = []history.ListedVersion{{ID: read.VersionID, ETag: final.HashETag(read.Values[history.ContentIndex]), IsLatest: true}}
		}
	}
	return isInferred
}

// listVersions visits the versions and delete markers under prefix. It repeats a failed request on the next node.
func (d *Driver) listVersions(ctx context.Context, cluster topology.Site, prefix string, visit func(name string, version history.ObjectVersion)) error {
	current, page := exchange{driver: d}, versionPage{IsTruncated: true}
	for node, failureCount := 0, 0; page.IsTruncated && ctx.Err() == nil; node++ {
		query := "prefix=" + s3client.EscapeQueryValue(prefix)
		if page.NextKeyMarker != "" {
			query = "key-marker=" + s3client.EscapeQueryValue(page.NextKeyMarker) + "&" + query + "&version-id-marker=" + page.NextVersionID
		}
		current.client = d.clients[cluster][node%len(d.clients[cluster])]
		current.beginRequest(http.MethodGet, "", query+"&versions=")
		err := current.sendPreparatoryRequest()
		if answering := string(current.response.Header.Peek("X-Epochstore-Cluster")); err == nil && answering != cluster.String() {
			err = errors.New("the request was forwarded to cluster " + answering)
		}
		if err == nil {
			page = versionPage{}
			if err := xml.Unmarshal(current.response.Body, &page); err != nil {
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
