package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/scheduler/fairshare"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// Object is the result of GetObject.
type Object struct {
	Record object.Record

	gateway      *Gateway
	user         object.UserID
	address      shardrpc.Address
	inline       []byte // The body from inlineOffset on, as far as it was selected.
	inlineOffset int64
	buffer       *buffer // Holds inline unless payload does.
	payload      []byte  // The leader's reply.
}

// RangeSelector returns the range of a record's body beyond which the caller will not read. It may be called repeatedly.
type RangeSelector func(*object.Record) (offset, length int64)

// SelectWholeBody is a RangeSelector.
func SelectWholeBody(record *object.Record) (offset, length int64) { return 0, record.Content.Size }

// GetSmallRange returns a range of the body if o holds it and is small enough to be
// outside the memory budget. Any other range is read with OpenRange.
func (o *Object) GetSmallRange(offset, length int64) (data []byte, isSmall bool) {
	data, found := o.findInlineRange(offset, length)
	return data, found && len(o.inline) <= object.MaxSmallBodySize
}

func (o *Object) findInlineRange(offset, length int64) (data []byte, found bool) {
	if offset -= o.inlineOffset; offset < 0 || offset+length > int64(len(o.inline)) {
		return nil, length == 0
	}
	return o.inline[offset:][:length], true
}

// OpenRange returns a reader of length bytes from offset, which must lie
// within the body. It reads ahead, and the caller must close it. An Object
// can be opened only once.
func (o *Object) OpenRange(ctx context.Context, offset, length int64) (io.ReadCloser, error) {
	content := &o.Record.Content
	switch {
	case offset < 0 || length < 0 || length > content.Size-offset:
		return nil, fmt.Errorf("range of %d bytes at offset %d exceeds the body of %d bytes", length, offset, content.Size)
	case length == 0:
		return io.NopCloser(bytes.NewReader(nil)), nil
	case content.IsInline():
		data, found := o.findInlineRange(offset, length)
		if !found {
			return nil, fmt.Errorf("range of %d bytes at offset %d exceeds the result of the RangeSelector", length, offset)
		}
		// The body is in memory already, so waiting for the budget would bound nothing.
		grant, isGranted := o.gateway.admission.downloads.TryAcquire(o.user, int64(len(o.inline)))
		if !isGranted {
			o.gateway.admission.recycleBuffer(o.buffer)
			o.inline, o.buffer = nil, nil
			return nil, o.gateway.admission.refuseRequest()
		}
		reader := &inlineReader{
			Reader:    bytes.NewReader(data),
			admission: o.gateway.admission, buffer: o.buffer, payload: o.payload, grant: grant,
		}
		o.inline, o.buffer, o.payload = nil, nil, nil
		return reader, nil
	}
	return o.gateway.openRangeReader(ctx, o.user, o.address, content.Parts, offset, length)
}

// inlineReader charges an inline body to the download budget until it is closed.
type inlineReader struct {
	*bytes.Reader
	admission *admission
	buffer    *buffer
	payload   []byte
	grant     fairshare.Grant
}

// Close implements io.Closer.
func (r *inlineReader) Close() error {
	r.Reset(nil)
	r.grant.Release()
	r.admission.recycleBuffer(r.buffer)
	transport.ReleasePayload(r.payload)
	r.buffer, r.payload = nil, nil
	return nil
}

// HeadObject returns the record of a visible object, or ErrNoSuchKey.
func (g *Gateway) HeadObject(ctx context.Context, bucket Bucket, name string) (object.Record, error) {
	return g.HeadVersion(ctx, bucket, name, object.CurrentVersionID)
}

// HeadVersion is HeadObject for one version.
func (g *Gateway) HeadVersion(ctx context.Context, bucket Bucket, name string, id object.VersionID) (object.Record, error) {
	found, _, err := g.locateObject(ctx, bucket, name, id, 0)
	return found.Record, err
}

// GetObject is HeadObject with access to the body. The size of an inline body
// is unknown until it arrives, so a large one is requested only within
// fetchBudget. If that has no room, a second read fetches it. A node that stores
// the shard asks the leader only for the record of a large body.
func (g *Gateway) GetObject(ctx context.Context, bucket Bucket, name string) (*Object, error) {
	return g.GetVersion(ctx, bucket, name, object.CurrentVersionID)
}

// GetVersion is GetObject for one version.
func (g *Gateway) GetVersion(ctx context.Context, bucket Bucket, name string, id object.VersionID) (*Object, error) {
	return g.GetRange(ctx, bucket, name, id, SelectWholeBody)
}

// GetRange is GetVersion for a caller that reads at most the result of selectRange. It may fetch only that.
func (g *Gateway) GetRange(ctx context.Context, bucket Bucket, name string, id object.VersionID, selectRange RangeSelector) (*Object, error) {
	fetches, reservedSize := g.admission.inlineFetches, int64(0)
	key := bucket.makeKey(name)
	hasLocalReplica := g.server.HasLocalReplica(topology.FindShard(key, g.shardCount))
	var grant fairshare.Grant
	if !hasLocalReplica {
		if grant, _ = fetches.TryAcquire(bucket.User, object.ChunkSize); grant.IsHeld() {
			reservedSize = object.ChunkSize
		}
	}
	for isRepeated := false; ; isRepeated = true {
		found, err := g.readObject(ctx, bucket, name, id, max(reservedSize, object.MaxSmallBodySize), selectRange)
		grant.Release()
		if err != nil {
			return nil, err
		}
		content := &found.Record.Content
		if _, hasRange := found.findInlineRange(selectRange(&found.Record)); hasRange || !content.IsInline() {
			return found, nil
		}
		if reservedSize = content.Size; isRepeated { // The object has been replaced by a larger one.
			reservedSize = object.ChunkSize
		}
		if grant, err = g.admission.reserveMemory(ctx, fetches, bucket.User, reservedSize, fetchTimeout); err != nil {
			return nil, err
		}
		if hasLocalReplica && found.readLocalBody(key.MakeVersionKey(found.Record.GetVersionID())) {
			grant.Release()
			return found, nil
		}
	}
}

// readLocalBody reports whether this node's replica supplied the inline body.
func (o *Object) readLocalBody(key object.Key) (found bool) {
	borrowed := o.gateway.admission.borrowBuffer(o.Record.Content.Size)
	body, found := o.gateway.server.ReadLocalBody(o.address, key, &o.Record.Content, borrowed.data)
	if found {
		o.inline, o.buffer = body, borrowed
	} else {
		o.gateway.admission.recycleBuffer(borrowed)
	}
	return found
}

// readObject returns the record, with its inline body if that has at most maxBodySize bytes.
// It reads the selected range of a packed body of any size, straight from the nodes of its fragments.
func (g *Gateway) readObject(ctx context.Context, bucket Bucket, name string, id object.VersionID, maxBodySize int64, selectRange RangeSelector) (found *Object, err error) {
	found = new(Object)
	var packed *pack.Address
	for {
		failed, readError := packed, err
		if *found, packed, err = g.locateObject(ctx, bucket, name, id, maxBodySize); packed == nil {
			return found, err
		}
		offset, length := selectRange(&found.Record)
		if length == 0 {
			return found, nil
		}
		if packed.Length > object.MaxSmallBodySize { // A smaller body costs one disk read either way, and is verified as a whole.
			found.inlineOffset, packed.Offset, packed.Length = offset, uint32(offset), uint32(length)
		}
		if packed.IsSameAs(failed) {
			key := bucket.makeVersionKey(name, found.Record.GetVersionID())
			body := shard.BodyReference{RowKey: shard.MakeObjectBodyKey(key), Version: found.Record.Content.Version}
			found.inline, err = g.readPeerCopy(ctx, found.address, body, packed, readError)
			return found, err
		}
		if err = found.readPackedBody(ctx, packed); err == nil {
			return found, nil
		}
	}
}

func (o *Object) readPackedBody(ctx context.Context, packed *pack.Address) (err error) {
	admission, size := o.gateway.admission, int64(packed.Length)
	var target []byte
	if size > object.MaxSmallBodySize {
		grant, err := admission.reserveMemory(ctx, admission.downloads, o.user, size, memoryTimeout)
		if err != nil {
			return err
		}
		defer grant.Release()
		o.buffer = admission.borrowBuffer(size)
		target = o.buffer.data
	}
	o.inline, err = packed.Read(ctx, o.gateway.packs, target)
	return convertError(err)
}

// locateObject is readObject that returns the address of a packed body in place of its bytes.
func (g *Gateway) locateObject(ctx context.Context, bucket Bucket, name string, id object.VersionID, maxBodySize int64) (Object, *pack.Address, error) {
	key := bucket.makeVersionKey(name, id)
	reply, err := g.readRecord(ctx, bucket, key, maxBodySize)
	if err == nil && reply.Record == nil && g.isImporting(bucket) {
		if err = g.awaitImport(ctx, bucket, name); err == nil {
			reply, err = g.readRecord(ctx, bucket, key, maxBodySize)
		}
	}
	if err != nil {
		return Object{}, nil, err
	}
	if reply.Record == nil {
		return Object{}, nil, bucket.newMissingError(name, id, object.VersionInfo{}, 0)
	}
	content := &reply.Record.Content
	if !reply.Record.HasContent() {
		return Object{}, nil, bucket.newMissingError(name, id, content.GetVersionInfo(), reply.Record.GetLastModified())
	}
	if reply.Packed == nil && content.Size <= maxBodySize && content.IsInline() && (int64(len(reply.Body)) != content.Size || object.ComputeCRC(reply.Body) != content.InlineCRC) {
		return Object{}, nil, fmt.Errorf("%w: the body of version %s from %s does not match its CRC", ErrUnavailable, content.Version, reply.address)
	}
	return Object{Record: *reply.Record, gateway: g, user: bucket.User, address: reply.address, inline: reply.Body, payload: reply.Payload}, reply.Packed, nil
}

// recordReply is the answer of a shard to the read of one record.
type recordReply struct {
	shardrpc.ObjectReply
	address      shardrpc.Address
	settledEpoch object.Epoch // See readEvidence.
}

func (g *Gateway) readRecord(ctx context.Context, bucket Bucket, key object.Key, maxBodySize int64) (reply recordReply, err error) {
	err = g.runRead(ctx, bucket, func(scope readScope) (_ readEvidence, err error) {
		reply.address = g.findAddress(scope.cluster, key)
		reply.ObjectReply, err = g.router.ReadObject(ctx, reply.address, key, maxBodySize)
		reply.settledEpoch = scope.findRecordEpoch(key, &reply.ObjectReply)
		bucket.recordSettledEpoch(key, reply.settledEpoch, scope.configuration.Clusters[scope.cluster.GetPeer()].IsCompleteIncarnation(reply.address.Shard, reply.ShippedIncarnation))
		bucket.recordPull(reply.Pull)
		bucket.recordPending(key, reply.Pending)
		bucket.recordAccessLimits(key, reply.AccessLimits)
		bucket.recordPulledChange(g.control.GetConfiguration(), key, &reply.ObjectReply)
		return readEvidence{reply.Revision, reply.settledEpoch}, err
	})
	return reply, err
}

// readEvidence says how current the result of a read is.
type readEvidence struct {
	revision     uint64       // The catalog revision that its shards have seen.
	settledEpoch object.Epoch // No earlier epoch can change the result.
}

// runRead admits one read of bucket and validates its result. Every read of a shard passes through it, so none escapes the rules of a strict bucket.
func (g *Gateway) runRead(ctx context.Context, bucket Bucket, read func(readScope) (readEvidence, error)) error {
	return g.admission.runRequest(ctx, bucket, smallRequestCost, func(bucket Bucket) error { return g.runAdmittedRead(ctx, bucket, read) })
}

// runListing is runRead for a read of many rows.
func (g *Gateway) runListing(ctx context.Context, bucket Bucket, cost int64, read func(readScope) (readEvidence, error)) error {
	bucket.isListing = true
	return g.admission.runRequest(ctx, bucket, cost, func(bucket Bucket) error { return g.runAdmittedRead(ctx, bucket, read) })
}

func (g *Gateway) runAdmittedRead(ctx context.Context, bucket Bucket, read func(readScope) (readEvidence, error)) error {
	role, err := g.selectReadRole(ctx, bucket)
	if err != nil {
		return err
	}
	evidence, err := read(readScope{configuration: g.control.GetConfiguration(), bucket: bucket.Bucket, cluster: role.Cluster})
	if err != nil {
		return convertError(err)
	}
	if err := g.checkRevision(ctx, bucket, evidence.revision); err != nil {
		return err
	}
	if bucket.IsStrict {
		return g.confirmStrictRead(role, evidence.settledEpoch)
	}
	return nil
}

// selectReadRole returns the role under which a read of bucket runs. Unless the bucket is strict, it may have only its Cluster.
func (g *Gateway) selectReadRole(ctx context.Context, bucket Bucket) (controlrpc.RoleStatus, error) {
	if bucket.Cluster != 0 && !bucket.IsStrict {
		return controlrpc.RoleStatus{Cluster: bucket.Cluster}, nil
	}
	role, err := g.control.BeginRead(ctx)
	switch {
	case err != nil:
		return role, newUnavailableError(err)
	case !bucket.IsStrict:
		return role, nil
	case role.Role != controlrpc.RolePrimary:
		return role, ErrStrictNeedsPrimary
	case bucket.Cluster != 0 && bucket.Cluster != role.Cluster:
		return role, ErrLeaseEnded
	}
	return role, nil
}
