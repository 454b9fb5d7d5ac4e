// Package pack stores immutable runs of bodies as Reed-Solomon fragments on the
// disks of a cluster. A shard owns each pack and records its Layout; this
// package keeps no table of packs.
package pack

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/topology"
)

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false
//msgp:limit arrays:65536
//msgp:replace topology.ShardID with:uint32
//msgp:replace topology.DiskID with:uint64
//msgp:vartuple ID FragmentID

// ID identifies a pack within a cluster. IDs are never reused.
type ID struct {
	Shard topology.ShardID
	// Incarnation differs after a rebuild or a restore of the shard, either of
	// which may restart its numbers.
	Incarnation uint64
	Number      uint64 // A reservation that the shard's log issued, from 1.
}

func (id ID) String() string { return fmt.Sprintf("%d-%x-%d", id.Shard, id.Incarnation, id.Number) }

// FragmentID names a fragment file.
type FragmentID struct {
	Pack        ID
	Index       uint8
	Reservation uint64 // See Fragment.Reservation.
	Encoding    uint32 // See Layout.Encoding.
}

func (id FragmentID) String() string {
	return fmt.Sprintf("%s-%d-%d-%x", id.Pack, id.Index, id.Reservation, id.Encoding)
}

// ParseFragmentID parses the form that String returns.
func ParseFragmentID(name string) (FragmentID, error) {
	var id FragmentID
	_, err := fmt.Sscanf(name, "%d-%x-%d-%d-%d-%x", &id.Pack.Shard, &id.Pack.Incarnation, &id.Pack.Number, &id.Index, &id.Reservation, &id.Encoding)
	if err != nil || id.String() != name {
		return FragmentID{}, fmt.Errorf("%q is not the name of a fragment", name)
	}
	return id, nil
}
