package transport

import (
	"bytes"
	"errors"
	"io"
	"testing"
)

func TestLongSendQueueAllocatesLittleMoreThanItsFrames(t *testing.T) {
	var pool bufferPool
	var queue sendQueue
	parts := [][]byte{make([]byte, 64<<10)}
	allocatedBytes, previousCapacity := 0, 0
	for queue.byteCount <= maxQueueSize/2 {
		size := queue.addFrame(&pool, frameHeader{kind: frameMessage}, parts)
		if capacity := cap(queue.lastSegment); capacity != previousCapacity || len(queue.lastSegment) == size {
			allocatedBytes, previousCapacity = allocatedBytes+capacity, capacity
		}
	}
	if limit := queue.byteCount * 3 / 2; allocatedBytes > limit {
		t.Errorf("a queue of %d bytes allocated %d bytes, expected at most %d", queue.byteCount, allocatedBytes, limit)
	}
}

func TestSendQueueKeepsFrameOrderAcrossSegments(t *testing.T) {
	var pool bufferPool
	var queue sendQueue
	for _, sizes := range [][]int{
		{0, 1 << 20, 1 << 20, 7, queueSegmentSize + 1, 100, queueSegmentSize - frameHeaderSize, 0},
		{10},
		{queueSegmentSize + 1, queueSegmentSize, 64 << 10},
	} {
		var expected, written []byte
		for index, size := range sizes {
			header, parts := frameHeader{kind: frameCall, callID: uint64(index)}, [][]byte{bytes.Repeat([]byte{byte(index + 1)}, size)}
			queue.addFrame(&pool, header, parts)
			expected = appendFrame(expected, header, parts)
		}
		if queue.byteCount != len(expected) {
			t.Fatalf("sizes %v: byteCount is %d, expected %d", sizes, queue.byteCount, len(expected))
		}
		err := queue.flushSegments(&pool, func(segment []byte) error {
			written = append(written, segment...)
			return nil
		})
		if err != nil || !bytes.Equal(written, expected) || queue.byteCount != 0 {
			t.Fatalf("sizes %v: wrote %d bytes with error %v and left %d, expected the %d queued bytes in order", sizes, len(written), err, queue.byteCount, len(expected))
		}
	}
}

func TestSendQueueStopsAtWriteError(t *testing.T) {
	var pool bufferPool
	var queue sendQueue
	for range 3 {
		queue.addFrame(&pool, frameHeader{kind: frameMessage}, [][]byte{make([]byte, 1<<20)})
	}
	writeCount := 0
	err := queue.flushSegments(&pool, func([]byte) error {
		writeCount++
		return io.ErrClosedPipe
	})
	if !errors.Is(err, io.ErrClosedPipe) || writeCount != 1 {
		t.Errorf("got error %v after %d writes, expected %v after 1", err, writeCount, io.ErrClosedPipe)
	}
}
