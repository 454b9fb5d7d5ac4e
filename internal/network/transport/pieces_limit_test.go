package transport

import (
	"encoding/binary"
	"testing"
)

// sendIncompleteRequests passes count pieces with distinct request IDs to c, and returns the most pieces that it held at once.
func sendIncompleteRequests(c *connection, count, size int) (maxHeldCount int) {
	payload := make([]byte, size+requestIDSize)
	for id := range count {
		binary.LittleEndian.PutUint64(payload[size:], uint64(id))
		receivePiece(&Request{Payload: payload, connection: c})
		maxHeldCount = max(maxHeldCount, len(c.receivedPieces))
	}
	return maxHeldCount
}

func newPieceReceiver(t *Transport) *connection {
	return &connection{transport: t, receivedPieces: map[string][][]byte{}}
}

func TestIncompleteRequestsAreBounded(t *testing.T) {
	if count := sendIncompleteRequests(newPieceReceiver(&Transport{}), 1000, 1<<20); count < 64 || count > 128 {
		t.Errorf("one connection held %d MiB, expected 64 to 128", count)
	}
	if count := sendIncompleteRequests(newPieceReceiver(&Transport{}), 300_000, 0); count > 1<<18 {
		t.Errorf("one connection held %d empty pieces, expected at most %d", count, 1<<18)
	}
	node, totalCount := &Transport{}, 0
	for range 8 {
		c := newPieceReceiver(node)
		sendIncompleteRequests(c, 100, 1<<20)
		totalCount += len(c.receivedPieces)
	}
	if totalCount > 256 {
		t.Errorf("eight connections hold %d MiB, expected at most 256", totalCount)
	}
}
