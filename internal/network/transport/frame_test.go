package transport

import (
	"bytes"
	"testing"
	"testing/iotest"
)

// Every frame that the parser accepts encodes back to the bytes that it consumed.
func FuzzReadFrame(f *testing.F) {
	call := appendFrame(nil, frameHeader{kind: frameCall, method: 300, callID: 7}, [][]byte{[]byte("pay"), []byte("load")})
	f.Add(call)
	f.Add(call[:len(call)-1])
	f.Add(appendFrame(call, frameHeader{kind: frameError, callID: 7}, [][]byte{{1}}))
	f.Add(appendFrame(nil, frameHeader{kind: frameKindCount}, nil))
	f.Add(bytes.Repeat([]byte{0xff}, frameHeaderSize))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := frameReader{source: iotest.HalfReader(bytes.NewReader(input))}
		var encoded []byte
		for {
			header, payload, err := reader.readFrame()
			if err != nil {
				break
			}
			encoded = appendFrame(encoded, header, [][]byte{payload})
			if _, err := decodeReply(header.kind, payload); (err == nil) != (header.kind == frameReply) {
				t.Fatalf("frame kind %d decoded with error %v", header.kind, err)
			}
			if node, method, rest := parseRelayPayload(payload); node != 0 {
				if !bytes.Equal(bytes.Join(prependRelayHeader(node, method, [][]byte{rest}), nil), payload) {
					t.Fatalf("relay payload %x does not round-trip", payload)
				}
			}
		}
		if !bytes.HasPrefix(input, encoded) {
			t.Fatalf("input %x was parsed as %x", input, encoded)
		}
	})
}
