package transport

import (
	"crypto/tls"
	"errors"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// Nodes with the same certificates can belong to two histories of a deployment, in which equal IDs name different things.
// A dialer offers its history as a second ALPN protocol, which is never selected, and the acceptor compares it with its own.

const historyProtocolPrefix = "history/"

// refusalReportDuration is many times the interval at which a running node dials the control voters.
const refusalReportDuration = 10 * time.Second

var errForeignHistory = errors.New("the peer belongs to another history of the deployment")

// dialerHistory is what the dialer of an accepted connection has stated.
type dialerHistory struct {
	node      topology.NodeID
	historyID string
}

// SetHistoryID makes the transport refuse the nodes that have set another id, also on open connections. The empty id matches all.
func (t *Transport) SetHistoryID(id string) {
	if previous := t.historyID.Swap(&id); previous != nil && *previous == id {
		return
	}
	t.startGoroutine(func() { // Callbacks of the failed calls must not run under the caller's locks.
		for _, c := range t.listConnections() {
			if err := t.checkDialerHistory(c); err != nil {
				c.close(err)
			}
		}
	})
}

// ListRefusedPeers returns the nodes of other histories that were refused within refusalReportDuration, in any order.
func (t *Transport) ListRefusedPeers() (nodes []topology.NodeID) {
	for dialer, refusedAt := range t.foreignDialers.Range {
		if time.Since(refusedAt.(time.Time)) < refusalReportDuration {
			nodes = append(nodes, dialer.(dialerHistory).node)
		}
	}
	return nodes
}

func (t *Transport) getHistoryID() string {
	if id := t.historyID.Load(); id != nil {
		return *id
	}
	return ""
}

// offerHistory adds the history to the configuration of a dialer.
func (t *Transport) offerHistory(config *tls.Config) {
	if id := t.getHistoryID(); id != "" {
		config.NextProtos = append(config.NextProtos, historyProtocolPrefix+id)
	}
}

// captureHistory makes a handshake with config store the dialer's history in id.
func captureHistory(config *tls.Config, id *string) {
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		for _, protocol := range hello.SupportedProtos {
			if offered, found := strings.CutPrefix(protocol, historyProtocolPrefix); found {
				*id = offered
			}
		}
		return nil, nil
	}
}

// checkDialerHistory returns errForeignHistory if the dialer of c has another history. It then
// closes the connections to that node too, because they may date from before this one had a history.
func (t *Transport) checkDialerHistory(c *connection) error {
	dialer, own := c.dialer.Load(), t.getHistoryID()
	if dialer == nil || dialer.historyID == "" || own == "" || dialer.historyID == own {
		return nil
	}
	if _, isLogged := t.foreignDialers.Swap(*dialer, time.Now()); !isLogged {
		t.options.Logger.Error("refusing a node of another history of the deployment", "peer", dialer.node, "peer_history", dialer.historyID, "history", own)
	}
	for _, dialed := range t.listConnections() {
		if dialed.link != nil && dialed.link.node.ID == dialer.node {
			dialed.close(errForeignHistory)
		}
	}
	return errForeignHistory
}
