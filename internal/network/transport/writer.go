package transport

import "github.com/epochstore/epochstore/internal/network/rawsocket"

// maxInlineWriteSize bounds the bytes that a sender encrypts and writes on its own goroutine.
const maxInlineWriteSize = 32 << 10

// writerState is the part of a connection that orders its writes. connection.mutex guards it.
type writerState struct {
	session   *session // Nil until the handshake has ended.
	isWriting bool     // A goroutine is using session without the mutex.
	// directBytes counts the payloads of writeFrameDirectly. Its callers take turns in place of the writer goroutine.
	directBytes int
	// What an inline write leaves to the writer goroutine.
	unsentCiphertext []byte
	err              error
}

func (c *connection) hasUnsentDataLocked() bool {
	return len(c.queue) > 0 || len(c.writer.unsentCiphertext) > 0 || c.writer.err != nil
}

// beginWriteLocked returns the queued frames, and reserves the session until endWriteLocked.
func (c *connection) beginWriteLocked() (batch []byte) {
	batch, c.queue, c.spareQueue = c.queue, c.spareQueue, nil
	c.writtenCallID, c.writer.isWriting = c.queuedCallID, true
	c.queueDrained.Signal()
	return batch
}

func (c *connection) endWriteLocked(batch []byte) {
	c.addUnsentBytes(-len(batch))
	c.spareQueue, c.writer.isWriting = c.transport.buffers.recycleBuffer(batch), false
}

// writeInlineLocked writes a short queue if that needs no waiting, which saves waking the
// writer goroutine. It releases the mutex meanwhile.
func (c *connection) writeInlineLocked() {
	w := &c.writer
	if w.session == nil || w.isWriting || len(w.unsentCiphertext) > 0 || w.err != nil || len(c.queue) > maxInlineWriteSize {
		return
	}
	batch := c.beginWriteLocked()
	c.mutex.Unlock()
	ciphertext, err := w.session.encrypt(batch)
	if err == nil {
		ciphertext = ciphertext[rawsocket.TryWrite(w.session.socket.Conn, ciphertext):]
	}
	c.mutex.Lock()
	w.unsentCiphertext, w.err = ciphertext, err
	c.endWriteLocked(batch)
}

// writeFrames is the writer goroutine.
func (c *connection) writeFrames() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	w := &c.writer
	for !c.isClosed && w.err == nil {
		if w.isWriting || w.directBytes > 0 || !c.hasUnsentDataLocked() {
			c.queueFilled.Wait()
		} else {
			c.writeQueueLocked(nil)
			c.writeEnded.Signal()
		}
	}
	return w.err
}

// writeFrameDirectly waits for its turn, and then writes the queue and one frame, which is never copied into the queue.
func (c *connection) writeFrameDirectly(header frameHeader, parts [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	w, size := &c.writer, getPayloadSize(parts)
	w.directBytes += size
	c.addUnsentBytes(size)
	for w.isWriting {
		c.writeEnded.Wait()
	}
	if !c.isClosed && w.err == nil {
		c.appendHeaderLocked(header, size)
		c.writeQueueLocked(parts)
	}
	w.directBytes -= size
	c.addUnsentBytes(-size)
	c.writeEnded.Signal()
	c.queueDrained.Signal()
	if c.hasUnsentDataLocked() {
		c.queueFilled.Signal()
	}
}

// writeQueueLocked writes all unsent data and then suffix. It releases the mutex meanwhile.
func (c *connection) writeQueueLocked(suffix [][]byte) {
	w := &c.writer
	ciphertext, batch := w.unsentCiphertext, c.beginWriteLocked()
	c.mutex.Unlock()
	var err error
	if len(ciphertext) > 0 {
		_, err = w.session.socket.Conn.Write(ciphertext)
	}
	if err == nil {
		err = w.session.write(batch, suffix...)
	}
	c.mutex.Lock()
	w.unsentCiphertext, w.err = nil, err
	c.endWriteLocked(batch)
}
