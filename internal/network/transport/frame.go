package transport

import (
	"encoding/binary"
	"fmt"
	"io"
)

// A frame is a header and a payload. The header is little-endian:
//
//	payload size uint32 | kind uint8 | method uint16 | call ID uint64
const frameHeaderSize = 15

type frameKind uint8

const (
	frameKeepalive frameKind = iota // Either direction; proves that the sender runs.
	frameMessage                    // A request that expects no reply.
	frameCall                       // A request that expects one of the four below.
	frameReply                      // The handler's payload.
	frameError                      // The handler's error: code uint16, then text.
	frameRefusal                    // No handler ran; the payload says why.
	frameUnknown                    // A relay lost the reply; the payload says why.
	frameKindCount
)

type frameHeader struct {
	kind   frameKind
	method Method
	callID uint64
}

func getPayloadSize(parts [][]byte) int {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	return size
}

func checkPayloadSize(size int) error {
	if size > MaxPayloadSize {
		return fmt.Errorf("payload of %d bytes exceeds the limit of %d", size, MaxPayloadSize)
	}
	return nil
}

func appendFrame(buffer []byte, header frameHeader, parts [][]byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(getPayloadSize(parts)))
	buffer = append(buffer, byte(header.kind))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(header.method))
	buffer = binary.LittleEndian.AppendUint64(buffer, header.callID)
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

type frameReader struct {
	source io.Reader
	header [frameHeaderSize]byte
}

// readFrame returns the next frame. The caller owns the payload.
func (r *frameReader) readFrame() (frameHeader, []byte, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return frameHeader{}, nil, err
	}
	size := int(binary.LittleEndian.Uint32(r.header[0:]))
	header := frameHeader{
		kind:   frameKind(r.header[4]),
		method: Method(binary.LittleEndian.Uint16(r.header[5:])),
		callID: binary.LittleEndian.Uint64(r.header[7:]),
	}
	if header.kind >= frameKindCount {
		return frameHeader{}, nil, fmt.Errorf("frame kind %d is unknown", header.kind)
	}
	if err := checkPayloadSize(size); err != nil {
		return frameHeader{}, nil, err
	}
	payload := allocatePayload(size)
	if _, err := io.ReadFull(r.source, payload); err != nil {
		return frameHeader{}, nil, err
	}
	return header, payload, nil
}
