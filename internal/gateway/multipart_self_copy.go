package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// Clients edit the headers of a large object by copying it onto itself in parts. As an upload, that
// would give stale bytes the new epoch. So while the key is unsettled, its completion is a self-copy.

var errSelfCopySourceReplaced = fmt.Errorf("%w: the content that the parts were copied from is no longer current", ErrPreconditionFailed)

// SelfCopyRange is the source of a part that was copied from its upload's own key.
type SelfCopyRange = shard.SelfCopyRange

// MultipartSelfCopy is an upload whose parts are the whole current content of its key, in order.
type MultipartSelfCopy struct {
	Upload    Upload
	Condition Condition // Of the upload's creation and its completion.
	Source    object.Record
	ranges    []*SelfCopyRange // One for each part.
}

// HasVersionID reports whether a part named the version of Source.
func (c *MultipartSelfCopy) HasVersionID() bool {
	return slices.ContainsFunc(c.ranges, func(copied *SelfCopyRange) bool { return copied.HasVersionID })
}

func (c *MultipartSelfCopy) describeRestatedState() *RestatedState {
	lacksCondition := slices.ContainsFunc(c.ranges, func(copied *SelfCopyRange) bool { return !copied.HasCondition })
	restated := &RestatedState{NamesContent: !lacksCondition, NamesCurrentVersion: c.Condition.NamesCurrentVersion()}
	if c.HasVersionID() {
		id := c.Source.GetVersionID()
		restated.Version, restated.Source = id.Version, id.Source
	}
	return restated
}

// isSourceCurrent reports whether Source has the bytes of every part, and is the version that any part named.
func (c *MultipartSelfCopy) isSourceCurrent() bool {
	content := &c.Source.Content
	return !slices.ContainsFunc(c.ranges, func(copied *SelfCopyRange) bool {
		return copied.Origin != content.GetOrigin() || (copied.HasVersionID && copied.Version != content.Version)
	})
}

// wasSettled reports whether no epoch before epoch could change the key after the first part had been copied.
func (c *MultipartSelfCopy) wasSettled(epoch object.Epoch) bool {
	return !slices.ContainsFunc(c.ranges, func(copied *SelfCopyRange) bool { return copied.SettledEpoch < epoch })
}

// updateRestatedState changes what the upload and record only restate of a source that a part found before the key was settled in
// epoch. The grants are limited to those of Source, and the tags become its tags. A long copy outlasts shard.ReplacedStateWindow.
func (c *MultipartSelfCopy) updateRestatedState(record *object.Record, epoch object.Epoch) {
	metadata := &c.Upload.Metadata
	var mayHaveStaleGrants, mayHaveStaleTags bool
	for _, copied := range c.ranges {
		if copied.SettledEpoch < epoch {
			mayHaveStaleGrants, mayHaveStaleTags = mayHaveStaleGrants || copied.RestatesGrants, mayHaveStaleTags || copied.RestatesTags
		}
	}
	if mayHaveStaleGrants && !record.ACL.Grants.IsSubsetOf(c.Source.ACL.Grants, metadata.Owner) {
		record.ACL.Grants = object.IntersectGrants(record.ACL.Grants, c.Source.ACL.Grants)
		metadata.Grants = record.ACL.Grants
	}
	if tags := c.Source.Tags; mayHaveStaleTags {
		record.Tags.Values, record.Tags.Alternatives = tags.Values, tags.Alternatives
		metadata.Tags, metadata.AlternativeTags = tags.Values, tags.Alternatives
	}
}

// isContiguousSelfCopy reports whether the parts of content were copied from their own key, from offset zero and without
// a gap, and at least one of them from its current version. ranges has one element for each part.
func isContiguousSelfCopy(ranges []*SelfCopyRange, content *object.Content) (hasCurrentSource bool) {
	var offset int64
	for index, copied := range ranges {
		if copied == nil || copied.Offset != offset {
			return false
		}
		offset += content.Envelope.GetPlaintextSize(content.Parts[index].Size)
		hasCurrentSource = hasCurrentSource || copied.WasCurrent
	}
	return hasCurrentSource
}

// completeSelfCopy completes an upload for which isContiguousSelfCopy holds. It sets selfCopy.Source, and then
// either commits write, which publishes the parts, or calls runSelfCopy and discards them.
func (g *Gateway) completeSelfCopy(ctx context.Context, bucket Bucket, write *pendingWrite, selfCopy *MultipartSelfCopy, runSelfCopy func(*MultipartSelfCopy) (WriteResult, error)) (WriteResult, error) {
	name, configuration := write.Key.Name, g.control.GetConfiguration()
	var err error
	if selfCopy.Source, err = g.HeadObject(ctx, bucket, name); err != nil && !errors.Is(err, ErrNoSuchKey) {
		return WriteResult{}, err
	}
	isSourceCurrent := selfCopy.isSourceCurrent()
	if isSourceCurrent {
		write.Restated = selfCopy.describeRestatedState()
		selfCopy.Condition.Restated = write.Restated
		selfCopy.updateRestatedState(write.Record, configuration.Epoch)
	}
	switch {
	case !isSourceCurrent && !selfCopy.wasSettled(configuration.Epoch):
		return WriteResult{}, errSelfCopySourceReplaced
	case !isSourceCurrent, write.Record.Content.GetPlaintextSize() != selfCopy.Source.Content.GetPlaintextSize():
		return g.commitPut(ctx, bucket, write, nil)
	case !bucket.isKeyUnsettled(configuration, name, configuration.Epoch):
		write.needsSettledKey = true
		return g.commitPut(ctx, bucket, write, nil)
	case write.Record.Content.Envelope != nil, selfCopy.Source.Content.Envelope != nil: // The completion does not have the source's key.
		return WriteResult{}, errEncryptedCopyUnsettled
	}
	result, err := runSelfCopy(selfCopy)
	if err == nil {
		// The edit is durable, and an error would make the client repeat it. An upload that stays open expires.
		_, _ = g.AbortUpload(ctx, bucket, name, selfCopy.Upload.ID)
	}
	return result, err
}
