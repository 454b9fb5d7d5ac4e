package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// DiskState is what the operator intends for a pack disk. Its health is known only to its node.
type DiskState string

// The states of a disk.
const (
	DiskActive   DiskState = "active"
	DiskRetiring DiskState = "retiring" // Its fragments are moving to other disks.
	// DiskRetired keeps the node from using the directory, even if the configuration file names it.
	DiskRetired DiskState = "retired"
)

// Disk is the last pack disk that a node has had in a directory.
type Disk struct {
	ID        topology.DiskID `json:"id"`
	Directory string          `json:"directory"`
	State     DiskState       `json:"state"`
}

// FindDisk returns the entry of Disks with the given ID, or nil.
func (c *Configuration) FindDisk(id topology.DiskID) *Disk {
	if index := slices.IndexFunc(c.Disks, func(d Disk) bool { return d.ID == id }); index >= 0 {
		return &c.Disks[index]
	}
	return nil
}

// ListEvacuatingDisks returns the disks that are retiring or belong to a leaving node.
func (c *Configuration) ListEvacuatingDisks() []topology.DiskID {
	var ids []topology.DiskID
	for _, d := range c.Disks {
		if d.State == DiskRetiring || (d.State == DiskActive && slices.Contains(c.Leaving, d.ID.GetNode())) {
			ids = append(ids, d.ID)
		}
	}
	return ids
}

// IsEvacuated reports whether node has no replica and no disk that may hold fragments.
func (c *Configuration) IsEvacuated(node topology.NodeID) bool {
	return len(c.ListAssignments(node)) == 0 &&
		!slices.ContainsFunc(c.Disks, func(d Disk) bool { return d.ID.GetNode() == node && d.State != DiskRetired })
}

// GetPackTableGeneration returns a positive number that changes whenever a restore may
// replace a pack table by an older one. An inventory of a disk holds for one generation.
func (c *Cluster) GetPackTableGeneration() uint64 {
	generation := uint64(1)
	for _, restore := range c.Restores {
		generation += uint64(restore.Incarnation)
	}
	return generation
}

// RegisterDisks records the directory of each disk. A disk replaces the one that its node had
// in that directory. One without a State keeps the state that it has, or is active if it is new.
type RegisterDisks struct {
	Disks []Disk
}

func (r RegisterDisks) apply(c *Configuration, _ time.Time) error {
	disks := slices.Clone(c.Disks)
	for _, added := range r.Disks {
		node := added.ID.GetNode()
		if !c.IsMember(node) {
			return newInvalidError("node %s of disk %s is not a member", node, added.ID)
		}
		added.State = cmp.Or(added.State, cmp.Or(c.FindDisk(added.ID), &Disk{State: DiskActive}).State)
		disks = append(slices.DeleteFunc(disks, func(d Disk) bool {
			return d.ID == added.ID || (d.ID.GetNode() == node && d.Directory == added.Directory)
		}), added)
	}
	sortDisks(disks)
	c.Disks = disks
	return nil
}

func sortDisks(disks []Disk) {
	slices.SortFunc(disks, func(x, y Disk) int {
		return cmp.Or(cmp.Compare(x.ID.GetNode(), y.ID.GetNode()), cmp.Compare(x.Directory, y.Directory))
	})
}

// RetireDisk starts to move the fragments of a disk to other disks.
type RetireDisk struct {
	ID topology.DiskID
}

func (r RetireDisk) apply(c *Configuration, _ time.Time) error {
	retired := c.FindDisk(r.ID)
	if retired == nil {
		return newInvalidError("disk %s is unknown; see: epochstore disk list", r.ID)
	}
	if retired.State != DiskActive {
		return nil
	}
	retired.State = DiskRetiring
	nodes := slices.DeleteFunc(c.ListStayingNodes(r.ID.GetNode().GetSite()), func(node topology.Node) bool {
		return !c.hasActiveDisk(node.ID)
	})
	if err := placement.CheckDomains(nodes); err != nil {
		return newInvalidError("without disk %s, too few nodes have a pack disk: %v; add a disk first", r.ID, err)
	}
	return nil
}

// checkPackDomains refuses a removal from cluster that leaves too few failure domains with a pack disk.
func (n ChangeNodes) checkPackDomains(c *Configuration, cluster topology.Site) error {
	if c.ClusterVersion < release.VersionKeyUnits || !slices.ContainsFunc(n.Remove, func(id topology.NodeID) bool { return id.GetSite() == cluster }) {
		return nil
	}
	if err := placement.CheckDomains(c.listPackNodes(cluster)); err != nil {
		return newInvalidError("after the change, too few nodes of cluster %s have a pack disk: %v; add a disk first", cluster, err)
	}
	return nil
}

// listPackNodes returns the staying nodes of cluster that have an active pack disk.
// A node without any listed disk counts, because a new one registers its disks only as a member.
func (c *Configuration) listPackNodes(cluster topology.Site) []topology.Node {
	return slices.DeleteFunc(c.ListStayingNodes(cluster), func(node topology.Node) bool {
		return !c.hasActiveDisk(node.ID) && slices.ContainsFunc(c.Disks, func(d Disk) bool { return d.ID.GetNode() == node.ID })
	})
}

func (c *Configuration) hasActiveDisk(node topology.NodeID) bool {
	return slices.ContainsFunc(c.Disks, func(d Disk) bool { return d.ID.GetNode() == node && d.State == DiskActive })
}

// FinishDiskEvacuation states that no pack has a fragment on an evacuating disk, or that an operator has given up those that remain.
type FinishDiskEvacuation struct {
	ID topology.DiskID
	// Revision is that of the Configuration from which the check began. It is zero before release.VersionSettledKeys.
	Revision uint64 `json:",omitempty"`
}

// PlanEvacuationEnd returns the command for a check of the disk that has begun after c was read.
func (c *Configuration) PlanEvacuationEnd(id topology.DiskID) FinishDiskEvacuation {
	if c.ClusterVersion < release.VersionSettledKeys {
		return FinishDiskEvacuation{ID: id}
	}
	return FinishDiskEvacuation{ID: id, Revision: c.Revision}
}

func (f FinishDiskEvacuation) apply(c *Configuration, _ time.Time) error {
	if !slices.Contains(c.ListEvacuatingDisks(), f.ID) {
		return fmt.Errorf("%w: disk %s is not being evacuated", ErrConflict, f.ID)
	}
	if f.Revision != 0 && c.ChangeRevisions[makeRemovalRegister(f.ID.GetNode())] > f.Revision {
		return fmt.Errorf("%w: the removal of the node of disk %s may have been cancelled since revision %d", ErrConflict, f.ID, f.Revision)
	}
	disk := c.FindDisk(f.ID)
	if f.Revision != 0 && c.ChangeRevisions[makeDiskRegister(*disk)] > f.Revision {
		return fmt.Errorf("%w: disk %s may have been in service since revision %d", ErrConflict, f.ID, f.Revision)
	}
	disk.State = DiskRetired
	return nil
}
