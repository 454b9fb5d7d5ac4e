package gateway

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestCompletionComparesAReplacedPartByItsETag(t *testing.T) {
	runHarness(t, func(h *harness) {
		data := makeData(100)
		completeBesideUpload := func(replacement []byte) error {
			id := require.Value(h.CreateUpload(h.ctx, h.bucket, "key", Metadata{}, object.Checksum{}, Condition{})).UploadID
			part := require.Value(h.UploadPart(h.ctx, h.bucket, "key", id, 1, newBody(data, nil))).Part
			replacePart := func(*Upload, []UploadedPart) (_ object.Checksum, err error) { // It runs between the read of the parts and the commit.
				if replacement != nil {
					_, err = h.UploadPart(h.ctx, h.bucket, "key", id, 1, newBody(replacement, nil))
				}
				replacement = nil
				return object.Checksum{}, err
			}
			return getError(h.CompleteUpload(h.ctx, h.bucket, "key", id, Completion{Parts: []PartReference{{Number: 1, MD5: part.MD5}}, ComputeChecksum: replacePart}))
		}
		h.requireError(completeBesideUpload(makeData(101)), ErrInvalidPart)
		h.requireAbsent("key")
		h.requireError(completeBesideUpload(data), nil)
		h.requireRange("key", data, 0, len(data))
	})
}
