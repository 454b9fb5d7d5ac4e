package replication

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// A thumbnail travels with its offer, a photo is an inline body of the content pipeline, and a video has chunks.
const (
	thumbnailSize = 4 << 10
	photoSize     = 256 << 10
	videoSize     = 2*object.ChunkSize + 8
)

func makeKey(name string) object.Key { return object.Key{Bucket: 1, Name: name} }

func (h *harness) sendWrite(name string, write shard.Write, body []byte) shardrpc.WriteReply {
	h.t.Helper()
	configuration, sequence := h.configuration.Load(), h.requestCount.Add(1)
	write.Key, write.Epoch, write.Time = cmp.Or(write.Key, makeKey(name)), configuration.Epoch, time.Now().UnixMilli()
	write.ClusterVersion = cmp.Or(write.ClusterVersion, h.writeVersion)
	write.Request = shard.RequestID{Sequence: sequence, OldestPending: sequence}
	reply, err := h.clients[configuration.GetPrimary()].Write(h.t.Context(), shardrpc.Address{Cluster: configuration.GetPrimary()}, &write, body)
	h.requireNoError(err)
	return reply
}

// applyWrite requires the primary to apply write.
func (h *harness) applyWrite(name string, write shard.Write, body []byte) object.Version {
	h.t.Helper()
	reply := h.sendWrite(name, write, body)
	isSkipAllowed := reply.Pull == shardrpc.PullSkipped && write.Operation != shard.OperationPut
	if reply.Status != shard.StatusApplied || (reply.Pull != shardrpc.PullNone && !isSkipAllowed) {
		h.t.Fatalf("the unconditional write of %q has the reply %+v", name, reply)
	}
	return reply.Version
}

// uploadObject stores a unique body, whose size must be a multiple of 8.
func (h *harness) uploadObject(name string, size int) object.Version {
	h.t.Helper()
	return h.uploadWithVersioning(name, size, shard.VersioningOff)
}

func (h *harness) uploadWithVersioning(name string, size int, versioning shard.Versioning) object.Version {
	h.t.Helper()
	var blob object.BlobID
	binary.BigEndian.PutUint64(blob[:], h.requestCount.Add(1))
	body, record := bytes.Repeat(blob[:8], size/8), &object.Record{Content: object.Content{Size: int64(size)}}
	if size <= object.ChunkSize && !h.uploadsBlobs {
		record.Content.InlineCRC = object.ComputeCRC(body)
		return h.applyWrite(name, shard.Write{Operation: shard.OperationPut, Versioning: versioning, Record: record}, body)
	}
	primary := h.configuration.Load().GetPrimary()
	for index, chunk := range slices.Collect(slices.Chunk(body, object.ChunkSize)) {
		command := &shard.StageChunk{Blob: blob, Anchor: blob, Index: uint32(index), CRC: object.ComputeCRC(chunk)}
		h.requireNoError(h.clients[primary].StageChunk(h.t.Context(), shardrpc.Address{Cluster: primary}, command, chunk))
	}
	record.Content.Parts = []object.Part{{Blob: blob, Size: int64(size)}}
	return h.applyWrite(name, shard.Write{Operation: shard.OperationPut, Versioning: versioning, Record: record}, nil)
}

func (h *harness) uploadObjects(prefix string, count, size int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint(prefix, index))
		h.uploadObject(names[index], size)
	}
	return names
}

func (h *harness) deleteObject(name string) object.Version {
	return h.applyWrite(name, shard.Write{Operation: shard.OperationDelete}, nil)
}

func (h *harness) revokeGrants(name string) object.Version {
	return h.applyWrite(name, shard.Write{Operation: shard.OperationEdit, Record: new(object.Record), Registers: object.ACLRegister, EditFlags: shard.EditAllowsAbsentKey}, nil)
}

// readObject is a user's read, which may pull.
func (h *harness) readObject(site topology.Site, name string) shardrpc.ObjectReply {
	return require.Value(h.clients[site].ReadObject(h.t.Context(), shardrpc.Address{Cluster: site}, makeKey(name), object.ChunkSize))
}

// hasVersion reports whether the record of name on site has reached version. It does not pull.
func (h *harness) hasVersion(site topology.Site, name string, version object.Version) bool {
	record := require.Value(h.getWorker(site).Shard.GetRecord(makeKey(name)))
	return record != nil && !version.After(record.GetLatestVersion())
}

// requireShippedWithin requires version to reach cluster b within timeout.
func (h *harness) requireShippedWithin(timeout time.Duration, name string, version object.Version) {
	h.t.Helper()
	start := time.Now()
	if h.waitUntil(name+" has shipped", func() bool { return h.hasVersion(clusterB, name, version) }); time.Since(start) > timeout {
		h.t.Errorf("version %v of %q shipped in %v, expected at most %v", version, name, time.Since(start), timeout)
	}
}

func (h *harness) getBacklog(site topology.Site) int64 {
	return require.Value(h.getWorker(site).Shard.GetStatus()).BacklogObjects
}

// storedObject describes a record and its body.
type storedObject struct {
	key      object.Key
	versions object.Versions
	bodyCRC  uint32
}

func (h *harness) listStoredObjects(site topology.Site) (objects []storedObject) {
	replica := h.getWorker(site).Shard
	h.requireNoError(replica.ScanRecords(object.Key{}, func(key object.Key, record *object.Record) bool {
		_, body, err := replica.ReadObject(h.t.Context(), key, func(*object.Record) bool { return true })
		h.requireNoError(err)
		for _, part := range record.Content.Parts {
			for index := range object.CountChunks(part.Size) {
				chunk, _, err := replica.ReadChunk(h.t.Context(), part.Blob, part.Blob, index, nil)
				h.requireNoError(err)
				body = append(body, chunk...)
			}
		}
		objects = append(objects, storedObject{key, record.GetVersions(), object.ComputeCRC(body)})
		return true
	}))
	return objects
}

// requireConvergence waits until both backlogs are empty, and compares every record and body.
func (h *harness) requireConvergence() {
	h.t.Helper()
	h.waitUntil("both backlogs are empty", func() bool { return h.getBacklog(clusterA) == 0 && h.getBacklog(clusterB) == 0 })
	if first, second := h.listStoredObjects(clusterA), h.listStoredObjects(clusterB); len(first) == 0 || !slices.Equal(first, second) {
		h.t.Fatalf("a has %d objects and b %d; b lacks %v", len(first), len(second), slices.DeleteFunc(first, func(stored storedObject) bool { return slices.Contains(second, stored) }))
	}
}

func (h *harness) requireLinkBytesBelow(limit int) {
	h.t.Helper()
	if count := h.linkByteCount.Load(); count >= int64(limit) {
		h.t.Errorf("a has sent %d bytes to b, expected fewer than %d", count, limit)
	}
}

// mergeTombstone stores a record on site alone, without a dirty entry.
func (h *harness) mergeTombstone(site topology.Site, name string, version object.Version) {
	h.requireNoError(h.getWorker(site).Commit(h.t.Context(), &shard.Merge{Offers: []shard.Offer{{Key: makeKey(name), Record: object.NewTombstone(version)}}}))
}
