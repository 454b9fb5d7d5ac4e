package transport

// queueSegmentSize is the size at which a queue stops doubling its buffer. It holds a chunk with its headers.
const queueSegmentSize = 2 << 20

// sendQueue holds encoded frames in order. A long queue is a list of segments, because one buffer
// that doubles leaves a pooled buffer of every smaller size, up to four times the queued bytes in total.
type sendQueue struct {
	fullSegments [][]byte
	lastSegment  []byte
	byteCount    int
}

// addFrame appends a frame and returns its encoded size. A frame above queueSegmentSize gets a larger segment.
func (q *sendQueue) addFrame(pool *bufferPool, header frameHeader, parts [][]byte) int {
	size := frameHeaderSize + getPayloadSize(parts)
	if len(q.lastSegment) > 0 && len(q.lastSegment)+size > max(cap(q.lastSegment), queueSegmentSize) {
		q.fullSegments = append(q.fullSegments, q.lastSegment)
		q.lastSegment = pool.growBuffer(nil, max(size, queueSegmentSize))
	}
	q.lastSegment = appendFrame(pool.growBuffer(q.lastSegment, size), header, parts)
	q.byteCount += size
	return size
}

// flushSegments passes each segment to write and then recycles it. The queue is empty afterwards, or unusable after an error.
func (q *sendQueue) flushSegments(pool *bufferPool, write func([]byte) error) error {
	for index, segment := range q.fullSegments {
		if err := write(segment); err != nil {
			return err
		}
		q.fullSegments[index] = pool.recycleBuffer(segment)
	}
	if err := write(q.lastSegment); err != nil {
		return err
	}
	*q = sendQueue{lastSegment: pool.recycleBuffer(q.lastSegment)}
	return nil
}
