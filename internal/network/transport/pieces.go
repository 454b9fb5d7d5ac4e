package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// A paced request travels on one connection as calls of methodPiece and then one of methodAssemble. Their payloads are little-endian:
//
//	methodPiece:    bytes of the request | request ID uint64
//	methodAssemble: request ID uint64 | request size uint32 | method uint16
const (
	requestIDSize       = 8
	assemblePayloadSize = requestIDSize + 4 + 2
)

// The limits on the memory of incomplete requests. One connection cannot take all of a node's.
const (
	maxConnectionPieceMemory = 2 * MaxPayloadSize
	maxNodePieceMemory       = 4 * MaxPayloadSize
	pieceOverhead            = 512 // Exceeds the memory of an entry in connection.receivedPieces.
)

// Pacer decides when, and in which pieces, a request is sent.
type Pacer interface {
	// AdmitPiece waits until the next size of remainingSize bytes may be sent. onReceipt is called
	// once the peer has read them, or with the error that prevents this. It must not block.
	// returnDelay is the time that the receipt has waited in the queues of the other direction.
	AdmitPiece(ctx context.Context, remainingSize int) (size int, onReceipt func(returnDelay time.Duration, err error), err error)
}

// CallPaced is CallAsync to another node, in the pieces that pacer admits. It returns when all are queued, or when ctx ends.
func (t *Transport) CallPaced(ctx context.Context, to topology.NodeID, lane Lane, method Method, deadline time.Time, pacer Pacer, done func(reply []byte, err error), parts ...[]byte) {
	if err := t.submitPaced(ctx, to, lane, method, pacer, pendingCall{done: done, deadline: deadline}, parts); err != nil {
		t.counters.requestsNotSent.Add(1)
		done(nil, err)
	}
}

func (t *Transport) submitPaced(ctx context.Context, to topology.NodeID, lane Lane, method Method, pacer Pacer, call pendingCall, parts [][]byte) error {
	size := getPayloadSize(parts)
	if err := checkPayloadSize(size); err != nil {
		return newNotSentError(err)
	}
	c, err := t.getConnection(to, lane)
	if err != nil {
		return err
	}
	id := binary.LittleEndian.AppendUint64(nil, rand.Uint64())
	assemble := [][]byte{id, binary.LittleEndian.AppendUint32(nil, uint32(size)), binary.LittleEndian.AppendUint16(nil, uint16(method))}
	if err = c.sendPieces(ctx, id, pacer, call.deadline, parts); err == nil {
		_, err = c.sendRequest(methodAssemble, call, assemble)
	}
	if err != nil { // The ID alone makes the peer discard the pieces.
		c.sendFrame(frameHeader{kind: frameMessage, method: methodAssemble}, assemble[:1])
	}
	return err
}

func (c *connection) sendPieces(ctx context.Context, id []byte, pacer Pacer, deadline time.Time, parts [][]byte) error {
	for offset, size := 0, getPayloadSize(parts); offset < size; {
		pieceSize, onReceipt, err := pacer.AdmitPiece(ctx, size-offset)
		if err != nil {
			return newNotSentError(err)
		}
		sentAt := c.transport.readClock()
		receipt := pendingCall{deadline: deadline, done: func(reply []byte, err error) {
			onReceipt(c.transport.measureReturnDelay(c.link.returnDelays, sentAt, reply), err)
		}}
		if _, err := c.sendRequest(methodPiece, receipt, append(sliceParts(parts, offset, offset+pieceSize), id)); err != nil {
			onReceipt(0, err)
			return err
		}
		offset += pieceSize
	}
	return nil
}

// sliceParts returns the bytes from start to end of the concatenation of parts.
func sliceParts(parts [][]byte, start, end int) (sliced [][]byte) {
	for _, part := range parts {
		if start < len(part) && end > 0 {
			sliced = append(sliced, part[max(start, 0):min(end, len(part))])
		}
		start, end = start-len(part), end-len(part)
	}
	return sliced
}

func receivePiece(request *Request) {
	size := len(request.Payload) - requestIDSize
	if size < 0 {
		request.sendRefusal(fmt.Errorf("a piece of %d bytes has no request ID", len(request.Payload)))
		return
	}
	c, id, piece := request.connection, string(request.Payload[size:]), request.Payload[:size]
	if nodeMemory := c.addPieceMemory(getPieceMemory(piece)); nodeMemory > maxNodePieceMemory || c.pieceMemory > maxConnectionPieceMemory {
		request.sendRefusal(fmt.Errorf("incomplete requests take %d bytes on the connection and %d on the node; the limits are %d and %d",
			c.pieceMemory, nodeMemory, maxConnectionPieceMemory, maxNodePieceMemory))
		c.discardPieces() // The peer may have abandoned any of them.
		return
	}
	c.receivedPieces[id] = append(c.receivedPieces[id], piece)
	request.Reply(c.transport.encodeReceipt())
}

func getPieceMemory(pieces ...[]byte) (size int64) {
	for _, piece := range pieces {
		size += int64(cap(piece)) + pieceOverhead
	}
	return size
}

func (c *connection) addPieceMemory(size int64) (nodeMemory int64) {
	c.pieceMemory += size
	return c.transport.pieceMemory.Add(size)
}

// discardPieces drops every incomplete request, so that assembleRequest refuses it.
func (c *connection) discardPieces() {
	c.receivedPieces = map[string][][]byte{}
	c.addPieceMemory(-c.pieceMemory)
}

// assembleRequest passes the received pieces of a request to its handler.
func (t *Transport) assembleRequest(request *Request) {
	header := request.Payload
	id := string(header[:min(requestIDSize, len(header))])
	pieces := request.connection.receivedPieces[id]
	delete(request.connection.receivedPieces, id)
	request.connection.addPieceMemory(-getPieceMemory(pieces...))
	if size := getPayloadSize(pieces); len(header) != assemblePayloadSize || int(binary.LittleEndian.Uint32(header[requestIDSize:])) != size {
		request.sendRefusal(fmt.Errorf("the %d bytes received do not match the header %x", size, header))
		return
	}
	if len(pieces) == 1 {
		request.Payload = pieces[0]
	} else {
		request.Payload = joinPayload(pieces)
		for _, piece := range pieces {
			ReleasePayload(piece)
		}
	}
	t.dispatchRequest(Method(binary.LittleEndian.Uint16(header[requestIDSize+4:])), request)
}
