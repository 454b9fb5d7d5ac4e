package object

import "github.com/minio/sio"

//msgp:vartuple Envelope

// Envelope marks content that the gateway has encrypted with a customer's key (SSE-C). It holds no secret and names
// no object, so the stored bytes and the envelope can be copied to another key. It needs release.VersionSettledKeys.
type Envelope struct {
	Salt     [16]byte // Random. With the customer's key, it yields the keys of the content.
	Verifier [16]byte // Derived like those keys. It identifies the customer's key.
}

// GetPlaintextSize returns the size that users see of a whole body or one part of storedSize bytes. e may be nil.
func (e *Envelope) GetPlaintextSize(storedSize int64) int64 {
	if e == nil {
		return storedSize
	}
	size, _ := sio.DecryptedSize(uint64(storedSize)) // storedSize is that of an encrypted stream.
	return int64(size)
}

// GetCiphertextSize is the inverse of Envelope.GetPlaintextSize.
func GetCiphertextSize(plaintextSize int64) int64 {
	size, _ := sio.EncryptedSize(uint64(plaintextSize)) // It fails only above 256 TiB.
	return int64(size)
}

// GetPlaintextSize returns the size that users see. Size counts the stored bytes.
func (c *Content) GetPlaintextSize() int64 {
	if c.Envelope == nil {
		return c.Size
	}
	return c.sumPlaintextSizes()
}

func (c *Content) sumPlaintextSizes() (size int64) {
	for _, part := range c.ListStreams() {
		size += c.Envelope.GetPlaintextSize(part.Size)
	}
	return size
}

// ListStreams returns the number and the stored size of each separately encrypted piece of the body.
func (c *Content) ListStreams() []Part {
	if c.IsInline() {
		return []Part{{Size: c.Size}}
	}
	return c.Parts
}
