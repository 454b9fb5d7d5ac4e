package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// The audit log is a ring buffer of catalog rows for each auditClass. A new entry overwrites the oldest, and so leaves no tombstone.

// The limits of the audit log, which every node holds in memory. They are part of the control log's format.
const (
	auditClassCapacity = 10_000
	maxAuditTextSize   = 512
)

// AuditOutboxFileName names the file, beside those of a ConfigurationStore, with the entries that a node has yet to submit.
const AuditOutboxFileName = "audit-outbox.json"

// auditClass separates the entries so that neither S3 users nor refused requests can evict the commands of operators.
type auditClass string

const (
	auditOperators    auditClass = "operator"
	auditRefusals     auditClass = "refusal"
	auditUsers        auditClass = "user"
	auditUserFailures auditClass = "user-failure"
)

// Actor is the operator or the S3 client that has made a request. An anonymous client has only an Address.
type Actor struct {
	Operator    string `json:"operator,omitempty"`
	Serial      string `json:"certificate_serial,omitempty"`
	User        string `json:"user,omitempty"`
	AccessKeyID string `json:"access_key_id,omitempty"`
	Session     string `json:"session,omitempty"`
	Address     string `json:"address,omitempty"`
}

// NewOperatorActor returns the Actor for caller.
func NewOperatorActor(caller transport.Caller) Actor {
	return Actor{Operator: caller.Name, Serial: caller.Serial, Address: caller.Address}
}

// AuditEntry records one request.
type AuditEntry struct {
	// ID is random. An entry that a node has submitted twice has the same ID in both rows.
	ID   string    `json:"id"`
	Time time.Time `json:"time"`
	Actor
	// Node has served the request. It is zero for a command of the control group.
	Node      topology.NodeID   `json:"node,omitempty"`
	Action    string            `json:"action"`
	Arguments string            `json:"arguments,omitempty"`
	Outcome   transport.Outcome `json:"outcome"`
	Reason    string            `json:"reason,omitempty"`
}

func (e *AuditEntry) getClass() auditClass {
	switch {
	case e.Operator == "" && e.Outcome != transport.OutcomeCommitted:
		return auditUserFailures
	case e.Operator == "":
		return auditUsers
	case e.Outcome == transport.OutcomeRefused:
		return auditRefusals
	}
	return auditOperators
}

// TruncateText limits Arguments and Reason to maxAuditTextSize.
func (e *AuditEntry) TruncateText() {
	const ellipsis = "..."
	for _, text := range []*string{&e.Arguments, &e.Reason} {
		if len(*text) > maxAuditTextSize {
			*text = strings.ToValidUTF8((*text)[:maxAuditTextSize-len(ellipsis)], "") + ellipsis
		}
	}
}

// FormatArguments returns AuditEntry.Arguments for s. It omits secrets, their ciphertexts and URLs.
func (s *Submission) FormatArguments() string {
	command, err := s.decodeCommand()
	if err != nil {
		return ""
	}
	switch command := command.(type) {
	case *CreateUser:
		return command.Name + " " + command.Key.ID
	case *AddAccessKey:
		return command.UserName + " " + command.Key.ID
	case *SetNotificationTarget:
		return fmt.Sprintf("%s removed=%t", command.Name, command.Target == nil)
	case *OpenImport:
		return command.Bucket.Name
	case *RegisterCertificates:
		var texts []string
		for _, certificate := range command.Certificates {
			texts = append(texts, fmt.Sprintf("%s role=%s serial=%s expires=%s", certificate.Name, certificate.Role, certificate.Serial, certificate.ExpiresAt.Format(time.RFC3339)))
		}
		return strings.Join(texts, ", ")
	case *ReencryptSecrets:
		return fmt.Sprintf("key=%s count=%d", command.EncryptionKeyID, len(command.Replacements))
	case *EncryptSecrets, *MergeCatalog, *MergeConfiguration:
		return ""
	}
	return string(s.Arguments)
}

// applyAudited is Apply for a submission. With an Actor, the result includes an audit entry, and an operator's refused command has a result too.
func (c *Configuration) applyAudited(request *Submission, command Command) (next *Configuration, refusal error) {
	if refusal = c.checkOrigin(command, request.Origin); refusal == nil {
		next, refusal = c.Apply(command, request.Time)
	}
	if request.Actor == nil || c.ClusterVersion < release.VersionSettledKeys {
		return next, refusal
	}
	entry := AuditEntry{
		ID: request.RequestID, Time: request.Time, Actor: *request.Actor,
		Action: request.Name, Arguments: request.FormatArguments(), Outcome: transport.OutcomeCommitted,
	}
	if refusal == nil {
		next.appendAuditEntry(entry, 0) // After Apply, which tells a change of the topology from one of the catalog.
	} else if entry.Operator != "" && refusal != ErrOutdated { //nolint:errorlint // checkOrigin returns it unwrapped. The submitter repeats that command.
		entry.Outcome, entry.Reason = transport.OutcomeRefused, refusal.Error()
		next, _ = c.Apply(RecordAuditEntries{Entries: []AuditEntry{entry}}, request.Time)
	}
	return next, refusal
}

// appendAuditEntry stores entry. creationRevision is zero unless a replaced control group has created it.
func (c *Configuration) appendAuditEntry(entry AuditEntry, creationRevision uint64) {
	entry.TruncateText()
	if c.AuditCounts == nil {
		c.AuditCounts = map[auditClass]uint64{}
	}
	class := entry.getClass()
	position := rowPosition{Kind: kindAuditEntry, Name: fmt.Sprintf("%s/%04d", class, c.AuditCounts[class]%auditClassCapacity)}
	c.AuditCounts[class]++
	c.changeCatalog(catalogRow{rowPosition: position, AuditEntry: &entry, CreationRevision: creationRevision})
}

// ListAuditEntries returns the audit log in no particular order.
func (c *Catalog) ListAuditEntries() (entries []AuditEntry) {
	c.rows[kindAuditEntry].Scan(func(_ string, row *catalogRow) bool {
		entries = append(entries, *row.AuditEntry)
		return true
	})
	return entries
}

// SortAuditEntries sorts entries by time, and returns them without duplicates.
func SortAuditEntries(entries []AuditEntry) []AuditEntry {
	slices.SortFunc(entries, func(x, y AuditEntry) int { return cmp.Or(x.Time.Compare(y.Time), cmp.Compare(x.ID, y.ID)) })
	return slices.CompactFunc(entries, func(x, y AuditEntry) bool { return x.ID == y.ID })
}

// RecordAuditEntries adds the entries of requests that have not changed the Configuration. Only nodes submit it.
type RecordAuditEntries struct {
	Entries []AuditEntry
}

// GetClusterVersion implements release.VersionedCommand.
func (RecordAuditEntries) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

func (r RecordAuditEntries) apply(c *Configuration, _ time.Time) error {
	for _, entry := range r.Entries {
		c.appendAuditEntry(entry, 0)
	}
	return nil
}
