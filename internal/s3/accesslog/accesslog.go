// Package accesslog appends lines to a file without ever making a request wait for the disk.
package accesslog

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

const (
	flushInterval = 250 * time.Millisecond
	// maxBufferedBytes holds about ten seconds of a node's peak rate.
	maxBufferedBytes = 16 << 20
)

// Writer buffers lines and appends them in the background. It opens the file
// for each append, so that a log can be rotated by renaming it.
type Writer struct {
	path    string
	logger  *slog.Logger
	closing chan struct{}
	flusher sync.WaitGroup

	mutex     sync.Mutex
	buffer    []byte
	lineCount uint64 // In buffer.

	droppedCount atomic.Uint64

	// Only the flusher uses these.
	spare     []byte
	isFailing bool
}

// Open creates the file at path, and its directory, if they do not exist.
func Open(path string, logger *slog.Logger) (*Writer, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	if err := appendToFile(path, nil); err != nil {
		return nil, err
	}
	w := &Writer{path: path, logger: logger, closing: make(chan struct{})}
	w.flusher.Go(w.runFlusher)
	return w, nil
}

// Write buffers one line, or drops it if the disk is too far behind. It never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.buffer)+len(line) > maxBufferedBytes {
		w.droppedCount.Add(1)
	} else {
		w.buffer = append(w.buffer, line...)
		w.lineCount++
	}
	return len(line), nil
}

// CountDroppedLines returns the number of lines lost to a slow or failing disk.
func (w *Writer) CountDroppedLines() uint64 { return w.droppedCount.Load() }

// Close appends the buffered lines.
func (w *Writer) Close() {
	close(w.closing)
	w.flusher.Wait()
}

func (w *Writer) runFlusher() {
	defer w.flushBuffer()
	for ticks := time.Tick(flushInterval); ; {
		select {
		case <-ticks:
			w.flushBuffer()
		case <-w.closing:
			return
		}
	}
}

func (w *Writer) flushBuffer() {
	w.mutex.Lock()
	lineCount := w.lineCount
	w.buffer, w.spare, w.lineCount = w.spare[:0], w.buffer, 0
	w.mutex.Unlock()
	if lineCount == 0 {
		return
	}
	err := appendToFile(w.path, w.spare)
	if err != nil {
		w.droppedCount.Add(lineCount)
		if !w.isFailing {
			w.logger.Error("cannot write the access log", "error", err)
		}
	}
	w.isFailing = err != nil
}

func appendToFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}
