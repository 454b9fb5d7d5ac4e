package builder

import (
	"bytes"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/tools/require"
)

// FuzzRelayedPackHoldsItsBodies also covers the encryption in place, with an absent body among the others.
func FuzzRelayedPackHoldsItsBodies(f *testing.F) {
	bodies := [][]byte{[]byte("first"), nil, []byte("third")}
	job := Job{Sizes: []uint32{5, 6, 5}}
	for _, body := range bodies {
		job.Bodies = append(job.Bodies, shard.BodyReference{RowKey: []byte("key"), CRC: object.ComputeCRC(body)})
	}
	var valid []byte
	err := encodeRelay(job, func(parts ...[]byte) error {
		valid = append(valid, slices.Concat(parts...)...)
		return nil
	}, func([]shard.BodyReference) ([][]byte, error) { return bodies, nil })
	if _, decoded, decodeError := decodeRelay(valid); err != nil || !slices.EqualFunc(decoded, bodies, bytes.Equal) {
		f.Fatalf("the bodies decode as %q with the errors %v and %v", decoded, err, decodeError)
	}
	f.Add(valid)
	f.Add(valid[1:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		payload = bytes.Clone(payload)
		job, bodies, err := decodeRelay(payload)
		if err != nil {
			return
		}
		var written []byte
		result := require.Value(writePack(job, bodies, payload, func(_ pack.ID, data []byte) (pack.Layout, error) {
			written = data
			return pack.Layout{}, nil
		}))
		for index, extent := range result.Extents {
			if extent.Length != job.Sizes[index] || !extent.IsEmpty() && (extent.CRC != job.Bodies[index].CRC || extent.VerifyInPack(written) != nil) {
				t.Errorf("extent %d is %+v, which does not hold its body", index, extent)
			}
		}
	})
}
