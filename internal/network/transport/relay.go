package transport

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// While the control lane between the two clusters is down, its requests go to a
// witness as methodRelay and from there to the target as methodRelayed. Both
// payloads start with a node ID (the target, then the origin) and the method.
const (
	methodRelay Method = iota + 1
	methodRelayed
	// These two carry the requests of CallPaced.
	methodPiece
	methodAssemble

	relayHeaderSize = 6
	// relayTimeout only frees the witness's state; the origin has its own timeout.
	relayTimeout = time.Minute
)

var errInvalidRelay = errors.New("only a witness relays requests, and only between the two clusters")

func prependRelayHeader(node topology.NodeID, method Method, parts [][]byte) [][]byte {
	header := binary.LittleEndian.AppendUint32(make([]byte, 0, relayHeaderSize), uint32(node))
	return append([][]byte{binary.LittleEndian.AppendUint16(header, uint16(method))}, parts...)
}

// parseRelayPayload returns the zero NodeID if payload is too short.
func parseRelayPayload(payload []byte) (topology.NodeID, Method, []byte) {
	if len(payload) < relayHeaderSize {
		return 0, 0, nil
	}
	return topology.NodeID(binary.LittleEndian.Uint32(payload)), Method(binary.LittleEndian.Uint16(payload[4:])), payload[relayHeaderSize:]
}

// AreInOppositeClusters reports whether the link between the clusters separates x and y.
func AreInOppositeClusters(x, y topology.NodeID) bool {
	site := x.GetSite()
	return (site == topology.ClusterA || site == topology.ClusterB) && y.GetSite() == site.GetPeer()
}

// findRelay returns the link to a witness if a request should take it, else nil.
func (t *Transport) findRelay(to topology.NodeID, lane Lane) *link {
	if lane != LaneControl || !AreInOppositeClusters(t.options.Self, to) {
		return nil
	}
	peers := *t.peers.Load()
	if target := peers[to]; target == nil || target.links[lane].isUsable() {
		return nil
	}
	for id, candidate := range peers {
		if id.GetSite() == topology.Witness && candidate.links[lane].isUsable() {
			t.counters.requestsRelayed.Add(1)
			return &candidate.links[lane]
		}
	}
	return nil
}

func (t *Transport) registerRelay() {
	if t.options.Self.GetSite() == topology.Witness {
		t.Handle(methodRelay, t.forwardRequest)
	} else {
		t.Handle(methodRelayed, t.receiveRelayedRequest)
	}
}

func (t *Transport) forwardRequest(request *Request) {
	target, method, payload := parseRelayPayload(request.Payload)
	if !AreInOppositeClusters(request.From, target) {
		request.sendRefusal(errInvalidRelay)
		return
	}
	parts := prependRelayHeader(request.From, method, [][]byte{payload})
	if request.callID == 0 {
		t.Send(target, LaneControl, methodRelayed, parts...)
		return
	}
	t.CallAsync(target, LaneControl, methodRelayed, relayTimeout, func(reply []byte, err error) {
		_, isHandlerError := errors.AsType[*Error](err)
		switch {
		case err == nil:
			request.Reply(reply)
		case isHandlerError:
			request.ReplyError(err)
		case errors.Is(err, ErrNotSent):
			request.sendRefusal(err)
		default:
			request.sendResponse(frameUnknown, []byte(err.Error()))
		}
	}, parts...)
}

func (t *Transport) receiveRelayedRequest(request *Request) {
	origin, method, payload := parseRelayPayload(request.Payload)
	if request.From.GetSite() != topology.Witness || !AreInOppositeClusters(t.options.Self, origin) {
		request.sendRefusal(errInvalidRelay)
		return
	}
	request.From, request.Payload = origin, payload
	t.dispatchRequest(method, request)
}
