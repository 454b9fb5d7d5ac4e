package s3

import (
	"fmt"
	"strconv"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	nullVersionID = "null"
	storageClass  = "STANDARD"
	// maxPooledDocumentSize keeps the buffers of large listings out of the pool.
	maxPooledDocumentSize = 64 << 10
)

func (r *request) addHeader(name, value string) { r.http.Response.Header.Add(name, value) }

// addHeaderBytes adds a value that was built by appending to r.scratch[:0].
func (r *request) addHeaderBytes(name string, value []byte) {
	r.http.Response.Header.AddBytesV(name, value)
}

func (r *request) addETagHeader(etag string) {
	r.addHeaderBytes("ETag", append(append(append(r.scratch[:0], '"'), etag...), '"'))
}

func quoteETag(etag string) string { return `"` + etag + `"` }

// reportWrite reports the lease under which a shard decided a write, and the
// version if it was applied. It passes the gateway's results through.
func (r *request) reportWrite(result gateway.WriteResult, err error) (gateway.WriteResult, error) {
	r.reportLease(result.Lease)
	if err == nil {
		r.addVersionHeader(result.Version)
		r.addTargetHeaders(result)
	}
	if result.Record != nil {
		r.addExpirationHeader(result.Record, max(result.ModifiedAt, result.Record.GetLastModified()))
	}
	return result, err
}

func (r *request) addVersionHeader(version object.Version) {
	if version != (object.Version{}) { // A step of an upload has none before cluster version 3.
		r.addHeaderBytes("x-epochstore-version", version.Append(r.scratch[:0]))
	}
}

func (r *request) reportLease(lease gateway.Lease) {
	if lease.Epoch != 0 {
		owner := topology.GetOwner(lease.Epoch)
		r.role = controlrpc.RoleStatus{Role: controlrpc.RolePrimary, Cluster: owner, Primary: owner, Epoch: lease.Epoch, Undrained: lease.Undrained}
		r.sawUndrained = r.sawUndrained || lease.Undrained
	}
}

// reportStepLease is reportLease for a step that may have committed long before the response.
// The response gives the latest epoch of any step, and says primary only if the node still holds that lease.
func (r *request) reportStepLease(lease gateway.Lease) {
	r.sawUndrained = r.sawUndrained || lease.Undrained
	if lease.Epoch > r.role.Epoch {
		r.reportLease(lease)
		r.role = r.server.control.ConfirmRead(r.role)
	}
}

func (r *request) recordDrainState() {
	r.sawUndrained = r.sawUndrained || r.server.control.GetRole().Undrained
}

// beginDependentRead must precede each read on which a write or its refusal depends.
func (r *request) beginDependentRead() error {
	if err := r.server.gateway.CheckWritable(r.server.ctx); err != nil {
		return err
	}
	r.readRole = r.server.control.GetRole()
	r.recordDrainState()
	return nil
}

// addVersionsHeader reports the versions of the registers that a read saw or an edit left.
func (r *request) addVersionsHeader(versions object.Versions) {
	r.addHeaderBytes("x-epochstore-versions", versions.Append(r.scratch[:0]))
}

// addCommonHeaders adds the headers that every response has.
func (r *request) addCommonHeaders() {
	role := r.role
	if role == (controlrpc.RoleStatus{}) && r.http.Response.StatusCode() < fasthttp.StatusInternalServerError && !r.hasStartedContent() {
		role = r.server.control.ConfirmRead(r.readRole) // A refusal describes the cluster that was read.
	}
	if role == (controlrpc.RoleStatus{}) {
		role = r.server.control.GetRole()
	}
	r.addHeaderBytes("x-amz-request-id", r.appendID(r.scratch[:0]))
	r.addHeader("x-epochstore-role", string(role.Role))
	r.addHeader("x-epochstore-cluster", role.Cluster.String())
	r.addHeaderBytes("x-epochstore-epoch", strconv.AppendUint(r.scratch[:0], uint64(role.Epoch), 10))
	r.addHeader("x-epochstore-undrained", strconv.FormatBool(role.Undrained || r.sawUndrained))
	switch {
	case r.hidesPulls:
	case r.pulls.IsIncomplete():
		r.addHeader("x-epochstore-pulled", "incomplete")
	case r.pulls.HasPulled():
		r.addHeader("x-epochstore-pulled", "true")
	}
	// A fenced node knows of no later epoch, but cannot tell whether its own has ended.
	if r.http.Response.StatusCode() == fasthttp.StatusServiceUnavailable && role.Role != controlrpc.RoleFenced {
		r.addHeader("x-epochstore-primary", role.Primary.String())
	}
}

func (r *request) appendID(buffer []byte) []byte { return strconv.AppendUint(buffer, r.id, 16) }

// startXML begins a response document, which sendXML completes.
func (r *request) startXML(root string) *s3xml.Writer {
	r.xml.Reset(root, s3xml.Namespace)
	return &r.xml
}

func (r *request) sendXML() error {
	document := r.xml.Finish()
	if len(document) > maxPooledDocumentSize {
		r.xml = s3xml.Writer{}
	}
	return r.sendDocument("application/xml", document)
}

// sendDocument takes ownership of document if that exceeds maxPooledDocumentSize.
func (r *request) sendDocument(contentType string, document []byte) error {
	r.http.SetContentType(contentType)
	if len(document) <= maxPooledDocumentSize {
		r.http.SetBody(document)
		return nil
	}
	r.http.Response.SetBodyRaw(document)
	if r.operation.isWrite() { // It has taken effect, so it cannot be refused.
		return nil
	}
	return r.server.connections.checkMemory(int64(len(document)))
}

func (r *request) sendNoContent() error {
	r.http.SetStatusCode(fasthttp.StatusNoContent)
	return nil
}

// addUser writes an element that identifies a user.
func (r *request) addUser(element string, id object.UserID, attributes ...string) {
	r.xml.OpenElement(element, attributes...)
	r.xml.AddString("ID", string(id))
	if user := r.server.control.GetConfiguration().GetUser(id); user != nil {
		r.xml.AddString("DisplayName", user.Name)
	}
	r.xml.CloseElement()
}

// getObjectURL returns the URL of the object, as the client addresses this server.
func (r *request) getObjectURL() string {
	path := r.key
	if r.HostBucket == "" {
		path = r.bucketName + "/" + path
	}
	return fmt.Sprintf("%s://%s/%s", r.http.URI().Scheme(), r.Headers.Get("host"), auth.AppendEscaped(nil, path, true))
}
