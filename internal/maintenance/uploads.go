package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	uploadInterval = 10 * time.Second
	// uploadTimeout is the age at which an incomplete multipart upload is aborted.
	uploadTimeout = 7 * 24 * time.Hour
)

// abortAbandonedUploads runs only on the primary. Its aborts replicate.
func (w *worker) abortAbandonedUploads(ctx context.Context) error {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	for from := new(object.Key); from != nil && w.Shard.HoldsEpoch(); {
		var uploads []shard.Upload
		err := w.options.Scheduler.RunSlice(ctx, func() (err error) {
			uploads, from, err = w.Shard.ListUploads(*from)
			return err
		})
		for index := 0; index < len(uploads) && err == nil; index++ {
			err = w.abortIfAbandoned(ctx, &uploads[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// abortIfAbandoned aborts upload if it is older than uploadTimeout, or its bucket has been deleted.
// A lifecycle rule for the upload replaces uploadTimeout.
func (w *worker) abortIfAbandoned(ctx context.Context, upload *shard.Upload) error {
	configuration := w.options.GetConfiguration()
	bucket := configuration.FindBucketByID(upload.Key.Bucket)
	if bucket == nil && configuration.HasDeletedBucket(upload.Key.Bucket) {
		return w.Commit(ctx, &shard.ExpireUpload{Key: upload.Key, ID: upload.ID, Time: w.options.Now().UnixMilli()})
	}
	if bucket == nil || !w.holdsActiveEpoch(configuration) || configuration.FindUndrainedKeys(bucket).ContainsKey(upload.Key) {
		return nil
	}
	expiresAt := upload.CreatedAt + uploadTimeout.Milliseconds()
	if expiry := bucket.Lifecycle.FindUploadExpiry(upload.Key.Name, upload.CreatedAt); expiry.Rule != nil {
		expiresAt = expiry.Time
	}
	if now, err := w.options.Control.ReadMajorityTime(ctx); err != nil || now.Earliest.UnixMilli() < expiresAt {
		return err
	}
	return w.commitExpiries(ctx, configuration, bucket, shard.Expiry{Key: upload.Key, UploadID: &upload.ID})
}

// convertLocalUploads makes the uploads of the first storage format replicate.
func (w *worker) convertLocalUploads(ctx context.Context) error {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	uploads, err := w.Shard.ListLocalUploads(nil)
	for index := 0; index < len(uploads) && err == nil; index++ {
		upload := &uploads[index]
		if err = w.abortIfAbandoned(ctx, upload); err == nil && w.Shard.HoldsEpoch() {
			err = w.Commit(ctx, &shard.ConvertUpload{Key: upload.Key, ID: upload.ID, Time: w.options.Now().UnixMilli()})
		}
	}
	return err
}

// removeObsoleteParts removes the parts of completed and aborted uploads.
func (w *worker) removeObsoleteParts(ctx context.Context) error {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	stable, err := w.getStableVersion()
	for from := new(object.Key); from != nil && err == nil; {
		command := shard.RemoveParts{Stable: stable}
		err = w.options.Scheduler.RunSlice(ctx, func() (err error) {
			command.Parts, from, err = w.Shard.ListObsoleteParts(*from, stable)
			return err
		})
		if err == nil && len(command.Parts) > 0 {
			err = w.Commit(ctx, &command)
		}
	}
	return err
}
