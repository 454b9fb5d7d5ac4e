package control

import (
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
)

// The limits of the audit log, which every node holds in memory. They are part of the control log's format.
const (
	MaxAuditEntryCount = 10_000
	maxAuditTextSize   = 2 << 10
)

// AuditEntry records one command of an operator.
type AuditEntry struct {
	ID       uint64    `json:"id"` // The CatalogRevision that added the entry.
	Time     time.Time `json:"time"`
	Operator string    `json:"operator"`
	Serial   string    `json:"certificate_serial"`
	Address  string    `json:"address,omitempty"`
	// CommandLine is as the operator's process states it. Change is the committed command with its arguments.
	CommandLine string `json:"command_line,omitempty"`
	Change      string `json:"change"`
}

// NewAuditEntry returns an entry without ID and Change. It returns nil if operator is nil or the cluster version has no audit log.
func (c *Configuration) NewAuditEntry(operator *transport.Credential, commandLine string, now time.Time) *AuditEntry {
	if operator == nil || c.ClusterVersion < release.VersionKeyUnits {
		return nil
	}
	return &AuditEntry{
		Time: now.UTC(), Operator: pki.GetOperatorName(operator.Certificate), Serial: pki.FormatSerial(operator.Certificate),
		Address: operator.Address, CommandLine: truncateAuditText(commandLine),
	}
}

func truncateAuditText(text string) string {
	if len(text) > maxAuditTextSize {
		text = text[:maxAuditTextSize/2] + "..." + text[len(text)-maxAuditTextSize/2:]
	}
	return strings.ToValidUTF8(text, "")
}

// describeChange returns AuditEntry.Change for request. It omits secrets and their ciphertexts.
func describeChange(request *Submission, command Command) string {
	switch command := command.(type) {
	case *RecordCommand:
		return command.Outcome
	case *CreateUser:
		return fmt.Sprintf("%s %s %s", request.Name, command.Name, command.Key.ID)
	case *AddAccessKey:
		return fmt.Sprintf("%s %s %s", request.Name, command.UserName, command.Key.ID)
	case *EncryptSecrets:
		return request.Name + " " + command.SecretsKeyID
	case *ReencryptSecrets:
		return request.Name + " " + command.SecretsKeyID
	}
	return request.Name + " " + string(request.Arguments)
}

func (c *Configuration) appendAuditEntry(entry AuditEntry, change string) {
	entry.ID, entry.Change = c.CatalogRevision+1, truncateAuditText(change)
	c.putAuditEntry(entry)
}

func newAuditRow(entry AuditEntry) catalogRow {
	return catalogRow{rowPosition: rowPosition{Kind: kindAuditEntry, Name: fmt.Sprintf("%016x", entry.ID)}, AuditEntry: &entry}
}

// putAuditEntry stores entry, unless it exists, and evicts the oldest one beyond MaxAuditEntryCount.
func (c *Configuration) putAuditEntry(entry AuditEntry) {
	row := newAuditRow(entry)
	if c.getRow(kindAuditEntry, row.Name).AuditEntry != nil {
		return
	}
	if c.changeCatalog(row); c.totals.rowCounts[kindAuditEntry] > MaxAuditEntryCount {
		for oldest := range c.IterateAuditLog() {
			c.changeCatalog(newTombstone(kindAuditEntry, newAuditRow(oldest).Name))
			break
		}
	}
}

// IterateAuditLog yields the audit log, oldest entry first.
func (c *Catalog) IterateAuditLog() iter.Seq[AuditEntry] {
	return func(yield func(AuditEntry) bool) {
		c.iterateSecondaryKey(newAuditRow(AuditEntry{}))(func(row *catalogRow) bool { return yield(*row.AuditEntry) })
	}
}

// RecordCommand only adds an entry to the audit log, for an operator's command that submits nothing else.
type RecordCommand struct {
	Outcome string
}

// GetClusterVersion implements release.VersionedCommand.
func (RecordCommand) GetClusterVersion() release.ClusterVersion { return release.VersionKeyUnits }

func (RecordCommand) apply(c *Configuration, _ time.Time) error {
	c.changeCatalog() // This leaves TopologyRevision alone.
	return nil
}

// RecoverAuditLog adds entries that only a replaced control group had.
type RecoverAuditLog struct {
	Entries []AuditEntry
}

// GetClusterVersion implements release.VersionedCommand.
func (RecoverAuditLog) GetClusterVersion() release.ClusterVersion { return release.VersionKeyUnits }

func (r RecoverAuditLog) apply(c *Configuration, _ time.Time) error {
	for _, entry := range r.Entries {
		c.putAuditEntry(entry)
	}
	return nil
}
