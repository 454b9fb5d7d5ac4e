package gateway

import (
	"io"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/require"
)

func TestStalledDownloadsAreBoundedAndStarveNoUpload(t *testing.T) {
	runHarness(t, func(h *harness) {
		data := makeData(3 * object.ChunkSize)
		require.Value(h.putData("chunked", data, Condition{}))
		require.Value(h.putData("inline", data[:object.ChunkSize], Condition{}))
		open := func(name string) (io.ReadCloser, error) {
			stored := require.Value(h.GetObject(h.ctx, h.bucket, name))
			return stored.OpenRange(h.ctx, 0, stored.Record.Content.Size)
		}
		var readers []io.ReadCloser
		for range streamBudget / streamBufferSize {
			readers = append(readers, require.Value(open("chunked")))
		}
		h.requireError(getError(open("chunked")), ErrOverloaded)
		for range downloadBudget / object.ChunkSize { // No number of streams takes the memory of photos.
			readers = append(readers, require.Value(open("inline")))
		}
		h.requireError(getError(open("inline")), ErrOverloaded)

		require.Value(h.putData("new", data, Condition{}))
		h.requireError(readers[0].Close(), nil)
		h.requireRange("new", data, 0, len(data))
		for _, reader := range readers {
			h.requireError(reader.Close(), nil)
		}
	})
}
