package controlrpc

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/topology"
)

// The control group audits its own commands. A node stores the entry of any other request in
// its outbox before it serves the request, and submits the entry once the group has a leader.

// methodReadAuditLog is served by every node.
const methodReadAuditLog transport.Method = 280

const (
	auditOutboxFileName = "audit-outbox.json"
	maxOutboxLength     = 1000
	auditBatchLength    = 64
	auditRetryInterval  = time.Second
	// repetitionWindow is the time during which equal repetitive events share an entry.
	repetitionWindow = time.Minute
	auditReadTimeout = 30 * time.Second
)

type auditOutbox struct {
	lock     chan struct{} // Holds an element while the fields below are in use. The holder waits for the disk.
	onAppend chan struct{}

	entries      []control.AuditEntry
	recentEvents map[transport.OperatorEvent]bool // The repetitive ones since windowStart, without Caller.Address.
	windowStart  time.Time
}

func (o *auditOutbox) acquireLock() (unlock func()) {
	o.lock <- struct{}{}
	return func() { <-o.lock }
}

func (o *auditOutbox) listEntries() []control.AuditEntry {
	defer o.acquireLock()()
	return slices.Clone(o.entries)
}

// isRepetition reports whether an entry of the current window covers event. The caller holds the lock.
func (o *auditOutbox) isRepetition(event transport.OperatorEvent) bool {
	if time.Since(o.windowStart) >= repetitionWindow {
		o.recentEvents, o.windowStart = map[transport.OperatorEvent]bool{}, time.Now()
	}
	event.Caller.Address = ""
	isRecent := o.recentEvents[event]
	o.recentEvents[event] = true
	return isRecent
}

func (c *Client) getOutboxPath() string {
	return c.options.FS.PathJoin(c.options.Directory, auditOutboxFileName)
}

func (c *Client) openOutbox() {
	c.outbox = auditOutbox{lock: make(chan struct{}, 1), onAppend: make(chan struct{}, 1)}
	var stored struct{ Entries []control.AuditEntry }
	if err := atomicfile.ReadJSON(c.options.FS, c.getOutboxPath(), &stored); err == nil {
		c.outbox.entries = stored.Entries
	} else if !errors.Is(err, fs.ErrNotExist) {
		c.options.Logger.Error("unsubmitted audit entries are lost; the node's earlier log output has them", "error", err)
	}
	c.options.Transport.SetAuditor(c.auditEvent)
}

// saveOutbox only logs a failure, because a full disk must not block the commands that end an outage. The caller holds the lock.
func (c *Client) saveOutbox() {
	if err := atomicfile.WriteJSON(c.options.FS, c.getOutboxPath(), struct{ Entries []control.AuditEntry }{c.outbox.entries}); err != nil {
		c.options.Logger.Error("unsubmitted audit entries are only in memory", "error", err)
	}
}

func (c *Client) auditEvent(event transport.OperatorEvent) {
	outbox := &c.outbox
	defer outbox.acquireLock()()
	if event.IsRepetitive && outbox.isRepetition(event) {
		return
	}
	entry := control.AuditEntry{
		ID: rand.Text(), Time: c.correctTime(c.now()).UTC(), Actor: control.NewOperatorActor(event.Caller), Node: c.self,
		Action: event.Action, Arguments: event.Arguments, Outcome: event.Outcome, Reason: event.Reason,
	}
	entry.TruncateText()
	c.options.Logger.Info("operator request", "operator", entry.Operator, "certificate_serial", entry.Serial, "address", entry.Address,
		"action", entry.Action, "arguments", entry.Arguments, "outcome", entry.Outcome, "reason", entry.Reason)
	if outbox.entries = append(outbox.entries, entry); len(outbox.entries) > maxOutboxLength {
		evicted := max(0, slices.IndexFunc(outbox.entries, func(e control.AuditEntry) bool { return e.Outcome == transport.OutcomeRefused }))
		outbox.entries = slices.Delete(outbox.entries, evicted, evicted+1)
	}
	c.saveOutbox()
	wait.Notify(outbox.onAppend)
}

// submitAuditEntries empties the outbox until ctx ends.
func (c *Client) submitAuditEntries(ctx context.Context) {
	for ctx.Err() == nil {
		if entries := c.outbox.listEntries(); len(entries) == 0 {
			select {
			case <-c.outbox.onAppend:
			case <-ctx.Done():
			}
		} else if !c.submitAuditBatch(ctx, entries[:min(len(entries), auditBatchLength)]) {
			_ = wait.Sleep(ctx, auditRetryInterval)
		}
	}
}

// submitAuditBatch reports whether it has moved batch from the outbox to the audit log.
func (c *Client) submitAuditBatch(ctx context.Context, batch []control.AuditEntry) bool {
	// A change of the primary has priority, and an unconfirmed Configuration may be of a group that has been replaced.
	known := c.GetConfiguration()
	if age, isKnown := c.GetConfigurationAge(); !isKnown || age > LeaseDuration || known.Pending != nil || known.ClusterVersion < release.VersionSettledKeys {
		return false
	}
	if _, err := c.Submit(ctx, control.RecordAuditEntries{Entries: batch}); err != nil {
		return false
	}
	defer c.outbox.acquireLock()()
	c.outbox.entries = slices.DeleteFunc(c.outbox.entries, func(entry control.AuditEntry) bool { return slices.Contains(batch, entry) })
	c.saveOutbox()
	return true
}

type auditLogResponse struct {
	Revision uint64               `json:"revision"`
	Entries  []control.AuditEntry `json:"entries"`
}

func (c *Client) handleReadAuditLog(_ context.Context, _ topology.NodeID, includesCatalog bool) (auditLogResponse, error) {
	entries := c.outbox.listEntries() // An entry leaves the outbox after the node has adopted its row.
	configuration := c.GetConfiguration()
	if includesCatalog {
		entries = append(entries, configuration.ListAuditEntries()...)
	}
	return auditLogResponse{Revision: configuration.Revision, Entries: entries}, nil
}

// AuditLog is the result of ReadAuditLog.
type AuditLog struct {
	Entries []control.AuditEntry `json:"entries"` // Oldest first.
	// UnreachableNodes may have entries that no other node has.
	UnreachableNodes []topology.NodeID `json:"unreachable_nodes"`
}

// ReadAuditLog combines the outboxes of the reachable nodes with the newest copy of the audit log. It needs no quorum.
func (r *Remote) ReadAuditLog(ctx context.Context) (AuditLog, error) {
	readNode := func(node topology.NodeID, includesCatalog bool, timeout time.Duration) (auditLogResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return transport.CallJSON[auditLogResponse](ctx, r.transport, node, transport.LaneRequest, methodReadAuditLog, includesCatalog)
	}
	r.Exchange(ctx, r.GetConfiguration().ListMemberIDs(), nil)
	var (
		mutex          sync.Mutex
		entries        []control.AuditEntry
		newest         topology.NodeID
		newestRevision uint64
		lastError      error
	)
	members := r.GetConfiguration().ListMemberIDs()
	answered := CallNodes(members, func(node topology.NodeID) error {
		response, err := readNode(node, false, callTimeout)
		mutex.Lock()
		defer mutex.Unlock()
		if entries = append(entries, response.Entries...); err != nil {
			lastError = err
		} else if response.Revision >= newestRevision {
			newest, newestRevision = node, response.Revision
		}
		return err
	})
	if len(answered) == 0 {
		return AuditLog{}, fmt.Errorf("none of the %d nodes answered: %w", len(members), lastError)
	}
	complete, err := readNode(newest, true, auditReadTimeout)
	if err != nil {
		return AuditLog{}, fmt.Errorf("read the audit log from node %s: %w", newest, err)
	}
	return AuditLog{Entries: control.SortAuditEntries(append(entries, complete.Entries...)), UnreachableNodes: control.SubtractNodes(members, answered)}, nil
}
