package transport

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/topology"
)

// ErrNotAuthorized refuses the request of an operator whose certificate is revoked, has expired or lacks a role.
var ErrNotAuthorized = NewError(1, "not authorized")

// Caller is the operator at the other end of an accepted connection.
type Caller struct {
	pki.OperatorIdentity
	Address string
}

// Outcome is the result of an operator's request, as far as its audit record knows.
type Outcome string

// The outcomes.
const (
	OutcomeCommitted Outcome = "committed"
	OutcomeStarted   Outcome = "started"
	OutcomeFailed    Outcome = "failed"
	OutcomeRefused   Outcome = "refused"
)

// OperatorEvent is an operator's request that needs an audit record.
type OperatorEvent struct {
	Caller            Caller
	Action, Arguments string
	Outcome           Outcome
	Reason            string // Of OutcomeRefused.
	IsRepetitive      bool   // Equal events may share a record.
}

// Action describes an operator's method that changes something.
type Action[Input any] struct {
	Name string
	Role pki.Role
	// IsRepetitive means that one command may call the method any number of times.
	IsRepetitive bool
	// FormatArguments may be nil. Its result outlives the erasure of an object, so it must not name one.
	FormatArguments func(Input) string
}

type callerKey struct{}

// GetCaller returns the operator whose request has the context ctx, or nil for a node's request.
func GetCaller(ctx context.Context) *Caller {
	caller, _ := ctx.Value(callerKey{}).(*Caller)
	return caller
}

// GetOperatorIdentity returns the identity that an operator's transport presents.
func (t *Transport) GetOperatorIdentity() *pki.OperatorIdentity {
	return pki.ParseOperator(t.newTLSConfig().Certificates[0].Leaf)
}

// GetAuthorityUse says how far the transport's next handshake has adopted authority.
func (t *Transport) GetAuthorityUse(authority *x509.Certificate) pki.AuthorityUse {
	return pki.GetAuthorityUse(t.newTLSConfig(), authority)
}

// SetRevocations replaces the revocations of operator certificates. They also apply to open connections.
func (t *Transport) SetRevocations(revocations []pki.Revocation) { t.revocations.Store(&revocations) }

// SetAuditor must precede Listen. auditor may block, and the request waits for it.
func (t *Transport) SetAuditor(auditor func(OperatorEvent)) { t.auditor = auditor }

// Audit passes event, with the Caller of ctx, to the auditor. It does nothing for a node's request.
func (t *Transport) Audit(ctx context.Context, event OperatorEvent) {
	if caller := GetCaller(ctx); caller != nil {
		event.Caller = *caller
		t.auditor(event)
	}
}

// RequireRole returns ErrNotAuthorized, and audits the refusal, if the Caller of ctx lacks role. A node's request passes.
func (t *Transport) RequireRole(ctx context.Context, role pki.Role, action, arguments string) error {
	caller := GetCaller(ctx)
	if caller == nil || caller.Role.Includes(role) {
		return nil
	}
	return t.refuseCaller(ctx, action, arguments, fmt.Sprintf("%s needs the role %s, and operator %s has the role %s", action, role, caller.Name, caller.Role))
}

func (t *Transport) refuseCaller(ctx context.Context, action, arguments, reason string) error {
	t.Audit(ctx, OperatorEvent{Action: action, Arguments: arguments, Outcome: OutcomeRefused, Reason: reason, IsRepetitive: true})
	return fmt.Errorf("%w: %s", ErrNotAuthorized, reason)
}

// refuseInvalidCaller answers request, and reports true, if it has a Caller whose certificate permits no request.
func (t *Transport) refuseInvalidCaller(request *Request) bool {
	if request.connection == nil || request.connection.caller == nil {
		return false
	}
	ctx, reason := request.GetContext(), ""
	switch caller := request.connection.caller; {
	case caller.IsRevokedBy(*t.revocations.Load()...):
		reason = fmt.Sprintf("the certificate of operator %s is revoked", caller.Name)
	case time.Now().After(caller.ExpiresAt):
		reason = fmt.Sprintf("the certificate of operator %s has expired", caller.Name)
	case !caller.Role.Includes(pki.RoleObserve):
		reason = fmt.Sprintf("the certificate of operator %s has the unknown role %q", caller.Name, caller.Role)
	default:
		return false
	}
	if !t.startGoroutine(func() { request.ReplyError(t.refuseCaller(ctx, "request", "", reason)) }) {
		request.sendRefusal(ErrClosed)
	}
	return true
}

// HandleAction is HandleJSON for an operator's method that changes something. It requires
// action.Role, and audits the request before handler runs, and again if that fails.
func HandleAction[Input, Output any](t *Transport, method Method, action Action[Input], handler func(context.Context, topology.NodeID, Input) (Output, error)) {
	HandleJSON(t, method, AccessOperator, func(ctx context.Context, from topology.NodeID, input Input) (output Output, err error) {
		event := OperatorEvent{Action: action.Name, Outcome: OutcomeStarted, IsRepetitive: action.IsRepetitive}
		if action.FormatArguments != nil {
			event.Arguments = action.FormatArguments(input)
		}
		if err := t.RequireRole(ctx, action.Role, event.Action, event.Arguments); err != nil {
			return output, err
		}
		t.Audit(ctx, event)
		if output, err = handler(ctx, from, input); err != nil && !errors.Is(err, context.Canceled) {
			event.Outcome = OutcomeFailed // The error may name objects.
			t.Audit(ctx, event)
		}
		return output, err
	})
}
