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
	maxOutboxLength    = 1000
	auditBatchLength   = 64
	auditRetryInterval = time.Second
	// repetitionWindow is the time during which equal repetitive events share an entry.
	repetitionWindow = time.Minute
	// maxUserEntriesPerWindow bounds the control commands that one user's failed requests cause on a node.
	maxUserEntriesPerWindow = 20
	auditReadTimeout        = 30 * time.Second
)

type auditOutbox struct {
	lock     chan struct{} // Holds an element while the fields below are in use. The holder waits for the disk.
	onAppend chan struct{}

	entries       []control.AuditEntry
	isUnsaved     bool
	recentEntries map[control.AuditEntry]bool // The repetitive ones since windowStart, without ID, Time, Node and Address.
	countsByUser  map[string]int              // Of recentEntries.
	windowStart   time.Time
}

func (o *auditOutbox) acquireLock() (unlock func()) {
	o.lock <- struct{}{}
	return func() { <-o.lock }
}

func (o *auditOutbox) listEntries() []control.AuditEntry {
	defer o.acquireLock()()
	return slices.Clone(o.entries)
}

// isRedundant reports whether the current window has an equal entry, or has reached the limit for the entry's user. The caller holds the lock.
func (o *auditOutbox) isRedundant(entry control.AuditEntry) bool {
	if time.Since(o.windowStart) >= repetitionWindow {
		o.recentEntries, o.countsByUser, o.windowStart = map[control.AuditEntry]bool{}, map[string]int{}, time.Now()
	}
	entry.Address = ""
	if o.recentEntries[entry] || (entry.Operator == "" && o.countsByUser[entry.User] >= maxUserEntriesPerWindow) {
		return true
	}
	if o.recentEntries[entry] = true; entry.Operator == "" {
		o.countsByUser[entry.User]++
	}
	return false
}

// selectEvictedIndex returns the oldest entry of a user, or else the oldest refusal, or else the oldest entry. The caller holds the lock.
func (o *auditOutbox) selectEvictedIndex() int {
	if index := slices.IndexFunc(o.entries, func(entry control.AuditEntry) bool { return entry.Operator == "" }); index >= 0 {
		return index
	}
	return max(0, slices.IndexFunc(o.entries, func(entry control.AuditEntry) bool { return entry.Outcome == transport.OutcomeRefused }))
}

func (c *Client) getOutboxPath() string {
	return c.options.FS.PathJoin(c.options.Directory, control.AuditOutboxFileName)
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
	c.outbox.isUnsaved = false
	if err := atomicfile.WriteJSON(c.options.FS, c.getOutboxPath(), struct{ Entries []control.AuditEntry }{c.outbox.entries}); err != nil {
		c.options.Logger.Error("unsubmitted audit entries are only in memory", "error", err)
	}
}

func (c *Client) saveOutboxIfChanged() {
	defer c.outbox.acquireLock()()
	if c.outbox.isUnsaved {
		c.saveOutbox()
	}
}

func (c *Client) auditEvent(event transport.OperatorEvent) {
	defer c.outbox.acquireLock()()
	entry := control.AuditEntry{
		Actor: control.NewOperatorActor(event.Caller), Action: event.Action, Arguments: event.Arguments, Outcome: event.Outcome, Reason: event.Reason,
	}
	if entry.TruncateText(); event.IsRepetitive && c.outbox.isRedundant(entry) {
		return
	}
	c.options.Logger.Info("operator request", "operator", entry.Operator, "certificate_serial", entry.Serial, "address", entry.Address,
		"action", entry.Action, "arguments", entry.Arguments, "outcome", entry.Outcome, "reason", entry.Reason)
	c.appendToOutbox(entry)
	c.saveOutbox()
}

// AuditUserFailure records an S3 user's request that has failed. It sets the ID, Time and Node of entry.
// It does not write to the disk, so that users cannot delay the entry of an operator's command.
func (c *Client) AuditUserFailure(entry control.AuditEntry) {
	defer c.outbox.acquireLock()()
	if entry.TruncateText(); !c.outbox.isRedundant(entry) {
		c.appendToOutbox(entry)
	}
}

// appendToOutbox requires the lock.
func (c *Client) appendToOutbox(entry control.AuditEntry) {
	outbox := &c.outbox
	entry.ID, entry.Time, entry.Node = rand.Text(), c.correctTime(c.now()).UTC(), c.self
	if outbox.entries, outbox.isUnsaved = append(outbox.entries, entry), true; len(outbox.entries) > maxOutboxLength {
		evicted := outbox.selectEvictedIndex()
		outbox.entries = slices.Delete(outbox.entries, evicted, evicted+1)
	}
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
			c.saveOutboxIfChanged()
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
