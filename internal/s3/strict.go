package s3

import (
	"cmp"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/gateway"
)

// The gateway enforces a strict bucket for every answer that rests on a shard. This file covers the others.

// authorizeRequest is authorizeBucket, except that only the primary denies a request on a strict bucket.
func (r *request) authorizeRequest() error {
	if err := r.authorizeBucket(); err != nil {
		return cmp.Or(r.checkStrictRole(), err)
	}
	return nil
}

// checkStrictRole refuses a request on a strict bucket unless the node holds a lease, without which its catalog may be stale.
// It returns nil if the request has resolved no bucket.
func (r *request) checkStrictRole() error {
	if r.bucket.Bucket == nil || !r.bucket.IsStrict {
		return nil
	}
	role, err := r.server.control.BeginRead(r.server.ctx)
	if err == nil && role.Role != controlrpc.RolePrimary {
		return gateway.ErrStrictNeedsPrimary
	}
	return err
}

// mayRefuseAbsentKeys reports whether bucket is strict and has unsettled keys. A denial would then prove that its key exists.
func (r *request) mayRefuseAbsentKeys(bucket gateway.Bucket) bool {
	configuration := r.server.control.GetConfiguration()
	return bucket.IsStrict && !configuration.FindUnsettledKeys(bucket.Bucket, configuration.GetPrimary()).IsEmpty()
}
