package control

import (
	"fmt"
)

// Error is a refusal that had no effect. It keeps its identity under errors.Is
// when it crosses the network.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// Refusals. Test for them with errors.Is.
var (
	ErrNotPrimary     = &Error{"not-primary", "this node holds no lease for the current epoch"}
	ErrUnavailable    = &Error{"unavailable", "the control group has no reachable leader"}
	ErrInvalid        = &Error{"invalid", "the request is invalid"}
	ErrConflict       = &Error{"conflict", "the request conflicts with a concurrent change"}
	ErrBucketExists   = &Error{"bucket-exists", "the bucket belongs to another user"}
	ErrBucketOwned    = &Error{"bucket-owned", "the user already owns the bucket"}
	ErrNoSuchBucket   = &Error{"no-such-bucket", "the bucket does not exist"}
	ErrTooManyBuckets = &Error{"too-many-buckets", "the bucket limit is reached"}
	ErrUndrained      = &Error{"undrained", "an older epoch is still undrained"}
	ErrNoSuchUser     = &Error{"no-such-user", "the user does not exist"}
)

// ErrOutcomeUnknown reports a change or a write that may still take effect.
var ErrOutcomeUnknown = &Error{"outcome-unknown", "the outcome is unknown"}

func (e *Error) Error() string { return e.Message }

// Is reports whether target has the same Code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// WithMessage returns an Error with the same Code and a formatted message.
func (e *Error) WithMessage(format string, arguments ...any) *Error {
	return &Error{Code: e.Code, Message: fmt.Sprintf(format, arguments...)}
}
