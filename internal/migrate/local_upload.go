package migrate

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/blobtable"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
)

//msgp:ignore LocalUploads

// A local upload is a multipart upload in the first storage format: rows without versions, which
// do not replicate. Only log entries of that format create one. It keeps working as it is
// until the primary converts it to records.

// The refusals of LocalUploads. None has had an effect.
var (
	ErrNoSuchUpload  = errors.New("the local upload does not exist")
	ErrInvalidPart   = errors.New("a part has been replaced or is absent")
	ErrMissingChunks = errors.New("the part's blob is incomplete")
)

// LocalUploads changes the local uploads of a shard in one batch.
type LocalUploads struct {
	Batch *rowcodec.Batch
	Blobs *blobtable.Transaction
}

// PutPart adds a part to an upload, and replaces one of the same number.
func (u LocalUploads) PutPart(key object.Key, id object.UploadID, uploaded *object.UploadedPart) error {
	var upload object.Upload
	uploadKey := rowkey.MakeLocalUpload(key, id)
	if found, err := rowcodec.GetValue(u.Batch, uploadKey, &upload); err != nil || !found {
		return cmp.Or(err, ErrNoSuchUpload)
	}
	if isComplete, err := u.Blobs.Reference([]object.Part{uploaded.Part}); err != nil || !isComplete {
		return cmp.Or(err, ErrMissingChunks)
	}
	if err := u.removePart(id, uploaded.Part.Number, true); err != nil {
		return err
	}
	u.Batch.SetValue(rowkey.MakeLocalPart(id, uploaded.Part.Number), uploaded)
	upload.MaxPartNumber = max(upload.MaxPartNumber, uploaded.Part.Number)
	u.Batch.SetValue(uploadKey, &upload)
	return nil
}

func (u LocalUploads) removePart(id object.UploadID, number uint16, releasesBlob bool) error {
	var uploaded object.UploadedPart
	partKey := rowkey.MakeLocalPart(id, number)
	if found, err := rowcodec.GetValue(u.Batch, partKey, &uploaded); err != nil || !found {
		return err
	}
	u.Batch.Delete(partKey)
	if !releasesBlob {
		return nil
	}
	return u.Blobs.Release([]object.Part{uploaded.Part})
}

// Remove ends an upload. The blobs of keptParts stay referenced, for the
// completed object; the others are released.
func (u LocalUploads) Remove(key object.Key, id object.UploadID, keptParts []object.Part) error {
	var upload object.Upload
	uploadKey := rowkey.MakeLocalUpload(key, id)
	if found, err := rowcodec.GetValue(u.Batch, uploadKey, &upload); err != nil || !found {
		return cmp.Or(err, ErrNoSuchUpload)
	}
	isKept := make(map[uint16]bool, len(keptParts))
	for _, part := range keptParts {
		var uploaded object.UploadedPart
		if found, err := rowcodec.GetValue(u.Batch, rowkey.MakeLocalPart(id, part.Number), &uploaded); err != nil || !found || uploaded.Part.Blob != part.Blob {
			return cmp.Or(err, ErrInvalidPart)
		}
		isKept[part.Number] = true
	}
	for index := range upload.MaxPartNumber {
		if err := u.removePart(id, index+1, !isKept[index+1]); err != nil {
			return err
		}
	}
	u.Batch.Delete(uploadKey)
	return nil
}

// ReadLocalUpload returns an upload and up to limit of its parts with numbers above after, or nil.
func ReadLocalUpload(table rowcodec.Reader, key object.Key, id object.UploadID, after uint16, limit int) (*object.Upload, []object.UploadedPart, error) {
	if _, found, err := table.Get(rowkey.MakeLocalUpload(key, id)); err != nil || !found {
		return nil, nil, err
	}
	var parts []object.UploadedPart
	lower := rowkey.MakeLocalPart(id, after)
	err := rowcodec.ScanValues(table, append(lower, 0), rowkey.MakeUpperBound(bytes.Clone(lower[:1+len(id)])), func(_ []byte, part *object.UploadedPart) bool {
		if len(parts) < limit {
			parts = append(parts, *part)
		}
		return len(parts) < limit
	})
	if err != nil {
		return nil, nil, err
	}
	upload := new(object.Upload)
	if found, err := rowcodec.GetValue(table, rowkey.MakeLocalUpload(key, id), upload); err != nil || !found {
		return nil, nil, err
	}
	return upload, parts, nil
}

// ListLocalUploads returns the local uploads under prefix, or all of them if prefix is nil, ordered by key and ID.
func ListLocalUploads(table rowcodec.Reader, prefix *object.Key) ([]object.Upload, error) {
	lower := []byte{rowkey.PrefixLocalUpload}
	if prefix != nil {
		lower = rowkey.AppendObject(nil, rowkey.PrefixLocalUpload, *prefix)
	}
	var uploads []object.Upload
	err := rowcodec.ScanValues(table, lower, rowkey.MakeUpperBound(lower), func(_ []byte, upload *object.Upload) bool {
		if prefix == nil || strings.HasPrefix(upload.Key.Name, prefix.Name) { // A name may contain the zero that precedes the ID.
			uploads = append(uploads, *upload)
		}
		return true
	})
	slices.SortStableFunc(uploads, func(x, y object.Upload) int { return x.Key.Compare(y.Key) })
	return uploads, err
}
