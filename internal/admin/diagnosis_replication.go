package admin

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/topology"
)

const maxReplicationLag = 5 * time.Minute

func (d *diagnoser) checkReplication() {
	status := d.status
	if standby := status.Primary.GetPeer(); status.IsLinkDown {
		d.addProblem(problem.LinkDown, 0, "Both clusters run, but a change is at risk until it ships. %s%s", status.DescribeUnshipped(status.Primary),
			formatIf(status.Clusters[standby].Shipping != ShippingIdle, " %s", status.DescribeUnshipped(standby)))
	}
	for _, site := range topology.Clusters {
		d.checkBacklog(site)
	}
}

func (d *diagnoser) checkBacklog(site topology.Site) {
	cluster, unshipped := d.status.Clusters[site], d.status.DescribeUnshipped(site)
	if cluster.Shipping == ShippingStalled {
		d.addProblem(problem.ReplicationStalled, site, "Nothing has shipped for %v. %s", stallTimeout, unshipped)
	}
	if cluster.Shipping != ShippingBlocked {
		d.addNodeProblem(problem.ObjectsUnshippable, site, func(node *NodeStatus) string {
			return formatIf(node.RetryingObjects > 0, "%d awaiting a retry", node.RetryingObjects)
		})
	}
	var undrained []string
	for _, epoch := range d.status.UndrainedEpochs {
		if topology.GetOwner(epoch) == site {
			undrained = append(undrained, fmt.Sprint(epoch))
		}
	}
	if len(undrained) > 0 {
		d.addProblem(problem.EpochUndrained, site, "Acknowledged changes of epoch %s may exist only on %s. %s", strings.Join(undrained, ", "), site, unshipped)
	}
	if d.status.Clusters[site.GetPeer()].IsReconciliationDeferred {
		d.addProblem(problem.ClusterRebuilding, site.GetPeer(), "Its disks are unverified, and it receives every record again once all nodes run this release. Finish the upgrade. %s", unshipped)
	} else if d.status.Clusters[site.GetPeer()].Rebuilding {
		d.addProblem(problem.ClusterRebuilding, site.GetPeer(), "%s", unshipped)
	} else if site == d.status.Primary && d.status.Clusters[site.GetPeer()].Reconciling {
		d.addProblem(problem.ClusterRebuilding, site.GetPeer(), "No control voter could tell whether its disks are old, so it receives every record again and keeps its own. %s", unshipped)
	} else if age := cluster.BacklogAgeSeconds; len(undrained) == 0 && age != nil && *age > maxReplicationLag.Seconds() {
		d.addProblem(problem.ReplicationLagging, site, "%s", unshipped)
	}
}

// DescribeUnshipped describes the backlog of a cluster in one or two sentences.
func (s *Status) DescribeUnshipped(site topology.Site) string {
	formatBacklog := func(objectCount, byteCount int64, ageSeconds float64) string {
		if objectCount == 0 {
			return "nothing"
		}
		return fmt.Sprintf("%s objects, %s, the oldest change %s old", humanize.Comma(objectCount), humanize.Bytes(uint64(byteCount)), FormatSeconds(ageSeconds))
	}
	cluster := s.Clusters[site]
	switch reported := cluster.LastReportedBacklog; {
	case cluster.BacklogObjects != nil:
		return fmt.Sprintf("Unshipped on %s: %s.", site, formatBacklog(*cluster.BacklogObjects, *cluster.BacklogBytes, *cluster.BacklogAgeSeconds))
	case reported == nil:
		return fmt.Sprintf("Unshipped on %s: unknown.", site)
	default:
		return fmt.Sprintf("Unshipped on %s, as last reported%s: %s.%s", site,
			formatIf(!reported.ReportedAt.IsZero(), " at %s", reported.ReportedAt.UTC().Format(time.RFC3339)), formatBacklog(reported.Objects, reported.Bytes, reported.AgeSeconds),
			formatIf(reported.MayLackWrites, " Its later writes are unknown."))
	}
}
