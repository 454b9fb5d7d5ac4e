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
			stored := require.Value(h.GetVersion(h.ctx, h.bucket, name, object.CurrentVersionID, SelectWholeBody))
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

func TestDownloadsShareReadAhead(t *testing.T) {
	runHarness(t, func(h *harness) {
		const streamCount, chunkCount = 20, 12
		require.Value(h.putData("video", makeData(chunkCount*object.ChunkSize), Condition{}))
		var readers []*rangeReader
		for range streamCount {
			stored := require.Value(h.GetVersion(h.ctx, h.bucket, "video", object.CurrentVersionID, SelectWholeBody))
			reader := require.Value(stored.OpenRange(h.ctx, 0, stored.Record.Content.Size))
			defer reader.Close()
			readers = append(readers, reader.(*rangeReader))
		}
		for range initialReadAheadChunks {
			for _, reader := range readers {
				require.Value(io.CopyN(io.Discard, reader, object.ChunkSize))
			}
		}
		for index, reader := range readers {
			if size := len(reader.fetches[0].data); size != object.ChunkSize {
				t.Errorf("download %d fetches %d bytes at a time, expected a whole chunk", index, size)
			}
		}
	})
}
