package gateway

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

var errPartReplaced = fmt.Errorf("%w: a listed part was uploaded again during the completion", ErrUnavailable)

// CreateUpload starts a multipart upload. The upload and its parts replicate like objects.
// The IfMatch and IfAbsent of condition must hold now, and again at the completion.
func (g *Gateway) CreateUpload(ctx context.Context, bucket Bucket, name string, metadata Metadata, checksum object.Checksum, condition Condition) (WriteResult, error) {
	write := g.newWrite(shard.OperationCreateUpload, bucket, name, condition)
	metadata.Headers = appendUploadCondition(metadata.Headers, condition)
	record := metadata.makeRecord()
	record.Content.Checksum = checksum
	write.Record, write.UploadID = &record, new(generateUploadID(write.Time, metadata.Owner))
	result, err := g.commitWrite(ctx, bucket, write, nil)
	result.UploadID = *write.UploadID
	return result, err
}

// GetUpload returns an upload in progress, or ErrNoSuchUpload. The fields of an upload never change, so it need not be settled.
func (g *Gateway) GetUpload(ctx context.Context, bucket Bucket, name string, id object.UploadID) (Upload, error) {
	reply, err := g.readUpload(ctx, bucket, shardrpc.UploadRequest{Key: bucket.makeKey(name), ID: id, IsListing: true})
	if err := ignoreUnsettledUpload(reply.Upload, err); err != nil {
		return Upload{}, err
	}
	return convertUpload(reply.Upload), nil
}

// UploadPart stores one part, replacing any part with the same number.
func (g *Gateway) UploadPart(ctx context.Context, bucket Bucket, name string, id object.UploadID, number uint16, body Body) (WriteResult, error) {
	stored, err := g.storeBody(ctx, bucket.User, bucket.makeKey(name), body, false)
	if err != nil {
		return WriteResult{}, err
	}
	defer g.releaseBody(&stored)
	write := g.newWrite(shard.OperationPutPart, bucket, name, Condition{Restated: body.Restated})
	write.UploadID, write.Part = &id, &shard.UploadedPart{
		Part:       object.Part{Blob: stored.blob, Size: stored.size, Number: number, Checksum: stored.digests.Checksum.Digest},
		MD5:        stored.digests.MD5,
		ModifiedAt: write.Time,
	}
	clusterVersion := g.control.GetConfiguration().ClusterVersion
	if clusterVersion >= release.VersionKeyUnits {
		write.Part.HasUndrainedSource, write.Part.DatedSource = body.HasUndrainedSource, body.DatedSource
	}
	if clusterVersion >= release.VersionSettledKeys {
		write.Part.SelfCopyRange = body.SelfCopyRange
	}
	result, err := g.commitWrite(ctx, bucket, write, &stored)
	g.discardBlob(ctx, write.Key, &stored, err)
	result.Part = new(convertPart(write.Part))
	return result, err
}

// ListParts returns up to limit parts whose number is above afterNumber.
func (g *Gateway) ListParts(ctx context.Context, bucket Bucket, name string, id object.UploadID, afterNumber uint16, limit int) (PartPage, error) {
	request := shardrpc.UploadRequest{Key: bucket.makeKey(name), ID: id, AfterPart: afterNumber, IsListing: true}
	if limit > 0 {
		request.PartLimit = limit + 1
	}
	reply, err := g.readUpload(ctx, bucket, request)
	if err != nil {
		return PartPage{}, err
	}
	page := PartPage{Upload: convertUpload(reply.Upload), IsTruncated: len(reply.Parts) > limit}
	for index := range min(len(reply.Parts), limit) {
		page.Parts = append(page.Parts, convertPart(&reply.Parts[index]))
	}
	return page, nil
}

// AbortUpload discards an upload and its parts.
func (g *Gateway) AbortUpload(ctx context.Context, bucket Bucket, name string, id object.UploadID) (WriteResult, error) {
	if bucket.IsStrict { // An undrained epoch may have completed the upload.
		if _, err := g.ListParts(ctx, bucket, name, id, 0, 0); err != nil {
			return WriteResult{}, err
		}
	}
	write := g.newWrite(shard.OperationAbortUpload, bucket, name, Condition{})
	write.UploadID = &id
	return g.commitWrite(ctx, bucket, write, nil)
}

// CompleteUpload publishes an upload. Repeating it succeeds while the object
// is still the result of that upload.
func (g *Gateway) CompleteUpload(ctx context.Context, bucket Bucket, name string, id object.UploadID, completion Completion) (result WriteResult, err error) {
	if len(completion.Parts) == 0 {
		return result, ErrInvalidPart
	}
	for index := 1; index < len(completion.Parts); index++ {
		if completion.Parts[index].Number <= completion.Parts[index-1].Number {
			return result, ErrInvalidPartOrder
		}
	}
	if bucket.Cluster, err = g.findWritableCluster(ctx); err != nil {
		return result, err
	}
	for range maxCommitAttempts {
		if result, err = g.publishUpload(ctx, bucket, name, id, &completion); !errors.Is(err, errPartReplaced) {
			break
		}
	}
	if errors.Is(err, ErrNoSuchUpload) || errors.Is(err, ErrPreconditionFailed) || errors.Is(err, ErrStrictUnsettled) {
		return g.findCompletion(ctx, bucket, name, id, &completion, result, err)
	}
	return result, err
}

func (g *Gateway) publishUpload(ctx context.Context, bucket Bucket, name string, id object.UploadID, completion *Completion) (WriteResult, error) {
	reply, readError := g.readUpload(ctx, bucket, shardrpc.UploadRequest{Key: bucket.makeKey(name), ID: id, PartLimit: MaxPartCount})
	err := ignoreUnsettledUpload(reply.Upload, readError)
	if err != nil {
		return WriteResult{}, err
	}
	upload := convertUpload(reply.Upload)
	if completion.AuthorizeUpload != nil {
		if err := completion.AuthorizeUpload(&upload); err != nil {
			return WriteResult{}, err
		}
	}
	record := reply.Upload.Record
	content := &record.Content
	content.Upload, content.MD5 = &id, completion.computeMD5()
	selected := make([]UploadedPart, len(completion.Parts))
	ranges := make([]*SelfCopyRange, len(completion.Parts))
	hasUndrainedSource, sources := false, map[uint64]DatedSource{}
	for index, reference := range completion.Parts {
		position, found := slices.BinarySearchFunc(reply.Parts, reference.Number, func(stored shard.UploadedPart, number uint16) int {
			return cmp.Compare(stored.Part.Number, number)
		})
		if !found || reply.Parts[position].MD5 != reference.MD5 {
			return WriteResult{}, fmt.Errorf("part %d: %w", reference.Number, cmp.Or(readError, ErrInvalidPart)) // The part may have yet to drain.
		}
		stored := &reply.Parts[position]
		if content.Envelope.GetPlaintextSize(stored.Part.Size) < MinPartSize && index < len(selected)-1 {
			return WriteResult{}, fmt.Errorf("part %d: %w", reference.Number, ErrPartTooSmall)
		}
		if other, found := sources[stored.DatedSource.NameHash]; found && other != stored.DatedSource {
			return WriteResult{}, fmt.Errorf("part %d was copied after its source had changed: %w", reference.Number, ErrPreconditionFailed)
		}
		sources[stored.DatedSource.NameHash], ranges[index] = stored.DatedSource, stored.SelfCopyRange
		selected[index], hasUndrainedSource = convertPart(stored), hasUndrainedSource || stored.HasUndrainedSource
		content.Parts, content.Size = append(content.Parts, stored.Part), content.Size+stored.Part.Size
	}
	if content.Checksum, err = completion.ComputeChecksum(&upload, selected); err != nil {
		return WriteResult{}, err
	}
	var condition Condition
	record.Headers.Values, condition = splitUploadCondition(record.Headers.Values)
	if condition, err = combineConditions(condition, completion.Condition); err != nil {
		return WriteResult{}, err
	}
	write := g.newPut(bucket, name, &record, condition)
	var result WriteResult
	if isContiguousSelfCopy(ranges, content) {
		result, err = g.completeSelfCopy(ctx, bucket, write, &MultipartSelfCopy{Upload: upload, Condition: condition, ranges: ranges}, completion.RunSelfCopy)
	} else {
		result, err = g.commitPut(ctx, bucket, write, nil)
	}
	if errors.Is(err, ErrInvalidPart) { // The shard compares blobs, so the part may still have the listed ETag.
		return WriteResult{}, errPartReplaced
	}
	result.Lease.Undrained = result.Lease.Undrained || hasUndrainedSource
	return result, err
}

// findCompletion acknowledges a completion again if the object is its result.
// Otherwise it returns the refusal that it was given.
func (g *Gateway) findCompletion(ctx context.Context, bucket Bucket, name string, id object.UploadID, completion *Completion, refused WriteResult, refusal error) (WriteResult, error) {
	epoch, err := g.control.AcquireWrite(ctx)
	if err != nil {
		return WriteResult{}, convertError(err)
	}
	defer g.control.ReleaseWrite()
	result := WriteResult{Lease: Lease{Epoch: epoch, Undrained: g.control.GetConfiguration().HasUndrainedEpoch()}}
	bucket.Cluster = topology.GetOwner(epoch)
	record, err := g.HeadObject(ctx, bucket, name)
	if err != nil && !errors.Is(err, ErrNoSuchKey) {
		return WriteResult{}, err
	}
	if g.control.ConfirmWrite(ctx, epoch) != nil {
		return WriteResult{}, ErrNotPrimary
	}
	if upload := record.Content.Upload; upload == nil || *upload != id || record.Content.MD5 != completion.computeMD5() {
		return refused, refusal
	}
	if err := completion.checkRepetition(&record.Content); err != nil {
		return WriteResult{}, err
	}
	result.Version = record.Content.Version
	result.Lease.Undrained = result.Lease.Undrained || mayPrecedeDrain(g.control.GetConfiguration(), id) // The parts' marks are gone.
	if bucket.IsVersioned() {
		result.Target = new(record.Content.GetVersionInfo())
	}
	result.describeRecord(&record)
	return result, nil
}

// mayPrecedeDrain reports whether upload id may have been created before the drain of a failover ended.
func mayPrecedeDrain(configuration *control.Configuration, id object.UploadID) bool {
	const clockOffsetMargin = time.Minute
	createdAt := time.UnixMilli(int64(binary.BigEndian.Uint64(id[:]) >> 16)).Add(-clockOffsetMargin)
	for index, record := range configuration.Epochs {
		// A switchover drains an epoch as it activates the next.
		if record.DrainedAt.After(createdAt) && !record.DrainedAt.Equal(configuration.Epochs[index+1].ActivatedAt) {
			return true
		}
	}
	return false
}

// checkRepetition applies the checks of a first completion to the content that it produced.
func (c *Completion) checkRepetition(content *object.Content) error {
	if !slices.EqualFunc(c.Parts, content.Parts, func(reference PartReference, part object.Part) bool { return reference.Number == part.Number }) {
		return ErrInvalidPart
	}
	if c.CheckRepetition == nil {
		return nil
	}
	parts := make([]UploadedPart, len(c.Parts))
	for index, part := range content.Parts {
		parts[index] = UploadedPart{Number: part.Number, Size: part.Size, MD5: c.Parts[index].MD5, Checksum: part.Checksum}
	}
	return c.CheckRepetition(content, parts)
}

// computeMD5 returns the digest in the ETag of the completed object.
func (c *Completion) computeMD5() [md5.Size]byte {
	digests := make([]byte, 0, len(c.Parts)*md5.Size)
	for _, reference := range c.Parts {
		digests = append(digests, reference.MD5[:]...)
	}
	return md5.Sum(digests)
}

func (g *Gateway) readUpload(ctx context.Context, bucket Bucket, request shardrpc.UploadRequest) (reply shardrpc.UploadReply, err error) {
	err = g.runRead(ctx, bucket, func(scope readScope) (readEvidence, error) {
		reply, err = g.router.ReadUpload(ctx, g.findAddress(scope.cluster, request.Key), request)
		return readEvidence{reply.Revision, scope.findUploadEpoch(request.Key, reply.Upload)}, err
	})
	if err == nil && reply.Upload == nil {
		err = ErrNoSuchUpload
	}
	return reply, err
}

func convertUpload(stored *shard.Upload) Upload {
	record := &stored.Record
	headers, _ := splitUploadCondition(record.Headers.Values)
	return Upload{
		ID:          stored.ID,
		Name:        stored.Key.Name,
		InitiatedAt: stored.CreatedAt,
		Metadata:    Metadata{Owner: record.Content.Owner, Headers: headers, Tags: record.Tags.Values, Grants: record.ACL.Grants, Lock: record.Content.Lock, Envelope: record.Content.Envelope},
		Checksum:    record.Content.Checksum,
	}
}

func convertPart(stored *shard.UploadedPart) UploadedPart {
	part := &stored.Part
	return UploadedPart{Number: part.Number, Size: part.Size, MD5: stored.MD5, Checksum: part.Checksum, ModifiedAt: stored.ModifiedAt}
}
