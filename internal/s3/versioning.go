package s3

import (
	"errors"
	"strings"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

const (
	versionIDHeader    = "x-amz-version-id"
	deleteMarkerHeader = "x-amz-delete-marker"
)

var versioningSchema = s3xml.Schema{"VersioningConfiguration": {"Status", "MfaDelete"}}

func getBucketVersioning(r *request) error {
	r.startXML("VersioningConfiguration").AddOptional("Status", string(r.bucket.Versioning))
	return r.sendXML()
}

func putBucketVersioning(r *request) error {
	document, err := r.readRequiredDocument("VersioningConfiguration", versioningSchema, maxSmallDocumentSize)
	if err != nil {
		return err
	}
	if setting := strings.TrimSpace(document.GetText("MfaDelete")); setting != "" && setting != "Disabled" {
		return newNotImplementedError("MFA delete")
	}
	status := control.VersioningStatus(strings.TrimSpace(document.GetText("Status")))
	if status != control.VersioningEnabled && status != control.VersioningSuspended {
		return newMalformedXMLError("<Status> is %q; expected Enabled or Suspended", status)
	}
	if err := r.prepareBucketChange(); err != nil {
		return err
	}
	configuration, err := r.server.control.SetBucketVersioning(r.makeChangeContext(), r.bucket.Bucket, status)
	if err != nil {
		return err
	}
	return r.server.gateway.FenceSettings(r.server.ctx, r.bucket, configuration)
}

// parseVersionID returns object.CurrentVersionID unless isPresent.
func parseVersionID(bucket gateway.Bucket, key, text string, isPresent bool) (object.VersionID, error) {
	if !isPresent {
		return object.CurrentVersionID, nil
	}
	id, err := bucket.ParseVersionID(key, text)
	if err != nil {
		return id, s3error.New(s3error.InvalidArgument, "The %v.", err)
	}
	return id, nil
}

// selectVersion sets r.versionID from the query.
func (r *request) selectVersion() (err error) {
	if r.operation.resource == onObject {
		text, isPresent := r.Query.Lookup("versionId")
		r.versionID, err = parseVersionID(r.bucket, r.key, text, isPresent)
	}
	return err
}

// addRecordVersionHeaders reports the versions of a record that a read returned.
func (r *request) addRecordVersionHeaders(record *object.Record) {
	r.addVersionsHeader(record.GetVersions())
	if r.bucket.IsVersioned() {
		r.addHeader(versionIDHeader, r.bucket.FormatVersionID(r.key, record.GetVersionID()))
	}
}

// addTargetHeaders reports the version that a write affected. Like Amazon S3, it gives a new null version no ID.
func (r *request) addTargetHeaders(result gateway.WriteResult) {
	target := result.Target
	if target == nil {
		return
	}
	if target.Flags.IsDeleteMarker() {
		r.addHeader(deleteMarkerHeader, "true")
	}
	if text, isNamed := r.Query.Lookup("versionId"); isNamed {
		r.addHeader(versionIDHeader, text)
	} else if *target != (object.VersionInfo{Version: result.Version}) {
		r.addHeader(versionIDHeader, r.bucket.FormatVersionID(r.key, target.GetID()))
	}
}

// describeDeleteMarker adds the headers for a gateway.DeleteMarkerError, and returns the error to send.
func (r *request) describeDeleteMarker(err error) error {
	marker, found := errors.AsType[*gateway.DeleteMarkerError](err)
	if !found {
		return err
	}
	if marker.IsNamed && r.operation.isCopy() {
		return s3error.New(s3error.InvalidRequest, "Version %s of the copy source is a delete marker.", marker.VersionID)
	}
	r.addHeader(deleteMarkerHeader, "true")
	r.addHeader(versionIDHeader, marker.VersionID)
	if !marker.IsNamed {
		return err
	}
	r.addHeader("Allow", "DELETE")
	if marker.ModifiedAt != 0 {
		r.addLastModifiedHeader(marker.ModifiedAt)
	}
	return s3error.New(s3error.MethodNotAllowed, "Version %s is a delete marker, which can only be deleted.", marker.VersionID).
		AddDetail("Method", r.Method).AddDetail("ResourceType", "DeleteMarker")
}

var errSelfCopyAwaitsUpgrade = s3error.New(s3error.ServiceUnavailable,
	"Until the drain or the upgrade ends, this copy would edit an existing version, which needs s3:PutObjectAcl and s3:PutObjectTagging.")

// copyVersionOntoItself adds a version, as in Amazon S3. It edits in place if the copy would replace its own
// source. Before release.VersionKeyUnits it also does so if the source may be stale.
func (r *request) copyVersionOntoItself(source *copySource, options *copyOptions) (gateway.WriteResult, error) {
	if !source.hasVersionID && !options.replacesHeaders {
		return gateway.WriteResult{}, errSelfCopyChangesNothing
	}
	if err := r.beginDependentRead(); err != nil {
		return gateway.WriteResult{}, err
	}
	configuration, isSuspended := r.server.control.GetConfiguration(), r.bucket.Versioning == control.VersioningSuspended
	editsStaleSource := configuration.ClusterVersion < release.VersionKeyUnits && !source.hasVersionID && configuration.HasUndrainedEpoch()
	// mc names the current version in a header edit. Such a copy restores nothing, and its stale bytes must not rise above an unshipped change.
	mayEditCurrent := configuration.ClusterVersion >= release.VersionKeyUnits && source.hasVersionID && options.replacesHeaders && configuration.HasUndrainedEpoch()
	if isSuspended || editsStaleSource || mayEditCurrent {
		current, err := r.server.gateway.HeadObject(r.server.ctx, r.bucket, r.key)
		if err != nil && !errors.Is(err, gateway.ErrNoSuchKey) {
			return gateway.WriteResult{}, err
		}
		replacesSource := isSuspended && current.GetVersionID() == object.NullVersionID && (!source.hasVersionID || source.versionID == nullVersionID)
		if err == nil && (replacesSource || (editsStaleSource && current.Content.Version.Epoch < configuration.Epoch)) {
			if !replacesSource && r.findForbiddenRegisters(options) != 0 {
				return gateway.WriteResult{}, errSelfCopyAwaitsUpgrade
			}
			return r.copyOntoItself(source, options)
		}
		if mayEditCurrent && err == nil && source.versionID == r.bucket.FormatVersionID(r.key, current.GetVersionID()) {
			source.namesCurrent = r.isAllowed(r.bucket, access{action: policy.GetObject, key: r.key, record: &current})
		}
	}
	return r.copyToOtherKey(source, options)
}
