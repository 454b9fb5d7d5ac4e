package gateway

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// Errors of an import. None had an effect.
var (
	ErrImportClosed   = errors.New("the import is closed")
	ErrETagMismatch   = errors.New("the ETag is not the MD5 digest of the bytes")
	ErrImportTooLarge = errors.New("the metadata and part lists of the key's versions exceed 15 MiB")
	// ErrNotImported wraps the reason why a request could not import its key. It reveals that the key has no record, and often that the source has it.
	ErrNotImported = errors.New("the key has not been imported")

	errImportUnsettled = fmt.Errorf("%w, so the key cannot be imported yet", ErrKeyUnsettled)
)

// maxImportSize bounds the records and inline bodies of one key, which one command holds. It leaves room for that command's other fields.
const maxImportSize = multiraft.MaxCommandBytes - 1<<20

// importUser gives all imports together the share of one user. No user ID contains a colon.
const importUser object.UserID = "system:import"

// KeyImporter imports the named key of bucket, if the source has it. It reports whether it has; the key then has a record on the primary.
type KeyImporter func(ctx context.Context, bucket Bucket, name string) (isInSource bool, err error)

// SetKeyImporter must be called before the gateway serves requests.
func (g *Gateway) SetKeyImporter(importer KeyImporter) { g.importKey = importer }

func (g *Gateway) isImporting(bucket Bucket) bool {
	return g.control.GetConfiguration().Imports[bucket.ID] != nil
}

// awaitImport returns once the named key has a record, or the source of the bucket's import does not have it.
func (g *Gateway) awaitImport(ctx context.Context, bucket Bucket, name string) error {
	if state, err := g.readImportState(ctx, bucket, name, false); err != nil || state.HasRecord {
		return err
	}
	if isInSource, err := g.importKey(ctx, bucket, name); err != nil {
		return fmt.Errorf("%w: %w", ErrNotImported, err)
	} else if !isInSource {
		return nil
	}
	if state, err := g.readImportState(ctx, bucket, name, false); err != nil || state.HasRecord {
		return err
	}
	return fmt.Errorf("%w: %w: the primary has changed", ErrNotImported, ErrUnavailable)
}

// ImportsBeforeDeleting reports whether an unconditional delete of version id calls awaitImport, so that its status depends on whether the key exists.
func (g *Gateway) ImportsBeforeDeleting(bucket Bucket, id object.VersionID) bool {
	return id != object.CurrentVersionID && !bucket.isOnlyVersion(id) && g.isImporting(bucket)
}

// awaitImportForWrite is awaitImport for a write whose effect depends on the versions of its key. Any other upload or delete does not wait.
func (g *Gateway) awaitImportForWrite(ctx context.Context, bucket Bucket, write *pendingWrite) error {
	// The source of an unversioned bucket has only null versions, so the removal of one is a plain delete.
	keepsOtherVersions := write.hasVersionID && (bucket.IsVersioned() || write.Key.IsVersion())
	dependsOnKey := write.Condition != nil || write.Operation == shard.OperationEdit || keepsOtherVersions
	if !dependsOnKey || !g.isImporting(bucket) {
		return nil
	}
	return g.awaitImport(ctx, bucket, write.Key.GetObjectKey().Name)
}

func (g *Gateway) readImportState(ctx context.Context, bucket Bucket, name string, listsVersions bool) (state shard.ImportState, err error) {
	role, err := g.selectReadRole(ctx, bucket)
	if err != nil {
		return state, err
	}
	key := bucket.makeKey(name)
	state, err = g.router.ReadImportState(ctx, g.findAddress(role.Cluster, key), key, listsVersions)
	return state, convertError(err)
}

// HasRecords reports whether any shard of cluster has a version, a tombstone or a purge of bucket.
func (g *Gateway) HasRecords(ctx context.Context, cluster topology.Site, bucket Bucket) (bool, error) {
	var reads errgroup.Group
	var hasRecords atomic.Bool
	reads.SetLimit(maxConcurrentCommands)
	for id := range topology.ShardID(g.shardCount) {
		reads.Go(func() error {
			found, err := g.router.HasBucketRecords(ctx, shardrpc.Address{Cluster: cluster, Shard: id}, bucket.ID)
			if found {
				hasRecords.Store(true)
			}
			return err
		})
	}
	err := reads.Wait()
	return hasRecords.Load(), convertError(err)
}

// KeyImport collects the versions of one key, and stores them atomically.
type KeyImport struct {
	// State is that of the key when the KeyImport began. If it has a record, nothing can be added.
	State shard.ImportState

	gateway     *Gateway
	bucket      Bucket
	write       *pendingWrite
	inline      []byte
	blobs       []*storedBody
	recordsSize int // Of the encoded write.Imported.
}

// BeginImport reads the state of a key on the primary. It fails with ErrKeyUnsettled if the key has no record
// and a drain may bring one. Unless it fails, the caller calls Close.
func (g *Gateway) BeginImport(ctx context.Context, bucket Bucket, name string) (_ *KeyImport, err error) {
	bucket = Bucket{Bucket: bucket.Bucket, User: importUser, revision: bucket.revision, Pulls: new(PullRecorder)} // Without the authority of a request.
	if bucket.Cluster, err = g.findWritableCluster(ctx); err != nil {
		return nil, err
	}
	if g.control.GetConfiguration().HasUndrainedEpoch() { // The read pulls the key, and records whether it is settled.
		if _, err := g.readRecord(ctx, bucket, bucket.makeVersionKey(name, object.CurrentVersionID), 0); err != nil {
			return nil, err
		}
	}
	configuration := g.control.GetConfiguration()
	state, err := g.readImportState(ctx, bucket, name, true)
	if err != nil {
		return nil, err
	}
	if !state.HasRecord && bucket.isKeyUnsettled(configuration, name, configuration.Epoch) { // The commit would refuse it, after the download.
		return nil, errImportUnsettled
	}
	return &KeyImport{State: state, gateway: g, bucket: bucket, write: g.newWrite(shard.OperationImport, bucket, name, Condition{})}, nil
}

// SourceVersion describes a version or a delete marker of the source.
type SourceVersion struct {
	Flags      object.ContentFlags // Only object.ContentHasVersionID and object.ContentIsDeleteMarker.
	ModifiedAt int64               // Unix milliseconds.
	ETag       string
	PartCount  int // Zero unless it is a multipart upload.
	// OpenPart returns the bytes of the part with the given number, or the whole body for number 0.
	OpenPart func(number int) (reader io.ReadCloser, size int64, err error)
	// GetMetadata is called after the last OpenPart.
	GetMetadata func() (Metadata, error)
}

// AddVersion reads and stages version, which is newer than those added before.
func (k *KeyImport) AddVersion(ctx context.Context, version *SourceVersion) error {
	content := object.Content{Flags: version.Flags, Owner: k.bucket.Owner}
	if !version.Flags.IsDeleteMarker() {
		if err := k.storeContent(ctx, version, &content); err != nil {
			return err
		}
		if etag := content.GetETag(); etag != version.ETag {
			return fmt.Errorf("%w: the source lists %q, and its bytes give %q", ErrETagMismatch, version.ETag, etag)
		}
	}
	metadata, err := version.GetMetadata()
	if err != nil {
		return err
	}
	record := metadata.makeRecord()
	record.Content, record.Headers.ModifiedAt = content, version.ModifiedAt
	if k.recordsSize += len(codec.Encode(&record)); k.recordsSize+len(k.inline) > maxImportSize {
		return ErrImportTooLarge
	}
	k.write.Imported = append(k.write.Imported, record)
	return nil
}

func (k *KeyImport) storeContent(ctx context.Context, version *SourceVersion, content *object.Content) (err error) {
	if version.PartCount == 0 {
		content.MD5, err = k.storePart(ctx, version, 0, content)
		return err
	}
	var completion Completion
	for number := 1; number <= version.PartCount; number++ {
		digest, err := k.storePart(ctx, version, number, content)
		if err != nil {
			return err
		}
		completion.Parts = append(completion.Parts, PartReference{MD5: digest})
	}
	content.MD5, content.Upload = completion.computeMD5(), new(generateUploadID(k.write.Time, content.Owner))
	return nil
}

// storePart adds a part to content. A whole body stays inline while the inline bodies of the key fit one chunk.
func (k *KeyImport) storePart(ctx context.Context, version *SourceVersion, number int, content *object.Content) (digest [md5.Size]byte, err error) {
	reader, size, err := version.OpenPart(number)
	if err != nil {
		return digest, err
	}
	defer reader.Close()
	content.Size += size
	if offset := len(k.inline); number == 0 && size <= int64(object.ChunkSize-offset) {
		k.inline = append(k.inline, make([]byte, size)...)
		_, err := io.ReadFull(reader, k.inline[offset:])
		content.InlineCRC = object.ComputeCRC(k.inline[offset:])
		return md5.Sum(k.inline[offset:]), err
	}
	hash := md5.New()
	stored, err := k.gateway.storeBody(ctx, k.bucket.User, k.write.Key, Body{Size: size, Reader: unverifiedReader{io.TeeReader(reader, hash)}}, false)
	if err != nil {
		return digest, err
	}
	k.blobs = append(k.blobs, &stored)
	content.Parts = append(content.Parts, object.Part{Blob: stored.blob, Size: stored.size, Number: uint16(number)})
	return [md5.Size]byte(hash.Sum(nil)), nil
}

// unverifiedReader is a BodyReader whose caller computes the digests.
type unverifiedReader struct{ io.Reader }

// Finish implements BodyReader.
func (unverifiedReader) Finish() (Digests, error) { return Digests{}, nil }

// Commit stores the added versions. It fails with ErrPreconditionFailed if the key has a record by now.
func (k *KeyImport) Commit(ctx context.Context) error {
	_, err := k.gateway.commitWrite(ctx, k.bucket, k.write, &storedBody{size: int64(len(k.inline)), inline: k.inline})
	return err
}

// Close releases the staged bodies. cause is nil only after a successful Commit.
func (k *KeyImport) Close(ctx context.Context, cause error) {
	for _, stored := range k.blobs {
		k.gateway.releaseBody(stored)
		k.gateway.discardBlob(ctx, k.write.Key, stored, cause)
	}
}

// checkImport returns an error unless write, an import, may be sent under configuration.
func (write *pendingWrite) checkImport(configuration *control.Configuration) error {
	switch {
	case configuration.Imports[write.Key.Bucket] == nil:
		return ErrImportClosed
	case write.IsKeyUnsettled || write.MayMissVersioning || configuration.Clusters[configuration.GetPrimary()].Reconciling:
		return errImportUnsettled
	}
	return nil
}
