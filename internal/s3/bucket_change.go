package s3

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
)

// makeChangeContext returns the context for a change of the request's bucket. The authorization
// and the preconditions are checked against the state of the bucket that the change replaces.
func (r *request) makeChangeContext(preconditions ...func(current *control.Bucket) error) context.Context {
	authorizeChange := func(configuration *control.Configuration) error {
		if r.HasDisconnectedBefore(configuration.Epoch) {
			return fmt.Errorf("%w: the client closed its connection while the change waited for epoch %d", control.ErrUnavailable, configuration.Epoch)
		}
		r.changeOrigin = configuration
		if r.bucket.Bucket == nil { // Any user may create a bucket.
			return nil
		}
		current, err := configuration.FindBucket(r.bucket.GetReference())
		if err != nil {
			return err
		}
		for _, granted := range r.granted {
			if err := r.checkAccess(gateway.Bucket{Bucket: current, IsOwnerSuspended: configuration.IsUserSuspended(current.Owner)}, granted); err != nil {
				return err
			}
		}
		for _, checkPrecondition := range preconditions {
			if err := checkPrecondition(current); err != nil {
				return err
			}
		}
		return nil
	}
	return controlrpc.WithRequester(r.server.ctx, controlrpc.Requester{Actor: r.makeActor(), AuthorizeChange: authorizeChange})
}

// reportBucketChange reports the epoch and the version of a successful request's bucket change, if it made one.
// A change commits only if its bucket is still as in its origin, so the catalog revisions of the origins order the changes of a bucket.
func (r *request) reportBucketChange() {
	if origin := r.changeOrigin; origin != nil {
		r.reportStepLease(gateway.Lease{Epoch: origin.Epoch, Undrained: origin.HasUndrainedEpoch()})
		r.addVersionHeader(object.Version{Epoch: origin.Epoch, Sequence: origin.CatalogRevision + 1})
	}
}
