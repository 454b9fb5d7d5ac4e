package control

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/network/pki"
)

func TestAuditLogEvictsItsOldestEntries(t *testing.T) {
	s := newTestState(t)
	for index := range MaxAuditEntryCount + 1 {
		s.appendAuditEntry(AuditEntry{}, strconv.Itoa(index))
	}
	s.appendAuditEntry(AuditEntry{}, strings.Repeat("é", maxAuditTextSize))
	entries := slices.Collect(s.IterateAuditLog())
	if size := len(entries[len(entries)-1].Change); len(entries) != MaxAuditEntryCount || entries[0].Change != "2" || size != maxAuditTextSize+len("...") {
		t.Errorf("the log has %d entries from %q on, and the last has %d bytes", len(entries), entries[0].Change, size)
	}
}

func TestForcedFailoverRecoversAuditEntriesAndCertificateRevocations(t *testing.T) {
	replaced := newTestState(t)
	replaced.appendAuditEntry(AuditEntry{}, "shared")
	s := replaced.forkGroup(b)
	s.appendAuditEntry(AuditEntry{}, "later")
	revocations := []pki.Revocation{{OperatorName: "ann"}}
	replaced.expectResult(RevokeCertificates{revocations}, nil)
	replaced.appendAuditEntry(AuditEntry{}, "missed")
	s.recoverChanges(replaced.Configuration)
	s.recoverChanges(replaced.Configuration)
	var changes []string
	for entry := range s.IterateAuditLog() {
		changes = append(changes, entry.Change)
	}
	if !slices.Equal(changes, []string{"shared", "missed", "later"}) || !slices.Equal(s.CertificateRevocations, revocations) {
		t.Errorf("the log is %v and the revocations are %v, expected each one once", changes, s.CertificateRevocations)
	}
}
