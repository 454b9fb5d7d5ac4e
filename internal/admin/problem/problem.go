// Package problem defines what can be wrong with a deployment. The console, the
// status command and the Prometheus alerts take their wording from it.
package problem

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// Kind identifies a problem. Its alert is named "Epochstore" followed by the Kind.
type Kind string

// Severity says how soon an operator must act.
type Severity string

// The severities.
const (
	Critical Severity = "critical" // Requests fail, or one more failure loses data.
	Warning  Severity = "warning"
	Info     Severity = "info" // It needs no action and has no alert.
)

// Severities lists the severities, the most urgent first.
var Severities = []Severity{Critical, Warning, Info}

// Problem is one finding of a diagnosis.
type Problem struct {
	Kind     Kind              `json:"kind"`
	Severity Severity          `json:"severity"`
	Site     topology.Site     `json:"site,omitzero"`
	Nodes    []topology.NodeID `json:"nodes,omitempty"`
	Title    string            `json:"title"`
	Detail   string            `json:"detail"`
	Action   string            `json:"action"`
}

// definition is the constant part of a Problem. Its texts may contain {site} and {peer}.
type definition struct {
	kind          Kind
	severity      Severity
	alertDelay    time.Duration // How long the problem lasts before its alert fires.
	title, action string
}

func findDefinitionIndex(kind Kind) int {
	return slices.IndexFunc(definitions, func(d definition) bool { return d.kind == kind })
}

// New returns a problem of the given kind. site is zero if it concerns the whole deployment.
func New(kind Kind, site topology.Site, nodes []topology.NodeID, detail string) Problem {
	d := definitions[findDefinitionIndex(kind)]
	replacer := strings.NewReplacer("{site}", site.String(), "{peer}", site.GetPeer().String())
	return Problem{Kind: kind, Severity: d.severity, Site: site, Nodes: nodes, Title: replacer.Replace(d.title), Detail: detail, Action: replacer.Replace(d.action)}
}

// Compare orders problems by urgency.
func Compare(x, y Problem) int {
	return cmp.Or(cmp.Compare(findDefinitionIndex(x.Kind), findDefinitionIndex(y.Kind)), cmp.Compare(x.Site, y.Site))
}
