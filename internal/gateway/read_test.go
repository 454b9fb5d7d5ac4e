package gateway

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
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

// stallingWriter blocks for 10 ms in every period-th write, and then calls onStall.
type stallingWriter struct {
	bytes.Buffer
	period, writeCount int
	onStall            func()
}

func (w *stallingWriter) Write(data []byte) (int, error) {
	if w.writeCount++; w.writeCount%w.period == 0 {
		time.Sleep(10 * time.Millisecond)
		w.onStall()
	}
	return w.Buffer.Write(data)
}

func TestStalledCopyFreesItsReadAheadAndResumes(t *testing.T) {
	runHarness(t, func(h *harness) {
		data := makeData(3*object.ChunkSize + 1000)
		require.Value(h.putData("chunked", data, Condition{}))
		readAhead := h.admission.readAhead
		// Without a read-ahead budget, the reader fetches into the stream's own buffer.
		for _, budget := range []int64{readAheadBudget, object.ChunkSize, streamBufferSize, 0} {
			held, _ := readAhead.Acquire(h.ctx, "", readAheadBudget-budget, time.Minute)
			for _, period := range []int{1, 7, 16} {
				for _, offset := range []int{0, 12345} {
					target := &stallingWriter{period: period, onStall: func() {
						if readAhead.GetDemand() != readAheadBudget-budget {
							t.Fatalf("budget=%d period=%d offset=%d: the stalled copy holds read-ahead memory", budget, period, offset)
						}
					}}
					reader := require.Value(require.Value(h.GetObject(h.ctx, h.bucket, "chunked")).OpenRange(h.ctx, int64(offset), int64(len(data)-offset)))
					count, err := reader.(StallTolerantReader).CopyTo(target, time.Millisecond)
					if err != nil || count != int64(target.Len()) || !bytes.Equal(target.Bytes(), data[offset:]) {
						t.Errorf("budget=%d period=%d offset=%d: CopyTo = %d, %v, expected the %d stored bytes", budget, period, offset, count, err, len(data)-offset)
					}
					require.NoError(t, reader.Close())
				}
			}
			held.Release()
		}
	})
}
