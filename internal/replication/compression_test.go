package replication

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

func encodeDeletes(count uint64) []byte {
	var merge shard.Merge
	for number := range count {
		key := object.Key{Bucket: 1, Name: fmt.Sprintf("photos/%016x.jpg", number*0x9e3779b97f4a7c15)}
		merge.Offers = append(merge.Offers, shard.Offer{Key: key, Record: object.NewTombstone(object.Version{Epoch: 1, Sequence: 1<<20 + number})})
	}
	return shard.EncodeCommand(&merge)
}

func TestCompressedOffersDecodeWithTheirBodies(t *testing.T) {
	command := encodeDeletes(128)
	payload := compressCommand(command)
	if len(payload) > len(command)/2 {
		t.Errorf("%d bytes were compressed to %d, expected at most half", len(command), len(payload))
	}
	merge, bodies, err := decodeOffers(append(payload, "bodies"...))
	if err != nil || string(bodies) != "bodies" || !bytes.Equal(shard.EncodeCommand(merge), command) {
		t.Errorf("decodeOffers returned bodies %q and error %v, or another command", bodies, err)
	}
}

func FuzzDecodeOffers(f *testing.F) {
	payload := compressCommand(encodeDeletes(16))
	f.Add(payload)
	f.Add(payload[:len(payload)-1])
	f.Add([]byte("\x00\x00\x00\x00\x05\xff\xff\xff\xff\x07"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if _, bodies, err := decodeOffers(payload); err == nil && !bytes.HasSuffix(payload, bodies) {
			t.Errorf("bodies %q are not the end of payload %q", bodies, payload)
		}
	})
}
