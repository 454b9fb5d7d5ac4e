package gateway

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/topology"
)

const versionPageLength = 100

var (
	errNotRetained = errors.New("retains no copy")
	errPurged      = errors.New("was purged during the restore")
)

// ErrKeyExists refuses a Restoration without Overwrite. It crosses the network, with a code from the range of package admin.
var ErrKeyExists = transport.NewError(523, "exists")

// Restoration names a retained copy or a version, and the object that it becomes.
type Restoration struct {
	Bucket, Key string
	Epoch       object.Epoch // Of the superseded change.
	VersionID   string       // If empty, the key's last version of Epoch.
	NewBucket   string       `json:",omitempty"` // Set if, and only if, Bucket has the form "#ID" of a deleted bucket.
	NewKey      string
	Overwrite   bool // NewKey may exist.
	// AcceptsTags permits a restoration below release.VersionRecoveryRules although the bucket's policy tests tags.
	AcceptsTags bool `json:",omitempty"`
	// IsDryRun makes every check and reads the body, but writes nothing. It is not sent, because an earlier release would ignore it and write.
	IsDryRun bool `json:"-"`
	// Source, unless nil, replaces the search by Epoch and VersionID. It needs release.VersionSettledKeys.
	Source *RestorationSource `json:",omitempty"`
}

// RestorationSource names one content of a key.
type RestorationSource struct {
	Version   object.VersionInfo
	Clusters  []topology.Site // Those that hold a copy, in the order in which to try them. It is empty for a live version.
	DeletedAt int64           `json:"-"` // As in shard.HeldKey. Only the operator's command reads it.
	// Predecessors are the held contents that Version has replaced as the null version. An edit that was made on one may govern Version.
	Predecessors []RestorationSource `json:",omitempty"`
}

// RestoreObject writes a retained copy or a version as a new object with the same body, owner, headers and
// tags. The object has no grants and its tags are unconfirmed, because either may have been revoked since.
func (g *Gateway) RestoreObject(ctx context.Context, request Restoration) (WriteResult, error) {
	source, bucket, err := g.resolveRestoration(ctx, request)
	if err != nil {
		return WriteResult{}, err
	}
	if request.Source != nil && len(request.Source.Clusters) > 0 {
		return g.restoreHeldCopy(ctx, source, bucket, request)
	}
	retained, err := g.readRestorationSource(ctx, source, request)
	if err != nil {
		return WriteResult{}, err
	}
	return g.writeRestoration(ctx, bucket, request, retained)
}

// restoreHeldCopy tries each cluster of request.Source, because one may have evicted or lost its copy.
// An edit that had not shipped when the object was removed is in only one copy, so the metadata of all is merged.
func (g *Gateway) restoreHeldCopy(ctx context.Context, source, target Bucket, request Restoration) (WriteResult, error) {
	version := request.Source.Version
	var copies []*Object
	var failures []error
	merged, err := g.mergePredecessors(ctx, source.makeKey(request.Key), request)
	if err != nil {
		return WriteResult{}, err
	}
	for _, cluster := range request.Source.Clusters {
		held, err := g.readRetained(ctx, cluster, source.makeKey(request.Key).MakeVersionKey(version.GetID()), request.Epoch, version.Version)
		if err != nil {
			failures = append(failures, err)
			continue
		}
		copies, merged = append(copies, held), object.Merge(merged, held.Record)
	}
	for _, held := range copies {
		held.Record.Headers, held.Record.Tags = merged.Headers, merged.Tags
		result, err := g.writeRestoration(ctx, target, request, held)
		if err == nil || errors.Is(err, ErrKeyExists) || errors.Is(err, errPurged) || errors.Is(err, ErrKeyUnsettled) {
			return result, err
		}
		failures = append(failures, err)
	}
	return WriteResult{}, errors.Join(failures...)
}

// mergePredecessors returns the merge of the records of request.Source.Predecessors that are still held. It reads no packed body.
func (g *Gateway) mergePredecessors(ctx context.Context, key object.Key, request Restoration) (merged object.Record, err error) {
	for _, predecessor := range request.Source.Predecessors {
		for _, cluster := range predecessor.Clusters {
			address := g.findAddress(cluster, key)
			reply, err := g.router.ReadRetained(ctx, address, key.MakeVersionKey(object.NullVersionID), request.Epoch, predecessor.Version.Version)
			if err != nil {
				return merged, fmt.Errorf("read the held copy of version %v from %s: %w", predecessor.Version.Version, address, err)
			}
			if reply.Record != nil {
				merged = object.Merge(merged, *reply.Record)
			}
		}
	}
	return merged, nil
}

// writeRestoration is the only write of a restored object. It commits only while request.NewKey is settled.
func (g *Gateway) writeRestoration(ctx context.Context, bucket Bucket, request Restoration, retained *Object) (result WriteResult, err error) {
	record := &retained.Record
	tags, err := g.makeRestoredTags(bucket, request, record.Tags)
	if err != nil {
		return result, err
	}
	metadata := Metadata{Owner: record.Content.Owner, Headers: record.Headers.Values, Tags: tags.Values, AlternativeTags: tags.Alternatives, Envelope: record.Content.Envelope}
	condition, err := g.prepareRestoration(ctx, bucket, request, record)
	switch {
	case err != nil:
	case request.IsDryRun:
		err = retained.checkBody(ctx)
	case record.Content.Upload != nil:
		result, err = g.restoreParts(ctx, bucket, request.NewKey, retained, metadata, condition)
	default:
		err = retained.copyRange(ctx, 0, record.Content.Size, record.Content.Checksum, func(body Body) (err error) {
			result, err = g.PutObject(ctx, bucket, request.NewKey, body, metadata, condition)
			return err
		})
	}
	switch {
	case errors.Is(err, ErrPreconditionFailed):
		err = fmt.Errorf("key %q %w; choose another key or pass --overwrite", request.NewKey, ErrKeyExists)
	case errors.Is(err, ErrNoSuchKey) && condition.ifNotPurgedAfter != nil:
		err = fmt.Errorf("key %q %w", request.NewKey, errPurged)
	}
	return result, err
}

func (g *Gateway) resolveRestoration(ctx context.Context, request Restoration) (source, target Bucket, err error) {
	if err := request.CheckBuckets(); err != nil {
		return source, target, err
	}
	switch source, err = g.ResolveOperatorBucket(ctx, request.Bucket); {
	case err != nil:
		return source, target, fmt.Errorf("bucket %q: %w", request.Bucket, err)
	case !source.isDeleted:
		return source, source, nil
	}
	if target, err = g.ResolveBucket(ctx, request.NewBucket); err != nil {
		err = fmt.Errorf("bucket %q: %w", request.NewBucket, err)
	}
	return source, target, err
}

// readRestorationSource returns the retained copy, or a version that the bucket still has if that is newer.
// In a versioned bucket an overwritten upload is not retained, because it drains in as a noncurrent version.
func (g *Gateway) readRestorationSource(ctx context.Context, bucket Bucket, request Restoration) (_ *Object, err error) {
	if request.Source != nil {
		return g.GetVersion(ctx, bucket, request.Key, request.Source.Version.GetID())
	}
	id := object.CurrentVersionID
	if request.VersionID != "" {
		if id, err = bucket.ParseVersionID(request.Key, request.VersionID); err != nil {
			return nil, err
		}
	}
	retained, retainedError := g.readRetained(ctx, topology.GetOwner(request.Epoch), bucket.makeKey(request.Key).MakeVersionKey(id), request.Epoch, object.Version{})
	if !bucket.IsVersioned() || (retainedError != nil && !errors.Is(retainedError, errNotRetained)) {
		return retained, retainedError
	}
	version, err := g.findVersionOfEpoch(ctx, bucket, request.Key, request.Epoch, id)
	switch {
	case err != nil:
		return nil, fmt.Errorf("list the versions of key %q: %w", request.Key, err)
	case version != nil && (retained == nil || version.Version.After(retained.Record.Content.Version)):
		return g.GetVersion(ctx, bucket, request.Key, version.GetID())
	case retained == nil:
		return nil, fmt.Errorf("the primary has no such version, and %w", retainedError)
	}
	return retained, nil
}

// findVersionOfEpoch returns the newest version with content that epoch wrote, or nil. Unless id is object.CurrentVersionID, it must match.
func (g *Gateway) findVersionOfEpoch(ctx context.Context, bucket Bucket, name string, epoch object.Epoch, id object.VersionID) (*object.VersionInfo, error) {
	query := ListQuery{Prefix: name, StartAfter: name, StartAfterVersion: &object.VersionInfo{Version: epoch.GetEndVersion()}, Limit: versionPageLength}
	for {
		page, err := g.ListVersions(ctx, bucket, query)
		if err != nil {
			return nil, err
		}
		for _, listed := range page.Objects {
			// A later self-copy is listed at the position of its source.
			if listed.Name != name || listed.Version.Version.Epoch < epoch {
				return nil, nil
			}
			if listed.Version.Version.Epoch == epoch && !listed.Version.Flags.IsDeleteMarker() && (id == object.CurrentVersionID || id == listed.Version.GetID()) {
				return listed.Version, nil
			}
		}
		if !page.IsTruncated {
			return nil, nil
		}
		query.StartAfter, query.StartAfterVersion = page.LastName, page.LastVersion
	}
}

// readRetained reads a copy from cluster, as shardrpc.Router.ReadRetained selects it.
func (g *Gateway) readRetained(ctx context.Context, cluster topology.Site, versionKey object.Key, epoch object.Epoch, heldContent object.Version) (*Object, error) {
	key := versionKey.GetObjectKey()
	purge, err := g.readLatestPurge(ctx, key)
	if err != nil {
		return nil, fmt.Errorf("read the purges of key %q: %w", key.Name, err)
	}
	address := g.findAddress(cluster, key)
	var record *object.Record
	body, err := pack.FetchBody(ctx, g.packs, nil, func() ([]byte, *pack.Address, error) {
		reply, err := g.router.ReadRetained(ctx, address, versionKey, epoch, heldContent)
		record = reply.Record
		return reply.Body, reply.Packed, err
	})
	switch {
	case err != nil:
		return nil, fmt.Errorf("read the retained copy from %s: %w", address, err)
	case record == nil || purge.After(record.Content.GetOrigin()):
		return nil, fmt.Errorf("cluster %s %w of key %q from epoch %d; \"drain-report %[4]d --list\" shows the retained keys", address.Cluster, errNotRetained, key.Name, epoch)
	case record.Content.IsInline() && object.ComputeCRC(body) != record.Content.InlineCRC:
		return nil, fmt.Errorf("the retained body from %s does not match its CRC", address)
	}
	return &Object{Record: *record, gateway: g, address: address, inline: body}, nil
}

// restoreParts repeats a multipart upload, which keeps the ETag and allows any size.
func (g *Gateway) restoreParts(ctx context.Context, bucket Bucket, name string, retained *Object, metadata Metadata, condition Condition) (result WriteResult, err error) {
	content := &retained.Record.Content
	created, err := g.CreateUpload(ctx, bucket, name, metadata, object.Checksum{Algorithm: content.Checksum.Algorithm, Composite: content.Checksum.Composite}, Condition{})
	if err != nil {
		return result, err
	}
	id := created.UploadID
	defer func() {
		if err != nil {
			_, _ = g.AbortUpload(ctx, bucket, name, id) // Otherwise it expires.
		}
	}()
	completion := Completion{Condition: condition, ComputeChecksum: func(*Upload, []UploadedPart) (object.Checksum, error) { return content.Checksum, nil }}
	var offset int64
	for _, part := range content.Parts {
		err := retained.copyRange(ctx, offset, part.Size, object.Checksum{Algorithm: content.Checksum.Algorithm, Digest: part.Checksum}, func(body Body) error {
			uploaded, err := g.UploadPart(ctx, bucket, name, id, part.Number, body)
			if err == nil {
				completion.Parts = append(completion.Parts, PartReference{Number: part.Number, MD5: uploaded.Part.MD5})
			}
			return err
		})
		if err != nil {
			return result, err
		}
		offset += part.Size
	}
	return g.CompleteUpload(ctx, bucket, name, id, completion)
}

// copyRange passes a range of the body, whose checksum is known, to write.
func (o *Object) copyRange(ctx context.Context, offset, length int64, checksum object.Checksum, write func(Body) error) error {
	source, err := o.OpenRange(ctx, offset, length)
	if err != nil {
		return err
	}
	defer source.Close()
	digest := md5.New()
	return write(Body{Size: length, IsEncrypted: o.Record.Content.Envelope != nil, Reader: &copyReader{Reader: io.TeeReader(source, digest), md5: digest, checksum: checksum}})
}

// copyReader is the BodyReader of bytes that their CRCs have verified.
type copyReader struct {
	io.Reader
	md5      hash.Hash
	checksum object.Checksum
}

// Finish implements BodyReader.
func (r *copyReader) Finish() (Digests, error) {
	return Digests{MD5: [md5.Size]byte(r.md5.Sum(nil)), Checksum: r.checksum}, nil
}

// CheckBuckets returns an error unless NewBucket is set exactly if Bucket has the form of a deleted bucket.
func (r Restoration) CheckBuckets() error {
	if _, isDeleted := ParseDeletedBucket(r.Bucket); isDeleted != (r.NewBucket != "") {
		return fmt.Errorf(`bucket %q has --to-bucket %q, expected that option only and always for a deleted bucket ("#ID")`, r.Bucket, r.NewBucket)
	}
	return nil
}
