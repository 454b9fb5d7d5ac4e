package control

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/topology"
)

// newRemovalState returns a state with a node that holds nothing, and the commands that remove it and cancel that.
func newRemovalState(t *testing.T) (s *testState, id topology.NodeID, removal, cancellation Command) {
	s, id = newAuditedState(t), topology.NewNodeID(a, 9)
	s.applyCommands(ChangeNodes{Add: []topology.Node{{ID: id, FailureDomain: "rack9", PeerAddress: "a9:1", S3Address: "a9:2", AdminAddress: "a9:3"}}})
	return s, id, ChangeNodes{Remove: []topology.NodeID{id}}, CancelRemovals{Nodes: []topology.NodeID{id}}
}

func TestCancelledRemovalRetiresNeitherTheNodeNorItsDisk(t *testing.T) {
	s, id, removal, cancellation := newRemovalState(t)
	disk := topology.NewDiskID(id, 1)
	s.applyCommands(RegisterDisks{Disks: []Disk{{ID: disk, Directory: "packs"}}}, removal)
	delayed := FinishDiskEvacuation{ID: disk, Revision: s.Revision}
	s.applyCommands(cancellation)
	s.expectResult(RetireNode{id}, ErrConflict)
	s.expectResult(delayed, ErrConflict)
	s.applyCommands(removal)
	s.expectResult(delayed, ErrConflict) // The disk may have gained fragments between the removals.
	s.applyCommands(FinishDiskEvacuation{ID: disk, Revision: s.Revision}, RetireNode{id})
	s.expectResult(cancellation, ErrInvalid)
}

func TestDelayedEndOfAnEarlierEvacuationRetiresNoDisk(t *testing.T) {
	s, id, _, _ := newRemovalState(t)
	disk := Disk{ID: topology.NewDiskID(id, 1), Directory: "packs", State: DiskActive}
	for _, node := range s.ListNodeIDs(a) {
		s.applyCommands(RegisterDisks{Disks: []Disk{{ID: topology.NewDiskID(node, 2), Directory: "other"}}})
	}
	s.applyCommands(RegisterDisks{Disks: []Disk{disk}}, RetireDisk{ID: disk.ID})
	delayed := s.PlanEvacuationEnd(disk.ID)
	s.applyCommands(RegisterDisks{Disks: []Disk{disk}}, RetireDisk{ID: disk.ID})
	s.expectResult(delayed, ErrConflict)
	current := s.PlanEvacuationEnd(disk.ID)
	// Neither a repeated retirement nor the registration by a restarted node invalidates a check.
	s.applyCommands(RetireDisk{ID: disk.ID}, RegisterDisks{Disks: []Disk{{ID: disk.ID, Directory: disk.Directory}}}, current)
}

func TestMergeTakesTheLaterOfARemovalAndItsCancellation(t *testing.T) {
	_, id, removal, cancellation := newRemovalState(t)
	for name, test := range map[string]struct {
		shared, lost, later []Command
		isStaying           bool
	}{
		"lost cancellation":             {shared: []Command{removal}, lost: []Command{cancellation}, isStaying: true},
		"later cancellation":            {shared: []Command{removal}, lost: []Command{AdvanceRevision{}}, later: []Command{cancellation}, isStaying: true},
		"lost removal and cancellation": {lost: []Command{removal, cancellation}, isStaying: true},
		"lost second removal":           {shared: []Command{removal, cancellation}, lost: []Command{removal}},
		"later removal":                 {lost: []Command{removal, cancellation}, later: []Command{removal}},
		"lost retirement":               {shared: []Command{removal}, lost: []Command{RetireNode{id}}, later: []Command{cancellation}},
	} {
		replaced, _, _, _ := newRemovalState(t)
		replaced.applyCommands(test.shared...)
		fork := replaced.forkGroup(b)
		fork.applyCommands(test.later...)
		var states []*Configuration
		for _, command := range test.lost {
			replaced.applyCommands(command)
			states = append(states, replaced.Configuration)
		}
		for range 2 {
			s := *fork
			for _, known := range states {
				s.applyCommands(MergeConfiguration{Replaced: known})
			}
			if isStaying := s.IsMember(id) && !slices.Contains(s.Leaving, id); isStaying != test.isStaying {
				t.Errorf("%s: the node stays: %t, expected %t", name, isStaying, test.isStaying)
			}
			slices.Reverse(states)
		}
	}
}
