package s3

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
)

var (
	errSelfCopyTooLarge    = fmt.Errorf("%w, so a version of over %d bytes cannot be copied onto its own key yet", gateway.ErrKeyUnsettled, gateway.MaxBodySize)
	errSelfCopyOfOtherUser = fmt.Errorf("%w, so only its initiator can complete the copy of an object onto itself", gateway.ErrKeyUnsettled)
)

// describeSelfCopyRange returns nil unless source is the request's own key. record is the version that source has selected.
func (r *request) describeSelfCopyRange(upload *gateway.Upload, source *copySource, record *object.Record, offset int64) (*gateway.SelfCopyRange, error) {
	if !r.isSameKey(source) {
		return nil, nil
	}
	copied := &gateway.SelfCopyRange{
		Version: record.Content.Version, Origin: record.Content.GetOrigin(), Offset: offset, WasCurrent: true,
		SettledEpoch: r.pulls.GetSettledEpoch(r.bucket, r.key), HasVersionID: source.hasVersionID, HasCondition: source.conditions.namesContent(),
		RestatesGrants: object.Grants(upload.Metadata.Grants).Restates(record.ACL.Grants, upload.Metadata.Owner),
		RestatesTags:   r.restatesTags(upload.Metadata.Tags, record),
	}
	if source.hasVersionID && r.bucket.IsVersioned() {
		current, err := r.server.gateway.HeadObject(r.server.ctx, r.bucket, r.key)
		if err != nil && !errors.Is(err, gateway.ErrNoSuchKey) {
			return nil, err
		}
		copied.WasCurrent = current.Content.Version == record.Content.Version
	}
	return copied, nil
}

// runMultipartSelfCopy runs the CopyObject request that has the effect of selfCopy. The
// conditions of the parts do not bind it, because aws-cli and boto3 add those by themselves.
func (r *request) runMultipartSelfCopy(selfCopy *gateway.MultipartSelfCopy) (gateway.WriteResult, error) {
	record, metadata := &selfCopy.Source, selfCopy.Upload.Metadata
	editsInPlace := !r.bucket.IsVersioned() || (r.bucket.Versioning == control.VersioningSuspended && record.GetVersionID() == object.NullVersionID)
	switch {
	case metadata.Owner != r.identity.User: // The initiator's metadata must not reach unseen content on another user's authority.
		return gateway.WriteResult{}, errSelfCopyOfOtherUser
	case !editsInPlace && record.Content.Size > gateway.MaxBodySize:
		return gateway.WriteResult{}, errSelfCopyTooLarge
	}
	source := copySource{bucketName: r.bucketName, key: r.key, conditions: readConditions{ifMatch: selfCopy.Condition.IfMatch}}
	if selfCopy.HasVersionID() {
		source.versionID, source.hasVersionID = r.bucket.FormatVersionID(r.key, record.GetVersionID()), true
	}
	options := copyOptions{metadata: metadata, replacesHeaders: true, replacesTags: !r.restatesTags(metadata.Tags, record), condition: selfCopy.Condition, isAuthorized: true}
	return r.copyOntoSameKey(&source, &options)
}

// restatesTags reports whether an upload with tags keeps those of source. It has no tagging directive, so clients restate them for that.
func (r *request) restatesTags(tags []object.Pair, source *object.Record) bool {
	return haveSameTags(tags, source.Tags.Values) && (source.Tags.IsEmpty() || r.mayReadTags(r.bucket, r.key, r.versionID, source))
}

// haveSameTags ignores the order. The names in a tag set are distinct.
func haveSameTags(x, y []object.Pair) bool {
	return len(x) == len(y) && !slices.ContainsFunc(x, func(tag object.Pair) bool { return !slices.Contains(y, tag) })
}
