package s3

import (
	"cmp"
	"context"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/s3/s3error"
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

// selectDurability returns the durability that the request states, or else that of its operation or bucket. Only a signed value can lower the latter.
func (r *request) selectDurability() (implied control.Durability, err error) {
	if r.operation.editsLock() {
		implied = control.DurabilityBothClusters
	} else if r.bucket.Bucket != nil {
		implied = r.bucket.Durability
	}
	header, parameter := r.Headers.Get(durabilityHeader), r.Query.Get(durabilityHeader)
	stated := control.Durability(cmp.Or(header, parameter))
	isSigned := (header != "" && r.identity.HasSignedHeader(durabilityHeader)) || (parameter != "" && r.identity.HasSignedParameter(durabilityHeader))
	switch {
	case stated == "":
		return implied, nil
	case header != "" && parameter != "" && header != parameter:
		return "", s3error.New(s3error.AccessDenied, "The query parameter %q differs from the header of the same name.", durabilityHeader)
	case stated.Validate() != nil:
		return "", stated.Validate()
	case implied == control.DurabilityBothClusters && stated != implied && !isSigned && r.operation.changesObjects():
		return "", s3error.New(s3error.AccessDenied, "%s: %s lowers the durability, so Signature Version 4 must cover it.", durabilityHeader, stated)
	}
	return stated, nil
}

// runWrite calls the handler of a write, and then waits for the other cluster if the request, its operation or its bucket asks for that.
func (r *request) runWrite() error {
	durability, err := r.selectDurability()
	if err != nil {
		return err
	}
	if durability != control.DurabilityBothClusters || !r.operation.changesObjects() {
		return r.operation.handle(r)
	}
	write := gateway.CompletedWrite{IsPrefix: r.operation.name == "PurgePrefix", Configuration: r.server.control.GetConfiguration()}
	if err := r.operation.handle(r); err != nil {
		return err
	}
	epoch := cmp.Or(r.role.Epoch, write.Configuration.Epoch)
	if write.Names, write.Cluster = r.deletedNames, topology.GetOwner(epoch); r.key != "" {
		write.Names = []string{r.key}
	}
	// The steps of one request can run on both clusters, but only the last one's is asked.
	hasOneCluster := (len(write.Names) <= 1 && !write.IsPrefix) || (write.Cluster == write.Configuration.GetPrimary() && r.role.Epoch <= write.Configuration.Epoch)
	isReplicated := false
	if hasOneCluster {
		// Within the lease, no later epoch can have superseded the write that the peer confirms.
		err := r.server.control.WaitWithinLease(r.server.ctx, epoch, func(ctx context.Context) { isReplicated = r.server.gateway.AwaitReplication(ctx, r.bucket, write) })
		if r.role = r.server.control.ConfirmRead(r.role); err != nil {
			return err
		}
	}
	r.addHeader(replicationStatusHeader, feed.FormatReplicationStatus(isReplicated))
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
