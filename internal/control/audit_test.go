package control

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func newAuditedState(t *testing.T) *testState {
	s := newTestState(t)
	s.ClusterVersion = release.VersionSettledKeys
	return s
}

// submitAs applies command as the state machine does, and returns its refusal.
func (s *testState) submitAs(actor Actor, command Command) error {
	request := require.Value(NewSubmission(rand.Text(), command, time.Now()))
	request.Actor = &actor
	next, refusal := s.applyAudited(&request, require.Value(request.decodeCommand()))
	if next != nil {
		s.Configuration = next
	}
	return refusal
}

func (s *testState) expectAuditedOperators(expected ...string) {
	s.t.Helper()
	var names []string
	for _, entry := range s.ListAuditEntries() {
		names = append(names, entry.Operator)
	}
	if slices.Sort(names); !slices.Equal(names, expected) {
		s.t.Errorf("the audit log has entries of %v, expected %v", names, expected)
	}
}

func TestOperatorExpiresWithItsLastCertificate(t *testing.T) {
	const day = 24 * time.Hour
	now, serial := time.Now().UTC().Truncate(time.Second), 0
	makeCertificate := func(name string, age, lifetime time.Duration) pki.OperatorIdentity {
		serial++
		return pki.OperatorIdentity{Name: name, Serial: fmt.Sprintf("%040x", serial), IssuedAt: now.Add(-age), ExpiresAt: now.Add(lifetime - age)}
	}
	first, second, expired := makeCertificate("ann", 360*day, 365*day), makeCertificate("ann", 0, 365*day), makeCertificate("bob", 400*day, 365*day)
	replaced := newAuditedState(t)
	replaced.applyCommands(RegisterCertificates{[]pki.OperatorIdentity{first, expired, makeCertificate("temporary", 0, day)}})
	s := replaced.forkGroup(b)
	expectExpiries := func(expected map[string]time.Time) {
		t.Helper()
		if actual := s.GetOperatorExpiries(); !maps.EqualFunc(actual, expected, time.Time.Equal) {
			t.Errorf("the expiries are %v, expected %v", actual, expected)
		}
	}
	expectExpiries(map[string]time.Time{"ann": first.ExpiresAt, "bob": expired.ExpiresAt})
	replaced.applyCommands(RegisterCertificates{[]pki.OperatorIdentity{second}})
	s.recoverChanges(replaced.Configuration)
	expectExpiries(map[string]time.Time{"ann": second.ExpiresAt, "bob": expired.ExpiresAt})
	s.applyCommands(RevokeCertificates{pki.Revocation{Serial: second.Serial}}, RevokeCertificates{pki.Revocation{Name: "bob"}})
	expectExpiries(map[string]time.Time{"ann": first.ExpiresAt})
}

func TestAuditEntriesOmitSecretsAndRefusalsInvalidateNoPlan(t *testing.T) {
	s, key := newAuditedState(t), GenerateAccessKey()
	topologyRevision := s.TopologyRevision
	for _, isRefused := range []bool{false, true} {
		if err := s.submitAs(Actor{Operator: "ann"}, CreateUser{Name: "bob", Key: key}); (err != nil) != isRefused {
			t.Fatalf("CreateUser returned %v, expected a refusal: %t", err, isRefused)
		}
	}
	entries := s.ListAuditEntries()
	if len(entries) != 2 || entries[0].Outcome != transport.OutcomeCommitted || entries[1].Outcome != transport.OutcomeRefused || !strings.Contains(entries[1].Reason, "exists") {
		t.Errorf("the audit log is %+v, expected a committed and a refused entry", entries)
	}
	if text := fmt.Sprint(entries); strings.Contains(text, string(key.Secret)) || !strings.Contains(text, key.ID) {
		t.Errorf("the audit log is %s, expected the access key ID without its secret", text)
	}
	if s.TopologyRevision != topologyRevision {
		t.Errorf("TopologyRevision rose from %d to %d", topologyRevision, s.TopologyRevision)
	}
}

func TestAuditedChangeOfTheTopologyInvalidatesPlans(t *testing.T) {
	s := newAuditedState(t)
	if err := s.submitAs(Actor{Operator: "ann"}, ChangeSettings{Retention: new(48 * time.Hour)}); err != nil || s.TopologyRevision != s.Revision {
		t.Errorf("ChangeSettings returned %v with TopologyRevision %d, expected %d", err, s.TopologyRevision, s.Revision)
	}
}

func TestEarlierClusterVersionHasNoAuditRows(t *testing.T) {
	s := newTestState(t)
	s.ClusterVersion = release.VersionKeyUnits
	if err := s.submitAs(Actor{Operator: "ann"}, CreateUser{Name: "bob", Key: GenerateAccessKey()}); err != nil {
		t.Fatal(err)
	}
	s.expectAuditedOperators()
}

func TestUsersAndRefusalsEvictNoCommandOfAnOperator(t *testing.T) {
	s := newAuditedState(t)
	s.applyCommands(RecordAuditEntries{Entries: []AuditEntry{{ID: "kept", Actor: Actor{Operator: "ann"}}}})
	var flood RecordAuditEntries
	for index := range auditClassCapacity + 1 {
		flood.Entries = append(flood.Entries, AuditEntry{ID: fmt.Sprint("user", index)}, AuditEntry{Actor: Actor{Operator: "eve"}, Outcome: transport.OutcomeRefused})
	}
	s.applyCommands(flood)
	entries := s.ListAuditEntries()
	hasEntry := func(id string) bool {
		return slices.ContainsFunc(entries, func(e AuditEntry) bool { return e.ID == id })
	}
	if len(entries) != 2*auditClassCapacity+1 || !hasEntry("kept") || hasEntry("user0") || !hasEntry("user1") {
		t.Errorf("the audit log has %d entries; kept: %t, user0: %t, user1: %t", len(entries), hasEntry("kept"), hasEntry("user0"), hasEntry("user1"))
	}
}

func TestMergeKeepsTheAuditEntriesAndRevocationsOfBothGroups(t *testing.T) {
	revoke := func(s *testState, name string) {
		if err := s.submitAs(Actor{Operator: name}, RevokeCertificates{pki.Revocation{Name: name}}); err != nil {
			t.Fatal(err)
		}
	}
	replaced := newAuditedState(t)
	revoke(replaced, "before")
	shared := *replaced
	revoke(replaced, "lost1")
	lagging := replaced.Configuration
	revoke(replaced, "lost2")
	for _, order := range [][]*Configuration{{lagging, replaced.Configuration}, {replaced.Configuration, lagging}} {
		s := shared.forkGroup(b)
		revoke(s, "after")
		unmerged := *s
		for _, known := range order {
			s.recoverChanges(known)
		}
		// A second forced failover gets the entries through the group that has merged them.
		last := unmerged.forkGroup(a)
		last.recoverChanges(s.Configuration)
		last.recoverChanges(replaced.Configuration)
		for _, merged := range []*testState{s, last} {
			merged.expectAuditedOperators("after", "before", "lost1", "lost2")
			if len(merged.CertificateRevocations) != 4 {
				t.Errorf("the revocations are %v, expected 4", merged.CertificateRevocations)
			}
		}
	}
}
