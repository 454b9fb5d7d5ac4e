package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

var symptomDescriptions = map[control.Symptom]string{
	control.SymptomRoundTrip: "Round trips far above the cluster's median",
	control.SymptomSync:      "Log syncs far above the cluster's median",
}

// checkNodes adds the problems that the nodes at site report about themselves.
func (d *diagnoser) checkNodes(site topology.Site) {
	d.addNodeProblem(problem.ControlChangesLost, site, func(node *NodeStatus) string {
		return formatIf(len(node.LostControlStates) > 0, "Keeping %s in the data directory", strings.Join(node.LostControlStates, ", "))
	})
	d.addNodeProblem(problem.DiskRestored, site, func(node *NodeStatus) string {
		return formatIf(node.RestoredReplicas > 0, "Running on a copy of the data directory")
	})
	d.addNodeProblem(problem.DiskFull, site, func(node *NodeStatus) string {
		return formatIf(node.IsDiskFull, "Refusing %s", node.RefusedWrites)
	})
	d.addNodeProblem(problem.MasterKeyUnavailable, site, func(node *NodeStatus) string { return node.Encryption.KeyError })
	d.addNodeProblem(problem.CertificateExpiring, site, func(node *NodeStatus) string { return d.describeExpiries(node.CertificateExpiries) })
	d.addNodeProblem(problem.ErasureOverdue, site, func(node *NodeStatus) string {
		return formatIf(node.Erasure.IsOverdue, "Overdue (%s)", cmp.Or(node.Erasure.Error, "the node or one of its shards has not finished"))
	})
	d.addNodeProblem(problem.Evacuating, site, func(node *NodeStatus) string {
		if node.IsLeaving {
			return "Leaving"
		}
		return describeDisks(node, disk.StateRetiring)
	})
	if site == topology.Witness {
		return
	}
	d.addNodeProblem(problem.ReadsRefused, site, func(node *NodeStatus) string {
		return formatIf(node.IsRefusingReads, "Unable to tell which keys are revoked")
	})
	d.addNodeProblem(problem.NodeSlow, site, func(node *NodeStatus) string {
		health := d.status.Clusters[site].Health
		if symptom := control.FindSymptom(health.OtherSlowNodes, node.ID); symptom != "" {
			return symptomDescriptions[symptom] + ", but keeping its work"
		}
		return symptomDescriptions[health.GetSymptom(node.ID)]
	})
	d.addNodeProblem(problem.LostBodies, site, func(node *NodeStatus) string { return formatIf(node.LostBodies > 0, "%d lost", node.LostBodies) })
	d.addNodeProblem(problem.PackDiskLost, site, func(node *NodeStatus) string {
		disks, packs := describeDisks(node, disk.StateFailed, disk.StateMissing), d.status.Clusters[site].Packs
		return disks + formatIf(disks != "" && packs != nil && packs.IsAtFullStrength, ", whose data has been rebuilt on other disks")
	})
	d.addNodeProblem(problem.PackDiskFull, site, func(node *NodeStatus) string { return describeDisks(node, disk.StateFull) })
	d.checkCopies(site)
	d.addNodeProblem(problem.PackDiskSlow, site, func(node *NodeStatus) string { return describeDisks(node, disk.StateSlow) })
	d.addNodeProblem(problem.DamageFound, site, describeDamage)
	d.addNodeProblem(problem.NoSpaceForReplicas, site, func(node *NodeStatus) string {
		return formatIf(slices.Contains(d.status.Clusters[site].NodesWithoutSpace, node.ID), "Repair and removal move no replica to")
	})
}

// describeShortage names the writes that a node refuses at shortage.
func describeShortage(shortage segmentlog.Shortage) string {
	switch shortage {
	case segmentlog.ShortageNone:
		return ""
	case segmentlog.ShortageNoUploads:
		return "all uploads"
	case segmentlog.ShortageNoEdits:
		return "uploads, edits and deletes that remove nothing"
	case segmentlog.ShortageNoWrites:
		return "all writes"
	}
	return "large uploads"
}

func describeDisks(node *NodeStatus, states ...disk.State) string {
	var texts []string
	for _, d := range node.Disks {
		if slices.Contains(states, d.State) {
			texts = append(texts, fmt.Sprintf("%s (%s)", d.Directory, d.State))
		}
	}
	return strings.Join(texts, ", ")
}

func describeDamage(node *NodeStatus) string {
	var fragmentCount uint64
	for _, d := range node.Disks {
		fragmentCount += d.DamagedFragments
	}
	return formatIf(node.CorruptBodies+fragmentCount > 0, "%d in the log and %d in fragments since the node started", node.CorruptBodies, fragmentCount)
}

// describeExpiries names the certificates that expire within the warning period.
func (d *diagnoser) describeExpiries(expiries map[string]time.Time) string {
	var texts []string
	for _, name := range slices.Sorted(maps.Keys(expiries)) {
		if expiry := expiries[name]; expiry.Sub(d.status.TakenAt) < control.CertificateWarningPeriod {
			texts = append(texts, fmt.Sprintf("%q is valid until %s", name, expiry.UTC().Format(time.RFC3339)))
		}
	}
	return strings.Join(texts, ", ")
}

func (d *diagnoser) checkReleases() {
	nodesByRelease := d.status.GroupNodesByRelease()
	var sentences []string
	for _, name := range slices.Sorted(maps.Keys(nodesByRelease)) {
		sentences = append(sentences, fmt.Sprintf("Release %s: %s.", name, strings.Join(nodesByRelease[name], " ")))
	}
	if len(sentences) > 1 {
		d.addProblem(problem.MixedReleases, 0, "%s", strings.Join(sentences, " "))
	}
}

// GroupNodesByRelease returns the names of the reachable nodes by the release that they run.
func (s *Status) GroupNodesByRelease() map[string][]string {
	nodesByRelease := map[string][]string{}
	for _, node := range s.Nodes {
		if node.IsReachable {
			nodesByRelease[node.Release] = append(nodesByRelease[node.Release], node.ID.String())
		}
	}
	return nodesByRelease
}
