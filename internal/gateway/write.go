package gateway

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// PutObject stores an object. It holds at most a few chunks of body in memory.
func (g *Gateway) PutObject(ctx context.Context, bucket Bucket, name string, body Body, metadata Metadata, condition Condition) (WriteResult, error) {
	return g.putBody(ctx, bucket, g.newPut(bucket, name, new(metadata.makeRecord()), condition), body)
}

// SelfCopy describes a copy of the current version of a key onto that key.
type SelfCopy struct {
	Source *object.Record
	// DrainedThrough is that of a configuration from before Source was read.
	DrainedThrough object.Epoch
	Edit           Edit // Its values are those of the copy's metadata.
}

// AddSelfCopy is PutObject for a body with the bytes of selfCopy.Source. If that may be stale, the copy lies directly
// above it and is also an edit. It then fails with ErrRecordChanged if another upload has become current.
func (g *Gateway) AddSelfCopy(ctx context.Context, bucket Bucket, name string, selfCopy SelfCopy, body Body, metadata Metadata, condition Condition) (WriteResult, error) {
	if configuration := g.control.GetConfiguration(); selfCopy.Edit.UnsettledError != nil && bucket.isKeyUnsettled(configuration, name, configuration.Epoch) {
		return WriteResult{}, selfCopy.Edit.UnsettledError // The commit would refuse it, after the body had been copied.
	}
	write := g.newPut(bucket, name, new(metadata.makeRecord()), condition)
	write.selfCopy = &selfCopy
	return g.putBody(ctx, bucket, write, body)
}

func (g *Gateway) putBody(ctx context.Context, bucket Bucket, write *pendingWrite, body Body) (WriteResult, error) {
	stored, err := g.storeBody(ctx, bucket.User, write.Key, body, true)
	if err != nil {
		return WriteResult{}, err
	}
	defer g.releaseBody(&stored)

	content := &write.Record.Content
	content.Size, content.MD5, content.Checksum = stored.size, stored.digests.MD5, stored.digests.Checksum
	if stored.stagedIn == 0 {
		content.InlineCRC = object.ComputeCRC(stored.inline)
	} else {
		content.Parts = []object.Part{{Blob: stored.blob, Size: stored.size}}
	}
	return g.commitPut(ctx, bucket, write, &stored)
}

func (g *Gateway) newPut(bucket Bucket, name string, record *object.Record, condition Condition) *pendingWrite {
	write := g.newWrite(shard.OperationPut, bucket, name, condition)
	record.Content.Owner = bucket.SelectOwner(record.Content.Owner, record.ACL.Grants)
	write.Record, write.statedLock = record, record.Content.Lock
	return write
}

func (g *Gateway) commitPut(ctx context.Context, bucket Bucket, write *pendingWrite, body *storedBody) (WriteResult, error) {
	result, err := g.commitWrite(ctx, bucket, write, body)
	g.discardBlob(ctx, write.Key, body, err)
	if err == nil {
		result.describeRecord(write.Record)
	}
	return result, err
}

// EditObject replaces metadata of a visible object, or returns ErrNoSuchKey. While an older epoch
// is undrained, an unconditional edit of the tags or the ACL also succeeds on a key whose upload
// could still arrive. An edit of the headers does not write an ACL whose grants it only restates.
func (g *Gateway) EditObject(ctx context.Context, bucket Bucket, name string, edit Edit, condition Condition) (WriteResult, error) {
	write := g.newWrite(shard.OperationEdit, bucket, name, condition)
	var storedOwner object.UserID // If it stays empty, the shard uses that of its record.
	if condition.Observed != nil {
		storedOwner = condition.Observed.Content.Owner
	}
	record := Metadata{Owner: bucket.GetEffectiveOwner(storedOwner), Headers: edit.Headers, Tags: edit.Tags, Grants: edit.Grants}.makeRecord()
	write.Record = &record
	write.edit, write.found = edit, condition.Observed
	return g.commitToVersion(ctx, bucket, write, edit.VersionID)
}

// DeleteObject writes a tombstone or a delete marker, whether or not the object exists.
func (g *Gateway) DeleteObject(ctx context.Context, bucket Bucket, name string, condition Condition) (WriteResult, error) {
	return g.DeleteVersion(ctx, bucket, Deletion{Name: name, Condition: condition})
}

// DeleteVersion is DeleteObject for object.CurrentVersionID. It removes any other version for good, even one that has yet to drain.
func (g *Gateway) DeleteVersion(ctx context.Context, bucket Bucket, deletion Deletion) (WriteResult, error) {
	write := g.newWrite(shard.OperationDelete, bucket, deletion.Name, deletion.Condition)
	write.bypassesGovernance = deletion.BypassesGovernance
	if g.MayHaveVersions(bucket) && deletion.VersionID == object.CurrentVersionID {
		write.Record = new(Metadata{Owner: cmp.Or(deletion.Owner, bucket.Owner)}.makeRecord())
	}
	return g.commitToVersion(ctx, bucket, write, deletion.VersionID)
}

// DeleteObjects runs the deletions concurrently and returns one result for each.
func (g *Gateway) DeleteObjects(ctx context.Context, bucket Bucket, deletions []Deletion) []DeletionResult {
	results := make([]DeletionResult, len(deletions))
	var writes errgroup.Group
	writes.SetLimit(maxConcurrentCommands)
	for index, deletion := range deletions {
		writes.Go(func() error {
			results[index].WriteResult, results[index].Err = g.DeleteVersion(ctx, bucket, deletion)
			return nil
		})
	}
	_ = writes.Wait() // Each error is in its result.
	return results
}

func (g *Gateway) newWrite(operation shard.Operation, bucket Bucket, name string, condition Condition) *pendingWrite {
	write := &pendingWrite{Write: shard.Write{Operation: operation, Key: bucket.makeKey(name), Time: g.now().UnixMilli()}}
	write.Restated, condition.Restated = condition.Restated, nil
	write.restorationTarget, condition.ifSettled = condition.ifSettled, nil
	if condition == (Condition{}) {
		return write
	}
	write.Condition = &shard.Condition{IfAbsent: condition.IfAbsent, IfPresent: condition.IfMatch == "*", IfNotPurgedAfter: condition.ifNotPurgedAfter}
	if !write.Condition.IfPresent {
		write.Condition.IfETag = condition.IfMatch
	}
	if condition.Observed != nil {
		write.Condition.IfVersions = new(condition.Observed.GetVersions())
	}
	return write
}

func (m Metadata) makeRecord() object.Record {
	return object.Record{
		Content: object.Content{Owner: m.Owner, Lock: m.Lock, Envelope: m.Envelope},
		Headers: object.Headers{Values: m.Headers},
		Tags:    object.Tags{Values: m.Tags, Alternatives: m.AlternativeTags},
		ACL:     object.ACL{Grants: m.Grants},
	}
}

func (r *WriteResult) describeRecord(record *object.Record) {
	r.Record, r.ETag, r.Checksum = record, record.Content.GetETag(), record.Content.Checksum
}
