package s3

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// Among the contents of a key that a cluster has seen, the current one has the latest
// Last-Modified. But a client may hold a date from the other cluster for a content that
// this one has not seen. Such a date must not pass for the current content's.

// clockOffsetMargin is twice the tolerated offset between the clocks of the clusters.
const clockOffsetMargin = time.Minute

// dateValidator decides whether a client's date identifies the content that a read returned.
type dateValidator struct {
	configuration *control.Configuration // From before the read.
	role          controlrpc.RoleStatus
}

// identifiesContent reports whether seconds, which is not before the record's
// Last-Modified, cannot have been given for another content of the key.
func (v dateValidator) identifiesContent(record *object.Record, seconds int64) bool {
	if v.role.Role == controlrpc.RolePrimary && !v.role.Undrained && !v.configuration.HasUndrainedEpoch() {
		return true
	}
	if seconds != record.GetLastModified()/1000 {
		return false
	}
	// Around a change of epoch, two clocks can give the same second at different times.
	date, epochs := time.Unix(seconds, 0), v.configuration.Epochs
	for index := len(epochs) - 1; index >= 0 && epochs[index].Epoch > v.configuration.DrainedThrough; index-- {
		epoch := epochs[index]
		isOrigin := epoch.Epoch == record.Headers.Version.Epoch && record.MinModifiedAt == 0
		if isOrigin || epoch.State == control.EpochDrained || topology.GetOwner(epoch.Epoch) == v.role.Cluster {
			continue
		}
		hadEnded := index+1 < len(epochs) && date.Sub(epochs[index+1].ActivatedAt) > clockOffsetMargin
		if !hadEnded && epoch.ActivatedAt.Sub(date) <= clockOffsetMargin {
			return false
		}
	}
	return true
}

// mayBelongToOtherVersion reports whether seconds may be the date of another version than record, although it is not earlier.
// A deleted version above record had a later date. One that drained in beneath it keeps its date from the old primary's clock.
func mayBelongToOtherVersion(configuration *control.Configuration, record *object.Record, seconds int64, now time.Time) bool {
	date := time.Unix(seconds, 0)
	if modifiedAt := record.GetLastModified() / 1000; seconds != modifiedAt {
		return seconds > modifiedAt && date.Sub(now) <= clockOffsetMargin
	}
	return slices.ContainsFunc(configuration.Epochs, func(epoch control.EpochRecord) bool {
		return epoch.Epoch > 1 && epoch.Reason != control.ReasonSwitchover && date.Sub(epoch.ActivatedAt).Abs() <= clockOffsetMargin &&
			epoch.Epoch == record.Content.Version.Epoch
	})
}

// discardAmbiguousDates removes from conditions each date that could name another content than
// that of record. It reports whether a Range may be served.
func (r *request) discardAmbiguousDates(conditions *readConditions, record *object.Record, etag string, configuration *control.Configuration) (allowsRange bool) {
	modifiedAt := record.GetLastModified() / 1000
	selectsAmongVersions := r.bucket.IsVersioned() && r.versionID == object.CurrentVersionID
	isAmbiguous := func(text string) bool {
		seconds, isDate := parseSeconds(text)
		if isDate && selectsAmongVersions && mayBelongToOtherVersion(configuration, record, seconds, r.server.options.Now()) {
			return true
		}
		return isDate && seconds >= modifiedAt && !dateValidator{configuration, r.server.control.GetRole()}.identifiesContent(record, seconds)
	}
	if isAmbiguous(conditions.ifModifiedSince) {
		conditions.ifModifiedSince = ""
	}
	if validator, found := r.Headers.Lookup("if-range"); found && unquoteETag(validator) != etag {
		seconds, isDate := parseSeconds(validator)
		return isDate && seconds == modifiedAt && !isAmbiguous(validator)
	}
	return conditions.ifMatch != "" || !isAmbiguous(conditions.ifUnmodifiedSince)
}
