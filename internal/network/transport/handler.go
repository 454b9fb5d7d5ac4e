package transport

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"

	"github.com/epochstore/epochstore/internal/topology"
)

// Access is the set of certificate kinds that may call a method.
type Access uint8

// The certificate kinds.
const (
	AccessNodes Access = 1 << iota
	// AccessOperator admits every role. A method that changes anything needs HandleAction or Transport.RequireRole.
	AccessOperator
	// AccessRetired admits the nodes given to SetRetiredNodes, whose certificates
	// stay valid. AccessAll does not include them.
	AccessRetired
	AccessAll = AccessNodes | AccessOperator
)

// The limits of Request.TryReply.
const (
	maxUnsentReplyBytes = 64 << 20
	maxSmallReplySize   = 65 << 10 // A body of 64 KiB with its record.
)

// Handler serves a request. It runs on the connection's reader, or on the
// caller's goroutine for a local request, and must not block.
type Handler func(*Request)

type registration struct {
	access  Access
	handler Handler
}

// Request is a received message or call.
type Request struct {
	From    topology.NodeID // Authenticated by certificate; Operator for the operator.
	Payload []byte          // Owned by the handler.

	transport  *Transport
	connection *connection // Nil for a local request.
	callID     uint64      // Zero for a one-way message.
}

// Handle registers the handler of a method that only nodes may call.
func (t *Transport) Handle(method Method, handler Handler) {
	t.HandleWithAccess(method, AccessNodes, handler)
}

// HandleWithAccess registers the handler of a method. It panics if the method
// already has one.
func (t *Transport) HandleWithAccess(method Method, access Access, handler Handler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	handlers := maps.Clone(*t.handlers.Load())
	if _, found := handlers[method]; found {
		panic(fmt.Sprintf("transport: method %d is registered twice", method))
	}
	handlers[method] = registration{access: access, handler: handler}
	t.handlers.Store(&handlers)
}

func (t *Transport) dispatchRequest(method Method, request *Request) {
	registered, found := (*t.handlers.Load())[method]
	required := AccessNodes
	if request.From == Operator {
		required = AccessOperator
	} else if (*t.retiredNodes.Load())[request.From] {
		required = AccessRetired
	}
	switch {
	case t.refuseInvalidCaller(request):
	case !found:
		request.sendRefusal(fmt.Errorf("node %s does not serve method %d", t.options.Self, method))
	case registered.access&required == 0:
		request.sendRefusal(fmt.Errorf("certificate %q may not call method %d", GetCertificateName(request.From), method))
	default:
		registered.handler(request)
	}
}

// Reply answers a call. It may run on any goroutine and never blocks. It does
// nothing for a one-way message, and the caller ignores all but the first answer.
func (r *Request) Reply(parts ...[]byte) {
	if err := checkPayloadSize(getPayloadSize(parts)); err != nil {
		r.sendResponse(frameUnknown, []byte(err.Error()))
		return
	}
	r.sendResponse(frameReply, parts...)
}

// TryReply is Reply for a payload that the caller can ask for again. It answers
// nothing and reports false if the payload is large and the node's unsent replies
// exceed maxUnsentReplyBytes. A connection without unsent replies is exempt, so
// that slow peers cannot starve the others.
func (r *Request) TryReply(parts ...[]byte) bool {
	if c := r.connection; c != nil && getPayloadSize(parts) > maxSmallReplySize &&
		c.unsentReplyBytes.Load() > 0 && r.transport.unsentReplyBytes.Load() > maxUnsentReplyBytes {
		return false
	}
	r.Reply(parts...)
	return true
}

// ReplyError answers a call with an error, which the caller receives as an *Error.
func (r *Request) ReplyError(err error) { r.sendResponse(frameError, encodeError(err)) }

// GetContext returns a context that is canceled once a reply can no longer be delivered.
func (r *Request) GetContext() context.Context {
	if r.connection == nil {
		return r.transport.context
	}
	if caller := r.connection.caller; caller != nil {
		return context.WithValue(r.connection.context, callerKey{}, caller)
	}
	return r.connection.context
}

// sendRefusal tells the caller that the request had no effect.
func (r *Request) sendRefusal(reason error) { r.sendResponse(frameRefusal, []byte(reason.Error())) }

func (r *Request) sendResponse(kind frameKind, parts ...[]byte) {
	switch {
	case r.callID == 0:
	case r.connection == nil:
		r.transport.local.completeCall(r.callID, kind, joinPayload(parts))
	default:
		r.connection.sendFrame(frameHeader{kind: kind, callID: r.callID}, parts)
	}
}

// HandleJSON registers a handler that may block: each request gets a goroutine.
// The handler must return once ctx is canceled, because Close waits for it.
func HandleJSON[Input, Output any](t *Transport, method Method, access Access, handler func(ctx context.Context, from topology.NodeID, input Input) (Output, error)) {
	serve := func(request *Request) ([]byte, error) {
		var input Input
		if err := json.Unmarshal(request.Payload, &input); err != nil {
			return nil, fmt.Errorf("decode request of method %d: %w", method, err)
		}
		output, err := handler(request.GetContext(), request.From, input)
		if err != nil {
			return nil, err
		}
		return json.Marshal(output)
	}
	t.HandleWithAccess(method, access, func(request *Request) {
		isStarted := t.startGoroutine(func() {
			if reply, err := serve(request); err != nil {
				request.ReplyError(err)
			} else {
				request.Reply(reply)
			}
		})
		if !isStarted {
			request.sendRefusal(ErrClosed)
		}
	})
}

// CallJSON calls a method that was registered with HandleJSON.
func CallJSON[Output any](ctx context.Context, t *Transport, to topology.NodeID, lane Lane, method Method, input any) (Output, error) {
	var output Output
	payload, err := json.Marshal(input)
	if err != nil {
		return output, newNotSentError(err)
	}
	reply, err := t.Call(ctx, to, lane, method, payload)
	if err != nil {
		return output, err
	}
	if err := json.Unmarshal(reply, &output); err != nil {
		return output, fmt.Errorf("decode reply of method %d from %s: %w", method, to, err)
	}
	return output, nil
}
