package packing

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/disk"
)

const testManifestSize = 100

// testPack is the leader's copy of a pack.
type testPack struct {
	data       []byte
	bodies     []shard.Relocation
	plaintexts map[uint32][]byte // The follower's, by offset.
}

func newTestPack(bodySizes ...int) *testPack {
	p, random := &testPack{plaintexts: map[uint32][]byte{}}, rand.NewChaCha8([32]byte{})
	for _, size := range bodySizes {
		plaintext, ciphertext := make([]byte, size), make([]byte, size)
		_, _ = random.Read(plaintext)
		extent := pack.Extent{Offset: uint32(len(p.data)), Length: uint32(size), Key: pack.Encrypt(ciphertext, plaintext)}
		p.data, p.bodies, p.plaintexts[extent.Offset] = append(p.data, ciphertext...), append(p.bodies, shard.Relocation{To: extent}), plaintext
	}
	p.data = append(p.data, bytes.Repeat([]byte("m"), testManifestSize)...)
	return p
}

// buildCells returns the cells that a follower builds, joined, and the bytes that it fetched for them.
func (p *testPack) buildCells(t *testing.T, cellSize int) (built []byte, fetchedBytes int, _ error) {
	t.Helper()
	for cell := range slices.Chunk(p.data, cellSize) {
		reader := cellReader{request: describeCell(p.bodies, int64(len(built)), cell), buffers: new(cellBuffers)}
		reader.readBody = func(body *shard.Relocation, buffer []byte) []byte {
			return append(buffer[:0], p.plaintexts[body.To.Offset]...)
		}
		reader.fetchRange = func(offset, size int64) ([]byte, error) {
			fetchedBytes += int(size)
			return cell[offset:][:size], nil
		}
		for expected := range slices.Chunk(cell, disk.PieceSize) {
			piece, err := reader.readPiece()
			if err != nil {
				return nil, 0, err
			}
			if built = append(built, piece...); len(piece) != len(expected) {
				t.Fatalf("a piece has %d bytes, expected %d", len(piece), len(expected))
			}
		}
	}
	return built, fetchedBytes, nil
}

func TestFollowerFetchesOnlyWhatItsLogLacks(t *testing.T) {
	bodySizes := []int{1, 70_001, object.ChunkSize, 15, disk.PieceSize, 300_000}
	for _, cellSize := range []int{70_002, 2 * disk.PieceSize, 500_003, 2 << 20} {
		for missingIndex, missingSize := range bodySizes {
			p := newTestPack(bodySizes...)
			delete(p.plaintexts, p.bodies[missingIndex].To.Offset)
			built, fetchedBytes, err := p.buildCells(t, cellSize)
			if isEqual := bytes.Equal(built, p.data); !isEqual || fetchedBytes != missingSize+testManifestSize {
				t.Errorf("cellSize %d, missingIndex %d: error %v, isEqual %t and %d fetched bytes, expected the leader's cells and %d",
					cellSize, missingIndex, err, isEqual, fetchedBytes, missingSize+testManifestSize)
			}
		}
	}
}

func TestFollowerRefusesACellThatDiffersFromTheLeaders(t *testing.T) {
	for name, change := range map[string]func(*testPack){
		"other plaintext": func(p *testPack) { p.plaintexts[0][0]++ },
		"other key":       func(p *testPack) { p.bodies[2].To.Key[0]++ },
		"omitted body":    func(p *testPack) { p.bodies = p.bodies[1:] },
	} {
		p := newTestPack(100_000, 10, 100_000)
		change(p)
		if _, _, err := p.buildCells(t, len(p.data)); err == nil {
			t.Errorf("%s: the follower built the cell, expected an error", name)
		}
	}
}
