package s3

import (
	"fmt"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
)

// makeActor describes the client for the audit log. Unless a trusted proxy names the client's address, it has that of the connection.
func (r *request) makeActor() control.Actor {
	actor := control.Actor{AccessKeyID: r.identity.AccessKeyID, Address: r.http.RemoteIP().String()}
	if user := r.server.control.GetConfiguration().GetUser(r.identity.User); user != nil {
		actor.User = user.Name
	}
	if session := r.identity.Session; session != nil {
		actor.Session = session.Name
	}
	if address := findSourceAddress(actor.Address, r.Headers.Get(forwardedForHeader), r.server.options.TrustedProxies); address.IsValid() {
		actor.Address = address.String()
	}
	return actor
}

// auditFailure follows sendError, and records an authenticated request that has failed to change a bucket.
func (r *request) auditFailure() {
	if r.identity.User == "" || !r.operation.changesBucket() {
		return
	}
	outcome := transport.OutcomeRefused
	if status := r.http.Response.StatusCode(); status >= fasthttp.StatusInternalServerError && status != fasthttp.StatusNotImplemented {
		outcome = transport.OutcomeFailed
	}
	r.server.control.AuditUserFailure(control.AuditEntry{
		Actor: r.makeActor(), Action: r.operation.name, Arguments: fmt.Sprintf("bucket=%q", r.bucketName), Outcome: outcome, Reason: string(r.errorCode),
	})
}
