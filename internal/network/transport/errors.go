package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
)

var (
	// ErrNotSent marks a call that reached no handler and never will. Every
	// other failure, except an *Error, leaves the outcome unknown.
	ErrNotSent = errors.New("request not sent")
	// ErrQueueFull is the ErrNotSent of a lane whose send queue is at its limit.
	ErrQueueFull = fmt.Errorf("%w: the send queue is full", ErrNotSent)
	// ErrTimeout reports that no reply arrived within the call's timeout.
	ErrTimeout = errors.New("call timed out")
	// ErrClosed reports that the transport was closed.
	ErrClosed = errors.New("transport is closed")

	errPeerSilent = errors.New("peer stopped responding")
	errSuspended  = errors.New("transport is suspended")
)

// Error is a handler's error as the caller receives it. An error keeps its
// identity across the network if it wraps an *Error with a non-zero Code:
// errors.Is compares codes. Packages take codes from their Method range.
type Error struct {
	Code    uint16
	Message string
}

// NewError returns a sentinel error that errors.Is recognizes on the caller's side.
func NewError(code uint16, message string) error { return &Error{Code: code, Message: message} }

func (e *Error) Error() string { return e.Message }

// Is reports whether target is an *Error with the same non-zero Code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && e.Code != 0 && e.Code == other.Code
}

func encodeError(err error) []byte {
	var code uint16
	if coded, ok := errors.AsType[*Error](err); ok {
		code = coded.Code
	}
	return append(binary.LittleEndian.AppendUint16(nil, code), err.Error()...)
}

// decodeReply converts the payload of a reply frame into a call's result.
func decodeReply(kind frameKind, payload []byte) ([]byte, error) {
	switch {
	case kind == frameReply:
		return payload, nil
	case kind == frameRefusal:
		return nil, fmt.Errorf("%w: %s", ErrNotSent, payload)
	case kind == frameError && len(payload) >= 2:
		return nil, &Error{Code: binary.LittleEndian.Uint16(payload), Message: string(payload[2:])}
	}
	return nil, fmt.Errorf("outcome unknown: %s", payload)
}

func newNotSentError(cause error) error { return fmt.Errorf("%w: %w", ErrNotSent, cause) }
