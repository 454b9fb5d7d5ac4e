package freelist

import "testing"

func TestBufferIsReusedOnlyForASimilarSize(t *testing.T) {
	var buffers Buffers
	for size := 4096; size >= 8; size-- {
		buffer := buffers.Get(size)
		if len(buffer) != size || cap(buffer) > size+size/4 {
			t.Fatalf("Get(%d) returned length %d and capacity %d, expected at most a quarter more", size, len(buffer), cap(buffer))
		}
		buffers.Put(buffer)
	}
	buffer := buffers.Get(10_000)
	if buffers.Put(buffer); &buffers.Get(9999)[0] != &buffer[0] {
		t.Error("Get(9999) allocated a buffer, expected that of Get(10000)")
	}
}
