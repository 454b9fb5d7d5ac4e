package transport

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func FuzzAssembleRequest(f *testing.F) {
	const method Method = 100
	for _, header := range []string{"", "request1", "request1\x03\x00\x00\x00\x64\x00", "request1\x02\x00\x00\x00\x64\x00", "request1\x03\x00\x00\x00\x04\x00"} {
		for _, second := range []string{"crequest1", "crequest2", "short"} {
			f.Add([]byte("abrequest1"), []byte(second), []byte(header))
		}
	}
	f.Fuzz(func(t *testing.T, first, second, header []byte) {
		var received, expected []byte
		receiver, isHandled := &Transport{}, false
		receiver.handlers.Store(&map[Method]registration{})
		receiver.SetRetiredNodes(nil)
		receiver.HandleWithAccess(method, AccessAll, func(request *Request) { received, isHandled = request.Payload, true })
		c := newPieceReceiver(receiver)
		for _, piece := range [][]byte{first, second} {
			if data, hasID := bytes.CutSuffix(piece, header[:min(len(header), requestIDSize)]); hasID {
				expected = append(expected, data...)
			}
			receivePiece(&Request{Payload: bytes.Clone(piece), connection: c})
		}
		receiver.assembleRequest(&Request{Payload: header, connection: c})
		suffix := binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(nil, uint32(len(expected))), uint16(method))
		isValid := len(header) == assemblePayloadSize && bytes.HasSuffix(header, suffix)
		if isHandled != isValid || (isValid && !bytes.Equal(received, expected)) {
			t.Errorf("the handler ran: %t, with %q; expected %t, with %q", isHandled, received, isValid, expected)
		}
		if len(header) >= requestIDSize && c.receivedPieces[string(header[:requestIDSize])] != nil {
			t.Errorf("the pieces of header %q remain in memory", header)
		}
	})
}
