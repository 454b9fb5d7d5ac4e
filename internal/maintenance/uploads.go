package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	uploadInterval = time.Hour
	// uploadTimeout is the age at which an incomplete multipart upload is discarded.
	uploadTimeout = 7 * 24 * time.Hour
)

// expireUploads aborts abandoned uploads, and converts those of the first storage format to records.
func (w *worker) expireUploads(ctx context.Context) error {
	local, err := w.Shard.ListLocalUploads(nil)
	if err != nil {
		return err
	}
	for _, upload := range local {
		if err := w.Commit(ctx, &shard.ConvertUpload{Key: upload.Key, ID: upload.ID, Time: w.options.Now().UnixMilli()}); err != nil {
			return err
		}
	}
	for from := new(object.Key); from != nil; {
		var uploads []shard.Upload
		if uploads, from, err = w.Shard.ListUploads(*from); err != nil {
			return err
		}
		local = append(local, uploads...)
	}
	for _, upload := range local {
		if now := w.options.Now(); err == nil && now.Sub(time.UnixMilli(upload.CreatedAt)) > uploadTimeout {
			err = w.Commit(ctx, &shard.ExpireUpload{Key: upload.Key, ID: upload.ID, Time: now.UnixMilli()})
		}
	}
	return err
}
