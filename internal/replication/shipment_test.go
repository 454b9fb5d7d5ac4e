package replication

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestOverwrittenContentShipsWithItsLastMetadata(t *testing.T) {
	runHarness(t, func(h *harness) {
		setTags := func(tags ...object.Pair) object.Version {
			return h.applyWrite("video", shard.Write{Operation: shard.OperationEdit, Registers: object.TagsRegister, Record: &object.Record{Tags: object.Tags{Values: tags}}}, nil)
		}
		h.linkRate.SetLimit(videoSize / 10)
		first := h.uploadObject("video", videoSize)
		setTags(object.Pair{Name: "shared", Value: "yes"})
		time.Sleep(3 * time.Second)
		revocation := setTags()
		h.uploadObject("video", videoSize)
		h.waitUntil("the first content has shipped", func() bool { return h.hasVersion(clusterB, "video", first) })
		if record := h.readObject(clusterB, "video").Record; record.Content.Version != first || record.Tags.Version != revocation {
			h.t.Errorf("the standby has content %v with the tags %+v, expected %v with those of %v", record.Content.Version, record.Tags, first, revocation)
		}
		h.requireConvergence()
	})
}

// stageBlob stores chunkCount copies of chunk as a new blob on each of sites.
func (h *harness) stageBlob(chunk []byte, chunkCount uint32, sites ...topology.Site) (blob object.BlobID) {
	binary.BigEndian.PutUint64(blob[:], h.requestCount.Add(1))
	for _, site := range sites {
		for index := range chunkCount {
			command := &shard.StageChunk{Blob: blob, Anchor: blob, Index: index, CRC: object.ComputeCRC(chunk)}
			h.requireNoError(h.clients[site].StageChunk(h.t.Context(), shardrpc.Address{Cluster: site}, command, chunk))
		}
	}
	return blob
}

func TestVersionThatKeepsBeingReplacedShips(t *testing.T) {
	runHarness(t, func(h *harness) {
		const chunkCount, size = 4, 4 * object.ChunkSize
		uploadVideo := func() object.VersionID {
			record := &object.Record{Content: object.Content{Size: size, Parts: []object.Part{{Blob: h.stageBlob(make([]byte, object.ChunkSize), chunkCount, clusterA), Size: size}}}}
			return object.VersionID{Version: h.applyWrite("video", shard.Write{Operation: shard.OperationPut, Versioning: shard.VersioningEnabled, Record: record}, nil)}
		}
		previous := uploadVideo()
		h.requireConvergence()
		h.linkRate.SetLimit(size / 4)
		shown, changeCount := previous.Version, 0
		for uploadCount := 0; changeCount < 2; uploadCount++ {
			if uploadCount == 30 {
				h.t.Fatalf("%d of %d versions reached the standby, expected at least 2", changeCount, uploadCount)
			}
			next := uploadVideo()
			h.deleteVersion("video", previous)
			previous = next
			time.Sleep(2 * time.Second)
			current := require.Value(h.getWorker(clusterB).Shard.GetRecord(makeKey("video").MakeVersionKey(object.CurrentVersionID)))
			if !current.HasContent() || shown.After(current.Content.Version) {
				h.t.Fatalf("the standby regressed from version %v to %+v", shown, current.Content)
			}
			if current.Content.Version != shown {
				shown, changeCount = current.Content.Version, changeCount+1
			}
		}
		h.requireConvergence()
	})
}

func TestRecordsThatExceedOneCommandShip(t *testing.T) {
	runHarness(t, func(h *harness) {
		const objectCount, partCount, checksumSize = 32, 100, 5600 // Each record is as large as one with 10,000 parts and SHA-256 checksums.
		for index := range objectCount {
			record := &object.Record{Content: object.Content{Size: 8 * partCount}}
			blob := h.stageBlob(make([]byte, 8), 1, clusterA, clusterB)
			for range partCount {
				record.Content.Parts = append(record.Content.Parts, object.Part{Blob: blob, Size: 8, Checksum: make([]byte, checksumSize)})
			}
			h.applyWrite(fmt.Sprint("video", index), shard.Write{Operation: shard.OperationPut, Record: record}, nil)
		}
		h.waitUntil("the uploads have shipped", func() bool { return h.getBacklog(clusterA) == 0 })
		h.cutLink()
		h.uploadObject("small", 8)
		time.Sleep(time.Second) // The round that has claimed it fails, so the edits form the next one.
		for index := range objectCount {
			h.revokeGrants(fmt.Sprint("video", index))
		}
		h.network.Heal()
		h.requireShippedWithin(time.Minute, "small", h.deleteObject("small"))
	})
}
