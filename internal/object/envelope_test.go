package object

import (
	"reflect"
	"testing"
)

func TestRecordEncodesEnvelopeOnlyIfItIsSet(t *testing.T) {
	decoded := Record{} // It is reused, so each decoding must reset it.
	for _, record := range []Record{
		{Content: Content{Envelope: &Envelope{Salt: [16]byte{1}, Verifier: [16]byte{2}}}},
		{Content: Content{Envelope: &Envelope{Salt: [16]byte{3}}, Lock: new(Lock)}, Unbound: new(Fields)},
		{Content: Content{Lock: new(Lock)}},
		{},
	} {
		encoded, err := record.MarshalMsg(nil)
		if err != nil || len(encoded) > record.Msgsize() {
			t.Fatalf("the encoding has %d bytes and error %v, expected at most %d", len(encoded), err, record.Msgsize())
		}
		if rest, err := decoded.UnmarshalMsg(encoded); err != nil || len(rest) > 0 {
			t.Fatalf("decoding left %d bytes with error %v", len(rest), err)
		}
		actual, expected := decoded.Content, record.Content
		if !reflect.DeepEqual(actual.Envelope, expected.Envelope) || !reflect.DeepEqual(actual.Lock, expected.Lock) || (decoded.Unbound == nil) != (record.Unbound == nil) {
			t.Fatalf("decoded %+v, expected %+v", decoded, record)
		}
		const arrayHeader = 0x90
		if elementCount := int(encoded[0] - arrayHeader); expected.Lock == nil && expected.Envelope == nil && elementCount != RegisterCount {
			t.Fatalf("a record without an envelope has %d elements, expected %d", elementCount, RegisterCount)
		}
	}
}
