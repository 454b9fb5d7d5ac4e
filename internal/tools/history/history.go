package history

import (
	"bufio"
	"fmt"
	"io"
	"iter"
	"sync"
	"time"
)

const chunkLength = 1 << 12

// History is an append-only record of operations on one monotonic clock. It is
// safe for concurrent use.
type History struct {
	origin time.Time

	mutex sync.Mutex
	view  view
}

// view is a prefix of a history. Appending never moves or changes its operations.
type view struct {
	chunks []*[chunkLength]Operation
	length int
}

func (v view) getOperation(index int) *Operation {
	return &v.chunks[index/chunkLength][index%chunkLength]
}

// New returns an empty history whose clock starts now.
func New() *History { return &History{origin: time.Now()} }

// GetTime reads the history's clock.
func (h *History) GetTime() time.Duration { return time.Since(h.origin) }

// Append records a finished operation.
func (h *History) Append(operation Operation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.view.length%chunkLength == 0 {
		h.view.chunks = append(h.view.chunks, new([chunkLength]Operation))
	}
	*h.view.getOperation(h.view.length) = operation
	h.view.length++
}

func (h *History) getView() view {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.view
}

// Len returns the number of operations.
func (h *History) Len() int { return h.getView().length }

// All iterates over the operations recorded so far. Callers must not change them.
func (h *History) All() iter.Seq[*Operation] { return h.From(0) }

// From is like All, but skips the operations before index first.
func (h *History) From(first int) iter.Seq[*Operation] {
	return func(yield func(*Operation) bool) {
		recorded := h.getView()
		for index := first; index < recorded.length; index++ {
			if !yield(recorded.getOperation(index)) {
				return
			}
		}
	}
}

// WriteText writes one line per operation to output.
func (h *History) WriteText(output io.Writer) error {
	writer := bufio.NewWriter(output)
	for operation := range h.All() {
		if _, err := fmt.Fprintln(writer, operation); err != nil {
			return err
		}
	}
	return writer.Flush()
}
