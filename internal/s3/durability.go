package s3

import (
	"cmp"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	durabilityHeader        = "x-epochstore-durability"
	replicationStatusHeader = "x-amz-replication-status"
)

// changesObjects reports whether the operation changes what a read of an object returns.
func (o *operation) changesObjects() bool {
	switch o.name {
	case "PostObject", "DeleteObjects", "CompleteMultipartUpload":
		return true
	}
	return o.isWrite() && o.resource == onObject && o.subresource != "uploadId" && o.subresource != "uploads"
}

// runWrite calls the handler of a write, and then waits for the other cluster if the request, its operation or its bucket asks for that.
func (r *request) runWrite() error {
	durability := control.Durability(cmp.Or(r.Headers.Get(durabilityHeader), r.Query.Get(durabilityHeader)))
	switch {
	case durability != "":
		if err := durability.Validate(); err != nil {
			return err
		}
	case r.operation.editsLock():
		durability = control.DurabilityBothClusters
	case r.bucket.Bucket != nil:
		durability = r.bucket.Durability
	}
	if durability != control.DurabilityBothClusters || !r.operation.changesObjects() {
		return r.operation.handle(r)
	}
	write := gateway.CompletedWrite{IsPrefix: r.operation.name == "PurgePrefix", Configuration: r.server.control.GetConfiguration()}
	if err := r.operation.handle(r); err != nil {
		return err
	}
	if write.Names, write.Cluster = r.deletedNames, topology.GetOwner(cmp.Or(r.role.Epoch, write.Configuration.Epoch)); r.key != "" {
		write.Names = []string{r.key}
	}
	// The steps of one request can run on both clusters, but only the last one's is asked.
	hasOneCluster := (len(write.Names) <= 1 && !write.IsPrefix) || (write.Cluster == write.Configuration.GetPrimary() && r.role.Epoch <= write.Configuration.Epoch)
	r.addHeader(replicationStatusHeader, feed.FormatReplicationStatus(hasOneCluster && r.server.gateway.AwaitReplication(r.server.ctx, r.bucket, write)))
	return nil
}

// addFreshnessHeaders tells the client and shared caches how final the answer to a read is.
func (r *request) addFreshnessHeaders() {
	status, isObjectRead := r.http.Response.StatusCode(), r.operation.name == "GetObject" || r.operation.name == "HeadObject"
	if r.operation.method != fasthttp.MethodGet && r.operation.method != fasthttp.MethodHead {
		return
	}
	role := r.role
	if role == (controlrpc.RoleStatus{}) {
		role = r.server.control.GetRole()
	}
	isSettled := role.Role == controlrpc.RolePrimary && !role.Undrained
	isKeySettled := role.Role == controlrpc.RolePrimary && r.key != "" && r.bucket.Bucket != nil && r.pulls.GetSettledEpoch(r.bucket, r.key) >= role.Epoch
	if !isSettled && !isKeySettled && r.bucket.Bucket != nil && r.operation.readsObjects() {
		r.server.counters[r.operation].recordStaleRead(status)
	}
	// The headers of an error must not depend on the key, because they would reveal whether it exists.
	if isObjectRead && status < fasthttp.StatusBadRequest {
		isSettled = isKeySettled
		r.addHeader(replicationStatusHeader, feed.FormatReplicationStatus(isSettled && r.pulls.IsLastReadShipped()))
	}
	if !isSettled {
		r.limitSharedCaching(r.server.control.GetConfiguration().Settings.GetStaleCacheLifetime())
	}
}
