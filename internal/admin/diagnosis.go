package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/topology"
)

// Diagnosis says what is wrong with a deployment. The console, the status command and the alerts only present it.
type Diagnosis struct {
	Headline string            `json:"headline"`
	Problems []problem.Problem `json:"problems"` // The most urgent first.
}

// diagnoser collects the problems of one Status.
type diagnoser struct {
	status   *Status
	problems []problem.Problem
}

func diagnoseStatus(status *Status) Diagnosis {
	d := &diagnoser{status: status, problems: []problem.Problem{}}
	d.checkHistories()
	d.checkControlGroup()
	for _, site := range topology.Clusters {
		// An observer that is cut off cannot tell its own isolation from the failure of others.
		if !status.IsViewOutdated {
			d.checkCluster(site)
		}
		d.checkNodes(site)
	}
	d.checkNodes(topology.Witness)
	if !status.IsViewOutdated {
		d.checkReachability(topology.Witness)
		d.checkControlVotes()
		d.checkReplication()
	}
	d.checkNotifications()
	d.checkImports()
	d.checkReleases()
	if text := d.describeExpiries(status.OperatorExpiries); text != "" {
		d.addProblem(problem.OperatorCertificateExpiring, 0, "%s.", text)
	}
	d.checkForcedConflicts()
	if len(status.RevivedBuckets) > 0 {
		d.addProblem(problem.BucketRevived, 0, "A forced failover missed the deletion of %s. Public access is now blocked. Each has new objects or settings, or was created again. A bucket that the other cluster created is now NAME-recovered-ID.", strings.Join(status.RevivedBuckets, ", "))
	}
	slices.SortFunc(d.problems, problem.Compare)
	return Diagnosis{Headline: d.formatHeadline(), Problems: d.problems}
}

func (d *diagnoser) addProblem(kind problem.Kind, site topology.Site, format string, arguments ...any) {
	d.problems = append(d.problems, problem.New(kind, site, nil, fmt.Sprintf(format, arguments...)))
}

// addNodeProblem adds one problem for the nodes at site for which describe returns a text, if there are any.
func (d *diagnoser) addNodeProblem(kind problem.Kind, site topology.Site, describe func(*NodeStatus) string) {
	var nodes []topology.NodeID
	var texts []string
	namesByText := map[string][]string{}
	for _, node := range d.status.listNodes(site) {
		text := describe(node)
		if text == "" {
			continue
		}
		if namesByText[text] == nil {
			texts = append(texts, text)
		}
		nodes, namesByText[text] = append(nodes, node.ID), append(namesByText[text], node.ID.String())
	}
	for index, text := range texts {
		texts[index] = text + ": " + strings.Join(namesByText[text], " ") + "."
	}
	if len(nodes) > 0 {
		d.problems = append(d.problems, problem.New(kind, site, nodes, strings.Join(texts, " ")))
	}
}

// formatIf returns the empty string unless condition is true.
func formatIf(condition bool, format string, arguments ...any) string {
	if !condition {
		return ""
	}
	return fmt.Sprintf(format, arguments...)
}

func (d *diagnoser) checkControlGroup() {
	status := d.status
	lastContact := "since they started"
	if age := status.ViewAgeSeconds; age != nil {
		lastContact = "for " + FormatSeconds(*age)
	}
	isRolledBack := false
	for _, node := range status.Nodes {
		isRolledBack = isRolledBack || node.IsControlRolledBack
	}
	switch awaitedStep := d.describeAwaitedStep(); {
	case status.IsViewOutdated:
		var consoles []string
		var observerSite topology.Site
		for _, node := range status.Nodes {
			if node.IsReachable && observerSite == 0 {
				observerSite = node.ID.GetSite()
			} else if !node.IsReachable && node.IsControlVoter {
				consoles = append(consoles, fmt.Sprintf("%s (%s)", node.ID, node.AdminAddress))
			}
		}
		d.addProblem(problem.ViewOutdated, observerSite, "The nodes that answer have not reached the control group %s, so a later epoch than %d may be active. Other consoles: %s.%s",
			lastContact, status.Epoch, strings.Join(consoles, ", "), status.describeVotersToStart())
	case !isRecentContact(status.ViewAgeSeconds) && awaitedStep != "":
		d.addProblem(problem.ControlUnavailable, 0, "%s", awaitedStep)
	case !isRecentContact(status.ViewAgeSeconds) && isRolledBack:
		d.addProblem(problem.ControlUnavailable, 0, "The control voters run on old disks, and other nodes have a newer control state. The group grants no lease until it is recovered.")
	case !isRecentContact(status.ViewAgeSeconds):
		d.addProblem(problem.ControlUnavailable, 0, "The nodes have not reached a control leader %s. Leases and failovers need one.%s%s",
			lastContact, status.describeVotersToStart(), status.describeReplacementCommand())
	case status.Pending != nil:
		d.addProblem(problem.EpochPending, topology.GetOwner(status.Pending.Epoch), "Epoch %d is pending (%s).", status.Pending.Epoch, status.Pending.Reason)
	}
}

func (d *diagnoser) formatHeadline() string {
	status := d.status
	format := "Cluster %s owns epoch %d"
	if status.IsViewOutdated {
		format = "Cluster %s was primary in epoch %d when last confirmed"
	} else if status.Clusters[status.Primary].State == ClusterPrimary {
		format = "Cluster %s is primary in epoch %d"
	}
	parts := []string{fmt.Sprintf(format, status.Primary, status.Epoch)}
	for _, found := range d.problems {
		if found.Severity != problem.Info {
			parts = append(parts, found.Title)
		}
	}
	if len(parts) == 1 {
		parts = append(parts, fmt.Sprintf("All %d nodes are healthy", len(status.Nodes)))
	}
	return strings.Join(parts, ". ") + "."
}

// FormatSeconds formats a duration to a tenth of a second.
func FormatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(100 * time.Millisecond).String()
}
