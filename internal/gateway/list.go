package gateway

import (
	"context"

	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// ListObjects returns one page of visible objects in key order.
func (g *Gateway) ListObjects(ctx context.Context, bucket Bucket, query ListQuery) (ObjectPage, error) {
	if bucket.IsVersioned() {
		return g.listObjects(ctx, bucket, query, shardrpc.CurrentVersions)
	}
	return g.listObjects(ctx, bucket, query, shardrpc.NullVersions)
}

// ListVersions returns one page of versions and delete markers, ordered by key and then newest first.
func (g *Gateway) ListVersions(ctx context.Context, bucket Bucket, query ListQuery) (ObjectPage, error) {
	return g.listObjects(ctx, bucket, query, shardrpc.AllVersions)
}

func (g *Gateway) listObjects(ctx context.Context, bucket Bucket, query ListQuery, scope shardrpc.VersionScope) (ObjectPage, error) {
	listed, err := g.listEntries(ctx, bucket, query, false, scope)
	page := ObjectPage{IsTruncated: listed.IsTruncated, Objects: make([]ListedObject, 0, len(listed.Entries))}
	for _, entry := range listed.Entries {
		if page.LastName, page.LastVersion = entry.Position.Name, entry.Position.Version; entry.IsPrefix {
			page.CommonPrefixes = append(page.CommonPrefixes, page.LastName)
		} else {
			page.Objects = append(page.Objects, ListedObject{
				Name: page.LastName, Size: entry.Size, ETag: entry.ETag, ModifiedAt: entry.Time, Owner: entry.Owner,
				Version: page.LastVersion, IsLatest: entry.IsLatest,
			})
		}
	}
	return page, err
}

// ListUploads returns one page of uploads, ordered by key and then by start time.
func (g *Gateway) ListUploads(ctx context.Context, bucket Bucket, query ListQuery) (UploadPage, error) {
	listed, err := g.listEntries(ctx, bucket, query, true, shardrpc.NullVersions)
	page := UploadPage{IsTruncated: listed.IsTruncated}
	for _, entry := range listed.Entries {
		if page.LastName, page.LastUpload = entry.Position.Name, entry.Position.Upload; entry.IsPrefix {
			page.CommonPrefixes = append(page.CommonPrefixes, page.LastName)
		} else {
			page.Uploads = append(page.Uploads, ListedUpload{Name: page.LastName, ID: *page.LastUpload, InitiatedAt: entry.Time, Owner: entry.Owner})
		}
	}
	return page, err
}

func (g *Gateway) listEntries(ctx context.Context, bucket Bucket, query ListQuery, isUploads bool, scope shardrpc.VersionScope) (page shardrpc.Page, err error) {
	if query.Limit <= 0 { // S3 never calls an empty page truncated.
		return page, g.ConfirmBucket(ctx, bucket)
	}
	err = g.runListing(ctx, bucket, computeListingCost(query.Limit), func(read readScope) (readEvidence, error) {
		page, err = g.router.List(ctx, read.cluster, shardrpc.ListQuery{
			Bucket:    bucket.ID,
			IsUploads: isUploads,
			Versions:  scope,
			Prefix:    query.Prefix,
			Delimiter: query.Delimiter,
			After:     shardrpc.ListPosition{Name: query.StartAfter, Upload: query.StartAfterUpload, Version: query.StartAfterVersion},
			Limit:     query.Limit,
		})
		return readEvidence{page.Revision, read.findListingEpoch()}, err
	})
	return page, err
}
