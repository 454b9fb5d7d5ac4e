package segmentlog

import (
	"cmp"
	"errors"
	"iter"
	"math/bits"
	"slices"
	"sync"
	"syscall"

	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
)

const (
	// pageSize is the unit in which a file becomes unreadable.
	pageSize = 4 << 10
	// chunkSize keeps a scan within the CPU's cache, and lets a pageSet describe a chunk.
	chunkSize = 64 * pageSize
	// readAheadChunkCount chunks are read and decrypted concurrently with the scan (journal/encryption-at-rest.md).
	readAheadChunkCount = 6
	maxCachedChunkCount = 2 * readAheadChunkCount
)

var chunkBuffers = sync.Pool{New: func() any { return new([2][chunkSize]byte) }}

// pageSet has a bit for each page of a chunk.
type pageSet uint64

// chunk is an aligned part of a segment. Its goroutine owns it until loaded is closed.
type chunk struct {
	index             int
	buffers           *[2][chunkSize]byte
	stored, plaintext []byte // The same slice in a plaintext file.
	unreadablePages   pageSet
	err               error
	loaded            chan struct{}
}

// chunkReader reads a segment file. A page that fails with EIO reads as zeros, which no checksum accepts.
type chunkReader struct {
	file encryptedfs.StoredFile
	size int

	current *chunk
	chunks  []*chunk // From the least recently used.
	joined  []byte   // The latest range that spanned chunks.
	// unreadablePages is by chunk index. A failing read can take seconds, so none is repeated.
	unreadablePages map[int]pageSet
	// readError is a failure other than EIO. It makes the file appear to end, and voids the result of the scan.
	readError error
}

// read returns length bytes at offset, which are valid until the next read, or nil if the file ends before.
func (r *chunkReader) read(offset, length int) []byte { return r.readRange(offset, length, false) }

// readStored is read without decryption.
func (r *chunkReader) readStored(offset, length int) []byte { return r.readRange(offset, length, true) }

func (r *chunkReader) readRange(offset, length int, isStored bool) []byte {
	if offset+length > r.size || r.readError != nil {
		return nil
	}
	if length == 0 {
		return []byte{}
	}
	for r.joined = r.joined[:0]; len(r.joined) < length; {
		start := offset + len(r.joined)
		if r.current == nil || r.current.index != start/chunkSize {
			if r.selectChunk(start / chunkSize); r.readError != nil {
				return nil
			}
		}
		data := r.current.plaintext
		if isStored {
			data = r.current.stored
		}
		if data = data[start%chunkSize:]; len(r.joined) == 0 && len(data) >= length {
			return data[:length:length]
		}
		r.joined = append(r.joined, data[:min(len(data), length-len(r.joined))]...)
	}
	return r.joined[:length:length]
}

// selectChunk sets current. It reads ahead unless the scan has jumped.
func (r *chunkReader) selectChunk(index int) {
	isSequential := r.current == nil || (r.current.index < index && index <= r.current.index+readAheadChunkCount)
	r.current = r.startLoading(index)
	for next := index + 1; isSequential && next <= index+readAheadChunkCount && next*chunkSize < r.size; next++ {
		r.startLoading(next)
	}
	r.waitForChunk(r.current)
}

// startLoading makes the chunk at index the most recently used one.
func (r *chunkReader) startLoading(index int) *chunk {
	if position := slices.IndexFunc(r.chunks, func(c *chunk) bool { return c.index == index }); position >= 0 {
		found := r.chunks[position]
		r.chunks = append(slices.Delete(r.chunks, position, position+1), found)
		return found
	}
	r.releaseChunks(maxCachedChunkCount - 1)
	added := &chunk{index: index, buffers: chunkBuffers.Get().(*[2][chunkSize]byte), unreadablePages: r.unreadablePages[index], loaded: make(chan struct{})}
	r.chunks = append(r.chunks, added)
	go added.load(r.file, min(chunkSize, r.size-index*chunkSize))
	return added
}

func (r *chunkReader) waitForChunk(c *chunk) {
	<-c.loaded
	if r.readError = cmp.Or(r.readError, c.err); c.unreadablePages != 0 {
		r.unreadablePages[c.index] = c.unreadablePages
	}
}

// releaseChunks leaves the keptCount most recently used chunks. After zero, no read is in progress and none may follow.
func (r *chunkReader) releaseChunks(keptCount int) {
	for len(r.chunks) > keptCount {
		r.waitForChunk(r.chunks[0])
		chunkBuffers.Put(r.chunks[0].buffers)
		r.chunks = slices.Delete(r.chunks, 0, 1)
	}
}

func (c *chunk) load(file encryptedfs.StoredFile, length int) {
	defer close(c.loaded)
	c.stored, c.plaintext = c.buffers[0][:length], c.buffers[0][:length]
	if c.err = c.readPages(file); file.Cipher != nil {
		c.plaintext = c.buffers[1][:length]
		file.Cipher.XORKeyStreamAt(c.plaintext, c.stored, int64(c.index*chunkSize))
	}
	for offset, pageLength := range splitAtPages(0, length) {
		if c.unreadablePages.hasOffset(offset) {
			clear(c.stored[offset:][:pageLength])
			clear(c.plaintext[offset:][:pageLength])
		}
	}
}

func (c *chunk) readPages(file encryptedfs.StoredFile) error {
	start := int64(c.index * chunkSize)
	if c.unreadablePages == 0 {
		if _, err := file.ReadAt(c.stored, start); !errors.Is(err, syscall.EIO) {
			return err
		}
	}
	for offset, length := range splitAtPages(0, len(c.stored)) {
		if c.unreadablePages.hasOffset(offset) {
			continue
		}
		if _, err := file.ReadAt(c.stored[offset:][:length], start+int64(offset)); errors.Is(err, syscall.EIO) {
			c.unreadablePages |= 1 << (offset / pageSize)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// hasOffset takes an offset in the chunk or in the segment.
func (p pageSet) hasOffset(offset int) bool { return p>>(offset%chunkSize/pageSize)&1 != 0 }

// isUnreadable reports whether a read has failed in the page of offset.
func (r *chunkReader) isUnreadable(offset int) bool {
	return r.unreadablePages[offset/chunkSize].hasOffset(offset)
}

// isReadableFrom reports whether no read has failed in the page of offset or a later one.
func (r *chunkReader) isReadableFrom(offset int) bool {
	for index, pages := range r.unreadablePages {
		if end := index*chunkSize + bits.Len64(uint64(pages))*pageSize; end > offset {
			return false
		}
	}
	return true
}

// splitAtPages yields the offset and length of each part of [start, end) that lies in one page.
func splitAtPages(start, end int) iter.Seq2[int, int] {
	return func(yield func(offset, length int) bool) {
		for offset := start; offset < end; {
			length := min(end-offset, pageSize-offset%pageSize)
			if !yield(offset, length) {
				return
			}
			offset += length
		}
	}
}
