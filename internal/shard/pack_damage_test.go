package shard

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestDamageFoundDuringARepairIsKept(t *testing.T) {
	r := newTestReplica(t, topology.ClusterA)
	number := r.run(&ReservePacks{Incarnation: 1, Count: 3}).(PackResult).FirstNumber
	layout := pack.Layout{ID: MakePackID(0, number), Revision: number, DataCount: 1, Fragments: []pack.Fragment{{Disk: 1}, {Disk: 2}, {Disk: 3}}}
	requireDisks := func(expected ...topology.DiskID) {
		t.Helper()
		if disks, err := r.ListPackDisks(); err != nil || !slices.Equal(disks, expected) {
			t.Fatalf("ListPackDisks = %d, %v, expected %d", disks, err, expected)
		}
	}
	replaceFragment := func(index int, disk topology.DiskID) {
		layout.Revision++
		layout.Fragments[index] = pack.Fragment{Disk: disk, Reservation: layout.Revision}
		r.run(&ReplaceLayout{Layout: layout, PreviousRevision: layout.Revision - 1})
	}
	r.run(&CommitPack{Layout: layout})
	report := &MarkDamaged{Disk: 2, Fragments: []pack.FragmentID{layout.GetFragmentID(1)}}
	r.run(report)
	replaceFragment(0, 4)
	requireDisks(0, 2, 3, 4)

	replaceFragment(1, 2)
	r.run(report) // It names the replaced file.
	requireDisks(2, 3, 4)
}
