package shard

import (
	"context"
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// testPacker is a replica whose packs are in memory.
type testPacker struct {
	*testReplica
	contents map[uint64][]byte
}

func newTestPacker(t testingT) *testPacker {
	p := &testPacker{testReplica: newTestReplica(t, topology.ClusterA), contents: map[uint64][]byte{}}
	p.WithPackReader(p)
	return p
}

func (p *testPacker) Read(_ context.Context, layout *pack.Layout, offset int64, target []byte) error {
	copy(target, p.contents[layout.ID.Number][offset:])
	return nil
}

// writePack reserves and writes a pack, and does not commit it.
func (p *testPacker) writePack(bodies ...[]byte) (commit *CommitPack, extents []pack.Extent) {
	number := p.run(&ReservePacks{Count: 1}).(PackResult).FirstNumber
	for _, body := range bodies {
		ciphertext, offset := make([]byte, len(body)), uint32(len(p.contents[number]))
		extents = append(extents, pack.Extent{Pack: number, Offset: offset, Length: uint32(len(body)), CRC: object.ComputeCRC(body), Key: pack.Encrypt(ciphertext, body)})
		p.contents[number] = append(p.contents[number], ciphertext...)
	}
	layout := pack.Layout{ID: MakePackID(0, number), Revision: number, DataCount: 1, Fragments: []pack.Fragment{{Disk: 1, Reservation: number}, {Disk: 2, Reservation: number}}}
	return &CommitPack{Layout: layout, Manifest: pack.Extent{Offset: uint32(len(p.contents[number]))}}, extents
}

func (p *testPacker) listBodies() (bodies []StoredBody) {
	iterator, err := p.table.Load().NewIterator(nil, nil)
	require.NoError(p.t, err)
	for valid := iterator.First(); valid; valid = iterator.Next() {
		if !iterator.Row().Body.IsEmpty() {
			body, err := describeBody([]byte(string(iterator.Key())), iterator.Row())
			require.NoError(p.t, err)
			bodies = append(bodies, body)
		}
	}
	require.NoError(p.t, iterator.Close())
	return bodies
}

// planRelocation copies every body into a pack that is not yet committed.
func (p *testPacker) planRelocation() (*CommitPack, *RelocateBodies) {
	bodies := p.listBodies()
	contents, err := p.ReadStoredBodies(context.Background(), bodies)
	require.NoError(p.t, err)
	commit, extents := p.writePack(contents...)
	command := &RelocateBodies{Pack: commit.Layout.ID.Number}
	for index := range bodies {
		command.Relocations = append(command.Relocations, bodies[index].MakeRelocation(extents[index]))
	}
	return commit, command
}

// requireCountersMatchRows also checks the reads of the pack table. Every pack has a fragment on disk 1.
func (p *testPacker) requireCountersMatchRows() {
	require.NoError(p.t, p.CheckCounters())
	totals, usageCount := require.Value(p.GetPackTotals()), int64(0)
	require.NoError(p.t, p.ScanPackUsages(0, func(*PackUsage) bool {
		usageCount++
		return true
	}))
	if onDisk := require.Value(p.ListPacksOnDisk(1, 0, 1000)); int64(len(onDisk)) != totals.PackCount || usageCount != totals.PackCount {
		p.t.Fatalf("disk 1 has the packs %v, and %d packs have a usage, expected %d of each", onDisk, usageCount, totals.PackCount)
	}
}

func TestPackTableMatchesRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, expected, bodyCount := newTestPacker(t), map[object.Key]string{}, 0
		var delayed []Command
		drawKey := func() object.Key {
			return object.Key{Bucket: 1, Name: fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "key"))}
		}
		drawUpload := func() (object.Key, string) {
			key := drawKey()
			bodyCount++
			expected[key] = fmt.Sprint("body ", bodyCount)
			return key, expected[key]
		}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(*rapid.T) { p.put(drawUpload()) },
			"put beside the log": func(*rapid.T) {
				key, body := drawUpload()
				commit, extents := p.writePack([]byte(body))
				p.write(&Write{Operation: OperationPut, Key: key, Record: makeInlineRecord(body), Packed: &PackedBody{Pack: *commit, Extent: extents[0]}})
			},
			"merge": func(*rapid.T) {
				key, body := drawUpload()
				commit, extents := p.writePack([]byte(body))
				record, epoch := makeInlineRecord(body), p.GetEpoch()+1
				record.SetVersions(object.AllRegisters, object.Version{Epoch: epoch, Sequence: 1})
				merge := &Merge{Offers: []Offer{{Key: key, Record: *record, Packed: &extents[0]}}}
				p.runBatch(EncodeCommand(commit), EncodeCommand(merge), EncodeCommand(&AdvanceEpoch{Epoch: epoch + 1}))
				delayed = append(delayed, commit, merge, &ReleasePacks{Numbers: []uint64{extents[0].Pack}})
			},
			"delete": func(*rapid.T) {
				key := drawKey()
				p.write(&Write{Operation: OperationDelete, Key: key})
				expected[key] = ""
			},
			"plan a relocation": func(*rapid.T) {
				commit, relocation := p.planRelocation()
				p.run(commit)
				delayed = append(delayed, relocation, &ReleasePacks{Numbers: []uint64{relocation.Pack}})
			},
			"run or repeat a delayed command": func(t *rapid.T) {
				if len(delayed) > 0 {
					p.run(delayed[rapid.IntRange(0, len(delayed)-1).Draw(t, "index")])
				}
			},
			"": func(t *rapid.T) {
				p.requireCountersMatchRows()
				for key, body := range expected {
					if _, actual := p.read(key); string(actual) != body {
						t.Fatalf("%v has the body %q, expected %q", key, actual, body)
					}
				}
			},
		})
	})
}

func TestBodyIsNotRelocatedToDegradedPack(t *testing.T) {
	p := newTestPacker(t)
	p.put(testKey, "body")
	commit, relocation := p.planRelocation()
	commit.Layout.Fragments[1] = pack.Fragment{}
	p.run(commit)
	if result := p.run(relocation).(PackResult); !result.IsRefused || !p.listBodies()[0].Body.IsInLog() {
		t.Errorf("the log copy was released for a degraded pack, with the result %+v", result)
	}
}

func TestNothingAttachesToAbortedPack(t *testing.T) {
	p, record := newTestPacker(t), makeInlineRecord("body")
	record.SetVersions(object.AllRegisters, object.Version{Epoch: 1, Sequence: 9})
	commit, extents := p.writePack([]byte("body"))
	isOrphan := func() bool {
		isOrphan, err := p.IsOrphan(1, commit.Layout.GetFragmentID(0))
		require.NoError(t, err)
		return isOrphan
	}
	wasOrphan := isOrphan()
	p.run(&ReleasePacks{Numbers: []uint64{extents[0].Pack}})
	for description, holds := range map[string]bool{
		"the commit is refused":           p.run(commit).(PackResult).IsRefused,
		"chunks are refused":              p.run(&StagePackedChunks{Pack: commit, Chunks: []PackedChunk{{Extent: extents[0]}}}).(PackResult).IsRefused,
		"a put is refused":                p.write(&Write{Operation: OperationPut, Record: record, Packed: &PackedBody{Pack: *commit, Extent: extents[0]}}).Status == StatusMissingChunks,
		"an offer needs its content":      p.run(&Merge{Offers: []Offer{{Key: testKey, Record: *record, Packed: &extents[0]}}}).([]Outcome)[0] == OutcomeNeedContent,
		"only now are its files orphaned": !wasOrphan && isOrphan(),
	} {
		if !holds {
			t.Errorf("after the abort, expected that %s", description)
		}
	}
}

func TestLargeBlobIsDroppedInStepsWithItsPack(t *testing.T) {
	const chunkCount = 2*maxDroppedChunks + 1
	p, bodies := newTestPacker(t), make([][]byte, chunkCount)
	for index := range bodies {
		bodies[index] = fmt.Append(nil, index)
	}
	commit, extents := p.writePack(bodies...)
	staging := &StagePackedChunks{Pack: commit}
	for index, extent := range extents {
		staging.Chunks = append(staging.Chunks, PackedChunk{Index: uint32(index), Extent: extent})
	}
	for range 2 {
		if p.run(staging).(PackResult).IsRefused {
			t.Fatal("the chunks were refused")
		}
	}
	blobs, err := p.ListUnreferencedBlobs()
	require.NoError(t, err)
	for index, command := range PlanBlobDrops(blobs) {
		p.run(command)
		p.requireCountersMatchRows()
		if count, expected := len(p.listBodies()), max(chunkCount-(index+1)*maxDroppedChunks, 0); count != expected {
			t.Fatalf("%d chunks remain after command %d, expected %d", count, index, expected)
		}
	}
	if dropped, err := p.ListDroppedPacks(10); len(dropped) != 1 {
		t.Errorf("the dropped packs are %v with error %v, expected one", dropped, err)
	}
}
