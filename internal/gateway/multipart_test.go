package gateway

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestMultipartUpload(t *testing.T) {
	runHarness(t, func(h *harness) {
		id := require.Value(h.CreateUpload(h.ctx, h.bucket, "key", Metadata{Tags: []object.Pair{{Name: "a", Value: "b"}}}, object.Checksum{}, Condition{})).UploadID
		uploadPart := func(number uint16, data []byte) PartReference {
			return PartReference{Number: number, MD5: require.Value(h.UploadPart(h.ctx, h.bucket, "key", id, number, newBody(data, nil))).Part.MD5}
		}
		complete := func(parts ...PartReference) (WriteResult, error) {
			computeChecksum := func(*Upload, []UploadedPart) (object.Checksum, error) { return object.Checksum{}, nil }
			return h.CompleteUpload(h.ctx, h.bucket, "key", id, Completion{Parts: parts, Condition: Condition{IfAbsent: true}, ComputeChecksum: computeChecksum})
		}
		firstData, lastData := makeData(MinPartSize+3), makeData(100)
		replaced := uploadPart(1, lastData)
		first, empty, last := uploadPart(1, firstData), uploadPart(2, nil), uploadPart(9, lastData)
		if page := require.Value(h.ListParts(h.ctx, h.bucket, "key", id, 1, 1)); !page.IsTruncated || len(page.Parts) != 1 || page.Parts[0].Number != 2 {
			t.Fatalf("page after part 1 is %+v, expected part 2 and more", page)
		}

		h.requireError(getError(complete(last, first)), ErrInvalidPartOrder)
		h.requireError(getError(complete(replaced, last)), ErrInvalidPart)
		h.requireError(getError(complete(first, empty, last)), ErrPartTooSmall)
		h.requireAbsent("key")

		result := require.Value(complete(first, last))
		if repeated := require.Value(complete(first, last)); repeated.Version != result.Version || repeated.ETag != result.ETag || !strings.HasSuffix(result.ETag, "-2") {
			t.Fatalf("completion gives %+v and then %+v, expected equal results for two parts", result, repeated)
		}
		h.requireError(getError(complete(first)), ErrNoSuchUpload)
		h.requireError(getError(h.AbortUpload(h.ctx, h.bucket, "key", id)), ErrNoSuchUpload)

		data := slices.Concat(firstData, lastData)
		h.requireRange("key", data, 0, len(data))
		h.requireRange("key", data, len(firstData)-5, 10)
		h.requireRange("key", data, len(firstData)+1, 10)
		if tags := require.Value(h.HeadObject(h.ctx, h.bucket, "key")).Tags.Values; len(tags) != 1 {
			t.Fatalf("object has tags %v, expected the one given at creation", tags)
		}
	})
}
