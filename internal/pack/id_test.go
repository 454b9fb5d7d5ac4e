package pack

import (
	"testing"

	"github.com/epochstore/epochstore/internal/topology"
)

func FuzzParseFragmentID(f *testing.F) {
	f.Add(uint32(79), uint64(26), uint64(1<<63), uint8(9), uint32(0xffffffff), ".new")
	f.Fuzz(func(t *testing.T, shard uint32, incarnation, number uint64, index uint8, encoding uint32, suffix string) {
		id := FragmentID{ID{topology.ShardID(shard), incarnation, number}, index, number + 1, encoding}
		if parsed, err := ParseFragmentID(id.String() + suffix); (err == nil && parsed == id) != (suffix == "") {
			t.Fatalf("ParseFragmentID(%q) = %v, %v", id.String()+suffix, parsed, err)
		}
	})
}
