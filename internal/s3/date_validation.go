package s3

import (
	"cmp"
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
)

// primaryReadTimeout bounds how long the standby waits for the primary to confirm a date.
const primaryReadTimeout = 500 * time.Millisecond

// discardAmbiguousDates removes from conditions each date that could name another content than
// that of record. It reports whether a part of the body may be served. configuration is from before record was read.
func (r *request) discardAmbiguousDates(conditions *readConditions, record *object.Record, etag string, configuration *control.Configuration) (allowsRange bool) {
	modifiedAt := record.GetLastModified() / 1000
	isAmbiguous := func(text string) bool {
		seconds, isDate := parseSeconds(text)
		return isDate && seconds >= modifiedAt && !r.newDateValidator(configuration, r.bucket, r.key, r.versionID).IdentifiesContent(record, seconds)
	}
	if conditions.ifNoneMatch == "" && isAmbiguous(conditions.ifModifiedSince) {
		conditions.ifModifiedSince = ""
	}
	if validator, found := r.Headers.Lookup("if-range"); found && unquoteETag(validator) != etag {
		seconds, isDate := parseSeconds(validator)
		return isDate && seconds == modifiedAt && !isAmbiguous(validator)
	}
	return conditions.ifMatch != "" || !isAmbiguous(conditions.ifUnmodifiedSince)
}

func (r *request) newDateValidator(configuration *control.Configuration, bucket gateway.Bucket, key string, id object.VersionID) *control.DateValidator {
	validator := &control.DateValidator{
		Configuration:        configuration,
		Cluster:              cmp.Or(bucket.Cluster, configuration.GetPrimary()), // A write reads the primary.
		PredecessorDate:      bucket.PredecessorDate,
		SelectsAmongVersions: bucket.IsVersioned() && id == object.CurrentVersionID,
		ReadPrimary: func() *object.Record {
			ctx, cancel := context.WithTimeout(r.server.ctx, primaryReadTimeout)
			defer cancel()
			bucket.Cluster, bucket.Pulls = configuration.GetPrimary(), nil
			if record, err := r.server.gateway.HeadVersion(ctx, bucket, key, id); err == nil {
				return &record
			}
			return nil
		},
	}
	age, isKnown := r.server.control.GetConfigurationAge()
	if latest := r.server.control.GetConfiguration(); isKnown && latest.Epoch == configuration.Epoch {
		// A failover is pending for at least LeaseDuration.
		validator.IsEpochActive = latest.Pending == nil && age < controlrpc.LeaseDuration
	}
	return validator
}
