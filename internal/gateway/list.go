package gateway

import (
	"context"

	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// ListObjects returns one page of visible objects in key order.
func (g *Gateway) ListObjects(ctx context.Context, bucket Bucket, query ListQuery) (ObjectPage, error) {
	listed, err := g.listEntries(ctx, bucket, query, false)
	page := ObjectPage{IsTruncated: listed.IsTruncated, Objects: make([]ListedObject, 0, len(listed.Entries))}
	for _, entry := range listed.Entries {
		if page.LastName = entry.Position.Name; entry.IsPrefix {
			page.CommonPrefixes = append(page.CommonPrefixes, page.LastName)
		} else {
			page.Objects = append(page.Objects, ListedObject{Name: page.LastName, Size: entry.Size, ETag: entry.ETag, ModifiedAt: entry.Time, Owner: entry.Owner})
		}
	}
	return page, err
}

// ListUploads returns one page of uploads, ordered by key and then by start time.
func (g *Gateway) ListUploads(ctx context.Context, bucket Bucket, query ListQuery) (UploadPage, error) {
	listed, err := g.listEntries(ctx, bucket, query, true)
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

func (g *Gateway) listEntries(ctx context.Context, bucket Bucket, query ListQuery, isUploads bool) (page shardrpc.Page, err error) {
	if query.Limit <= 0 { // S3 never calls an empty page truncated.
		return page, g.ConfirmBucket(ctx, bucket)
	}
	err = g.runRead(ctx, bucket, func(cluster topology.Site) (uint64, error) {
		page, err = g.router.List(ctx, cluster, shardrpc.ListQuery{
			Bucket:    bucket.ID,
			IsUploads: isUploads,
			Prefix:    query.Prefix,
			Delimiter: query.Delimiter,
			After:     shardrpc.ListPosition{Name: query.StartAfter, Upload: query.StartAfterUpload},
			Limit:     query.Limit,
		})
		return page.Revision, err
	})
	return page, err
}
