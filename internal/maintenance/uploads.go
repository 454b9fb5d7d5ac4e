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

func (w *worker) expireUploads(ctx context.Context) error {
	var expired []*shard.ExpireUpload
	deadline := w.options.Now().Add(-uploadTimeout).UnixMilli()
	err := w.Shard.ScanUploads(object.Key{}, func(upload *shard.Upload) bool {
		if upload.CreatedAt < deadline {
			expired = append(expired, &shard.ExpireUpload{Key: upload.Key, ID: upload.ID})
		}
		return true
	})
	for index := 0; index < len(expired) && err == nil; index++ {
		err = w.Commit(ctx, expired[index])
	}
	return err
}
